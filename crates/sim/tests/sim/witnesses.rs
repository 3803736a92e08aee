//! Stores that go back to a backup, and what shows it.

use cranny_engine::StoreErrorKind::Unreachable;
use cranny_format::enrolment::Role::*;
use cranny_sim::{Action, Cluster, Verb, simulate};

use crate::script::*;

/// The log entries are all there, as when readers have put them back.
#[test]
fn one_look_finds_a_single_lost_blob_among_hundreds_of_new_uploads() {
    for lost in [7, 150, 290] {
        play(setup(), async |cluster| {
            let (admin, [writer]) = team(cluster, [Writer]).await;
            admin.crash();
            let puts = on(cluster, Action::Watch, (&writer, Verb::Put), is_content);
            for number in 0..300 {
                writer.write(&format!("{number}"), format!("{number}")).await.unwrap();
            }
            cluster.world().sleep(PAST_THE_PROMISE).await;
            writer.go_away();
            let name = puts.caught().iter().filter(|it| it.store == 0).nth(lost).unwrap().name;
            cluster.store(0).poke(name, None);
            cluster.world().sleep(STALENESS).await;
            admin.start_idle();
            admin.opened().await.unwrap();
            admin.sync().await.unwrap();
            admin.call(async |space| space.look_for_restores().await).await.unwrap();
            admin.call(async |space| space.replenish().await).await.unwrap();
            assert!(cluster.store(0).peek(name).is_some());
        });
    }
}

/// Only its issuer can name the sleeper's grant, or write anew the archive that the stores have lost.
#[test]
#[should_panic(expected = "is broken")]
fn limit_a_sleeper_misses_saves_under_keys_that_the_stores_forgot_until_an_admin_is_online() {
    simulate(0, async |world| {
        let cluster = &Cluster::create(&world, setup()).await;
        let (admin, [writer, sleeper, other]) = team(cluster, [Writer; 3]).await;
        sleeper.crash();
        let disk = admin.snapshot();
        let backups = Vec::from_iter(world.stores().iter().map(|it| it.backup()));
        admin.space().set_role(other.id(), ReadOnly).unwrap();
        world.sleep(secs(120)).await;
        admin.restore(disk);
        world.stores().iter().zip(backups).for_each(|(it, backup)| it.restore(backup));
        world.sleep(secs(120)).await;
        writer.write("plan", "").await.unwrap();
        sleeper.start();
        world.sleep(secs(300)).await;
        assert!(sleeper.entry("plan").is_some(), "Delivery is broken");
    });
}

/// The restored writer has put its entries past that write, and a reader finds them on one home only.
#[test]
fn a_reader_does_not_copy_an_entry_over_a_write_that_is_left_on_a_home_it_has_not_heard() {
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
        restored.restore(disk.clone());
        holder.stop();
        cluster.world().sleep(STALENESS).await;
        writer.start();
        writer.opened().await.unwrap();
        writer.write("second", "").await.unwrap();
        let is_entry = || named(log_of(&writer));
        let (at_restored, at_holder) = (is_entry(), is_entry());
        writer.go_away();
        restored.restore(disk);
        holder.start();

        let fail = Action::Fail(Unreachable);
        let rules = [
            on(cluster, fail, (&admin, Verb::Put), move |it| it.store == 1 && at_restored(it)),
            on(cluster, fail, (&admin, Verb::Get), move |it| it.store == 2 && at_holder(it)),
        ];
        admin.start();
        cluster.world().sleep(secs(60)).await;
        rules.iter().for_each(|rule| rule.release());
        revoke(&admin, &other).await;
        sees(cluster, &admin, "renamed").await;
        sees(cluster, &admin, "second").await;
    });
}
