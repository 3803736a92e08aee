//! A device whose disk is put back from a backup.

use std::time::Duration;

use cranny_engine::{Stage, StoreErrorKind::Unreachable};
use cranny_format::{
    enrolment::Role::*,
    epoch::{StoreSpec, StoreState},
};
use cranny_sim::{Action, Excuse, Setup, Threat, Verb};

use crate::script::*;

#[test]
fn a_put_from_before_a_restore_does_not_replace_a_write_that_is_saved_after_it() {
    for shows_restore in [true, false] {
        play(setup(), async |cluster| {
            let (admin, [writer]) = team(cluster, [Writer]).await;
            admin.crash();
            let backup = writer.snapshot();
            if shows_restore {
                writer.write("forgotten", "").await.unwrap();
            }
            let late = on(cluster, Action::Late, (&writer, Verb::Put), named(log_of(&writer)));
            writer.write("queued", "").await.unwrap_err();
            late.disarm();
            writer.restore(backup);
            writer.start();
            writer.opened().await.unwrap();
            writer.write("saved", "").await.unwrap();
            writer.crash();
            late.release();
            cluster.world().sleep(2 * STALENESS).await;
            admin.start();
            sees(cluster, &admin, "saved").await;
        });
    }
}

/// The last write missed one store, and another is then put back from a backup too.
#[test]
fn a_restored_device_does_not_write_over_an_entry_that_one_store_has_left() {
    let cases = [(true, false), (false, false), (true, true)];
    for ((shows_restore, holder_is_out), turn) in
        cases.into_iter().flat_map(|it| [(it, 0), (it, 1), (it, 2)])
    {
        play(setup(), async |cluster| {
            let [missed, restored, holder] = [0, 1, 2].map(|it| cluster.store((it + turn) % 3));
            let (admin, [writer]) = team(cluster, [Writer]).await;
            admin.crash();
            let early = writer.snapshot();
            writer.write("first", "").await.unwrap();
            cluster.world().sleep(2 * STALENESS).await;
            let (late, disk) = (writer.snapshot(), restored.backup());
            missed.stop();
            writer.delete("first").await.unwrap();
            writer.restore(if shows_restore { early } else { late });
            missed.start();
            restored.restore(disk);
            if holder_is_out {
                holder.stop();
            }
            cluster.world().sleep(STALENESS).await;
            writer.start();
            writer.opened().await.unwrap();
            assert_eq!(writer.write("second", "").await.is_err(), holder_is_out);
            holder.start();
            writer.insist(async |space| space.refresh().await).await.unwrap();
            writer.write("third", "").await.unwrap();
            assert_eq!(writer.entry("first"), None);
        });
    }
}

#[test]
fn a_backup_that_starts_just_before_its_outgrown_pickup_goes_follows_the_forward() {
    play(Setup { stores: 4, ..setup() }, async |cluster| {
        let (admin, [writer]) = team(cluster, [Writer]).await;
        let (backup, old) = (writer.snapshot(), shares(&writer));
        let kept =
            on(cluster, Action::Fail(Unreachable), (&writer, Verb::Delete), named(old.clone()));
        let retired = StoreSpec { state: StoreState::Retired, ..cluster.store(0).spec() };
        admin.space().set_store(retired).unwrap();
        until(cluster, "the pickup moves", || shares(&writer) != old).await;
        cluster.world().sleep(STALENESS).await;
        writer.restore(backup);
        writer.start_idle();
        writer.opened().await.unwrap();
        kept.release();
        for store in cluster.world().stores() {
            old.iter().for_each(|share| store.poke(*share, None));
        }
        admin.write("plan", "").await.unwrap();
        cluster.world().sleep(secs(10)).await;
        writer.space().read_saved().await.unwrap();
        assert!(writer.entry("plan").is_some());
        writer.start();
    });
}

#[test]
fn a_backup_opens_after_a_move_on_the_same_stores_and_then_one_to_others() {
    play(Setup { stores: 4, ..setup() }, async |cluster| {
        let (admin, [writer]) = team(cluster, [Writer]).await;
        let (backup, first) = (writer.snapshot(), shares(&writer));
        cluster.store(0).poke(first[0], None);
        until(cluster, "the pickup moves", || shares(&writer) != first).await;
        let retired = StoreSpec { state: StoreState::Retired, ..cluster.store(0).spec() };
        admin.space().set_store(retired).unwrap();
        until(cluster, "the first goes", || !first.iter().any(|it| is_stored(cluster, *it))).await;
        admin.write("plan", "").await.unwrap();
        cluster.world().sleep(STALENESS).await;
        writer.restore(backup);
        writer.start();
        assert!(cluster.world().until(secs(30), || writer.entry("plan").is_some()).await);
    });
}

#[test]
fn a_backup_from_before_a_home_was_retired_catches_up_with_another_out() {
    play(Setup { stores: 4, threat: Some(Threat::Faults), ..setup() }, async |cluster| {
        let (admin, [writer]) = team(cluster, [Writer]).await;
        let (backup, share) = (writer.snapshot(), shares(&writer)[0]);
        let retired = StoreSpec { state: StoreState::Retired, ..cluster.store(0).spec() };
        admin.space().set_store(retired).unwrap();
        until(cluster, "the share goes", || !is_stored(cluster, share)).await;
        admin.write("plan", "").await.unwrap();
        cluster.world().sleep(STALENESS).await;
        cluster.store(1).stop();
        writer.restore(backup);
        // It opens some rounds of the checker before it has read everything.
        let slow = Duration::from_millis(300);
        for store in cluster.world().stores() {
            store.tune(|profile| (profile.latency, profile.latency_tail) = (slow, slow));
        }
        writer.start();
        assert!(cluster.world().until(secs(30), || writer.entry("plan").is_some()).await);
        cluster.store(1).start();
    });
}

#[test]
fn a_parity_that_a_stores_backup_brings_back_during_a_cut_off_is_counted_and_swept() {
    play(setup(), async |cluster| {
        let (admin, [laptop]) = team(cluster, [Writer]).await;
        let share = shares(&laptop)[2];
        laptop.go_away();
        cluster.store(2).wipe();
        cluster.world().sleep(STALENESS).await;
        admin.insist(async |space| space.check(true).await).await.unwrap();
        until(cluster, "a parity", || is_stored(cluster, share)).await;
        cluster.world().sleep(secs(60)).await;
        let backup = cluster.store(2).backup();
        cluster.store(0).stop();
        admin.revoke(&laptop).await.unwrap();
        until(cluster, "it is deleted", || cluster.store(2).peek(share).is_none()).await;
        cluster.world().sleep(STALENESS + secs(1)).await;
        cluster.store(2).restore(backup);
        admin.reach(&laptop, Stage::CutOff).await;
        cluster.world().sleep(secs(1)).await;
        assert!(cluster.excuses_used().contains_key(&Excuse::BackupBroughtBack));
    });
}

#[test]
fn a_device_with_two_shares_does_not_begin_to_leave_while_one_is_out_of_reach() {
    play(Setup { stores: 4, ..setup() }, async |cluster| {
        let (admin, []) = team(cluster, []).await;
        cluster.store(2).stop();
        let traveller = cluster.join(&admin, Writer).await;
        assert_eq!(shares(&traveller).len(), 2);
        cluster.store(1).destroy();
        cluster.store(2).start();
        let refusal = tokio::time::timeout(secs(600), traveller.travel()).await.unwrap();
        assert!(refusal.unwrap_err().to_string().contains("StoreOut"));

        let gone = StoreSpec { state: StoreState::Destroyed, ..cluster.store(1).spec() };
        admin.space().set_store(gone).unwrap();
        cluster.world().sleep(secs(60)).await;
        traveller.travel().await.unwrap();
    });
}

/// Nothing tells the disk that it is a backup, and it saves while the only copy is out of reach.
#[test]
fn a_write_that_is_left_only_on_a_store_that_is_out_outlasts_a_restored_devices_saves() {
    for (is_silent, is_closed_first) in [(false, false), (true, false), (false, true), (true, true)]
    {
        play(setup(), async |cluster| {
            let [missed, restored, holder] = [0, 1, 2].map(|it| cluster.store(it));
            let (admin, [writer, other]) = team(cluster, [Writer, Writer]).await;
            other.go_away();
            writer.write("first", "").await.unwrap();
            cluster.world().sleep(PAST_THE_PROMISE).await;
            admin.crash();
            let (backup, disk) = (writer.snapshot(), restored.backup());
            missed.stop();
            writer.rename("first", "renamed").await.unwrap();
            writer.restore(backup);
            cluster.world().sleep(secs(1)).await;
            missed.start();
            restored.restore(disk);
            if is_silent {
                holder.go_silent()
            } else {
                holder.stop()
            }
            cluster.world().sleep(STALENESS).await;
            writer.start();
            writer.opened().await.unwrap();
            writer.write("second", "").await.unwrap();
            if is_closed_first {
                writer.go_away();
                admin.start();
                sees(cluster, &admin, "second").await;
                admin.revoke(&other).await.unwrap();
                cluster.world().sleep(PAST_THE_PROMISE).await;
                // Only the closing brings the write to light, which can take over 30 s. The deadline
                // does not run while any rule could fail a request.
                on(cluster, Action::Hold, (&writer, Verb::Put), |_| true);
                holder.start();
                admin.reach(&other, Stage::Done).await;
            } else {
                holder.start();
                sees(cluster, &writer, "renamed").await;
                admin.start();
            }
            sees(cluster, &admin, "renamed").await;
            sees(cluster, &admin, "second").await;
        });
    }
}

#[test]
fn a_device_with_two_shares_leaves_though_a_store_is_destroyed_as_it_begins() {
    for is_revoked in [false, true] {
        play(Setup { stores: 4, ..setup() }, async |cluster| {
            let (admin, []) = team(cluster, []).await;
            cluster.store(2).stop();
            let traveller = cluster.join(&admin, Writer).await;
            let doom = async {
                // Its disk gives the anchor up once nothing hinders it.
                while !traveller.has_left() {
                    cluster.world().sleep(Duration::from_millis(1)).await;
                }
                cluster.store(1).destroy();
                cluster.store(2).start();
                if is_revoked {
                    admin.revoke(&traveller).await.unwrap();
                    cluster.world().sleep(secs(30)).await;
                }
                let gone = StoreSpec { state: StoreState::Destroyed, ..cluster.store(1).spec() };
                admin.space().set_store(gone).unwrap();
            };
            let journey = tokio::time::timeout(secs(600), traveller.travel());
            tokio::join!(biased; journey, doom).0.expect("it leaves").unwrap();
        });
    }
}

#[test]
fn a_running_admin_sweeps_a_store_that_is_restored_without_an_outage_within_minutes() {
    play(setup(), async |cluster| {
        let (admin, [laptop]) = team(cluster, [Writer]).await;
        let entry = log_of(&laptop)[0];
        laptop.write("title", "").await.unwrap();
        cluster.world().sleep(STALENESS).await;
        let backup = cluster.store(2).backup();
        revoke(&admin, &laptop).await;
        // The looks for late puts are over, and the hourly one is far off.
        cluster.world().sleep(Duration::from_secs(25 * 60)).await;
        cluster.store(2).restore(backup);
        assert!(is_stored(cluster, entry));
        cluster.world().sleep(Duration::from_secs(3 * 60)).await;
        assert!(!is_stored(cluster, entry));
    });
}

/// The invite has ended with the revocation of its user's former entry, but was answered long before.
#[test]
fn a_restored_sponsor_does_not_revoke_a_joiner_that_it_has_forgotten_answering() {
    play(setup(), async |cluster| {
        let (admin, [sponsor]) = team(cluster, [Writer]).await;
        let former = cluster.join_mine(&sponsor, Writer).await;
        former.insist(async |space| space.refresh().await).await.unwrap();
        former.travel().await.unwrap();
        admin.crash();
        let joiner = cluster.readmit(&sponsor, &former, Writer).await.unwrap();
        until(cluster, "it waits", || !sponsor.space().waiting().unwrap().is_empty()).await;
        cluster.world().sleep(secs(5)).await;
        let backup = sponsor.snapshot();
        admin.start();
        joiner.opened().await.unwrap();
        joiner.insist(async |space| space.refresh().await).await.unwrap();
        joiner.write("before", "").await.unwrap();
        revoke(&admin, &former).await;
        sponsor.restore(backup);
        sponsor.start();
        cluster.world().sleep(secs(120)).await;
        joiner.write("after", "").await.unwrap();
    });
}
