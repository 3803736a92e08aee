//! When the names under old keys are asked for, and which puts that finds.

use cranny_engine::Stage;
use cranny_format::{Name, enrolment::Role::*};
use cranny_sim::{Action, Cluster, Exchange, Node, Rule, Verb, simulate};

use crate::{rotations::large_team, script::*};

/// Has a device send a blob that lands only when the rule is released, and never run again.
async fn leave_a_put_on_its_way(cluster: &Cluster, writer: &Node) -> Rule {
    let late = on(cluster, Action::Late, (writer, Verb::Put), is_content);
    writer.write("plan", "a source").await.unwrap_err();
    writer.crash();
    late
}

async fn land(cluster: &Cluster, late: &Rule) -> Name {
    late.release();
    let name = late.caught()[0].name;
    until(cluster, "it lands", || is_stored(cluster, name)).await;
    name
}

#[test]
fn done_finds_a_put_that_landed_while_the_grants_were_read_after_the_look() {
    play(setup(), async |cluster| {
        let (admin, [laptop, phone]) = team(cluster, [Writer, Writer]).await;
        let late = leave_a_put_on_its_way(cluster, &laptop).await;
        let marker = named([epoch_key(&admin).marker().name]);
        let deletions = on(cluster, Action::Watch, (&admin, Verb::Delete), marker);
        admin.revoke(&laptop).await.unwrap();
        caught(cluster, &deletions, 1).await;
        let reads = on(cluster, Action::Defer, (&admin, Verb::Get), named(grants(&admin, &phone)));
        cluster.world().sleep(secs(10)).await;
        let name = land(cluster, &late).await;
        cluster.world().sleep(secs(30)).await;
        assert_eq!(admin.stage(&laptop), Some(Stage::CutOff));
        reads.release();
        admin.reach(&laptop, Stage::Done).await;
        assert!(!is_stored(cluster, name), "the put is still there");
    });
}

#[test]
fn an_admin_that_has_not_run_since_anothers_done_looks_for_a_put_that_landed_after_it() {
    play(setup(), async |cluster| {
        let (ana, [ben, laptop, phone]) = team(cluster, [Admin, Writer, Writer]).await;
        ben.crash();
        let late = leave_a_put_on_its_way(cluster, &laptop).await;
        revoke(&ana, &laptop).await;
        ana.crash();
        let name = land(cluster, &late).await;
        ben.start_idle();
        ben.opened().await.unwrap();
        ben.revoke(&phone).await.unwrap();
        ben.insist(async |space| space.tend().await).await.unwrap();
        assert_eq!(ben.stage(&phone), Some(Stage::Done));
        assert!(!is_stored(cluster, name), "the put is still there");
        ana.start();
    });
}

#[test]
fn a_put_that_landed_just_before_the_request_is_found_on_the_stalest_stores() {
    play(setup(), async |cluster| {
        let (admin, [laptop, phone]) = team(cluster, [Writer, Writer]).await;
        let late = leave_a_put_on_its_way(cluster, &laptop).await;
        revoke(&admin, &laptop).await;
        let _stale = all_stale(cluster);
        let name = land(cluster, &late).await;
        revoke(&admin, &phone).await;
        assert!(!is_stored(cluster, name), "the put is still there");
    });
}

#[test]
fn a_recent_epoch_is_asked_for_once_and_before_the_move_ends() {
    play(setup(), async |cluster| {
        let (admin, [laptop, phone]) = team(cluster, [Writer, Writer]).await;
        laptop.write("plan", "a source").await.unwrap();
        let entry = log_of(&laptop)[0];
        revoke(&admin, &laptop).await;
        let (start, marker) =
            (cluster.world().with_log(<[_]>::len), epoch_key(&admin).marker().name);
        revoke(&admin, &phone).await;
        let [before, after] = cluster.world().with_log(|log| {
            let ends = |it: &Exchange| (it.request.verb, it.request.name) == (Verb::Delete, marker);
            let (before, after) =
                log[start..].split_at(log[start..].iter().position(ends).unwrap());
            [before, after].map(|part| part.iter().filter(|it| it.request.name == entry).count())
        });
        assert_eq!((before, after), (cluster.world().stores().len(), 0));
    });
}

#[test]
fn a_large_space_reads_its_grants_after_the_markers_only_if_the_homes_have_gone_back() {
    for is_restored in [false, true] {
        play(setup(), async |cluster| {
            let ([admin, ..], writers) = large_team(cluster, 34).await;
            let stores = cluster.world().stores();
            let backups = Vec::from_iter(stores.iter().map(|it| it.backup()));
            let (granted, own) = (unwritten(cluster, grants(&admin, &writers[1])), keys(&admin));
            let marker = named([epoch_key(&admin).marker().name]);
            let deletions = on(cluster, Action::Defer, (&admin, Verb::Delete), marker);
            admin.revoke(&writers[0]).await.unwrap();
            caught(cluster, &deletions, 1).await;
            cluster.world().sleep(secs(10)).await;
            let counts = [own.store_count().name, own.second_store_count().name];
            for (store, backup) in stores.iter().zip(backups).filter(|_| is_restored) {
                for name in granted.iter().chain(&counts) {
                    store.poke(*name, backup.get(name).cloned());
                }
            }
            let reads = on(cluster, Action::Watch, (&admin, Verb::Get), named(granted));
            deletions.release();
            admin.reach(&writers[0], Stage::Done).await;
            assert_eq!(reads.caught().is_empty(), !is_restored);
            assert_eq!(took(cluster, "a move found a grant gone"), is_restored);
        });
    }
}

#[test]
fn an_admins_revocation_asks_for_no_epoch_that_its_revoker_has_closed_and_looked_at() {
    play(setup(), async |cluster| {
        let (ana, [ben, laptop]) = team(cluster, [Admin, Writer]).await;
        laptop.write("plan", "a source").await.unwrap();
        let entry = named([log_of(&laptop)[0]]);
        revoke(&ana, &laptop).await;
        cluster.world().sleep(secs(17 * 60)).await;
        let reads = on(cluster, Action::Watch, (&ana, Verb::Get), entry);
        revoke(&ana, &ben).await;
        assert!(reads.caught().is_empty());
    });
}

#[test]
fn a_revoker_counts_its_own_earlier_looks_and_one_that_was_off_says_that_it_has_none() {
    for was_off in [false, true] {
        play(setup(), async |cluster| {
            let (ana, [ben, laptop, phone]) = team(cluster, [Admin, Writer, Writer]).await;
            laptop.write("plan", "a source").await.unwrap();
            let entry = named([log_of(&laptop)[0]]);
            was_off.then(|| ben.crash());
            revoke(&ana, &laptop).await;
            cluster.world().sleep(secs(20 * 60)).await;
            let reads = on(cluster, Action::Defer, (&ben, Verb::Get), entry);
            ben.start_idle();
            ben.opened().await.unwrap();
            ben.revoke(&phone).await.unwrap();
            ben.insist(async |space| space.refresh().await).await.unwrap();
            ben.machine().pause();
            ana.revoke(&phone).await.unwrap();
            ana.reach(&phone, Stage::Done).await;
            ben.machine().resume();
            let tend = ben.insist(async |space| space.tend().await);
            let watch = async {
                cluster.world().sleep(secs(20)).await;
                assert_eq!(ben.space().overdue_looks() > 0, was_off);
                assert_eq!(ben.stage(&phone) == Some(Stage::Done), !was_off);
                reads.release();
            };
            tokio::join!(biased; tend, watch).0.unwrap();
            assert_eq!(ben.stage(&phone), Some(Stage::Done));
            assert_eq!(reads.caught().is_empty(), !was_off);
        });
    }
}

/// The requests of one `sync`'s look at the stores.
async fn look_for_restores(cluster: &Cluster, admin: &Node) -> usize {
    let gets = on(cluster, Action::Watch, (admin, Verb::Get), |_| true);
    admin.insist(async |space| space.look_for_restores().await).await.unwrap();
    gets.disarm();
    gets.caught().len()
}

#[test]
fn a_sync_asks_after_old_revocations_hourly_and_at_once_if_a_store_has_gone_back() {
    for replaces in [false, true] {
        simulate(0, async |world| {
            let cluster = &Cluster::create(&world, setup()).await;
            let (admin, store) = (cluster.node(0), cluster.store(0));
            admin.write("plan", "a source").await.unwrap();
            cluster.settle().await;
            let (backup, marker, mut costs) =
                (store.backup(), epoch_key(&admin).marker().name, Vec::new());
            for _ in 0..2 {
                admin.start();
                admin.opened().await.unwrap();
                for _ in 0..10 {
                    revoke(&admin, &cluster.join(&admin, Writer).await).await;
                }
                admin.start_idle();
                admin.opened().await.unwrap();
                look_for_restores(cluster, &admin).await;
                costs.push(look_for_restores(cluster, &admin).await);
            }
            assert!(costs[1] <= costs[0] + 10, "the cost grows: {costs:?}");
            let count = keys(&admin).store_count().name;
            store.poke(marker, backup.get(&marker).cloned());
            replaces.then(|| store.poke(count, backup.get(&count).cloned()));
            world.sleep(if replaces { STALENESS } else { secs(3600) }).await;
            look_for_restores(cluster, &admin).await;
            assert!(!is_stored(cluster, marker));
        });
    }
}

#[test]
fn a_look_that_fails_or_is_given_up_forgets_nothing_that_it_was_served() {
    for action in [Action::Fail(cranny_engine::StoreErrorKind::Unreachable), Action::Defer] {
        play(setup(), async |cluster| {
            let (admin, [laptop]) = team(cluster, [Writer]).await;
            let commit = named([epoch_key(&admin).commit().name]);
            let late = leave_a_put_on_its_way(cluster, &laptop).await;
            revoke(&admin, &laptop).await;
            admin.crash();
            admin.start_idle();
            let space = admin.opened().await.unwrap();
            let name = land(cluster, &late).await;
            cluster.world().sleep(STALENESS).await;

            let trouble = on(cluster, action, (&admin, Verb::Get), commit);
            let lost = [laptop.id()];
            let look = tokio::time::timeout(secs(20), space.look_again_if_done(&lost)).await;
            assert!(!matches!(look, Ok(Ok(()))) && is_stored(cluster, name));
            assert_ne!(space.revocation(laptop.id()).unwrap().stage, Stage::Done);
            trouble.release();
            admin.crash();
            admin.start();
            admin.opened().await.unwrap();
            admin.reach(&laptop, Stage::Done).await;
            assert!(!is_stored(cluster, name), "the put is still there");
        });
    }
}
