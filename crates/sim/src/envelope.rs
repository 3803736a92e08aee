//! Measures how late saved writes are seen on stores that are always as stale as they may be.
//!
//! No checker runs, because the point is to go past the conditions under which the promise holds.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use cranny_engine::{Batch, Change, Event, InviteTerms, NewSpace, Space, Target};
use cranny_format::{
    DeviceTag, DocPath,
    code::Kit,
    enrolment::{Profile, Role},
    pickup::Anchor,
};
use futures::future::join_all;
use parking_lot::Mutex;
use rand::RngExt;

use crate::{Action, Process, StoreProfile, Verb, World, simulate};

const STORES: usize = 5;
/// The devices beyond these are enrolled and never run. Every running one keeps the whole roster,
/// so memory would grow with the square of their number.
const RUNNING_MAX: usize = 100;
/// The same in a roster of more than [`LARGE_ROSTER`].
const RUNNING_MAX_IN_LARGE: usize = 30;
const LARGE_ROSTER: usize = 1000;
/// How many saves pass between revocations.
const SAVES_PER_REVOCATION: u32 = 8;
const SAVES: u32 = 40;
/// Long enough for every device to slow to its idle pace.
const QUIET: Duration = Duration::from_secs(400);
const BUSY: Duration = Duration::from_secs(2);

/// What a space goes through.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Weather {
    /// Each save comes after minutes of silence.
    Quiet,
    /// A device drawn at random saves every two seconds.
    Busy,
    /// As busy, and halfway every relay loses power.
    RelaysDie,
    /// As busy, and every 16 seconds a device is revoked.
    Revoking,
}

/// One point to measure.
#[derive(Clone, Copy, Debug)]
pub struct Conditions {
    /// The number of devices, at least four.
    pub devices: usize,
    /// How the stores behave.
    pub profile: StoreProfile,
    /// What happens.
    pub weather: Weather,
}

/// When each path was reported saved, and when the last device saw it.
#[derive(Default)]
pub(crate) struct Times {
    pub saved: BTreeMap<DocPath, Duration>,
    pub seen: BTreeMap<DocPath, Duration>,
}

/// The longest time from a write being saved to the last device seeing it, or `None` if some
/// running device never did.
pub fn longest_wait(seed: u64, conditions: Conditions) -> Option<Duration> {
    simulate(seed, async |world| {
        let is_large = conditions.devices > LARGE_ROSTER;
        let running =
            conditions.devices.min(if is_large { RUNNING_MAX_IN_LARGE } else { RUNNING_MAX });
        let mut devices = start(&world, Conditions { devices: running, ..conditions }).await;
        let founder = devices[running - 1].1.clone();
        let enrol = |index| ask_to_join(&world, &founder, index, Role::Writer);
        join_all((running..conditions.devices).map(enrol)).await;
        let times = Arc::new(Mutex::new(Times::default()));
        devices.iter().for_each(|(process, space)| note_sightings(&world, process, space, &times));
        world.rule(Action::Stale, |request| request.verb == Verb::Get);
        world.sleep(QUIET).await;
        let mut rng = world.fork_rng();
        for index in 0..SAVES {
            if conditions.weather == Weather::RelaysDie && index == SAVES / 2 {
                let relays = devices.extract_if(.., |(_, space)| space.status().relaying);
                relays.for_each(|(process, _)| process.machine().crash());
            }
            if conditions.weather == Weather::Revoking
                && index % SAVES_PER_REVOCATION == 0
                && devices.len() > 2
            {
                let (_, lost) = devices.remove(0);
                founder.revoke(&[lost.device()], None).expect("the founder is an admin");
            }
            let (process, space) = &devices[rng.random_range(0..devices.len())];
            process.start(save(world.clone(), space.clone(), index, times.clone()));
            world.sleep(if conditions.weather == Weather::Quiet { QUIET } else { BUSY }).await;
        }
        world.sleep(QUIET).await;
        let Times { saved, seen } = &*times.lock();
        let everywhere =
            |path| devices.iter().all(|(_, space)| matches!(space.entry(path), Ok(Some(_))));
        let waits =
            saved.iter().map(|(path, at)| everywhere(path).then(|| seen[path].saturating_sub(*at)));
        waits.collect::<Option<Vec<_>>>()?.into_iter().max()
    })
}

/// Makes a space and runs all its devices. The founder comes last.
pub(crate) async fn start(world: &World, conditions: Conditions) -> Vec<(Process, Space)> {
    let (first, founder) = found(world, STORES, conditions.profile).await;
    let join = |index| join(world, &founder, index, Role::Writer);
    let mut devices = join_all((1..conditions.devices).map(join)).await;
    devices.push((first, founder));
    devices
}

/// Makes a space on new stores, and runs its first device.
pub async fn found(world: &World, stores: usize, behaviour: StoreProfile) -> (Process, Space) {
    found_with_kit(world, stores, behaviour).await.0
}

/// The same, with the space's recovery kit.
pub async fn found_with_kit(
    world: &World,
    stores: usize,
    behaviour: StoreProfile,
) -> ((Process, Space), Kit) {
    let new = NewSpace {
        stores: (0..stores).map(|_| world.add_store(behaviour).spec()).collect(),
        lease: Duration::from_secs(2),
        history: 1000 * QUIET,
    };
    let first = world.add_machine().boot();
    let created = first.run(Space::create(first.env(), profile(0), new)).await;
    let (founder, kit) = created.expect("nothing crashes yet").expect("the stores are up");
    keep_running(&first, &founder);
    ((first, founder), kit)
}

/// Has a new machine join, and runs it.
pub async fn join(world: &World, founder: &Space, index: usize, role: Role) -> (Process, Space) {
    let (process, anchor) = ask_to_join(world, founder, index, role).await;
    let space = open_and_run(&process, anchor).await;
    (process, space)
}

/// Opens a space as soon as it can be opened, and runs it.
pub async fn open_and_run(process: &Process, anchor: Anchor) -> Space {
    let env = process.env();
    let open = async move {
        loop {
            match Space::open(env.clone(), anchor.clone()).await {
                Err(error) if error.is_waiting() => env.runtime.sleep(BUSY).await,
                opened => return opened,
            }
        }
    };
    let space = process.run(open).await.expect("nothing crashes yet").expect("it is admitted");
    keep_running(process, &space);
    space
}

/// Has a new machine use an invite from the founder.
pub async fn ask_to_join(
    world: &World,
    founder: &Space,
    index: usize,
    role: Role,
) -> (Process, Anchor) {
    let terms = InviteTerms { role, mine: false, valid_for: 10 * QUIET };
    let invite = founder.invite(terms).expect("the founder is an admin");
    let process = world.add_machine().boot();
    let env = process.env();
    let asked =
        process.run(async move { Space::request_entry(&env, profile(index), invite).await });
    let anchor = asked.await.expect("nothing crashes yet").expect("the invite is good");
    (process, anchor)
}

fn profile(index: usize) -> Profile {
    let tag = DeviceTag((index as u64).to_le_bytes());
    Profile { device: index.to_string(), member: index.to_string(), tag }
}

fn keep_running(process: &Process, space: &Space) {
    let space = space.clone();
    process.start(async move { drop(space.run().await) });
}

pub(crate) fn note_sightings(
    world: &World,
    process: &Process,
    space: &Space,
    times: &Arc<Mutex<Times>>,
) {
    let (world, mut events, times) = (world.clone(), space.subscribe(), times.clone());
    process.start(async move {
        while let Some(event) = events.recv().await {
            if let Event::Accepted { paths, .. } = event {
                times.lock().seen.extend(paths.iter().map(|path| (path.clone(), world.now())));
            }
        }
    });
}

pub(crate) async fn save(world: World, space: Space, index: u32, times: Arc<Mutex<Times>>) {
    let path = DocPath::new(&format!("note-{index}")).expect("the path is plain");
    let source = Arc::new(index.to_le_bytes().to_vec());
    let target = Target::File { path: path.clone(), attributes: Default::default(), source };
    if space.save(vec![Change { base: Vec::new(), target }], |_| Batch::new()).await.is_ok() {
        times.lock().saved.insert(path, world.now());
    }
}
