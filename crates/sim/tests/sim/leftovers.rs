//! Objects under old keys that no job knows to delete.

use cranny_engine::{Stage, StoreErrorKind::Unreachable};
use cranny_format::{Name, enrolment::Role::*};
use cranny_sim::{Action, Cluster, NOW, Node, Request, Setup, Verb, simulate};

use crate::script::*;

/// A thief erases the first entry of a device's log, which hides the rest. Returns their names.
async fn behead_log(cluster: &Cluster, thief: &Node, author: &Node) -> Vec<Name> {
    let mut log = log_of(author);
    log.truncate(log_end(cluster, author));
    [thief, author].into_iter().for_each(Node::crash);
    thief.tamper(log.remove(0), None).await;
    cluster.world().sleep(STALENESS).await;
    log
}

/// Has an admin archive its writes while a second admin is off. A thief then hides that closing, and
/// the second admin finishes the thief's revocation. Returns the first admin and its hidden entries.
async fn hide_a_closing(cluster: &Cluster, destroys_pages: bool) -> (Node, Vec<Name>) {
    let (admin, [deputy, laptop, other]) = team(cluster, [Admin, Writer, Writer]).await;
    deputy.crash();
    let old = epoch(&admin);
    let pages = on(cluster, Action::Watch, (&admin, Verb::Put), is_content);
    admin.space().set_role(other.id(), ReadOnly).unwrap();
    until(cluster, "the keys change", || epoch(&admin) != old).await;
    for title in ["first", "second", "third"] {
        admin.write(title, "").await.unwrap();
    }
    cluster.world().sleep(secs(60)).await;
    other.machine().pause();
    let spare = epoch_key(&admin).spare_closing().name;
    let hidden = behead_log(cluster, &laptop, &admin).await;
    let pages = pages.caught().into_iter().map(|put| put.name).filter(|_| destroys_pages);
    for name in pages.chain([spare]) {
        laptop.tamper(name, None).await;
    }
    cluster.world().sleep(STALENESS).await;
    deputy.start();
    deputy.opened().await.unwrap();
    deputy.sync().await.unwrap();
    revoke_without(&deputy, &laptop, &admin).await;
    (admin, hidden)
}

async fn assert_deleted(cluster: &Cluster, names: &[Name]) {
    until(cluster, "all are deleted", || !names.iter().any(|it| is_stored(cluster, *it))).await;
}

#[test]
fn entries_that_only_an_erased_closing_counted_are_deleted() {
    for destroys_pages in [false, true] {
        play(setup(), async |cluster| {
            let (admin, hidden) = hide_a_closing(cluster, destroys_pages).await;
            assert!(hidden.iter().all(|name| is_stored(cluster, *name)));
            admin.start();
            assert_deleted(cluster, &hidden).await;
        });
    }
}

#[test]
fn entries_that_only_a_concurrent_closing_counted_are_deleted() {
    play(setup(), async |cluster| {
        let (founder, [second, author, laptop]) = team(cluster, [Admin, Writer, Writer]).await;
        founder.crash();
        for title in ["first", "second", "third"] {
            author.write(title, "").await.unwrap();
        }
        sees(cluster, &second, "third").await;
        let hidden = behead_log(cluster, &laptop, &author).await;
        // The second admin's closing is written, and gets no further than its outbox.
        let pages = on(cluster, Action::Watch, (&second, Verb::Put), is_content);
        second.revoke(&laptop).await.unwrap();
        caught(cluster, &pages, 1).await;
        let closing =
            on(cluster, Action::Fail(Unreachable), (&second, Verb::Put), named(log_of(&second)));
        caught(cluster, &closing, 1).await;
        second.crash();
        closing.release();

        founder.start();
        founder.opened().await.unwrap();
        revoke_without(&founder, &laptop, &author).await;
        assert!(hidden.iter().all(|name| is_stored(cluster, *name)));
        second.start();
        assert_deleted(cluster, &hidden).await;
    });
}

#[test]
fn a_ring_that_lands_in_an_emptied_epoch_tells_its_thief_nothing() {
    play(setup(), async |cluster| {
        let (founder, [deputy, sponsor, laptop]) = team(cluster, [Writer; 3]).await;
        let old = epoch_key(&laptop);
        let bell = old.bell().name;
        [&deputy, &laptop].into_iter().for_each(Node::crash);
        let joiner = join_unnoticed(cluster, &founder, &sponsor, &deputy).await;
        joiner.crash();
        let late = on(cluster, Action::Late, (&sponsor, Verb::Put), named([bell]));
        sponsor.sync().await.unwrap();
        sponsor.write("title", "").await.unwrap_err();
        caught(cluster, &late, 3).await;
        sponsor.crash();
        deputy.start();
        until(cluster, "it is named", || {
            deputy.try_space().is_some_and(|it| it.status().role == Admin)
        })
        .await;
        revoke(&deputy, &laptop).await;
        // The deputy deletes the ring that it put itself, and the late one must land after that.
        cluster.world().sleep(STALENESS).await;

        let loot = laptop.steal_keys().unwrap();
        late.release();
        cluster.world().sleep(STALENESS).await;
        assert!(is_stored(cluster, bell));
        assert_eq!(haul(cluster, loot).await.gains().next(), None);
    });
}

#[test]
fn each_copy_that_lands_after_a_move_is_deleted() {
    play(Setup { stores: 5, ..setup() }, async |cluster| {
        let (admin, [writer, laptop]) = team(cluster, [Writer, Writer]).await;
        // Two copies save the write. The third and both stand-ins are each found late on their own.
        let mut copies = 0;
        let slow = on(cluster, Action::Hold, (&writer, Verb::Put), move |request| {
            copies += usize::from(is_content(request));
            is_content(request) && copies > 2
        });
        writer.write("plan", "secret").await.unwrap();
        caught(cluster, &slow, 3).await;
        writer.machine().pause();
        revoke(&admin, &laptop).await;
        slow.release();
        let blob = slow.caught()[0].name;
        until(cluster, "they land", || is_stored(cluster, blob)).await;
        cluster.world().sleep(STALENESS).await;
        writer.machine().resume();
        assert_deleted(cluster, &[blob]).await;
    });
}

#[test]
fn a_carried_entry_is_deleted_without_a_move_though_its_last_copy_was_late() {
    play(setup(), async |cluster| {
        let (admin, [writer, other]) = team(cluster, [Writer, Writer]).await;
        let (old, entry) = (epoch(&admin), log_of(&writer)[log_end(cluster, &writer)]);
        let hold = |is_last: bool| {
            let filter = move |it: &Request| it.name == entry && (it.store == 2) == is_last;
            on(cluster, Action::HoldReply, (&writer, Verb::Put), filter)
        };
        let (quorum, last) = (hold(false), hold(true));
        let meanwhile = async {
            caught(cluster, &quorum, 2).await;
            admin.space().set_role(other.id(), ReadOnly).unwrap();
            until(cluster, "the keys change", || epoch(&admin) != old).await;
            // No closing follows, so only the writer can delete its entry.
            admin.crash();
            cluster.world().sleep(2 * STALENESS).await;
            until(cluster, "the writer hears of it", || epoch(&writer) != old).await;
            let is_carrier = named(log_of(&writer));
            let carrier = on(cluster, Action::Fail(Unreachable), (&writer, Verb::Put), is_carrier);
            quorum.release();
            caught(cluster, &carrier, 1).await;
            last.release();
            cluster.world().sleep(STALENESS).await;
            carrier.release();
        };
        // The write is queued, and is saved once it has been carried.
        drop(tokio::join!(biased; writer.write("title", ""), meanwhile));
        assert_deleted(cluster, &[entry]).await;
    });
}

#[test]
fn a_restored_store_is_swept_of_an_entry_that_was_carried_before_any_closing_saw_its_log() {
    play(setup(), async |cluster| {
        let (admin, [writer, laptop]) = team(cluster, [Writer, Writer]).await;
        laptop.go_away();
        let entry = log_of(&writer)[0];
        // Only one store takes the entry, and no reader asks it.
        let short =
            move |it: &Request| it.name == entry && (it.verb == Verb::Get) == (it.store == 2);
        let outage = cluster
            .world()
            .rule(Action::Fail(Unreachable), move |it| it.verb != Verb::Delete && short(it));
        writer.write("title", "").await.unwrap_err();
        until(cluster, "the one copy lands", || is_stored(cluster, entry)).await;
        let backup = cluster.store(2).backup();
        admin.revoke(&laptop).await.unwrap();
        assert_deleted(cluster, &[entry]).await;
        writer.crash();
        cluster.world().sleep(STALENESS).await;
        outage.release();
        admin.reach(&laptop, Stage::Done).await;

        cluster.store(2).restore(backup);
        cluster.world().sleep(STALENESS).await;
        admin.insist(async |space| space.check(true).await).await.unwrap();
        assert!(!is_stored(cluster, entry));
    });
}

#[test]
fn a_sweep_rescues_content_that_no_move_knew_of() {
    play(setup(), async |cluster| {
        let (admin, [writer, laptop]) = team(cluster, [Writer, Writer]).await;
        admin.machine().pause();
        writer.write("plan", "secret").await.unwrap();
        behead_log(cluster, &laptop, &writer).await;
        admin.machine().resume();
        revoke_without(&admin, &laptop, &writer).await;
        // Its blob is still in the emptied epoch, as if a backup had brought it back.
        writer.start_idle();
        writer.opened().await.unwrap();
        writer.insist(async |space| space.check(true).await).await.unwrap();
        assert!(took(cluster, "a restored store was swept"));
        writer.start();
        sees(cluster, &admin, "plan").await;
        assert_eq!(admin.read("plan").await.unwrap(), b"secret");
    });
}

#[test]
fn a_reader_that_is_paused_in_its_look_for_grants_puts_no_commit_back_in_an_emptied_epoch() {
    play(setup(), async |cluster| {
        let (admin, [reader, laptop, other]) = team(cluster, [Writer; 3]).await;
        let (old, next_grant) = (epoch(&admin), grants(&admin, &reader)[2]);
        reader.machine().pause();
        admin.space().set_role(other.id(), ReadOnly).unwrap();
        until(cluster, "the keys change", || epoch(&admin) != old).await;
        cluster.world().sleep(secs(1)).await;
        let commit = epoch_key(&admin).commit().name;
        admin.machine().pause();
        [&laptop, &other].into_iter().for_each(Node::crash);
        // The reader finds the commit on one store, and no grant after it.
        cluster.store(1).poke(commit, None);
        cluster.world().sleep(STALENESS).await;
        on(cluster, Action::Fail(Unreachable), (&reader, Verb::Get), move |it| {
            it.name == commit && it.store == 2
        });
        let last = on(cluster, Action::HoldReply, (&reader, Verb::Get), named([next_grant]));
        reader.machine().resume();
        caught(cluster, &last, 2).await;
        cluster.world().sleep(STALENESS / 10).await;
        reader.machine().pause();
        last.release();

        admin.machine().resume();
        revoke(&admin, &laptop).await;
        reader.machine().resume();
        cluster.world().sleep(PAST_THE_PROMISE).await;
        assert!(!is_stored(cluster, commit));
    });
}

#[test]
fn a_put_that_was_given_up_is_deleted_though_it_lands_minutes_after_the_move() {
    for is_blob in [false, true] {
        play(setup(), async |cluster| {
            let (admin, [writer, laptop]) = team(cluster, [Writer, Writer]).await;
            let is_entry = named(log_of(&writer));
            let hung = on(cluster, Action::Hold, (&writer, Verb::Put), move |it| {
                it.store == 2 && if is_blob { is_content(it) } else { is_entry(it) }
            });
            writer.write("plan", "secret").await.unwrap();
            hung.disarm();
            revoke(&admin, &laptop).await;
            cluster.world().sleep(secs(180)).await;
            hung.release();
            let name = hung.caught()[0].name;
            until(cluster, "it lands", || is_stored(cluster, name)).await;
            assert_deleted(cluster, &[name]).await;
        });
    }
}

#[test]
fn an_admin_deletes_the_old_copies_that_a_lost_forwarder_leaves() {
    play(setup(), async |cluster| {
        let (admin, [writer, laptop]) = team(cluster, [Writer, Writer]).await;
        admin.machine().pause();
        let puts = on(cluster, Action::Watch, (&writer, Verb::Put), is_content);
        writer.write("plan", "secret").await.unwrap();
        let blobs = Vec::from_iter(puts.caught().iter().map(|put| put.name));
        behead_log(cluster, &laptop, &writer).await;
        admin.machine().resume();
        revoke_without(&admin, &laptop, &writer).await;

        let deletions = named(blobs.clone());
        let stalled = on(cluster, Action::Fail(Unreachable), (&writer, Verb::Delete), deletions);
        writer.start();
        caught(cluster, &stalled, 1).await;
        writer.crash();
        stalled.release();
        sees(cluster, &admin, "plan").await;
        cluster.world().sleep(secs(120)).await;
        assert_eq!(admin.stage(&laptop), Some(Stage::Done));
        assert!(!blobs.iter().any(|name| is_stored(cluster, *name)));
        assert_eq!(admin.read("plan").await.unwrap(), b"secret");
    });
}

#[test]
fn puts_that_a_store_turned_away_are_not_sent_again_under_revoked_keys() {
    play(setup(), async |cluster| {
        let (admin, [writer, laptop]) = team(cluster, [Writer, Writer]).await;
        let busy = on(cluster, Action::Defer, (&writer, Verb::Put), |put| put.store == 0);
        writer.write("plan", noise(50_000)).await.unwrap();
        busy.disarm();
        let names = Vec::from_iter(busy.caught().into_iter().map(|put| put.name));
        assert!(
            busy.caught().iter().any(is_content)
                && names.contains(&log_of(&writer)[log_end(cluster, &writer) - 1])
        );
        revoke(&admin, &laptop).await;

        let again = on(cluster, Action::Watch, (&writer, Verb::Put), named(names));
        busy.release();
        cluster.world().sleep(secs(60)).await;
        assert_eq!(again.caught(), []);
    });
}

/// Pauses a writer as it puts a blob, for as long as `meanwhile` takes, so that it puts the blob
/// again under newer keys. Returns the name of the first try.
async fn give_up_a_put(
    cluster: &Cluster,
    writer: &Node,
    meanwhile: impl Future<Output = ()>,
) -> Name {
    let put = on(cluster, Action::HoldReply, (writer, Verb::Put), is_content);
    let interrupt = async {
        caught(cluster, &put, 3).await;
        writer.machine().pause();
        put.release();
        meanwhile.await;
        writer.machine().resume();
    };
    tokio::join!(biased; writer.write("plan", "secret"), interrupt).0.unwrap();
    put.caught()[0].name
}

#[test]
fn a_move_deletes_a_put_that_a_lost_writer_gave_up() {
    play(setup(), async |cluster| {
        let (admin, [writer, laptop]) = team(cluster, [Writer, Writer]).await;
        on(cluster, Action::Fail(Unreachable), (&writer, Verb::Delete), |_| true);
        let rotation = async {
            let old = epoch(&admin);
            admin.revoke(&laptop).await.unwrap();
            until(cluster, "the keys change", || epoch(&admin) != old).await;
            admin.crash();
            cluster.world().sleep(2 * STALENESS).await;
        };
        let first_try = give_up_a_put(cluster, &writer, rotation).await;
        writer.crash();
        assert!(is_stored(cluster, first_try));
        admin.start();
        admin.reach(&laptop, Stage::Done).await;
        assert!(!is_stored(cluster, first_try));
    });
}

#[test]
fn a_sweep_deletes_a_put_that_its_writer_gave_up() {
    play(setup(), async |cluster| {
        let (admin, [writer, laptop]) = team(cluster, [Writer, Writer]).await;
        let mut backup = None;
        let revocation = async {
            cluster.world().sleep(secs(1)).await;
            backup = Some(cluster.store(0).backup());
            revoke(&admin, &laptop).await;
        };
        let first_try = give_up_a_put(cluster, &writer, revocation).await;
        cluster.world().sleep(secs(60)).await;
        cluster.store(0).restore(backup.unwrap());
        assert!(is_stored(cluster, first_try));
        admin.insist(async |space| space.check(true).await).await.unwrap();
        assert!(!is_stored(cluster, first_try));
    });
}

#[test]
fn a_move_deletes_what_relays_put_after_the_space_has_become_small() {
    simulate(0, async |world| {
        let cluster = Cluster::create(&world, setup()).await;
        let (admin, members) = team(&cluster, [Writer; 17]).await;
        admin.write("before", "").await.unwrap();
        world.sleep(secs(10)).await;
        let old = epoch(&admin);
        admin.revoke_all(&members[..2], NOW).await.unwrap();
        until(&cluster, "the keys change", || epoch(&members[2]) != old).await;
        // A relay that has not counted the revocations yet carries its lane over.
        let board = epoch_key(&admin).board(0).name;
        cluster.store(0).poke(board, Some(vec![0].into()));
        revoke(&admin, &members[2]).await;
        assert!(!is_stored(&cluster, board));
    });
}

#[test]
fn a_put_that_lands_after_done_is_deleted_though_its_writer_never_runs_again() {
    for (is_blob, is_running) in [(true, true), (false, true), (true, false)] {
        play(setup(), async |cluster| {
            let (admin, [laptop, writer]) = team(cluster, [Writer, Writer]).await;
            writer.write("first", "").await.unwrap();
            cluster.settle().await;
            let is_entry = named(log_of(&writer));
            let is_late = move |it: &Request| if is_blob { is_content(it) } else { is_entry(it) };
            let late = on(cluster, Action::Late, (&writer, Verb::Put), is_late);
            writer.write("second", "a source").await.unwrap_err();
            writer.go_away();
            revoke(&admin, &laptop).await;
            if !is_running {
                admin.start_idle();
                admin.opened().await.unwrap();
            }
            cluster.world().sleep(secs(15 * 60)).await;
            late.release();
            let name = late.caught()[0].name;
            until(cluster, "it lands", || is_stored(cluster, name)).await;
            cluster.world().sleep(secs(2 * 60)).await;
            if !is_running {
                admin.call(async |space| space.look_for_restores().await).await.unwrap();
            }
            assert!(!is_stored(cluster, name));
            assert_eq!(admin.stage(&laptop), Some(Stage::Done));
        });
    }
}

#[test]
fn a_blob_that_lands_long_after_done_is_deleted_while_its_writer_is_off() {
    simulate(0, async |world| {
        let cluster = &Cluster::create(&world, setup()).await;
        let (admin, [laptop, writer]) = team(cluster, [Writer, Writer]).await;
        let late = on(cluster, Action::Late, (&writer, Verb::Put), is_content);
        writer.write("plan", "a source").await.unwrap_err();
        writer.go_away();
        revoke(&admin, &laptop).await;
        cluster.world().sleep(secs(20 * 60)).await;
        late.release();
        cluster.world().sleep(secs(60)).await;
        assert!(is_stored(cluster, late.caught()[0].name));
        cluster.world().sleep(8 * secs(20 * 60)).await;
        assert!(!is_stored(cluster, late.caught()[0].name));
    });
}

#[test]
fn a_grant_that_is_on_its_way_when_its_device_is_revoked_is_deleted() {
    play(setup(), async |cluster| {
        let (admin, [laptop, other]) = team(cluster, [Writer, Writer]).await;
        let names = grants(&admin, &laptop);
        let is_grant = named(names.clone());
        let slow = move |it: &Request| it.store == 2 && is_grant(it);
        let held = on(cluster, Action::Hold, (&admin, Verb::Put), slow);
        admin.space().set_role(other.id(), ReadOnly).unwrap();
        caught(cluster, &held, 1).await;
        admin.revoke(&laptop).await.unwrap();
        admin.reach(&laptop, Stage::CutOff).await;
        cluster.world().sleep(secs(2)).await;
        held.release();
        admin.reach(&laptop, Stage::Done).await;
        assert!(!names.iter().any(|name| is_stored(cluster, *name)));
    });
}

#[test]
fn a_backup_that_lacks_an_epochs_marker_is_swept_of_that_epoch() {
    play(setup(), async |cluster| {
        let (admin, [writer, first, second]) = team(cluster, [Writer; 3]).await;
        let (key, entry) = (epoch_key(&admin), log_of(&writer)[0]);
        writer.write("plan", "").await.unwrap();
        cluster.world().sleep(STALENESS).await;
        // As after an earlier restore, with the refill yet to come.
        for sign in [key.marker(), key.commit()] {
            cluster.store(2).poke(sign.name, None);
        }
        let backup = cluster.store(2).backup();
        revoke(&admin, &first).await;
        admin.insist(async |space| space.look_for_restores().await).await.unwrap();
        cluster.store(2).restore(backup);
        assert!(is_stored(cluster, entry));
        revoke(&admin, &second).await;
        assert!(!is_stored(cluster, entry));
    });
}

/// Has a writer `act` in an epoch that one admin hides from the other, and then stop for good. Nothing
/// that it has put under the names which `act` returns may outlast the hider's revocation.
fn leave_nothing_in_a_hidden_epoch(act: impl AsyncFn(&Cluster, [&Node; 3]) -> Vec<Name>) {
    play(setup(), async |cluster| {
        let (ana, [ben, writer, other]) = team(cluster, [Admin, Writer, Writer]).await;
        ana.write("old", noise(300_000)).await.unwrap();
        ana.lend(secs(0)).await.unwrap();
        ana.tend_vault().await.unwrap();
        ana.lend(secs(3600)).await.unwrap();
        cluster.world().sleep(secs(120)).await;
        writer.write("first", "this reserves the next upload").await.unwrap();
        let (first, lost) = (epoch(&ana), [grants(&ben, &ana), letters(cluster, &ben)].concat());
        let lost = unwritten(cluster, lost);
        [&ana, &other].into_iter().for_each(Node::crash);
        ben.space().set_role(other.id(), ReadOnly).unwrap();
        until(cluster, "the writer follows", || epoch(&writer) != first).await;
        ben.go_away();
        let names = act(cluster, [&writer, &ana, &ben]).await;
        writer.crash();
        lose(cluster, &lost).await;
        ana.start();
        ana.opened().await.unwrap();
        revoke(&ana, &ben).await;
        assert!(!names.into_iter().any(|name| is_stored(cluster, name)));
    });
}

#[test]
fn a_borrower_that_saves_nothing_leaves_no_knock_in_a_hidden_epoch() {
    leave_nothing_in_a_hidden_epoch(async |cluster, [writer, ..]| {
        let knock = epoch_key(writer).knock().name;
        tokio::select! {
            biased;
            read = writer.read("old") => panic!("no lender runs: {:?}", read.map(drop)),
            () = until(cluster, "the writer knocks", || is_stored(cluster, knock)) => vec![knock],
        }
    });
}

#[test]
fn a_save_whose_report_is_lost_leaves_no_blob_and_no_ring_in_a_hidden_epoch() {
    leave_nothing_in_a_hidden_epoch(async |cluster, [writer, admin, hider]| {
        let key = epoch_key(writer);
        let bell = key.bell().name;
        lose(cluster, &[bell]).await;
        let report = keys(writer).pair(&keys(admin).identity()).report(writer.id(), admin.id());
        let lost =
            on(cluster, Action::Fail(Unreachable), (writer, Verb::Put), named([report.name]));
        let blobs = on(cluster, Action::Watch, (writer, Verb::Put), is_content);
        writer.write("plan", "secret").await.unwrap_err();
        writer.crash();
        lost.release();
        let log = (0..20).map(|position| key.log(hider.id(), position));
        let hiders = log.chain([key.commit(), key.marker()]).map(|it| it.name);
        lose(cluster, &Vec::from_iter(hiders)).await;
        blobs.caught().iter().map(|it| it.name).chain([bell]).collect()
    });
}
