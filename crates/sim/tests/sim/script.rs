//! Tools for scripting a cluster by hand.

use std::{
    collections::BTreeSet,
    panic::{AssertUnwindSafe, catch_unwind},
    sync::Arc,
    time::Duration,
};

use cranny_crack::{Loot, Reach, Report, crack};
use cranny_engine::{
    Blocker, Compaction, Safeguard, Stage, StoreErrorKind::Unreachable, Traffic, WitnessId,
};
use cranny_format::{
    Name, enrolment::Role, epoch::EpochId, keys::DeviceKeys, names::EpochKey, pickup::Anchor,
};
use cranny_sim::{
    Action, Cluster, Node, Promise, Request, Rule, Setup, StoreProfile, Verb, Xray, simulate,
};

/// The seeds of a script, which vary the keys and the timing around its forced order. `SCRIPT_SEEDS`
/// raises their number, to show whether a script depends on either, or picks some, as `7..9` does.
pub fn seeds(usually: u64) -> std::ops::Range<u64> {
    let Ok(seeds) = std::env::var("SCRIPT_SEEDS") else { return 0..usually };
    let (first, end) = seeds.split_once("..").unwrap_or(("0", &seeds));
    first.parse().unwrap()..end.parse().unwrap()
}

/// Far longer than any script needs. It turns a hang into a failure.
const SCRIPT_TIME_MAX: Duration = secs(30 * 86_400);

/// The staleness bound of [`setup`]. It is longer than the read lease, so neither wait hides the other.
pub const STALENESS: Duration = secs(3);

/// Long enough for the checker of the 30 s promise to judge every write so far.
pub const PAST_THE_PROMISE: Duration = secs(35);

pub const fn secs(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

/// Three stale stores, and no history period. Setting `NARRATE` makes a failing test tell its story.
pub fn setup() -> Setup {
    let profile = StoreProfile { staleness: STALENESS, ..StoreProfile::default() };
    let narrate = std::env::var_os("NARRATE").is_some();
    Setup { profile, narrate, history: Duration::ZERO, ..Setup::default() }
}

/// As [`setup`], with devices that put without looking first. That stands for a clone whose put lands
/// long after its look, so that a script can choose which entries are overwritten.
pub fn blind_setup() -> Setup {
    Setup { adapt: Arc::new(|env| env.sabotage = Some(Safeguard::LookForTwin)), ..setup() }
}

/// Runs a script on a new cluster, which then has to settle.
pub fn play(setup: Setup, script: impl AsyncFn(&Cluster)) {
    play_times(2, setup, script);
}

fn play_times(times: u64, setup: Setup, script: impl AsyncFn(&Cluster)) {
    for seed in seeds(times) {
        simulate(seed, async |world| {
            let cluster = Cluster::create(&world, setup.clone()).await;
            let ended = tokio::time::timeout(SCRIPT_TIME_MAX, Box::pin(script(&cluster))).await;
            ended.expect("the script ends");
            Box::pin(cluster.settle()).await;
        });
    }
}

/// Runs a script as it is, and again without a safeguard, when a checker must find `promise` broken.
pub fn play_needing(
    safeguard: Safeguard,
    promise: Promise,
    setup: Setup,
    script: impl AsyncFn(&Cluster),
) {
    play_needing_times(2, safeguard, promise, setup, script);
}

/// The same with more seeds, for a script in which only some timings break the promise.
pub fn play_needing_times(
    times: u64,
    safeguard: Safeguard,
    promise: Promise,
    setup: Setup,
    script: impl AsyncFn(&Cluster),
) {
    play_times(times, setup.clone(), &script);
    let setup = Setup { adapt: Arc::new(move |env| env.sabotage = Some(safeguard)), ..setup };
    let outcome = catch_unwind(AssertUnwindSafe(|| play_times(times, setup, &script)));
    let panic = outcome.expect_err("a checker misses the safeguard");
    let why = panic.downcast_ref::<String>().map_or("no message", String::as_str);
    assert!(why.starts_with(&format!("{promise:?} is broken")), "without {safeguard:?}: {why}");
}

/// The founder, and a new member for each role. Nothing is under way when it returns.
pub async fn team<const N: usize>(cluster: &Cluster, roles: [Role; N]) -> (Node, [Node; N]) {
    let founder = cluster.node(0);
    let joins = roles.map(|role| Box::pin(cluster.join(&founder, role)));
    let members = futures::future::join_all(joins).await;
    cluster.settle().await;
    if roles.contains(&Role::Admin) {
        // Naming an admin is a rotation, whose drain and purge follow.
        cluster.world().sleep(secs(60)).await;
    }
    (founder, members.try_into().unwrap_or_else(|_| unreachable!("there is one for each role")))
}

/// Waits for something that must happen.
pub async fn until(cluster: &Cluster, what: &str, condition: impl FnMut() -> bool) {
    assert!(cluster.world().until(secs(600), condition).await, "never: {what}");
}

/// Waits until a rule has caught `count` requests.
pub async fn caught(cluster: &Cluster, rule: &Rule, count: usize) {
    tokio::select! {
        biased;
        () = rule.wait_for(count) => {}
        () = cluster.world().sleep(secs(600)) => panic!("the rule caught {:?}", rule.caught()),
    }
}

/// Waits until a device shows a path.
pub async fn sees(cluster: &Cluster, node: &Node, path: &str) {
    until(cluster, &format!("{node} sees {path}"), || node.entry(path).is_some()).await;
}

/// Lets a day pass in which nothing runs.
pub async fn skip_a_day(cluster: &Cluster) {
    cluster.nodes().iter().for_each(|node| node.machine().pause());
    cluster.world().sleep(secs(86_400)).await;
    cluster.nodes().iter().for_each(|node| node.machine().resume());
}

/// Revokes a device through to `done`.
pub async fn revoke(by: &Node, target: &Node) {
    by.revoke(target).await.unwrap();
    by.reach(target, Stage::Done).await;
}

/// Has a revocation not wait for a lender, so that the others' recall must be enough.
pub fn do_without(by: &Node, target: &Node, lender: &Node) {
    by.space().do_without(target.id(), WitnessId::Device(lender.id())).unwrap();
}

/// Revokes a device, sees `done` wait for one other alone, and does without that one.
pub async fn revoke_without(by: &Node, target: &Node, absent: &Node) {
    by.revoke(target).await.unwrap();
    finish_without(by, target, absent).await;
}

/// The same for a revocation that has begun.
pub async fn finish_without(by: &Node, target: &Node, absent: &Node) {
    let named = || match by.space().revocation(target.id())?.waiting_for?.blocker {
        Blocker::Witnesses(all) => Some(Vec::from_iter(all.iter().map(|it| it.id))),
        _ => None,
    };
    for _ in (0..6000).take_while(|_| named().is_none()) {
        tokio::time::sleep(secs(1) / 10).await;
    }
    assert_eq!(named(), Some(vec![WitnessId::Device(absent.id())]));
    by.space().do_without(target.id(), WitnessId::Device(absent.id())).unwrap();
    by.reach(target, Stage::Done).await;
}

/// Has every running device publish its view, and then one of them compact.
pub async fn compact(cluster: &Cluster, by: &Node) -> Compaction {
    for node in cluster.nodes().iter().filter(|node| node.machine().is_running()) {
        if node.fate().is_none() {
            node.sync().await.unwrap();
        }
    }
    by.insist(async |space| space.compact().await).await.unwrap()
}

/// Whether the engines have taken an uncommon path.
pub fn took(cluster: &Cluster, path: &str) -> bool {
    cluster.rare_paths().contains_key(path)
}

/// Acts on one device's requests with one verb, if `filter` accepts them.
pub fn on(
    cluster: &Cluster,
    action: Action,
    (node, verb): (&Node, Verb),
    mut filter: impl FnMut(&Request) -> bool + Send + 'static,
) -> Rule {
    let from = node.machine().id();
    cluster.world().rule(action, move |it| (it.from, it.verb) == (from, verb) && filter(it))
}

/// Makes every get as stale as it may be.
pub fn all_stale(cluster: &Cluster) -> Rule {
    cluster.world().rule(Action::Stale, |request| request.verb == Verb::Get)
}

/// Accepts requests for these names.
pub fn named<I: IntoIterator<Item = Name>>(names: I) -> impl Fn(&Request) -> bool + Send + use<I> {
    let names = BTreeSet::from_iter(names);
    move |request| names.contains(&request.name)
}

pub fn is_content(request: &Request) -> bool {
    request.traffic == Traffic::Content
}

pub fn is_move(request: &Request) -> bool {
    request.traffic == Traffic::Move
}

/// Whether any store holds a name.
pub fn is_stored(cluster: &Cluster, name: Name) -> bool {
    cluster.world().stores().iter().any(|store| store.peek(name).is_some())
}

/// The epoch that a device writes in.
pub fn epoch(node: &Node) -> EpochId {
    node.space().status().epoch
}

/// That epoch's key.
pub fn epoch_key(node: &Node) -> EpochKey {
    let loot = node.steal_keys().unwrap();
    loot.epoch_keys().find(|key| EpochId::new(key, &[]).tag == epoch(node).tag).unwrap().clone()
}

/// The names of a device's log in its epoch, written or not.
pub fn log_of(node: &Node) -> Vec<Name> {
    let key = epoch_key(node);
    (0..200).map(|position| key.log(node.id(), position).name).collect()
}

/// The first position of a device's log that no store holds.
pub fn log_end(cluster: &Cluster, node: &Node) -> usize {
    log_of(node).iter().position(|name| !is_stored(cluster, *name)).unwrap()
}

/// A device's own keys.
pub fn keys(node: &Node) -> DeviceKeys {
    node.steal_keys().unwrap().device_keys().unwrap()
}

/// The names of the grants that an admin may issue to a device.
pub fn grants(admin: &Node, to: &Node) -> Vec<Name> {
    let pair = keys(admin).pair(&keys(to).identity());
    (1..20).map(|number| pair.grant(admin.id(), to.id(), number)).collect()
}

/// The names in one admin's mailbox to another, on the first three stores.
pub fn mailbox(cluster: &Cluster, from: &DeviceKeys, to: &DeviceKeys) -> Vec<Name> {
    let (pair, homes) = (from.pair(&to.identity()), anchor(&cluster.node(0)).ticket.homes);
    (0..100).map(|position| pair.letter(from.id(), to.id(), &homes, position).name).collect()
}

/// The names of all that an admin may send to the kit, to itself and to the devices so far.
pub fn letters(cluster: &Cluster, admin: &Node) -> Vec<Name> {
    let (from, kit) = (keys(admin), DeviceKeys::new(cluster.kit().secret));
    let nodes = cluster.nodes();
    let peers = nodes.iter().filter(|node| node.device().is_some()).map(keys).chain([kit]);
    peers.flat_map(|to| mailbox(cluster, &from, &to)).collect()
}

/// Those of these names that no store holds yet.
pub fn unwritten(cluster: &Cluster, mut names: Vec<Name>) -> Vec<Name> {
    names.retain(|name| !is_stored(cluster, *name));
    names
}

/// Takes objects out of every store, and waits until that must show.
pub async fn lose(cluster: &Cluster, names: &[Name]) {
    for store in cluster.world().stores() {
        names.iter().for_each(|name| store.poke(*name, None));
    }
    cluster.world().sleep(STALENESS).await;
}

/// Waits until two devices write in one epoch.
pub async fn agree(cluster: &Cluster, one: &Node, other: &Node) {
    let epoch = |node: &Node| node.try_space().map(|space| space.status().epoch);
    until(cluster, "both are in one epoch", || epoch(one).is_some() && epoch(one) == epoch(other))
        .await;
}

/// Has a device ask to join, and returns once its sponsor's log has the request. It is not in yet.
pub async fn apply(cluster: &Cluster, sponsor: &Node) -> Node {
    let end = log_end(cluster, sponsor);
    let joiner = cluster.begin_join(sponsor, Role::Writer, true).await.unwrap();
    until(cluster, "the sponsor asks for its entry", || log_end(cluster, sponsor) > end).await;
    cluster.world().sleep(secs(1)).await;
    joiner
}

/// Has a sponsor that is not running take a joiner's entry as far as it can, until the joiner is in.
pub async fn see_in(cluster: &Cluster, sponsor: &Node, mut is_in: impl FnMut() -> bool) {
    for _ in 0..60 {
        sponsor.insist(async |space| space.refresh().await).await.unwrap();
        sponsor.insist(async |space| space.tend().await).await.unwrap();
        if cluster.world().until(secs(1), &mut is_in).await {
            return;
        }
    }
    panic!("{sponsor} lets nobody in");
}

/// Has an admin `begin` a rotation, and holds its grant to one device. Also returns the new key.
pub async fn hold_rotation(
    cluster: &Cluster,
    admin: &Node,
    to: &Node,
    begin: impl FnOnce() -> cranny_engine::Result<()>,
) -> (Rule, EpochKey) {
    let known: Vec<_> = admin.steal_keys().unwrap().epoch_keys().cloned().collect();
    let grant = on(cluster, Action::Hold, (admin, Verb::Put), named(grants(admin, to)));
    begin().unwrap();
    caught(cluster, &grant, 3).await;
    cluster.world().sleep(secs(1)).await;
    let loot = admin.steal_keys().unwrap();
    (grant, loot.epoch_keys().find(|key| !known.contains(key)).unwrap().clone())
}

/// Has a device ask to join through `sponsor` while `admin` appoints `deputy`. The admin commits
/// without having heard of it, and then goes away. The device is not in yet.
pub async fn join_unnoticed(
    cluster: &Cluster,
    admin: &Node,
    sponsor: &Node,
    deputy: &Node,
) -> Node {
    let (old, machine) = (epoch(admin), admin.machine().clone());
    let (is_grant, mut first) = (named(grants(admin, sponsor)), true);
    let grant = on(cluster, Action::Watch, (admin, Verb::Put), move |request| {
        (is_grant(request) && std::mem::take(&mut first)).then(|| machine.pause()).is_some()
    });
    admin.space().set_role(deputy.id(), Role::Admin).unwrap();
    caught(cluster, &grant, 1).await;
    let joiner = apply(cluster, sponsor).await;
    assert_eq!(epoch(sponsor), old);
    let blind = on(cluster, Action::Fail(Unreachable), (admin, Verb::Get), named(log_of(sponsor)));
    admin.machine().resume();
    until(cluster, "the admin commits", || epoch(admin) != old).await;
    admin.go_away();
    blind.release();
    joiner
}

/// What a device's disk holds in the clear.
pub fn anchor(node: &Node) -> Anchor {
    node.machine().snapshot().anchor.unwrap()
}

/// The names of a device's pickup shares, by home store.
pub fn shares(node: &Node) -> Vec<Name> {
    let ticket = anchor(node).ticket;
    (0..ticket.homes.len()).map(|index| ticket.share_name(index)).collect()
}

/// What a thief with this loot can get at this instant.
pub async fn haul(cluster: &Cluster, mut loot: Loot) -> Report {
    crack(&mut loot, &Xray(cluster.world().clone()), None, Reach::Everything).await
}

/// Bytes that do not compress.
pub fn noise(size: usize) -> Vec<u8> {
    use rand::{RngExt, SeedableRng};
    let mut bytes = vec![0; size];
    cranny_sim::SimRng::seed_from_u64(size as u64).fill(&mut bytes[..]);
    bytes
}

/// Revokes `target` through to `done`, and returns an idle clone of the admin that has read the new
/// epoch but not its closing.
pub async fn clone_before_closing(cluster: &Cluster, admin: &Node, target: &Node) -> Node {
    let first = epoch(admin);
    admin.revoke(target).await.unwrap();
    until(cluster, "a rotation", || epoch(admin) != first).await;

    let clone = cluster.clone_from(admin.snapshot());
    clone.start_idle();
    clone.opened().await.unwrap();
    admin.machine().pause();
    clone.call(async |space| space.refresh().await).await.unwrap();
    admin.machine().resume();
    admin.reach(target, Stage::Done).await;
    clone
}

/// Keeps these devices' users present for the rest of the run.
pub fn stay_attentive(world: &cranny_sim::World, nodes: &[Node]) {
    let (clock, nodes) = (world.clone(), nodes.to_vec());
    world.spawn(async move {
        loop {
            nodes.iter().filter_map(Node::try_space).for_each(|space| space.attend());
            clock.sleep(secs(30)).await;
        }
    });
}
