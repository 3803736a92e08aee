//! A browser repeats requests, may lose its storage, and volunteers for nothing.

use std::{sync::Arc, time::Duration};

use cranny_engine::{Stage, Traffic};
use cranny_format::enrolment::Role::*;
use cranny_sim::{Action, Browser, Cluster, Node, Options, Setup, Verb, sweep};

use crate::{
    bundles::{bundled, bundling, save_notes},
    script::*,
};

const PERSISTENT: Browser = Browser { is_persistent: true };
const EVICTABLE: Browser = Browser { is_persistent: false };

/// An admin in a browser, with no other admin running, and a writer that has saved a plan.
async fn lone_admin(cluster: &Cluster, browser: Browser) -> [Node; 3] {
    let (desk, [phone, laptop]) = team(cluster, [Admin, Writer]).await;
    phone.machine().use_browser(browser);
    laptop.write("plan", noise(5000)).await.unwrap();
    sees(cluster, &desk, "plan").await;
    sees(cluster, &phone, "plan").await;
    [desk, phone, laptop]
}

#[test]
fn the_first_seeds_keep_every_promise_among_browsers() {
    let options = Options { browsers: true, ..Options::default() };
    let mut evictions = 0;
    for (threat, totals) in sweep(0..24, 4, &options, |_, _| {}) {
        evictions += totals.rare.get("a browser's storage was evicted").map_or(0, |it| it.0);
        assert_eq!(totals.failed, [].into(), "against {threat}");
        assert!(totals.saved > 0 && totals.done > 0, "the runs did nothing: {totals:?}");
    }
    assert!(evictions > 0);
}

#[test]
fn an_admin_that_may_be_evicted_cuts_off_and_leaves_the_move_to_another() {
    play(setup(), async |cluster| {
        let [desk, phone, laptop] = lone_admin(cluster, EVICTABLE).await;
        desk.crash();
        phone.revoke(&laptop).await.unwrap();
        cluster.world().sleep(secs(300)).await;
        let revocation = phone.space().revocation(laptop.id()).unwrap();
        assert_eq!(revocation.stage, Stage::CutOff);
        assert!(revocation.waiting_for.unwrap().to_string().contains("may clear its storage"));
        desk.start();
        phone.reach(&laptop, Stage::Done).await;
        assert_eq!(phone.machine().with_disk(|disk| disk.deposits.len()), 0);
    });
}

#[test]
fn it_moves_the_data_itself_once_its_storage_is_persistent() {
    play(setup(), async |cluster| {
        let [desk, phone, laptop] = lone_admin(cluster, EVICTABLE).await;
        desk.crash();
        phone.revoke(&laptop).await.unwrap();
        cluster.world().sleep(secs(60)).await;
        phone.machine().use_browser(PERSISTENT);
        phone.reach(&laptop, Stage::Done).await;
    });
}

/// Each deletion is answered, and its first copy is still on its way when the store loses the moved blob.
#[test]
fn on_a_sole_store_it_keeps_a_moved_blob_while_a_repeated_deletion_may_land() {
    play(Setup { stores: 1, ..setup() }, async |cluster| {
        let [desk, phone, laptop] = lone_admin(cluster, PERSISTENT).await;
        desk.crash();
        let (store, before) = (cluster.store(0), cluster.store(0).backup());
        let puts = on(cluster, Action::Watch, (&phone, Verb::Put), is_move);
        let repeated = on(cluster, Action::Late, (&phone, Verb::Delete), is_move);
        revoke(&phone, &laptop).await;
        cluster.world().sleep(secs(60)).await;
        let is_plan = |name: &_| {
            !before.contains_key(name) && store.peek(*name).is_some_and(|it| it.len() > 5000)
        };
        let moved = Vec::from_iter(puts.caught().iter().map(|put| put.name).filter(is_plan));
        lose(cluster, &moved).await;
        repeated.release();
        cluster.world().sleep(secs(1200)).await;
        assert!(took(cluster, "a blob was put again from its mover's disk"));
        assert_eq!(phone.read("plan").await.unwrap(), noise(5000));
    });
}

#[test]
fn what_it_called_saved_outlasts_an_eviction_at_any_step_of_its_next_save() {
    for millis in (0..400).step_by(50) {
        play(setup(), async |cluster| {
            let (desk, [phone]) = team(cluster, [Writer]).await;
            phone.machine().use_browser(EVICTABLE);
            let repeated = on(cluster, Action::Late, (&phone, Verb::Put), |_| true);
            phone.write("tip", "first").await.unwrap();
            phone.write("tip", "second").await.unwrap();
            let evict = async {
                cluster.world().sleep(Duration::from_millis(millis)).await;
                phone.evict();
            };
            let _ = tokio::join!(biased; phone.write("photo", noise(5000)), evict);
            repeated.release();
            revoke(&desk, &phone).await;
            assert_eq!(desk.read("tip").await.unwrap(), b"second");
        });
    }
}

#[test]
fn it_joins_no_crew() {
    play(Setup { adapt: Arc::new(|env| env.shared_blobs_min = 1), ..setup() }, async |cluster| {
        let (desk, [phone, helper, laptop]) = team(cluster, [Writer; 3]).await;
        phone.machine().use_browser(PERSISTENT);
        for number in 0..40 {
            desk.write(&format!("note {number}"), noise(100 + number)).await.unwrap();
        }
        let [by_phone, by_helper] =
            [&phone, &helper].map(|it| on(cluster, Action::Watch, (it, Verb::Delete), is_move));
        stay_attentive(cluster.world(), &[phone.clone(), helper.clone()]);
        revoke(&desk, &laptop).await;
        assert_eq!(by_phone.caught(), []);
        assert_ne!(by_helper.caught(), []);
    });
}

#[test]
fn it_bundles_nothing() {
    play(bundling(), async |cluster| {
        let [desk, _phone, laptop] = lone_admin(cluster, PERSISTENT).await;
        desk.crash();
        let names = save_notes(cluster, &laptop, "notes").await;
        cluster.world().sleep(secs(600)).await;
        assert!(!took(cluster, "small blobs were bundled"));
        desk.start();
        bundled(cluster, &names).await;
    });
}

#[test]
fn it_relays_only_if_no_other_device_does() {
    play(setup(), async |cluster| {
        let (desk, others) = team(cluster, [Writer; 24]).await;
        let (computers, phones) = others.split_at(6);
        phones.iter().for_each(|it| it.machine().use_browser(PERSISTENT));
        let relays =
            |nodes: &[Node]| nodes.iter().filter(|it| it.space().status().relaying).count();
        cluster.world().sleep(secs(400)).await;
        for round in 0..20 {
            desk.write("busy", round.to_string()).await.unwrap();
            cluster.world().sleep(secs(2)).await;
        }
        assert_eq!(relays(phones), 0);
        computers.iter().for_each(Node::crash);
        desk.write("last", "").await.unwrap();
        desk.crash();
        let all_see = || phones.iter().all(|it| it.entry("last").is_some());
        assert!(cluster.world().until(secs(30), all_see).await);
    });
}

#[test]
fn its_lease_allows_for_a_sleep_that_it_does_not_see() {
    play(setup(), async |cluster| {
        let (_, [phone]) = team(cluster, [Writer]).await;
        phone.machine().use_browser(PERSISTENT);
        phone.start();
        phone.opened().await.unwrap();
        let renewals =
            on(cluster, Action::Watch, (&phone, Verb::Get), |it| it.traffic == Traffic::Lease);
        cluster.world().sleep(secs(10)).await;
        phone.space().check_reach().await.unwrap();
        phone.machine().set_online(false);
        let last = renewals.caught().last().unwrap().sent_at;
        cluster.world().sleep(secs(10)).await;
        let lasted = cluster.world().now() - phone.space().time_without_lease() - last;
        assert!(lasted <= cluster.setup().lease - Duration::from_millis(250), "{lasted:?}");
    });
}

/// A known issue. The put was answered, so the admin takes the old count for a store that has gone back.
#[test]
#[should_panic(expected = "Delivery is broken")]
fn limit_a_repeated_count_that_lands_late_stops_its_news_while_another_home_is_out() {
    play(setup(), async |cluster| {
        let (desk, [phone, writer]) = team(cluster, [Admin, Writer]).await;
        phone.machine().use_browser(PERSISTENT);
        desk.crash();
        cluster.store(0).stop();
        let is_count = named([keys(&phone).store_count().name]);
        let repeated =
            on(cluster, Action::Late, (&phone, Verb::Put), move |it| it.store == 2 && is_count(it));
        // A store that is back from an outage is looked at, which reads and raises the count.
        let look = async |note: usize| {
            writer.write(&format!("note-{note}"), "").await.unwrap();
            cluster.world().sleep(secs(10)).await;
            cluster.store(2).stop();
            phone.sync().await.unwrap_err();
            cluster.store(2).start();
            cluster.world().sleep(secs(60)).await;
        };
        for note in 0..6 {
            look(note).await;
            if !repeated.caught().is_empty() {
                repeated.disarm();
            }
        }
        repeated.release();
        look(6).await;
        assert!(took(cluster, "a store had lost an admin's count"));
        writer.write("note", "").await.unwrap();
        cluster.world().sleep(PAST_THE_PROMISE).await;
    });
}
