//! A device enters while one of three home stores is out.

mod crowds;

use cranny_engine::Stage;
use cranny_format::{
    enrolment::Role::*,
    epoch::{StoreSpec, StoreState},
};
use cranny_sim::Setup;

use crate::script::*;

#[test]
fn a_device_that_enters_during_an_outage_outlasts_the_loss_of_another_disk() {
    for (recovers, is_off) in [(false, false), (false, true), (true, false), (true, true)] {
        play(setup(), async |cluster| {
            let admin = cluster.node(0);
            admin.write("plan", "").await.unwrap();
            cluster.world().sleep(secs(5)).await;
            cluster.store(0).stop();
            let new = if recovers { cluster.recover() } else { cluster.join(&admin, Writer).await };
            sees(cluster, &new, "plan").await;
            if is_off {
                new.crash();
            }
            cluster.store(0).start();
            cluster.store(1).wipe();
            cluster.world().sleep(secs(10)).await;
            new.start();
            new.opened().await.unwrap();
            new.insist(async |space| space.refresh().await).await.unwrap();
            new.write("after", "").await.unwrap();
            let is_whole =
                || shares(&new).into_iter().filter(|it| is_stored(cluster, *it)).count() == 3;
            until(cluster, "it has a share on every home", is_whole).await;
        });
    }
}

#[test]
fn its_cut_off_waits_for_both_stores_that_hold_its_keys() {
    play(setup(), async |cluster| {
        let admin = cluster.node(0);
        cluster.world().sleep(secs(5)).await;
        cluster.store(0).stop();
        let laptop = cluster.join(&admin, Writer).await;
        laptop.crash();
        cluster.store(0).start();
        cluster.store(1).stop();
        admin.revoke(&laptop).await.unwrap();
        cluster.world().sleep(secs(60)).await;
        assert_eq!(admin.stage(&laptop), Some(Stage::Pending));
        cluster.store(1).start();
        admin.reach(&laptop, Stage::Done).await;
    });
}

#[test]
fn it_trusts_the_home_that_was_out_once_another_is() {
    play(Setup { stores: 4, ..setup() }, async |cluster| {
        let admin = cluster.node(0);
        cluster.world().sleep(secs(5)).await;
        cluster.store(0).stop();
        let reader = cluster.join(&admin, ReadOnly).await;
        reader.machine().pause();
        cluster.store(0).start();
        cluster.store(3).stop();
        let (old, retired) = (epoch(&admin), cluster.store(1).spec());
        admin.space().set_store(StoreSpec { state: StoreState::Retired, ..retired }).unwrap();
        until(cluster, "the homes change", || epoch(&admin) != old).await;
        reader.machine().resume();
        cluster.world().sleep(secs(30)).await;
        admin.write("plan", "").await.unwrap();
        assert!(cluster.world().until(secs(30), || reader.entry("plan").is_some()).await);
    });
}
