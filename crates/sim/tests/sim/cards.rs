//! Cards: cutting a device off with no other device, and never falsely.

use cranny_crack::{Vandalism, loot_of_card};
use cranny_engine::{CardGap, Doubt, Stage, StoreErrorKind::Unreachable, Told, Warning};
use cranny_format::{
    card::{Card, Mark},
    enrolment::Role::*,
    keys::DeviceKeys,
};
use cranny_sim::{Action, Cluster, NOW, Node, Rule, Verb, Xray};

use crate::script::*;

/// Makes a card on a store that the space does not use.
async fn card_apart(cluster: &Cluster, node: &Node) -> Card {
    let card = node.make_card(&[cluster.world().add_store(setup().profile).spec()]).await.unwrap();
    cluster.world().sleep(PAST_THE_PROMISE).await;
    card
}

/// Keeps a device from telling its card's store anything.
fn silence(cluster: &Cluster, node: &Node, card: &Card) -> Rule {
    let store = cluster.world().stores().iter().position(|it| it.spec() == card.stores[0]).unwrap();
    on(cluster, Action::Fail(Unreachable), (node, Verb::Put), move |it| it.store == store)
}

/// Has a device move its pickup and keep the old one, which the end of some other card does.
async fn move_pickup(node: &Node) -> cranny_engine::Result<()> {
    let (space, other) = (node.space().id(), DeviceKeys::new([7; 32].into()).identity());
    node.machine().with_disk(|disk| disk.stubs.ending.insert(space, [other].into()));
    node.call(async |space| space.keep_card().await).await
}

async fn doubt(node: &Node, card: &Card) -> Option<Doubt> {
    node.use_card(card, NOW).await.unwrap().doubt
}

#[test]
fn a_card_cuts_off_with_no_device_online_and_an_admin_then_finishes_unasked() {
    play(setup(), async |cluster| {
        let (admin, [laptop]) = team(cluster, [Writer]).await;
        admin.crash();
        let card = laptop.make_card(&[]).await.unwrap();
        move_pickup(&laptop).await.unwrap();
        laptop.go_away();
        cluster.world().sleep(STALENESS).await;
        let began = cluster.world().now();
        let outcome = laptop.use_card(&card, None).await.unwrap();
        assert_eq!((outcome.doubt, outcome.told), (None, Told::Admins(1)));
        assert!(cluster.world().now() - began <= STALENESS + setup().lease + secs(2));
        admin.start();
        admin.reach(&laptop, Stage::Done).await;
    });
}

#[test]
fn a_running_admin_begins_within_a_minute() {
    play(setup(), async |cluster| {
        let (admin, [one, two]) = team(cluster, [Writer, ReadOnly]).await;
        // The space is idle by then.
        cluster.world().sleep(secs(600)).await;
        let cards = [card_apart(cluster, &one).await, card_apart(cluster, &two).await];
        let minute = cluster.world().sleep(secs(60));
        // One alarm replaces the other.
        let (first, second, ()) =
            futures::join!(doubt(&one, &cards[0]), doubt(&two, &cards[1]), minute);
        assert_eq!((first, second), (None, None));
        assert!(admin.stage(&one).is_some() && admin.stage(&two).is_some());
    });
}

#[test]
fn a_card_follows_a_pickup_that_moves_at_any_moment_with_its_own_store_untold() {
    for tenths in (0..60).step_by(4) {
        play(setup(), async |cluster| {
            let (admin, [laptop]) = team(cluster, [Writer]).await;
            let card = card_apart(cluster, &laptop).await;
            let _rules = (silence(cluster, &laptop, &card), all_stale(cluster));
            admin.crash();
            let moved = async {
                cluster.world().sleep(secs(1)).await;
                move_pickup(&laptop).await
            };
            let used = async {
                cluster.world().sleep(secs(tenths) / 10).await;
                doubt(&laptop, &card).await
            };
            assert_eq!(futures::join!(moved, used).1, None);
            if let Some(anchor) = laptop.machine().snapshot().anchor {
                assert!(!haul(cluster, cranny_crack::Loot::new(anchor)).await.pickup_opened);
            }
        });
    }
}

#[test]
fn a_device_that_joins_while_its_card_is_used_is_cut_off_or_kept_out() {
    for tenths in [0, 9, 10, 11, 12, 14, 30, 60] {
        play(setup(), async |cluster| {
            let (admin, [laptop]) = team(cluster, [Writer]).await;
            let (card, _stale) = (card_apart(cluster, &laptop).await, all_stale(cluster));
            laptop.go_away();
            let joined = async {
                cluster.world().sleep(secs(1)).await;
                let joiner = cluster.begin_join(&admin, Writer, false).await.unwrap();
                let stubs = laptop.machine().snapshot().stubs;
                joiner.machine().with_disk(|disk| disk.stubs = stubs);
                admin.go_away();
                joiner
            };
            let used = async {
                cluster.world().sleep(secs(tenths) / 10).await;
                doubt(&laptop, &card).await
            };
            let (joiner, doubt) = futures::join!(joined, used);
            // Its disk has the invite, with which a thief could join anew.
            let is_entering = doubt == Some(Doubt::Entering);
            assert!(is_entering || doubt.is_none() && joiner.machine().snapshot().anchor.is_none());
            cluster.world().sleep(secs(10)).await;
            match joiner.machine().snapshot().anchor {
                Some(anchor) => {
                    assert!(!haul(cluster, cranny_crack::Loot::new(anchor)).await.pickup_opened)
                }
                None => assert!(joiner.fate().is_some()),
            }
        });
    }
}

#[test]
fn a_backup_from_before_the_card_leaves_it_a_trail_and_says_so() {
    play(setup(), async |cluster| {
        let (_, [laptop]) = team(cluster, [Writer]).await;
        let backup = laptop.snapshot();
        let card = card_apart(cluster, &laptop).await;
        laptop.restore(backup);
        laptop.start();
        laptop.opened().await.unwrap();
        move_pickup(&laptop).await.unwrap();
        assert_eq!(laptop.space().card_gap(), Ok(Some(CardGap::Forgotten)));
        assert_eq!(doubt(&laptop, &card).await, None);
    });
}

#[test]
fn a_card_that_has_lost_track_says_pending_however_often_it_is_used() {
    for keeps_old_pickup in [true, false] {
        play(setup(), async |cluster| {
            let (admin, [laptop]) = team(cluster, [Writer]).await;
            let card = card_apart(cluster, &laptop).await;
            let trail =
                card.keys().pair(&keys(&laptop).identity()).trail(&anchor(&laptop).ticket, 1);
            let _silence = silence(cluster, &laptop, &card);
            if keeps_old_pickup {
                move_pickup(&laptop).await.unwrap_err();
            } else {
                laptop.call(async |space| space.renew_pickup().await).await.unwrap();
                laptop.call(async |space| space.retire_pickups().await).await.unwrap();
            }
            assert_eq!(laptop.space().card_gap(), Ok(Some(CardGap::Behind)));
            admin.crash();
            lose(cluster, &[trail.name]).await;
            for _ in 0..2 {
                assert_eq!(doubt(&laptop, &card).await, Some(Doubt::LostTrack));
            }
        });
    }
}

#[test]
fn a_log_that_lacks_a_record_gives_pending() {
    for from_end in [1, 2] {
        play(setup(), async |cluster| {
            let (_, [laptop]) = team(cluster, [Writer]).await;
            let card = card_apart(cluster, &laptop).await;
            move_pickup(&laptop).await.unwrap();
            let (mut cursor, stub) = (card.log(), laptop.machine().snapshot().stubs.live.unwrap());
            let names = Vec::from_iter((0..stub.next.position).map(|_| cursor.advance().name));
            lose(cluster, &[names[names.len() - from_end]]).await;
            assert_eq!(doubt(&laptop, &card).await, Some(Doubt::Gap));
        });
    }
}

#[test]
fn a_card_reads_past_a_fork_and_a_copy_from_before_it_does_not() {
    play(setup(), async |cluster| {
        let (_, [laptop]) = team(cluster, [Writer]).await;
        let card = card_apart(cluster, &laptop).await;
        let mut copied = laptop.machine().snapshot().stubs.live.unwrap().next;
        for _ in 0..2 {
            laptop
                .machine()
                .with_disk(|disk| disk.stubs.live.as_mut().unwrap().set(Mark::Copied, true));
            cluster.join(&cluster.node(0), Admin).await;
            cluster.world().sleep(PAST_THE_PROMISE).await;
        }
        let is_stored = |name| cluster.world().stores().iter().any(|it| it.may_serve(name));
        assert_eq!([(); 2].map(|()| is_stored(copied.advance().name)), [true, false]);
        let outcome = laptop.use_card(&card, NOW).await.unwrap();
        assert_eq!((outcome.doubt, outcome.told), (None, Told::Admins(3)));
    });
}

#[test]
fn a_stolen_admin_that_cancels_its_card_and_erases_the_alarm_is_revoked_within_the_hour() {
    play(setup(), async |cluster| {
        let (admin, [laptop]) = team(cluster, [Admin]).await;
        let card = card_apart(cluster, &laptop).await;
        let stub = laptop.machine().snapshot().stubs.live;
        laptop.cancel_card().await.unwrap();
        cluster.world().sleep(PAST_THE_PROMISE).await;
        laptop.go_away();
        admin.machine().set_online(false);
        assert_eq!(doubt(&laptop, &card).await, Some(Doubt::Cancelled));
        laptop.machine().with_disk(|disk| disk.stubs.live = stub);
        laptop.vandalise(Vandalism { seed: 0, share: 1.0, blobs: false, pickups: false }).await;
        cluster.world().sleep(STALENESS).await;
        admin.machine().set_online(true);
        assert!(cluster.world().until(secs(3600), || admin.stage(&laptop).is_some()).await);
        admin.reach(&laptop, Stage::Done).await;
    });
}

#[test]
fn a_card_does_nothing_two_weeks_after_it_was_cancelled() {
    play(setup(), async |cluster| {
        let (admin, [laptop]) = team(cluster, [Writer]).await;
        let card = card_apart(cluster, &laptop).await;
        let _silence = silence(cluster, &laptop, &card);
        laptop.cancel_card().await.unwrap();
        cluster.world().sleep(secs(60)).await;
        admin.skew_clock(15 * 86_400);
        assert_eq!(doubt(&laptop, &card).await, Some(Doubt::Cancelled));
        cluster.world().sleep(secs(120)).await;
        assert_eq!(admin.stage(&laptop), None);
        laptop.write("still in", "").await.unwrap();
    });
}

#[test]
fn a_card_takes_along_only_its_owners_devices_and_leaves_others_to_a_person() {
    play(setup(), async |cluster| {
        let (founder, [one, two, writer]) = team(cluster, [Admin, Admin, Writer]).await;
        let (phone, card) =
            (cluster.join_mine(&writer, Writer).await, card_apart(cluster, &writer).await);
        writer.use_card(&card, Some(0)).await.unwrap();
        founder.reach(&phone, Stage::Done).await;

        let card = card_apart(cluster, &founder).await;
        founder.use_card(&card, Some(0)).await.unwrap();
        cluster.world().sleep(secs(180)).await;
        assert!(one.fate().is_none() && two.fate().is_none());
        for (admin, other) in [(&one, &two), (&two, &one)] {
            let report = admin.space().revocation(founder.id()).unwrap();
            assert_eq!((report.stage, report.undecided), (Stage::CutOff, vec![other.id()]));
        }
        revoke(&one, &founder).await;
        two.reach(&founder, Stage::Done).await;
    });
}

#[test]
fn members_warn_of_the_last_admins_card_and_the_kit_finishes() {
    play(setup(), async |cluster| {
        let (admin, [writer]) = team(cluster, [Writer]).await;
        let card = card_apart(cluster, &admin).await;
        assert_eq!(admin.use_card(&card, NOW).await.unwrap().told, Told::Admins(0));
        writer.call(async |space| space.tend().await).await.unwrap();
        assert!(
            writer.space().status().warnings.iter().any(|it| matches!(it, Warning::CardUsed(_)))
        );
        let alarm = cranny_format::card::Alarm::of(&writer.space().content_key());
        lose(cluster, &[alarm.place().name]).await;
        let spare = cluster.recover();
        spare.reach(&admin, Stage::CutOff).await;
        assert_eq!(spare.space().revocation(admin.id()).unwrap().undecided, [writer.id()]);
        revoke(&spare, &admin).await;
    });
}

#[test]
fn a_card_alone_opens_nothing() {
    play(setup(), async |cluster| {
        let admin = cluster.node(0);
        admin.write("sources.txt", "").await.unwrap();
        let card = card_apart(cluster, &admin).await;
        let loot = loot_of_card(&card, &Xray(cluster.world().clone())).await.pop().unwrap();
        let report = haul(cluster, loot).await;
        assert!(!report.served.is_empty() && !report.pickup_opened && report.titles.is_empty());
    });
}

#[test]
fn a_thiefs_own_card_does_not_speak_for_a_person_on_who_stays() {
    for is_asked_by_owner in [true, false] {
        play(setup(), async |cluster| {
            let (admin, [laptop]) = team(cluster, [Admin]).await;
            let phone = cluster.join_mine(&laptop, Writer).await;
            let accomplice = cluster.join(&laptop, Writer).await;
            let card = card_apart(cluster, &laptop).await;
            laptop.use_card(&card, NOW).await.unwrap();
            cluster.world().sleep(secs(180)).await;
            assert_eq!(admin.stage(&laptop), Some(Stage::CutOff));
            let (asker, since) = if is_asked_by_owner { (&phone, Some(0)) } else { (&admin, None) };
            asker.space().revoke(&[laptop.id()], since).unwrap();
            cluster.world().sleep(secs(60)).await;
            assert_eq!(asker.stage(&laptop), Some(Stage::CutOff));
            assert!(
                admin.space().revocation(laptop.id()).unwrap().undecided.contains(&accomplice.id())
            );
            revoke(&admin, &laptop).await;
            phone.reach(&laptop, Stage::Done).await;
        });
    }
}

#[test]
fn a_record_that_shows_late_and_names_no_new_pickup_costs_no_second_wait() {
    play(setup(), async |cluster| {
        let (admin, [laptop]) = team(cluster, [Writer]).await;
        let card = card_apart(cluster, &laptop).await;
        let silence = silence(cluster, &laptop, &card);
        cluster.join(&admin, Admin).await;
        agree(cluster, &admin, &laptop).await;
        silence.release();
        let _stale = all_stale(cluster);
        laptop.call(async |space| space.keep_card().await).await.unwrap();
        let began = cluster.world().now();
        let outcome = laptop.use_card(&card, NOW).await.unwrap();
        assert_eq!((outcome.doubt, outcome.told), (None, Told::Admins(2)));
        assert!(cluster.world().now() - began <= STALENESS + setup().lease + secs(2));
    });
}

#[test]
fn a_silent_home_hardly_delays_a_card() {
    play(setup(), async |cluster| {
        let (_, [laptop]) = team(cluster, [Writer]).await;
        let card = laptop.make_card(&[]).await.unwrap();
        cluster.world().sleep(STALENESS).await;
        let (_silence, began) =
            (cluster.world().rule(Action::Hold, |it| it.store == 1), cluster.world().now());
        assert_eq!(doubt(&laptop, &card).await, None);
        assert!(cluster.world().now() - began <= STALENESS + setup().lease + secs(2));
    });
}

#[test]
fn a_card_destroys_a_retired_pickup_that_restored_stores_brought_back() {
    play(setup(), async |cluster| {
        let (admin, [laptop]) = team(cluster, [Writer]).await;
        let (card, old) = (card_apart(cluster, &laptop).await, anchor(&laptop).ticket);
        admin.crash();
        let backups = [0, 1].map(|index| (cluster.store(index), cluster.store(index).backup()));
        laptop.call(async |space| space.renew_pickup().await).await.unwrap();
        laptop.call(async |space| space.retire_pickups().await).await.unwrap();
        laptop.call(async |space| space.keep_card().await).await.unwrap();
        laptop.go_away();
        backups.into_iter().for_each(|(store, backup)| store.restore(backup));
        cluster.world().sleep(STALENESS).await;
        let is_kept = |index: &usize| {
            cluster.world().stores().iter().any(|it| it.may_serve(old.share_name(*index)))
        };
        assert_eq!((0..3).filter(is_kept).count(), 2);
        assert_eq!(doubt(&laptop, &card).await, None);
        assert!((0..3).filter(is_kept).count() < 2, "an earlier copy of the disk opens");
    });
}
