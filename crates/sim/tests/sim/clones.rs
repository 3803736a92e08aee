//! An admin and its clone. What a third device has saved must outlast their overwriting each other.

use cranny_engine::{EarlierPickups, Error, Space, Stage, StoreErrorKind::Unreachable};
use cranny_format::enrolment::Role::*;
use cranny_sim::{Action, Cluster, Verb, simulate};

use rand::{SeedableRng, rngs::StdRng};

use crate::{
    rogue::{Plot, Rogue, address},
    script::*,
};

#[test]
fn a_running_device_finds_a_closing_that_a_clone_overwrote() {
    play(blind_setup(), async |cluster| {
        let (admin, [laptop, writer, sleeper]) = team(cluster, [Writer; 3]).await;
        sleeper.crash();
        writer.write("plan", "secret").await.unwrap();
        sees(cluster, &admin, "plan").await;
        writer.crash();
        let clone = clone_before_closing(cluster, &admin, &laptop).await;
        admin.go_away();
        clone.write("over the closing", "").await.unwrap();
        clone.go_away();
        cluster.world().sleep(STALENESS).await;
        sleeper.start();
        sees(cluster, &sleeper, "plan").await;
    });
}

#[test]
fn a_clone_that_stops_hands_over_the_epoch_whose_grants_its_twin_overwrites() {
    play(setup(), async |cluster| {
        let (admin, [writer, other]) = team(cluster, [Writer, Writer]).await;
        other.crash();
        let (old, log, machine) = (epoch(&admin), named(log_of(&admin)), admin.machine().clone());
        let ballot = named(letters(cluster, &admin));
        let clone = cluster.clone_from(admin.snapshot());
        clone.opened().await.unwrap();
        clone.call(async |space| space.refresh().await).await.unwrap();
        let blind = on(cluster, Action::Fail(Unreachable), (&clone, Verb::Get), log);
        admin.write("original", "").await.unwrap();
        // The original has found no ballot, and is frozen as it puts its own.
        let late = on(cluster, Action::Hold, (&admin, Verb::Put), ballot);
        admin.space().set_role(other.id(), ReadOnly).unwrap();
        caught(cluster, &late, 3).await;
        machine.pause();
        clone.space().set_role(other.id(), ReadOnly).unwrap();
        until(cluster, "the writer follows the clone", || epoch(&writer) != old).await;
        writer.write("plan", "").await.unwrap();
        writer.go_away();
        blind.release();
        until(cluster, "the clone stops", || clone.fate().is_some()).await;
        // It next looks for grants once it has overwritten the clone's.
        let own = named(grants(&admin, &admin));
        let looks = on(cluster, Action::Fail(Unreachable), (&admin, Verb::Get), own);
        late.release();
        machine.resume();
        cluster.world().sleep(2 * STALENESS).await;
        looks.release();
        sees(cluster, &admin, "plan").await;
    });
}

#[test]
fn content_that_was_moved_into_a_branch_that_is_given_up_is_rescued() {
    play(setup(), async |cluster| {
        let (ana, [ben, writer, laptop]) = team(cluster, [Admin, Writer, Writer]).await;
        let plan = ana.write("plan", "secret").await.unwrap();
        sees(cluster, &writer, "plan").await;
        cluster.clone_from(ben.snapshot()).go_away();
        let (first, lost) = (epoch(&ana), grants(&ben, &ana));
        ana.crash();
        // Ben moves the plan, and Ana finds none of his grants, as if his twin had replaced them.
        revoke(&ben, &laptop).await;
        ben.go_away();
        writer.machine().pause();
        for store in cluster.world().stores() {
            lost.iter().for_each(|name| store.poke(*name, None));
        }
        cluster.world().sleep(STALENESS).await;
        ana.start();
        ana.opened().await.unwrap();
        assert_eq!(epoch(&ana), first);
        ana.revoke(&ben).await.unwrap();
        let read = ana.call(async |space| space.read(plan).await).await;
        assert!(read.is_err_and(|error| error.is_transient()));
        ana.reach(&ben, Stage::Done).await;
        writer.machine().resume();
        cluster.world().sleep(secs(120)).await;
        assert_eq!(ana.read("plan").await.unwrap(), b"secret");
    });
}

#[test]
fn a_copy_that_wakes_in_a_later_epoch_carries_the_entry_that_it_overwrites() {
    play(setup(), async |cluster| {
        let (twin, [reader]) = team(cluster, [Writer]).await;
        reader.crash();
        twin.write("plan", "").await.unwrap();
        cluster.world().sleep(secs(10)).await;
        let copy = cluster.clone_from(twin.snapshot());
        copy.opened().await.unwrap();
        copy.sync().await.unwrap();
        let outage = on(cluster, Action::Fail(Unreachable), (&copy, Verb::Put), |_| true);
        copy.delete("plan").await.unwrap_err();
        copy.machine().set_online(false);
        for number in 0..4 {
            twin.write(&format!("old {number}"), "").await.unwrap();
        }
        twin.space().set_role(reader.id(), ReadOnly).unwrap();
        cluster.world().sleep(secs(120)).await;
        twin.write("new", "").await.unwrap();
        twin.crash();
        cluster.world().sleep(2 * STALENESS).await;
        outage.release();
        copy.machine().set_online(true);
        until(cluster, "the copy stops", || copy.fate().is_some()).await;
        cluster.world().sleep(2 * STALENESS).await;
        reader.start();
        sees(cluster, &reader, "new").await;
    });
}

#[test]
fn a_copy_that_has_stopped_destroys_its_earlier_pickups_when_it_leaves() {
    play(setup(), async |cluster| {
        let (_admin, [laptop]) = team(cluster, [Writer]).await;
        let (first, earlier) = (anchor(&laptop), shares(&laptop));
        cluster.store(0).poke(earlier[0], None);
        until(cluster, "the pickup moves", || anchor(&laptop).ticket != first.ticket).await;
        cluster.world().sleep(secs(20)).await;
        let copy = cluster.clone_from(laptop.snapshot());
        copy.opened().await.unwrap();
        copy.write("plan", "").await.unwrap();
        copy.go_away();
        until(cluster, "the laptop stops", || laptop.fate() == Some(Error::Cloned)).await;

        let (last, process) = (anchor(&laptop), laptop.machine().boot());
        let leave = async |only_last| {
            Space::destroy_own_pickups(&process.env(), &last, only_last, || Ok(())).await
        };
        // A copy that has stopped can write nothing to its log.
        assert_eq!(leave(false).await, Ok(EarlierPickups::Unrecorded));
        assert!(!earlier.iter().any(|share| is_stored(cluster, *share)));
        // A disk that has not seen them go cannot say that they are gone.
        assert_eq!(leave(true).await, Ok(EarlierPickups::Destroyed));
        assert_eq!(leave(false).await, Ok(EarlierPickups::Unknown));
    });
}

#[test]
fn a_copy_of_the_only_admin_stops_although_a_fork_keeps_it_from_publishing() {
    simulate(0, async |world| {
        let cluster = &Cluster::create(&world, blind_setup()).await;
        let (admin, [writer]) = team(cluster, [Writer]).await;
        let (mut rival, own_keys) = (Rogue::of(cluster, &admin), keys(&admin));
        admin.space().set_role(writer.id(), ReadOnly).unwrap();
        cluster.world().sleep(secs(60)).await;
        let copy = cluster.clone_from(admin.snapshot());
        copy.opened().await.unwrap();
        copy.sync().await.unwrap();
        let outage = on(cluster, Action::Fail(Unreachable), (&admin, Verb::Put), |_| true);
        admin.write("queued", "").await.unwrap_err();
        copy.write("plan", "").await.unwrap();
        copy.go_away();
        cluster.world().sleep(secs(20)).await;

        let (number, rng) = (rival.next_number(admin.id()), &mut StdRng::seed_from_u64(1));
        rival.rotate(&own_keys, Plot::plain(), rng);
        rival.grant(cluster, (&own_keys, number + 1), &address(&admin), rng);
        cluster.world().sleep(secs(20)).await;
        outage.release();
        until(cluster, "the admin stops", || admin.fate() == Some(Error::Cloned)).await;
    });
}

#[test]
fn a_demoted_copy_does_not_call_saved_a_queued_edit_that_readers_refuse() {
    play(setup(), async |cluster| {
        let (admin, [laptop]) = team(cluster, [Writer]).await;
        laptop.write("plan", "").await.unwrap();
        cluster.world().sleep(secs(20)).await;
        let copy = cluster.clone_from(laptop.snapshot());
        copy.opened().await.unwrap();
        laptop.crash();
        copy.sync().await.unwrap();
        copy.write("first", "").await.unwrap();
        let backup = copy.snapshot();
        let outage = on(cluster, Action::Fail(Unreachable), (&copy, Verb::Put), |_| true);
        copy.delete("plan").await.unwrap_err();
        let queued = copy.space().status().written;
        copy.crash();
        outage.release();

        laptop.restore(backup);
        laptop.start();
        laptop.opened().await.unwrap();
        for name in ["one", "two", "three"] {
            laptop.write(name, "").await.unwrap();
        }
        admin.space().set_role(laptop.id(), ReadOnly).unwrap();
        cluster.world().sleep(secs(60)).await;
        laptop.go_away();
        copy.start();
        let space = copy.opened().await.unwrap();
        cluster.world().sleep(secs(120)).await;
        assert!(admin.entry("plan").is_some());
        assert!(space.status().saved < queued);
        assert_eq!(copy.fate(), Some(Error::Cloned));
    });
}

#[test]
fn a_copy_that_meets_its_twin_while_it_writes_a_closing_stops() {
    play(setup(), async |cluster| {
        let (admin, [first, second]) = team(cluster, [Writer; 2]).await;
        let before = epoch(&admin);
        admin.space().set_role(first.id(), ReadOnly).unwrap();
        until(cluster, "a rotation", || epoch(&admin) != before).await;
        let backup = admin.snapshot();
        let reservation = on(cluster, Action::Hold, (&admin, Verb::Put), named(log_of(&admin)));
        caught(cluster, &reservation, 1).await;
        admin.machine().pause();

        let copy = cluster.clone_from(backup);
        copy.opened().await.unwrap();
        copy.sync().await.unwrap();
        copy.space().set_role(second.id(), ReadOnly).unwrap();
        cluster.world().sleep(secs(60)).await;
        copy.go_away();
        reservation.release();
        admin.machine().resume();
        until(cluster, "the admin stops", || admin.fate() == Some(Error::Cloned)).await;
    });
}

#[test]
fn a_copy_that_knows_of_its_twin_does_not_vouch_for_a_cut_off() {
    simulate(0, async |world| {
        let cluster = &Cluster::create(&world, blind_setup()).await;
        let (admin, [laptop]) = team(cluster, [Writer]).await;
        let copy = cluster.clone_from(admin.snapshot());
        copy.opened().await.unwrap();
        copy.sync().await.unwrap();
        let _outage =
            on(cluster, Action::Fail(Unreachable), (&admin, Verb::Put), named(log_of(&admin)));
        admin.write("queued", "").await.unwrap_err();
        copy.write("plan", "").await.unwrap();
        copy.go_away();
        cluster.world().sleep(secs(20)).await;
        // Its twin's side of the log may hold a closing, and that a pickup which it has not read.
        admin.space().revoke(&[laptop.id()], Some(0)).unwrap();
        cluster.world().sleep(secs(60)).await;
        assert_eq!(admin.stage(&laptop), Some(Stage::Pending));
    });
}
