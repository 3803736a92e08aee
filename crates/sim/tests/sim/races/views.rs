//! Races that would make views diverge or move back.

use cranny_engine::{Error, Safeguard, StoreErrorKind::Unreachable};
use cranny_format::{
    DocId, Signed, VersionId,
    document::{self, Body, Version},
    enrolment::Role::*,
    manifest::{Fact, LogEntry, Manifest},
};
use cranny_sim::{Action, Cluster, Node, Promise, Request, Setup, Verb, simulate};
use futures::future::join_all;

use crate::script::*;

/// Has each writer save, while the reader restarts and is served new and old states in turn.
async fn alternate_old_and_new(cluster: &Cluster, reader: &Node, writers: &[Node]) {
    cluster.world().stores().iter().for_each(|store| store.tune(|it| it.stale_chance = 0.0));
    for round in 0..2 {
        let saves =
            writers.iter().map(async |writer| writer.write(&format!("{writer}/{round}"), "").await);
        assert!(join_all(saves).await.iter().all(Result::is_ok));
        for action in [Action::Watch, Action::Stale, Action::Watch, Action::Stale] {
            let answers = on(cluster, action, (reader, Verb::Get), |_| true);
            reader.start();
            cluster.world().sleep(STALENESS / 3).await;
            answers.release();
        }
    }
    until(cluster, "the reader has all", || reader.entries().len() == 2 * writers.len()).await;
}

#[test]
fn r23_stale_heads_alternate_while_the_reader_restarts() {
    play_needing(Safeguard::HighWaterMark, Promise::Views, setup(), async |cluster| {
        let (_, [reader, writers @ ..]) = team(cluster, [Writer; 5]).await;
        alternate_old_and_new(cluster, &reader, &writers).await;
    });
}

#[test]
fn r23_stale_heads_alternate_across_200_devices() {
    simulate(0, async |world| {
        let cluster = Cluster::create(&world, setup()).await;
        let reader = cluster.node(0);
        let joins = (0..200).map(async |_| {
            let writer = cluster.begin_join(&reader, Writer, false).await.unwrap();
            writer.opened().await.unwrap();
            // Writers that followed the news too would only make the test slower.
            writer.start_idle();
            writer.opened().await.unwrap();
            writer.insist(async |space| space.refresh().await).await.unwrap();
            writer
        });
        alternate_old_and_new(&cluster, &reader, &join_all(joins).await).await;
    });
}

#[test]
fn r23_a_reader_copies_back_a_manifest_that_one_store_has() {
    play_needing(Safeguard::WriteBack, Promise::Progress, setup(), async |cluster| {
        let (admin, [reader, writer]) = team(cluster, [ReadOnly, Writer]).await;
        admin.crash();
        let in_log = named(log_of(&writer));
        let lost = on(cluster, Action::Fail(Unreachable), (&writer, Verb::Put), move |it| {
            it.store > 0 && in_log(it)
        });
        writer.write("queued", "").await.unwrap_err();
        writer.go_away();
        lost.release();
        while reader.entry("queued").is_none() {
            reader.insist(async |space| space.refresh().await).await.unwrap();
        }
        cluster.store(0).wipe();
    });
}

/// A paused laptop has erased the record of saving `draft`, which only a paused reader has read.
async fn erase_a_read_manifest(cluster: &Cluster, draft: &[u8]) -> [Node; 3] {
    let (admin, [reader, laptop]) = team(cluster, [Writer, Writer]).await;
    laptop.write("plan", "first draft").await.unwrap();
    sees(cluster, &admin, "plan").await;
    admin.machine().pause();
    let name = log_of(&laptop)[log_end(cluster, &laptop)];
    let last = laptop.write("plan", draft).await.unwrap();
    until(cluster, "the reader has it", || {
        reader.entry("plan").is_some_and(|it| it.version == last)
    })
    .await;
    reader.machine().pause();
    laptop.machine().pause();
    laptop.tamper(name, None).await;
    cluster.world().sleep(STALENESS).await;
    // A restart drops the replies that were on their way.
    admin.start();
    admin.opened().await.unwrap();
    [admin, reader, laptop]
}

/// The reader accepts a manifest that the thief then erases, and sleeps through the revocation.
async fn sleep_with_an_erased_manifest(cluster: &Cluster) -> [Node; 2] {
    let [admin, reader, laptop] = erase_a_read_manifest(cluster, b"second draft").await;
    revoke(&admin, &laptop).await;
    assert_eq!(admin.read("plan").await.unwrap(), b"first draft");
    [admin, reader]
}

#[test]
fn r24_the_closing_misses_a_manifest_that_a_reader_accepted() {
    play_needing(Safeguard::Forwarding, Promise::Progress, setup(), async |cluster| {
        let [admin, _] = sleep_with_an_erased_manifest(cluster).await;
        cluster.settle().await;
        assert_eq!(admin.read("plan").await.unwrap(), b"second draft");
    });
}

#[test]
fn r24_limit_the_reader_sleeps_until_the_missed_manifests_chunks_are_gone() {
    play(setup(), async |cluster| {
        let [admin, reader] = sleep_with_an_erased_manifest(cluster).await;
        assert!(compact(cluster, &admin).await.blobs_freed > 0);
        cluster.settle().await;
        assert!(took(cluster, "a version with no chunks was undone"));
        assert_eq!(reader.read("plan").await.unwrap(), b"first draft");
    });
}

#[test]
fn a_version_that_was_undone_can_be_compacted_away() {
    play(setup(), async |cluster| {
        let [admin, _] = sleep_with_an_erased_manifest(cluster).await;
        compact(cluster, &admin).await;
        cluster.settle().await;
        assert!(took(cluster, "a version with no chunks was undone"));
        admin.write("plan", "third draft").await.unwrap();
        cluster.settle().await;
        assert!(compact(cluster, &admin).await.versions_dropped > 0);
        cluster.settle().await;
    });
}

#[test]
fn r25_a_reader_wakes_after_done_to_a_fresh_manifest_by_the_thief() {
    play(setup(), async |cluster| {
        let (admin, [reader, laptop]) = team(cluster, [Writer, Writer]).await;
        laptop.write("plan", "").await.unwrap();
        sees(cluster, &reader, "plan").await;
        let (key, end, space) =
            (epoch_key(&laptop), log_end(cluster, &laptop) as u64, admin.space().id());
        let last = key.log(laptop.id(), end - 1);
        let last: LogEntry = last.open(cluster.store(0).peek(last.name).unwrap()).unwrap();
        reader.machine().pause();
        revoke(&admin, &laptop).await;

        let node = Some(document::Node { path: "forged".parse().unwrap(), body: Body::Folder });
        let (doc, id) = (DocId([1; 12]), VersionId([1; 12]));
        let before = last.manifest.unverified().unwrap();
        let manifest = Manifest {
            sequence: before.sequence + 1,
            previous: last.manifest.hash(),
            position: end,
            facts: vec![Fact::Version(Version { doc, id, parents: vec![], generation: 0, node })],
            ..before
        };
        let keys = laptop.steal_keys().unwrap().device_keys().unwrap();
        let entry = LogEntry { manifest: Signed::new(&manifest, space, &keys), ..last };
        let place = key.log(laptop.id(), end);
        laptop
            .tamper(place.name, Some(place.seal(&entry, &mut admin.space().runtime().rng())))
            .await;
        cluster.world().sleep(STALENESS).await;
        cluster.settle().await;
        assert_eq!(reader.entry("forged"), None);
    });
}

#[test]
fn r26_a_store_swaps_objects_and_serves_another_spaces() {
    let foreign = simulate(99, async |world| {
        let cluster = Cluster::create(&world, setup()).await;
        cluster.node(0).write("plan", "another space").await.unwrap();
        cluster.store(0).backup()
    });
    // With no marker that opens, a sole store's epoch is abandoned. So it tells each lie in a space of its own.
    let alone = (0..3).flat_map(|lie| [true, false].map(|keeps| (1, keeps, lie..lie + 1)));
    for (stores, keeps_trials, told) in [(3, false, 0..3)].into_iter().chain(alone) {
        play(Setup { stores, ..setup() }, async |cluster| {
            let (admin, [laptop]) = team(cluster, [Writer]).await;
            admin.write("plan", "secret").await.unwrap();
            let old_epoch = cluster.store(0).backup();
            revoke(&admin, &laptop).await;
            let version = admin.write("list", "names").await.unwrap();
            // No duty may put a true copy back between a swap and the get that follows it.
            admin.start_idle();
            admin.opened().await.unwrap();
            admin.sync().await.unwrap();
            cluster.world().sleep(STALENESS).await;
            let truth = cluster.store(0).backup();
            for lies in &[truth.clone(), old_epoch, foreign.clone()][told.clone()] {
                let lies = lies.values().cycle().skip(1).cloned();
                let mut served: cranny_sim::Backup = truth.keys().copied().zip(lies).collect();
                served.extend(
                    shares(&admin)
                        .iter()
                        .filter_map(|name| Some((*name, truth.get(name)?.clone()))),
                );
                // The admin puts its log back, so the store swaps again before each get.
                let store = cluster.store(0);
                store.restore(served.clone());
                let lying = on(cluster, Action::Watch, (&admin, Verb::Get), move |_| {
                    // No sealed object has such a length.
                    let kept = store
                        .backup()
                        .into_iter()
                        .filter(|it| keeps_trials && it.1.len().is_power_of_two());
                    store.restore(kept.chain(served.clone()).collect());
                    true
                });
                let read = admin.call(async |space| space.read(version).await).await;
                assert_eq!(
                    read,
                    if stores == 1 { Err(Error::Missing) } else { Ok(b"names".to_vec()) }
                );
                match admin.call(async |space| space.check(false).await).await {
                    // A sole store that also drops the trial's object cannot be told from a proxy.
                    Err(error) if stores == 1 && !keeps_trials => {
                        assert!(error.to_string().contains("arrive spoiled"), "{error}")
                    }
                    check => {
                        let check = check.unwrap();
                        assert!(
                            check.objects > 0 && check.bad_copies >= check.objects,
                            "{check:?}"
                        );
                    }
                }
                lying.release();
            }
            assert!(took(cluster, "tampering reported"));
            cluster.store(0).restore(truth);
        });
    }
}

#[test]
fn a_forwarder_records_a_copy_before_it_puts_one() {
    play(setup(), async |cluster| {
        let [admin, reader, laptop] = erase_a_read_manifest(cluster, b"second draft").await;
        // A change of role closes the epoch and moves nothing.
        admin.space().set_role(laptop.id(), ReadOnly).unwrap();
        cluster.world().sleep(secs(60)).await;
        let copy = on(cluster, Action::Hold, (&reader, Verb::Put), is_move);
        let before = admin.space().heads().get(&reader.id()).copied();
        reader.start();
        caught(cluster, &copy, 1).await;
        reader.crash();
        cluster.world().sleep(STALENESS).await;
        admin.sync().await.unwrap();
        assert!(admin.space().heads().get(&reader.id()).copied() > before, "no move would find it");
        copy.release();
        revoke_without(&admin, &laptop, &laptop).await;
    });
}

#[test]
fn a_forwarder_that_starts_again_still_deletes_the_old_copy() {
    play(setup(), async |cluster| {
        // It is too large for the spare reservation, so its own is erased with it.
        let [admin, reader, laptop] = erase_a_read_manifest(cluster, &noise(3 << 19)).await;
        let is_upload = |it: &&Request| {
            (it.from, it.verb) == (laptop.machine().id(), Verb::Put) && is_content(it)
        };
        let names: Vec<_> = cluster.world().with_log(|log| {
            log.iter()
                .map(|exchange| &exchange.request)
                .filter(is_upload)
                .map(|it| it.name)
                .collect()
        });
        let any_is_left = || names.iter().any(|name| is_stored(cluster, *name));
        admin.revoke(&laptop).await.unwrap();
        let awaited = || Some(admin.space().revocation(laptop.id())?.waiting_for?.blocker);
        let is_moved = || matches!(awaited(), Some(cranny_engine::Blocker::Witnesses(_)));
        until(cluster, "the move is over", is_moved).await;
        assert!(any_is_left(), "the move knew of the blobs");
        // It would delete them too, when it looks again before `done`.
        cluster.world().sleep(2 * STALENESS).await;
        admin.crash();
        let copy = on(cluster, Action::Hold, (&reader, Verb::Put), is_move);
        reader.start();
        caught(cluster, &copy, 3).await;
        reader.crash();
        copy.release();
        cluster.world().sleep(2 * STALENESS).await;
        reader.start();
        until(cluster, "the old copies are deleted", || !any_is_left()).await;
        admin.start();
    });
}

/// A thief has erased a write that the second admin read and the founder did not. All are off.
async fn erase_what_one_admin_has_read(cluster: &Cluster) -> [Node; 4] {
    let (founder, [second, author, laptop]) = team(cluster, [Admin, Writer, Writer]).await;
    founder.crash();
    author.write("plan", "secret").await.unwrap();
    sees(cluster, &second, "plan").await;
    let (log, end) = (log_of(&author), log_end(cluster, &author));
    [&second, &author, &laptop].into_iter().for_each(Node::crash);
    for name in &log[..end] {
        laptop.tamper(*name, None).await;
    }
    cluster.world().sleep(STALENESS).await;
    [founder, second, author, laptop]
}

#[test]
fn an_admin_archives_a_missed_manifest_only_after_its_content_is_safe() {
    play(setup(), async |cluster| {
        let [founder, second, author, laptop] = erase_what_one_admin_has_read(cluster).await;
        founder.start();
        founder.opened().await.unwrap();
        revoke_without(&founder, &laptop, &author).await;
        founder.crash();

        let rescue = on(cluster, Action::Fail(Unreachable), (&second, Verb::Get), is_move);
        second.start();
        second.opened().await.unwrap().set_role(author.id(), ReadOnly).unwrap();
        cluster.world().sleep(secs(90)).await;
        rescue.release();
        cluster.world().sleep(secs(90)).await;
        second.insist(async |space| space.check(true).await).await.unwrap();
        assert_eq!(second.read("plan").await.unwrap(), b"secret");
    });
}

#[test]
fn an_admin_restates_what_only_its_erased_closing_held() {
    play(setup(), async |cluster| {
        let (admin, [deputy, laptop, other]) = team(cluster, [Admin, Writer, Writer]).await;
        deputy.crash();
        other.go_away();
        let old = epoch(&admin);
        admin.space().set_role(other.id(), ReadOnly).unwrap();
        until(cluster, "the keys change", || epoch(&admin) != old).await;
        admin.write("plan", "archived at once").await.unwrap();
        cluster.world().sleep(secs(60)).await;
        let is_upload = |it: &&Request| {
            (it.from, it.verb) == (admin.machine().id(), Verb::Put) && is_content(it)
        };
        let page = cluster.world().with_log(|log| {
            log.iter().map(|exchange| &exchange.request).rfind(is_upload).unwrap().name
        });
        let entries = log_of(&admin).into_iter().take(log_end(cluster, &admin));
        admin.machine().pause();
        for name in entries.chain([page, epoch_key(&admin).spare_closing().name]) {
            laptop.tamper(name, None).await;
        }
        laptop.go_away();
        cluster.world().sleep(STALENESS).await;
        deputy.start();
        deputy.opened().await.unwrap();
        deputy.sync().await.unwrap();
        revoke_without(&deputy, &laptop, &admin).await;
        admin.machine().resume();
        sees(cluster, &deputy, "plan").await;
    });
}

#[test]
fn an_upload_that_only_a_concurrent_closing_holds_is_moved_too() {
    play(setup(), async |cluster| {
        let [founder, second, author, laptop] = erase_what_one_admin_has_read(cluster).await;
        // The second admin's closing is written, and gets no further than its outbox.
        second.start();
        second.opened().await.unwrap();
        let erased =
            named(Vec::from_iter((0..9).map(|at| epoch_key(&second).log(author.id(), at).name)));
        let mending = on(cluster, Action::Fail(Unreachable), (&second, Verb::Put), erased);
        let pages = on(cluster, Action::Watch, (&second, Verb::Put), is_content);
        second.revoke(&laptop).await.unwrap();
        caught(cluster, &pages, 1).await;
        let closing =
            on(cluster, Action::Fail(Unreachable), (&second, Verb::Put), named(log_of(&second)));
        caught(cluster, &closing, 1).await;
        second.crash();
        [closing, pages, mending].iter().for_each(cranny_sim::Rule::release);

        founder.start();
        founder.opened().await.unwrap();
        revoke_without(&founder, &laptop, &author).await;
        second.start();
        sees(cluster, &founder, "plan").await;
        cluster.world().sleep(secs(90)).await;
        founder.insist(async |space| space.check(true).await).await.unwrap();
        assert_eq!(founder.read("plan").await.unwrap(), b"secret");
        assert!(took(cluster, "an upload was known only to a concurrent closing"));
    });
}
