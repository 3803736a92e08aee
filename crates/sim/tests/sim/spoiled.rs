//! Records that are served and do not open. A proxy's must cost no save and give no false `done`. A thief's must stop
//! nothing for good.

use std::collections::BTreeSet;

use cranny_engine::{Stage, StoreErrorKind::Full};
use cranny_format::{Name, enrolment::Role::*};
use cranny_sim::{Action, Cluster, Lie, Node, Rule, Setup, Verb, simulate};
use rand::RngExt;

use crate::script::*;

const TRIED: &str = "a record that did not open was given a trial";
const LIES: [Lie; 3] = [Lie::Page, Lie::Short, Lie::Flip];

fn play_lies(script: impl AsyncFn(&Cluster, Lie)) {
    for (lie, stores) in LIES.into_iter().flat_map(|lie| [(lie, 1), (lie, 3)]) {
        play(Setup { stores, ..setup() }, async |cluster| script(cluster, lie).await);
    }
}

/// Spoils a device's downloads of over `limit` bytes.
fn proxy(cluster: &Cluster, node: &Node, lie: Lie, limit: usize) -> Rule {
    on(cluster, Action::LieAbove(lie, limit), (node, Verb::Get), |_| true)
}

fn size_of(cluster: &Cluster, name: Name) -> usize {
    cluster.world().stores().iter().find_map(|store| store.peek(name)).unwrap().len()
}

/// A path that makes its log entry larger than any other record.
fn long_path() -> String {
    let letters = Vec::from_iter(noise(4000).iter().map(|it| char::from(b'a' + it % 26)));
    Vec::from_iter(letters.chunks(250).map(String::from_iter)).join("/")
}

/// Garbage where a stolen admin can put it: under its next grants, and at the end of every log.
fn names_to_spoil(cluster: &Cluster, stolen: &Node, others: &[&Node]) -> Vec<Name> {
    let grants = others.iter().map(|to| grants(stolen, to)[0]);
    let ends = others.iter().chain([&stolen]).map(|node| log_of(node)[log_end(cluster, node)]);
    grants.chain(ends).collect()
}

fn plant(cluster: &Cluster, names: &[Name], garbage: &str) {
    for store in cluster.world().stores() {
        names.iter().for_each(|name| store.poke(*name, Some(garbage.to_owned().into())));
    }
}

#[test]
fn a_closing_keeps_a_last_save_that_is_too_large_for_a_proxy() {
    play_lies(async |cluster, lie| {
        let (admin, [laptop]) = team(cluster, [Writer]).await;
        admin.go_away();
        let (first, path) = (log_end(cluster, &laptop), long_path());
        laptop.write(&path, "kept").await.unwrap();
        cluster.world().sleep(STALENESS).await;
        let entries = &log_of(&laptop)[first..log_end(cluster, &laptop)];
        let size = entries.iter().map(|name| size_of(cluster, *name)).max().unwrap();
        laptop.go_away();
        let proxy = proxy(cluster, &admin, lie, size - 1);
        admin.revive();
        admin.opened().await.unwrap();
        admin.revoke(&laptop).await.unwrap();
        cluster.world().sleep(secs(120)).await;
        assert_ne!(admin.stage(&laptop), Some(Stage::Done));
        proxy.release();
        admin.reach(&laptop, Stage::Done).await;
        assert_eq!(admin.read(&path).await.unwrap(), b"kept");
    });
}

/// Classes of record differ in size, so each limit hides another set of them.
#[test]
fn sleepers_behind_a_proxy_lose_nothing_whatever_its_limit() {
    for (stores, seed) in [1, 3].into_iter().flat_map(|it| seeds(1).map(move |seed| (it, seed))) {
        let ranks = (0..).take_while(|rank| wake_behind_a_proxy(seed, stores, *rank));
        assert!(ranks.count() > 5);
    }
}

/// An admin and a writer wake after a revocation, behind a proxy that spoils objects from the size of this rank up.
/// Returns whether there is such a size.
fn wake_behind_a_proxy(seed: u64, stores: usize, rank: usize) -> bool {
    simulate(seed, async |world| {
        let cluster = &Cluster::create(&world, Setup { stores, ..setup() }).await;
        let (ana, [ben, cai, laptop, phone]) =
            Box::pin(team(cluster, [Admin, Writer, Writer, Writer])).await;
        ana.write("draft", "from before").await.unwrap();
        [&ben, &cai].into_iter().for_each(Node::go_away);
        ana.revoke(&phone).await.unwrap();
        ana.reach(&phone, Stage::Done).await;
        laptop.write(&long_path(), "from between").await.unwrap();
        world.sleep(STALENESS).await;
        [&ana, &laptop].into_iter().for_each(Node::go_away);
        let sizes = BTreeSet::from_iter(cluster.store(0).backup().values().map(|it| it.len()));
        let Some(size) = sizes.into_iter().nth(rank) else { return false };
        let lie = LIES[(rank + seed as usize) % LIES.len()];
        let proxies = [&ben, &cai].map(|node| proxy(cluster, node, lie, size - 1));
        [&ben, &cai].into_iter().for_each(Node::revive);
        world.sleep(secs(10)).await;
        if ben.try_space().is_some() {
            ben.revoke(&laptop).await.unwrap();
        }
        if cai.try_space().is_some() {
            let _ = tokio::time::timeout(secs(60), cai.write("sources", "a day's work")).await;
        }
        world.sleep(secs(120)).await;
        assert_eq!((ben.fate(), cai.fate()), (None, None));
        proxies.iter().for_each(Rule::release);
        ana.revive();
        ben.opened().await.unwrap();
        ben.revoke(&laptop).await.unwrap();
        Box::pin(cluster.settle()).await;
        assert_eq!(ben.read(&long_path()).await.unwrap(), b"from between");
        true
    })
}

#[test]
fn a_spell_of_spoiled_downloads_at_any_time_of_a_revocation_leaves_no_trace() {
    for (stores, seed) in (1..=3).flat_map(|it| seeds(6).map(move |seed| (it, seed))) {
        simulate(seed, async |world| {
            let cluster = &Cluster::create(&world, Setup { stores, ..setup() }).await;
            let (admin, [writer, laptop]) = Box::pin(team(cluster, [Writer, Writer])).await;
            laptop.write("plan", noise(100_000)).await.unwrap();
            laptop.go_away();
            let (mut rng, clock) = (world.fork_rng(), world.clone());
            let (lie, from) = (LIES[seed as usize % LIES.len()], world.now());
            let from = from + secs(rng.random_range(0..30));
            let spell = from..from + secs(rng.random_range(2..20));
            let (is_on_all, end) = (rng.random_bool(0.5), spell.end);
            world.rule(Action::Lie(lie), move |it| {
                it.verb == Verb::Get && (is_on_all || it.store == 0) && spell.contains(&clock.now())
            });
            admin.revoke(&laptop).await.unwrap();
            while world.now() < end {
                let _ = writer.write("notes", format!("{:?}", world.now())).await;
                world.sleep(secs(3)).await;
            }
            world.release_all();
            admin.reach(&laptop, Stage::Done).await;
            assert!(!took(cluster, "a store showed nothing of the space"));
            assert!(!took(cluster, "a store's staleness bound was raised"));
            Box::pin(cluster.settle()).await;
        });
    }
}

#[test]
fn garbage_on_full_stores_holds_no_cut_off_and_done_comes_with_room() {
    for stores in [1, 3] {
        play(Setup { stores, ..setup() }, async |cluster| {
            let (admin, [stolen, writer]) = team(cluster, [Admin, Writer]).await;
            let names = names_to_spoil(cluster, &stolen, &[&admin, &writer]);
            stolen.go_away();
            cluster.world().stores().iter().for_each(|store| store.fail_with(Full));
            plant(cluster, &names, "garbage");
            cluster.world().sleep(secs(10)).await;
            admin.revoke(&stolen).await.unwrap();
            admin.reach(&stolen, Stage::CutOff).await;
            cluster.world().stores().iter().for_each(|store| store.start());
            admin.reach(&stolen, Stage::Done).await;
            writer.write("afterwards", "").await.unwrap();
            sees(cluster, &admin, "afterwards").await;
        });
    }
}

#[test]
fn garbage_that_changes_faster_than_a_trial_runs_stops_no_save_and_no_change_of_keys() {
    play(setup(), async |cluster| {
        let (admin, [stolen, writer]) = team(cluster, [Admin, Writer]).await;
        let names = [grants(&stolen, &admin)[0], grants(&stolen, &writer)[0]];
        let names = [&names[..], &[log_of(&stolen)[log_end(cluster, &stolen)]]].concat();
        stolen.go_away();
        let thief = async {
            for round in 0.. {
                plant(cluster, &names, &format!("garbage {round}"));
                cluster.world().sleep(secs(1) / 10).await;
            }
        };
        let others = async {
            cluster.world().sleep(STALENESS).await;
            writer.write("meanwhile", "").await.unwrap();
            sees(cluster, &admin, "meanwhile").await;
            let old = epoch(&admin);
            admin.revoke(&stolen).await.unwrap();
            admin.reach(&stolen, Stage::CutOff).await;
            until(cluster, "the keys change", || epoch(&writer) != old).await;
            writer.write("afterwards", "").await.unwrap();
            sees(cluster, &admin, "afterwards").await;
        };
        tokio::select! { biased; () = others => {} () = thief => {} }
        admin.reach(&stolen, Stage::Done).await;
        assert!(took(cluster, TRIED));
    });
}
