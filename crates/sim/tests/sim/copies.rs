//! Two copies of one disk. One stops before it writes, or what it overwrote is published again.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};

use cranny_engine::{Env, Error, Space, StoreErrorKind::Unreachable};
use cranny_format::{
    Hash,
    enrolment::Role::*,
    epoch::{StoreSpec, StoreState},
};
use cranny_sim::{Action, Cluster, Node, Request, Setup, Verb};

use crate::script::*;

/// Every disk is somewhere new at each start, as after a reboot or a copy of its files. Without this
/// a clone is an image of a running machine, which nothing gives away.
fn on_the_move() -> Setup {
    let starts = AtomicU64::new(0);
    let adapt = move |env: &mut Env| {
        env.whereabouts = Hash::of(&starts.fetch_add(1, Relaxed).to_be_bytes());
    };
    Setup { adapt: Arc::new(adapt), ..setup() }
}

/// A running copy of a device, which has read its log to the end.
async fn copy_of(cluster: &Cluster, device: &Node) -> Node {
    let copy = cluster.clone_from(device.snapshot());
    copy.opened().await.unwrap();
    copy.call(async |space| space.refresh().await).await.unwrap();
    copy.call(async |space| space.save(Vec::new(), |_| Default::default()).await).await.unwrap();
    copy
}

async fn all_see(cluster: &Cluster, readers: &[Node], paths: &[String]) {
    for reader in readers {
        reader.revive();
        for path in paths {
            sees(cluster, reader, path).await;
        }
    }
}

#[test]
fn a_copied_home_takes_over_and_the_original_stops_before_it_writes() {
    play(on_the_move(), async |cluster| {
        let (admin, [original]) = team(cluster, [Writer]).await;
        admin.crash();
        let copy = copy_of(cluster, &original).await;
        let deaf = on(cluster, Action::Fail(Unreachable), (&original, Verb::Get), {
            named([epoch_key(&original).bell().name])
        });
        all_stale(cluster);
        copy.write("moved", "").await.unwrap();
        copy.go_away();
        assert_eq!(original.write("left behind", "").await, Err(Error::Cloned));
        deaf.release();
        all_see(cluster, &[admin], &["moved".into()]).await;
    });
}

#[test]
fn a_home_that_moves_back_and_forth_keeps_working() {
    play(on_the_move(), async |cluster| {
        let (admin, [first]) = team(cluster, [Writer]).await;
        first.crash();
        let second = cluster.clone_from(first.snapshot());
        let mut paths = Vec::new();
        for node in [&second, &first, &second] {
            node.start();
            node.opened().await.unwrap();
            paths.push(format!("trip {}", paths.len()));
            node.write(&paths[paths.len() - 1], "").await.unwrap();
            node.crash();
        }
        first.go_away();
        all_see(cluster, &[admin, second], &paths).await;
    });
}

#[test]
fn an_image_that_was_switched_off_publishes_again_what_its_twin_overwrote() {
    play(setup(), async |cluster| {
        let (admin, [one]) = team(cluster, [Writer]).await;
        admin.crash();
        one.start();
        one.opened().await.unwrap();
        let two = copy_of(cluster, &one).await;
        all_stale(cluster);
        one.write("one", "").await.unwrap();
        one.crash();
        two.write("two", "").await.unwrap();
        cluster.world().sleep(secs(1)).await;
        two.go_away();
        cluster.world().sleep(secs(60)).await;
        one.start();
        all_see(cluster, &[admin], &["one".into(), "two".into()]).await;
    });
}

#[test]
fn two_busy_images_lose_nothing_that_they_called_saved() {
    for pause_ms in [300, 1100, 2500] {
        play(setup(), async |cluster| {
            let (admin, [one, reader]) = team(cluster, [Writer, Writer]).await;
            let two = copy_of(cluster, &one).await;
            all_stale(cluster);
            let work = async |node: &Node| {
                let mut saved = Vec::new();
                for path in (0..20).map(|number| format!("{node} {number}")) {
                    saved.extend(node.write(&path, "").await.map(|_| path));
                    cluster.world().sleep(std::time::Duration::from_millis(pause_ms)).await;
                }
                saved
            };
            let (ones, twos) = tokio::join!(biased; work(&one), work(&two));
            until(cluster, "one stops", || one.fate().or(two.fate()) == Some(Error::Cloned)).await;
            let newcomer = cluster.join(&admin, Writer).await;
            all_see(cluster, &[admin, reader, newcomer], &[ones, twos].concat()).await;
        });
    }
}

#[test]
fn a_copy_that_crashes_as_it_notices_its_twin_still_publishes_its_side() {
    play(setup(), async |cluster| {
        let (admin, [one]) = team(cluster, [Writer]).await;
        admin.crash();
        one.start();
        one.opened().await.unwrap();
        let two = copy_of(cluster, &one).await;
        all_stale(cluster);
        one.write("one", "").await.unwrap();
        let mute = on(cluster, Action::Fail(Unreachable), (&one, Verb::Put), named(log_of(&one)));
        two.write("two", "").await.unwrap();
        two.go_away();
        until(cluster, "it notices", || one.entry("two").is_some()).await;
        one.crash();
        mute.release();
        one.start();
        until(cluster, "it stops", || one.fate() == Some(Error::Cloned)).await;
        all_see(cluster, &[admin], &["one".into(), "two".into()]).await;
    });
}

/// Two copies of the only admin. The first knows that it must stop, has a saved write that the second
/// overwrote, and waits for a home store that is gone.
async fn copy_that_waits_for_a_home(cluster: &Cluster) -> (Node, Node) {
    let (one, []) = team(cluster, []).await;
    one.start();
    one.opened().await.unwrap();
    let two = copy_of(cluster, &one).await;
    all_stale(cluster);
    one.write("one", "").await.unwrap();
    let mute = on(cluster, Action::Fail(Unreachable), (&one, Verb::Put), named(log_of(&one)));
    two.write("two", "").await.unwrap();
    until(cluster, "it notices", || one.entry("two").is_some()).await;
    one.crash();
    mute.release();
    two.write("three", "").await.unwrap();
    cluster.world().store(1).destroy();
    one.start();
    cluster.world().sleep(secs(20)).await;
    assert!(one.try_space().is_none() && one.fate().is_none());
    (one, two)
}

#[test]
fn a_stopping_copy_publishes_its_side_once_its_twin_declares_a_home_destroyed() {
    play(setup(), async |cluster| {
        let (one, two) = copy_that_waits_for_a_home(cluster).await;
        let gone = StoreSpec { state: StoreState::Destroyed, ..cluster.world().store(1).spec() };
        two.space().set_store(gone).unwrap();
        until(cluster, "it stops", || one.fate().is_some()).await;
        assert_eq!(one.fate(), Some(Error::Cloned));
        cluster.settle().await;
        let recovered = cluster.nodes().pop().unwrap();
        all_see(cluster, &[recovered], &["one", "two", "three"].map(String::from)).await;
    });
}

#[test]
fn a_stopping_copy_is_not_left_to_wait_for_a_home_by_the_simulated_user() {
    play(setup(), async |cluster| {
        let (one, _) = copy_that_waits_for_a_home(cluster).await;
        cluster.settle().await;
        assert!(one.fate().is_some());
    });
}

#[test]
fn a_put_that_a_restored_disk_has_forgotten_does_not_stop_it() {
    play(setup(), async |cluster| {
        let (admin, [writer]) = team(cluster, [Writer]).await;
        let backup = writer.snapshot();
        let late = on(cluster, Action::Late, (&writer, Verb::Put), named(log_of(&writer)));
        writer.write("queued", "").await.unwrap_err();
        late.disarm();
        writer.restore(backup);
        writer.start();
        writer.opened().await.unwrap();
        writer.write("saved", "").await.unwrap();
        late.release();
        cluster.world().sleep(secs(60)).await;
        writer.write("later", "").await.unwrap();
        all_see(cluster, &[admin], &["saved".into(), "later".into()]).await;
    });
}

#[test]
fn a_queued_write_that_a_twin_has_overtaken_is_not_called_saved_until_it_is_carried() {
    play(setup(), async |cluster| {
        let (admin, [one]) = team(cluster, [Writer]).await;
        let backup = one.snapshot();
        let mute = on(cluster, Action::Fail(Unreachable), (&one, Verb::Put), named(log_of(&one)));
        one.write("queued", "").await.unwrap_err();
        let queued = one.space().status().written;
        one.crash();
        let two = cluster.clone_from(backup);
        two.opened().await.unwrap();
        two.write("two", "bytes").await.unwrap();
        two.go_away();
        one.start();
        sees(cluster, &one, "two").await;
        cluster.world().sleep(secs(20)).await;
        assert!(one.space().status().saved < queued);
        // It stops as soon as it has carried its side.
        let space = one.space();
        mute.release();
        until(cluster, "it is saved", || space.status().saved >= queued).await;
        all_see(cluster, &[admin], &["queued".into()]).await;
    });
}

#[test]
fn a_queued_edit_that_others_undo_for_want_of_its_content_is_not_called_saved() {
    let script = async |cluster: &Cluster| {
        let (admin, [one, lost]) = team(cluster, [Writer; 2]).await;
        one.write("plan", "first").await.unwrap();
        let backup = one.snapshot();
        // It is too large for the spare, whose blob this disk would keep.
        let after_reservation = named(log_of(&one).split_off(log_end(cluster, &one) + 1));
        let mute = on(cluster, Action::Fail(Unreachable), (&one, Verb::Put), after_reservation);
        one.write("plan", noise(1_100_000)).await.unwrap_err();
        let queued = one.space().status().written;
        one.machine().set_online(false);
        // The twin gives up the reservation that the edit has used.
        let two = cluster.clone_from(backup);
        two.opened().await.unwrap();
        two.write("two", "bytes").await.unwrap();
        skip_a_day(cluster).await;
        two.write("a day later", "").await.unwrap();
        two.go_away();
        revoke(&admin, &lost).await;
        let space = one.space();
        let next_log = (0..4).map(|position| epoch_key(&admin).log(one.id(), position).name);
        let slow = on(
            cluster,
            Action::Fail(Unreachable),
            (&one, Verb::Put),
            named(Vec::from_iter(next_log)),
        );
        mute.release();
        one.machine().set_online(true);
        let twins = admin.entry("two").unwrap().path;
        until(cluster, "it notices", || space.entry(&twins).unwrap().is_some()).await;
        slow.release();
        until(cluster, "it stops", || one.fate() == Some(Error::Cloned)).await;
        assert!(took(cluster, "a version with no chunks was undone"));
        assert!(space.status().saved < queued);
    };
    play(on_the_move(), script);
    play(setup(), script);
}

/// One image saves an edit in its spare reservation and is switched off. The other, whose program has
/// started anew, overwrites that entry. Returns the admin, a third device, and the two images.
async fn edit_that_an_image_overwrote(cluster: &Cluster) -> [Node; 4] {
    let (admin, [one, other]) = team(cluster, [Writer; 2]).await;
    one.write("plan", "first").await.unwrap();
    cluster.world().sleep(PAST_THE_PROMISE).await;
    admin.crash();
    other.crash();
    let two = copy_of(cluster, &one).await;
    let stale = all_stale(cluster);
    one.write("plan", "edited").await.unwrap();
    one.crash();
    two.write("two", "bytes").await.unwrap();
    stale.release();
    cluster.world().sleep(PAST_THE_PROMISE).await;
    admin.start();
    sees(cluster, &admin, "two").await;
    [admin, other, one, two]
}

#[test]
fn a_saved_edit_outlasts_an_image_that_inherited_its_reservation() {
    for changes_keys in [false, true] {
        play(setup(), async |cluster| {
            let [admin, other, one, two] = edit_that_an_image_overwrote(cluster).await;
            two.write("three", "more").await.unwrap();
            two.go_away();
            match changes_keys {
                true => revoke(&admin, &other).await,
                false => drop(compact(cluster, &admin).await),
            }
            one.start();
            cluster.world().sleep(secs(120)).await;
            assert_eq!(admin.read("plan").await.unwrap(), b"edited");
        });
    }
}

/// The reservation cannot stay for ever, since each crash leaves one.
#[test]
fn an_overwritten_edit_needs_no_folder_although_its_author_stays_off_for_a_day() {
    play(setup(), async |cluster| {
        let [admin, _, one, two] = edit_that_an_image_overwrote(cluster).await;
        skip_a_day(cluster).await;
        two.write("three", "more").await.unwrap();
        two.go_away();
        cluster.world().sleep(PAST_THE_PROMISE).await;
        compact(cluster, &admin).await;
        one.start();
        cluster.world().sleep(secs(120)).await;
        assert_eq!(admin.read("plan").await.unwrap(), b"edited");
    });
}

#[test]
fn an_overwritten_edit_outlasts_a_twin_that_takes_the_seat_or_saves_in_the_same_spare() {
    for takes_seat in [true, false] {
        play(setup(), async |cluster| {
            let [admin, _, one, two] = edit_that_an_image_overwrote(cluster).await;
            if takes_seat {
                two.skew_clock(5);
                two.write("three", "more").await.unwrap();
            } else {
                // No memory is copied here, so this stands for the twin's put.
                let is_blob = |it: &Request| {
                    (it.from, it.verb) == (one.machine().id(), Verb::Put) && is_content(it)
                };
                let edit =
                    cluster.world().with_log(|log| log.iter().map(|it| it.request).rfind(is_blob));
                lose(cluster, &[edit.unwrap().name]).await;
            }
            two.go_away();
            cluster.world().sleep(PAST_THE_PROMISE).await;
            compact(cluster, &admin).await;
            one.start();
            cluster.world().sleep(secs(120)).await;
            assert_eq!(admin.read("plan").await.unwrap(), b"edited");
        });
    }
}

#[test]
fn a_stopping_copy_that_waits_for_a_home_says_that_it_is_a_copy() {
    play(setup(), async |cluster| {
        let (one, _) = copy_that_waits_for_a_home(cluster).await;
        one.crash();
        let process = one.machine().boot();
        let why = Space::open(process.env(), anchor(&one)).await.err().unwrap().to_string();
        assert!(why.contains("A copy of this device") && why.contains("store destroyed"), "{why}");
        one.start();
    });
}
