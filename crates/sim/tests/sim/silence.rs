//! Nothing waits out a time-out on one store while others would answer.

use std::time::Duration;

use cranny_engine::{
    Error, Stage,
    StoreErrorKind::{Full, Unreachable},
    Traffic,
};
use cranny_format::enrolment::Role::*;
use cranny_sim::{Action, Cluster, Node, Request, Setup, Verb};

use crate::script::*;

/// Well below the time-out of a request.
const PROMPTLY: Duration = secs(8);

async fn promptly<T>(what: &str, work: impl Future<Output = T>) -> T {
    tokio::time::timeout(PROMPTLY, work).await.unwrap_or_else(|_| panic!("too slow: {what}"))
}

/// Drops a device's requests for a while. It is told nothing until they time out.
async fn drop_requests(cluster: &Cluster, node: &Node, length: Duration) {
    let from = node.machine().id();
    let dropped = cluster.world().rule(Action::Hold, move |request| request.from == from);
    cluster.world().sleep(length).await;
    dropped.disarm();
}

#[test]
fn a_reader_whose_requests_were_dropped_asks_a_store_that_has_come_back() {
    play(setup(), async |cluster| {
        let (writer, [reader]) = team(cluster, [Writer]).await;
        cluster.store(0).stop();
        writer.write("first", "").await.unwrap();
        sees(cluster, &reader, "first").await;
        drop_requests(cluster, &reader, secs(3)).await;
        cluster.store(0).start();
        writer.write("news", "").await.unwrap();
        cluster.store(1).go_silent();
        promptly("the news", sees(cluster, &reader, "news")).await;
        cluster.store(1).start();
        cluster.world().release_all();
    });
}

#[test]
fn a_file_is_read_past_a_silent_store_however_often_the_keys_have_changed() {
    play(setup(), async |cluster| {
        let (admin, [writer, reader, lost @ ..]) = team(cluster, [Writer; 5]).await;
        let old = writer.write("old", "old").await.unwrap();
        cluster.store(0).go_silent();
        for device in &lost {
            admin.revoke(device).await.unwrap();
            admin.reach(device, Stage::CutOff).await;
            cluster.world().sleep(secs(10)).await;
        }
        let new = writer.write("new", "new").await.unwrap();
        sees(cluster, &reader, "new").await;
        for (version, text) in [(new, b"new"), (old, b"old")] {
            let read = reader.call(async |space| space.read(version).await);
            assert_eq!(promptly("the file", read).await.unwrap(), text);
        }
        cluster.store(0).start();
    });
}

#[test]
fn a_file_that_shows_late_is_read_past_a_store_that_is_out() {
    for (stores, is_silent) in [(3, false), (3, true), (5, true)] {
        play(Setup { stores, ..setup() }, async |cluster| {
            let writer = cluster.node(0);
            if is_silent {
                cluster.store(0).go_silent()
            } else {
                cluster.store(0).stop()
            }
            all_stale(cluster);
            let version = writer.write("plan", "secret").await.unwrap();
            let read = writer.call(async |space| space.read(version).await);
            assert_eq!(promptly("the file", read).await.unwrap(), b"secret");
            cluster.store(0).start();
        });
    }
}

#[test]
fn an_entry_that_two_full_stores_hold_is_seen_whichever_two_are_asked() {
    play(setup(), async |cluster| {
        let (_, [writer, readers @ ..]) = team(cluster, [Writer; 8]).await;
        readers.iter().for_each(Node::start_idle);
        cluster.store(0).fail_with(Full);
        writer.write("last to fit", "").await.unwrap();
        let full = cluster.world().rule(Action::Fail(Full), |request| request.verb == Verb::Put);
        cluster.store(0).start();
        cluster.world().sleep(secs(20)).await;
        for reader in &readers {
            reader.call(async |space| space.refresh().await).await.unwrap();
            assert!(reader.entry("last to fit").is_some());
            reader.start();
        }
        full.release();
    });
}

#[test]
fn news_does_not_wait_for_the_slowest_log() {
    play(setup(), async |cluster| {
        let (writer, [reader, slow]) = team(cluster, [Writer; 2]).await;
        reader.start_idle();
        writer.write("news", "").await.unwrap();
        cluster.world().sleep(STALENESS).await;
        let held = on(cluster, Action::Hold, (&reader, Verb::Get), named(log_of(&slow)));
        tokio::select! {
            biased;
            _ = reader.call(async |space| space.read_news().await) => panic!("one log is held"),
            seen = cluster.world().until(STALENESS, || reader.entry("news").is_some()) => assert!(seen),
        }
        held.release();
        reader.start();
    });
}

#[test]
fn stores_that_answer_nothing_are_not_sent_every_request_again() {
    play(setup(), async |cluster| {
        let (_, [reader, ..]) = team(cluster, [Writer; 12]).await;
        reader.start_idle();
        reader.opened().await.unwrap();
        let logs = named(Vec::from_iter(
            cluster.nodes().iter().filter(|it| it.id() != reader.id()).flat_map(log_of),
        ));
        let leases =
            |request: &cranny_sim::Request| request.traffic == cranny_engine::Traffic::Lease;
        let (from, mut has_begun) = (reader.machine().id(), false);
        let held = cluster.world().rule(Action::Hold, move |it| {
            has_begun |= it.from == from && logs(it);
            has_begun && it.from == from && it.verb == Verb::Get
        });
        let refresh = reader.call(async |space| space.refresh().await);
        tokio::select! {
            biased;
            _ = refresh => panic!("the stores answer nothing"),
            () = async { caught(cluster, &held, 1).await; cluster.world().sleep(secs(9)).await } => {}
        }
        let (renewals, others): (Vec<_>, Vec<_>) = held.caught().into_iter().partition(leases);
        assert!(others.len() <= 3 * 14 + 3 && renewals.len() <= 3 * 9, "{others:?} {renewals:?}");
        held.release();
        reader.start();
    });
}

/// A home store loses its disk while the devices are off, and an admin refills it.
async fn wipe_and_repair(cluster: &Cluster, admin: &Node, store: usize) {
    cluster.store(store).wipe();
    admin.write(&format!("news-{store}"), "").await.unwrap();
    admin.insist(async |space| space.check(true).await).await.unwrap();
    cluster.world().sleep(STALENESS).await;
}

#[test]
fn a_device_that_was_off_while_homes_lost_their_disks_starts_with_another_out() {
    for (stores, wiped, out) in [(3, &[0][..], 1), (3, &[0], 2), (3, &[0, 1], 2), (2, &[0], 1)] {
        play(Setup { stores, ..setup() }, async |cluster| {
            let (admin, [sleeper]) = team(cluster, [Writer]).await;
            sleeper.crash();
            for store in wiped {
                wipe_and_repair(cluster, &admin, *store).await;
                cluster.world().sleep(secs(60)).await;
            }
            cluster.store(out).stop();
            sleeper.start();
            promptly("the news", sees(cluster, &sleeper, "news-0")).await;
            cluster.store(out).start();
        });
    }
}

#[test]
fn a_repair_that_lands_after_a_cut_off_does_not_undo_it() {
    play(setup(), async |cluster| {
        let (admin, [owner]) = team(cluster, [Writer]).await;
        let laptop = cluster.join_mine(&owner, Writer).await;
        laptop.crash();
        let late = on(cluster, Action::Hold, (&admin, Verb::Put), named(shares(&laptop)));
        let is_last_share = named([shares(&laptop)[2]]);
        let kept = cluster.world().rule(Action::Fail(Unreachable), move |request| {
            request.verb == Verb::Delete && is_last_share(request)
        });
        // It keeps its marker, since no cut-off rests on a store that shows nothing of the space.
        let (mut rest, key) = (cluster.store(0).backup(), epoch_key(&admin));
        rest.retain(|name, _| *name == key.marker().name);
        cluster.store(0).restore(rest);
        caught(cluster, &late, 1).await;
        owner.revoke(&laptop).await.unwrap();
        owner.reach(&laptop, Stage::CutOff).await;
        late.release();
        cluster.world().sleep(3 * STALENESS).await;
        assert!(!is_stored(cluster, anchor(&laptop).ticket.parity_key().name));
        laptop.start();
        assert_eq!(laptop.opened().await.err(), Some(Error::Revoked));
        kept.release();
    });
}

#[test]
fn one_failed_put_does_not_leave_a_save_waiting_for_a_silent_store() {
    play(setup(), async |cluster| {
        let admin = cluster.node(0);
        admin.write("first", "").await.unwrap();
        cluster.store(0).go_silent();
        let (in_log, mut is_first) = (named(log_of(&admin)), true);
        on(cluster, Action::Fail(Unreachable), (&admin, Verb::Put), move |it| {
            it.store == 1 && in_log(it) && std::mem::take(&mut is_first)
        });
        promptly("the save", admin.write("second", "")).await.unwrap();
    });
}

#[test]
fn a_blob_whose_puts_were_dropped_or_refused_is_put_again() {
    for refusals in 0..2 {
        play(setup(), async |cluster| {
            let admin = cluster.node(0);
            admin.write("first", "").await.unwrap();
            let until = cluster.world().now() + secs(3);
            let is_lost = move |it: &Request| it.traffic == Traffic::Content && it.sent_at < until;
            on(cluster, Action::Fail(Unreachable), (&admin, Verb::Put), move |it| {
                is_lost(it) && it.store < refusals
            });
            let held = on(cluster, Action::Hold, (&admin, Verb::Put), is_lost);
            promptly("the save", admin.write("second", noise(900_000))).await.unwrap();
            assert_eq!(held.caught().len(), 3 - refusals);
            cluster.world().release_all();
        });
    }
}

#[test]
fn puts_that_are_only_slow_are_sent_again_one_at_a_time() {
    play(setup(), async |cluster| {
        let admin = cluster.node(0);
        admin.write("first", "").await.unwrap();
        let held =
            on(cluster, Action::Hold, (&admin, Verb::Put), |it| it.traffic == Traffic::Content);
        let release = async {
            cluster.world().sleep(secs(9)).await;
            assert_eq!(held.caught().len(), 2 * 3 + 1);
            held.release();
        };
        let [one, other] = ["one", "other"].map(|path| admin.write(path, noise(900_000)));
        let (one, other, ()) = tokio::join!(biased; one, other, release);
        one.and(other).unwrap();
    });
}

#[test]
fn an_entry_that_one_store_has_is_read_soon_after_a_full_one_gets_room_though_the_third_is_silent()
{
    for full_for in (5..60).step_by(6) {
        play(setup(), async |cluster| {
            let (writer, [reader]) = team(cluster, [Writer]).await;
            reader.machine().pause();
            cluster.store(1).fail_with(Full);
            writer.write("news", "").await.unwrap();
            writer.crash();
            cluster.store(0).go_silent();
            reader.machine().resume();
            cluster.world().sleep(secs(full_for)).await;
            cluster.store(1).start();
            assert!(cluster.world().until(secs(15), || reader.entry("news").is_some()).await);
        });
    }
}

/// A known issue, which `journal/bugs/refill-and-an-outage-make-files-late.md` describes.
#[test]
#[should_panic(expected = "a file is late")]
fn limit_files_are_late_while_one_home_is_refilled_and_another_is_out() {
    play(setup(), async |cluster| {
        let (admin, [writer, reader]) = team(cluster, [Writer; 2]).await;
        for number in 0..20 {
            admin.write(&format!("photo-{number}"), noise(20_000 + number)).await.unwrap();
        }
        let refill = on(cluster, Action::Watch, (&admin, Verb::Put), |it| it.store == 0);
        cluster.store(0).wipe();
        caught(cluster, &refill, 1).await;
        cluster.store(1).stop();
        cluster.world().sleep(secs(5)).await;
        let deliver = async {
            while writer.write("note", "").await.is_err() {}
            sees(cluster, &reader, "note").await;
        };
        let is_prompt = tokio::time::timeout(secs(30), deliver).await.is_ok();
        cluster.store(1).start();
        assert!(is_prompt, "a file is late");
    });
}

/// A known issue. The renewal that failed goes on to ask the first store for a notice and then for a
/// forward, and each waits out a time-out.
#[test]
#[should_panic(expected = "Delivery is broken")]
fn limit_files_are_late_if_the_home_that_lost_a_share_falls_silent_as_another_returns() {
    play(setup(), async |cluster| {
        let (admin, [reader]) = team(cluster, [Writer]).await;
        cluster.store(2).go_silent();
        cluster.store(0).poke(shares(&reader)[0], None);
        cluster.world().sleep(secs(8)).await;
        admin.write("note", "").await.unwrap();
        admin.crash();
        cluster.world().sleep(secs(7)).await;
        cluster.store(0).go_silent();
        cluster.world().sleep(secs(14)).await;
        cluster.store(2).start();
        sees(cluster, &reader, "note").await;
    });
}
