//! Two images of one running machine, neither of which can know that it is one.

use cranny_engine::{Error, StoreErrorKind::Unreachable};
use cranny_format::{enrolment::Role::*, keys::DeviceKeys};
use cranny_sim::{Action, Cluster, Node, Rule, Verb};

use crate::{script::*, seats::idle_copy_of};

/// One saves under the old keys, and is archived. The other then saves under numbers that the archive covers.
#[test]
fn a_save_is_seen_although_an_archive_holds_a_twins_under_its_number() {
    play(setup(), async |cluster| {
        let (admin, [one, other]) = team(cluster, [Writer, Writer]).await;
        one.write("draft", "a source").await.unwrap();
        let two = cluster.clone_from(one.snapshot());
        two.opened().await.unwrap();
        one.start();
        one.opened().await.unwrap();
        cluster.world().sleep(secs(5)).await;
        let (first, stale) = (epoch(&admin), all_stale(cluster));
        admin.revoke(&other).await.unwrap();
        until(cluster, "the keys change", || epoch(&admin) != first).await;
        cluster.world().sleep(secs(2)).await;
        for path in ["notes", "more"] {
            two.write(path, "text").await.unwrap();
        }
        two.go_away();
        cluster.world().sleep(secs(5)).await;
        one.write("plan", "a source").await.unwrap();
        one.go_away();
        stale.release();
        sees(cluster, &admin, "plan").await;
        cluster.world().sleep(secs(60)).await;
        let newcomer = cluster.join(&admin, Writer).await;
        sees(cluster, &newcomer, "plan").await;
        assert_eq!(newcomer.read("plan").await.unwrap(), b"a source");
    });
}

#[test]
fn an_image_that_returns_under_new_keys_does_not_call_saved_what_its_twin_let_go() {
    play(setup(), async |cluster| {
        let (admin, [one, lost]) = team(cluster, [Writer; 2]).await;
        one.write("plan", "first").await.unwrap();
        let backup = one.snapshot();
        let mute = on(cluster, Action::Fail(Unreachable), (&one, Verb::Put), named(log_of(&one)));
        one.write("plan", "queued").await.unwrap_err();
        let (space, queued) = (one.space(), one.space().status().written);
        one.machine().set_online(false);
        let two = cluster.clone_from(backup);
        two.opened().await.unwrap();
        two.write("two", "bytes").await.unwrap();
        skip_a_day(cluster).await;
        two.write("a day later", "").await.unwrap();
        two.go_away();
        revoke(&admin, &lost).await;
        let pages = on(cluster, Action::Fail(Unreachable), (&one, Verb::Get), is_content);
        mute.release();
        one.machine().set_online(true);
        let is_saved = || space.status().saved >= queued;
        if !cluster.world().until(secs(20), is_saved).await {
            pages.release();
            until(cluster, "it is saved", is_saved).await;
        }
        one.go_away();
        cluster.world().sleep(PAST_THE_PROMISE).await;
        let mut texts = Vec::new();
        for entry in admin.entries() {
            texts.push(admin.read_version(entry.version).await.unwrap());
        }
        assert!(texts.contains(&b"queued".to_vec()));
    });
}

#[test]
fn a_compaction_frees_nothing_for_a_replacement_that_a_twin_overwrites() {
    play(setup(), async |cluster| {
        let (one, []) = team(cluster, []).await;
        one.write("plan", "first").await.unwrap();
        one.start_idle();
        one.opened().await.unwrap();
        let two = idle_copy_of(cluster, &one).await;
        all_stale(cluster);
        let slow = on(cluster, Action::Defer, (&two, Verb::Put), named(log_of(&two)));
        one.delete("plan").await.unwrap();
        let overwrite = async {
            cluster.world().sleep(STALENESS - secs(1) / 2).await;
            let land = async {
                cluster.world().sleep(secs(1)).await;
                slow.release();
            };
            tokio::join!(biased; two.write("notes", ""), land).0
        };
        let compaction = async {
            let outcome = one.compact().await;
            one.go_away();
            outcome
        };
        let (_, compacted) = tokio::join!(biased; overwrite, compaction);
        assert!(compacted.is_err());
        let recovered = cluster.recover();
        recovered.opened().await.unwrap();
        recovered.sync().await.unwrap();
        if recovered.entry("plan").is_some() {
            assert_eq!(recovered.read("plan").await.unwrap(), b"first");
        }
    });
}

#[test]
fn readers_agree_on_an_entry_that_is_replaced_long_after_one_has_confirmed_it() {
    play(blind_setup(), async |cluster| {
        let (admin, [one, reader, sleeper]) = team(cluster, [Writer; 3]).await;
        admin.crash();
        sleeper.crash();
        one.start_idle();
        one.opened().await.unwrap();
        let two = idle_copy_of(cluster, &one).await;
        one.write("one", "").await.unwrap();
        one.go_away();
        cluster.world().sleep(secs(100)).await;
        two.write("two", "").await.unwrap();
        two.go_away();
        cluster.world().sleep(STALENESS).await;
        sleeper.start();
        sees(cluster, &reader, "two").await;
        sees(cluster, &sleeper, "one").await;
    });
}

#[test]
fn a_reader_carries_the_lost_end_of_a_forked_log_and_puts_nothing_there() {
    play(blind_setup(), async |cluster| {
        let (admin, [one, sleeper]) = team(cluster, [Writer; 2]).await;
        sleeper.crash();
        one.start_idle();
        one.opened().await.unwrap();
        let (two, log) = (idle_copy_of(cluster, &one).await, log_of(&one));
        one.write("one", "").await.unwrap();
        sees(cluster, &admin, "one").await;
        one.go_away();
        for path in ["two", "three", "four"] {
            two.write(path, "").await.unwrap();
            cluster.world().sleep(secs(60)).await;
        }
        let end = log_end(cluster, &two);
        two.go_away();
        let puts = on(cluster, Action::Watch, (&admin, Verb::Put), named(log.clone()));
        lose(cluster, &log[end - 1..end]).await;
        admin.sync().await.unwrap();
        sleeper.start();
        sees(cluster, &sleeper, "four").await;
        assert_eq!(puts.caught().len(), 0);
    });
}

/// Starts a running admin's image. Both have read their log to its end.
async fn image_of(cluster: &Cluster, admin: &Node) -> Node {
    let image = cluster.clone_from(admin.snapshot());
    image.opened().await.unwrap();
    admin.start();
    admin.opened().await.unwrap();
    cluster.world().sleep(secs(20)).await;
    image
}

/// Has two images of an admin decide a rotation each, unseen by the other, and holds their grants.
async fn decide_apart(cluster: &Cluster, images: [&Node; 2], demoted: &Node) -> [Rule; 2] {
    let (own, kit) = (keys(images[0]), DeviceKeys::new(cluster.kit().secret).identity());
    let mut names = Vec::from_iter(cluster.nodes().iter().flat_map(|to| grants(images[0], to)));
    names.extend((1..20).map(|number| own.pair(&kit).grant(own.id(), kit.id(), number)));
    let held = images.map(|it| on(cluster, Action::Defer, (it, Verb::Put), named(names.clone())));
    let stale = all_stale(cluster);
    images.iter().for_each(|it| it.space().set_role(demoted.id(), ReadOnly).unwrap());
    for rule in &held {
        caught(cluster, rule, 1).await;
    }
    stale.release();
    held
}

#[test]
fn an_image_on_its_own_side_of_a_fork_of_the_chain_publishes_what_it_saved_there() {
    for role in [Admin, Writer] {
        play(setup(), async |cluster| {
            let (one, [reader, demoted]) = team(cluster, [role, Writer]).await;
            let (two, first) = (image_of(cluster, &one).await, epoch(&one));
            let blind =
                on(cluster, Action::Fail(Unreachable), (&one, Verb::Get), named(log_of(&one)));
            two.write("early", "bytes").await.unwrap();
            let kept =
                cluster.world().rule(Action::Fail(Unreachable), |it| it.verb == Verb::Delete);
            let early = two.entry("early").unwrap().path;
            reader.machine().pause();
            demoted.crash();
            let [ones, twos] = decide_apart(cluster, [&one, &two], &demoted).await;
            let stale = all_stale(cluster);
            ones.release();
            until(cluster, "one commits", || epoch(&one) != first).await;
            twos.release();
            one.write("plan", "").await.unwrap();
            one.machine().pause();
            stale.release();
            cluster.world().sleep(2 * STALENESS).await;
            for path in ["notes", "more"] {
                // It may have found the fork.
                let _ = two.write(path, "").await;
            }
            reader.machine().resume();
            cluster.world().sleep(secs(15)).await;
            two.go_away();
            // It learns of its twin before it can sign a reset.
            let ballot = named(letters(cluster, &one));
            let mute = on(cluster, Action::Fail(Unreachable), (&one, Verb::Put), ballot);
            one.machine().resume();
            cluster.world().sleep(secs(1)).await;
            blind.release();
            let space = one.space();
            let _ = one.call(async |space| space.read_saved().await).await;
            assert!(space.entry(&early).unwrap().is_some());
            mute.release();
            kept.release();
            sees(cluster, &reader, "plan").await;
            until(cluster, "it stops", || one.fate() == Some(Error::Cloned)).await;
        });
    }
}

#[test]
fn a_device_leaves_the_epoch_of_an_image_that_is_gone_and_whose_grants_are_replaced() {
    play(setup(), async |cluster| {
        let (one, [writer, demoted]) = team(cluster, [Writer; 2]).await;
        let (two, first) = (image_of(cluster, &one).await, epoch(&one));
        demoted.crash();
        let [ones, twos] = decide_apart(cluster, [&one, &two], &demoted).await;
        let stale = on(cluster, Action::Stale, (&two, Verb::Get), |_| true);
        cluster.world().stores().iter().for_each(|store| store.tune(|it| it.stale_chance = 0.0));
        ones.release();
        until(cluster, "one commits", || epoch(&one) != first).await;
        writer.start();
        writer.opened().await.unwrap();
        until(cluster, "the writer follows", || epoch(&writer) != first).await;
        one.go_away();
        twos.release();
        until(cluster, "two commits", || epoch(&two) != first).await;
        stale.release();
        assert_ne!(epoch(&two), epoch(&writer));
        agree(cluster, &two, &writer).await;
    });
}

/// A copy of the disk stands for the twin, so the test watches the put.
#[test]
fn an_image_looks_for_its_twin_before_it_saves_in_their_spare() {
    play(setup(), async |cluster| {
        let (_, [image]) = team(cluster, [Writer]).await;
        image.write("plan", "first").await.unwrap();
        image.machine().pause();
        let twin = idle_copy_of(cluster, &image).await;
        twin.write("report", "a source").await.unwrap();
        twin.go_away();
        cluster.world().sleep(STALENESS).await;
        let puts = on(cluster, Action::Watch, (&image, Verb::Put), is_content);
        image.machine().resume();
        image.write("plan", "second").await.unwrap_err();
        assert_eq!(puts.caught().len(), 0);
    });
}

#[test]
fn a_move_keeps_the_old_copy_while_a_twin_can_still_hide_the_keys_of_the_new() {
    play(setup(), async |cluster| {
        let (ana, [ben, laptop, other]) = team(cluster, [Admin, Writer, Writer]).await;
        let puts = on(cluster, Action::Watch, (&ana, Verb::Put), is_content);
        ana.write("plan", "secret").await.unwrap();
        let blob = puts.caught()[0].name;
        puts.disarm();
        sees(cluster, &ben, "plan").await;
        cluster.clone_from(ben.snapshot()).go_away();
        let to_others = [grants(&ben, &ana), grants(&ben, &other), letters(cluster, &ben)].concat();
        ana.crash();
        other.crash();
        let slow = on(cluster, Action::Fail(Unreachable), (&ben, Verb::Get), named([blob]));
        ben.revoke(&laptop).await.unwrap();
        cluster.world().sleep(secs(30)).await;
        let (first, hidden) = (epoch(&ben), unwritten(cluster, to_others));
        ben.space().set_role(other.id(), ReadOnly).unwrap();
        until(cluster, "a second rotation", || epoch(&ben) != first).await;
        slow.release();
        let _ = cluster.world().until(2 * STALENESS + secs(2), || !is_stored(cluster, blob)).await;
        ben.go_away();
        // As if a twin had replaced them.
        lose(cluster, &hidden).await;
        ana.start();
        ana.opened().await.unwrap();
        ana.sync().await.unwrap();
        let plan = ana.entry("plan").unwrap().version;
        assert_eq!(ana.call(async |space| space.read(plan).await).await.unwrap(), b"secret");
    });
}
