//! Runs in which a device falls asleep at a drawn request, and the others finish whole operations.
//!
//! A device that decides, waits and then acts is wrong only if much has changed during that one wait.
//! Faults at drawn times seldom hit it. These runs have no other fault, and thresholds so low that a few
//! files are bundled, shared out, copied ahead and archived in layers.

mod cue;
mod operations;

use std::{sync::Arc, time::Duration};

use cranny_format::enrolment::Role;
use cue::Cue;
pub use operations::Operation;
use operations::{BULK_BYTES, LOOSE_MAX, Office, WRITER};
use rand::RngExt;

use super::{Options, plan::one_of};
use crate::{
    Action, Cluster, Node, Setup, SimRng, StoreProfile, Threat, World, promises::demand,
    world::Finally,
};

const ROUNDS: usize = 2;

/// What a run with naps does not leave to its seed.
#[derive(Clone, Copy, Debug, Default)]
pub struct Naps {
    /// The operation during which a device falls asleep.
    pub during: Option<Operation>,
    /// Those that it sleeps across, if any are given.
    pub across: &'static [Operation],
    /// One that it never sleeps across. A save takes its place.
    pub never: Option<Operation>,
}

/// Runs one seed to its end.
pub(super) async fn run(world: &World, options: &Options, naps: Naps) -> Cluster {
    let rng = &mut world.fork_rng();
    let cluster = Cluster::create(world, draw_setup(options, rng)).await;
    let _at_the_end = Finally(|| cluster.tell_records());
    cluster.guard_last_copies();
    cluster.join(&cluster.node(0), Role::Admin).await;
    cluster.join(&cluster.node(0), Role::Writer).await;
    let office = Office::new(&cluster);
    office.perform(Operation::Save, None).await;
    for _ in 0..ROUNDS {
        office.restaff().await;
        if !play_round(&office, naps, rng).await {
            break;
        }
    }
    // Its `done` must cover whatever the sleepers have left behind.
    office.restaff().await;
    office.perform(Operation::Revoke, None).await;
    cluster.tell(format_args!("healing"));
    for member in cluster.settle().await {
        let lost = member.space().lost_files().expect("its disk works");
        demand!(Retention, lost.is_empty(), "{member} calls whole files lost: {lost:?}");
    }
    cluster.clone()
}

fn draw_setup(options: &Options, rng: &mut SimRng) -> Setup {
    let latency = Duration::from_millis(one_of(rng, &[2, 20, 40]));
    let profile = StoreProfile {
        latency,
        latency_tail: latency * 4,
        staleness: Duration::from_millis(one_of(rng, &[0, 300, 1000])),
        ..StoreProfile::default()
    };
    let (shared_blobs_min, adapt) = (one_of(rng, &[4, 4, u64::MAX]), options.adapt.clone());
    Setup {
        stores: one_of(rng, &[1, 3, 3, 4]),
        profile,
        history: Duration::ZERO,
        threat: Some(Threat::Faults),
        narrate: options.narrate,
        adapt: Arc::new(move |env| {
            (env.loose_max, env.bulk_bytes) = (LOOSE_MAX, BULK_BYTES);
            env.shared_blobs_min = shared_blobs_min;
            adapt.iter().for_each(|adapt| adapt(env));
        }),
        ..Setup::default()
    }
}

/// Plays one operation with a nap in it. Says whether another round may follow.
async fn play_round(office: &Office, naps: Naps, rng: &mut SimRng) -> bool {
    let (cluster, world) = (office.cluster(), office.cluster().world());
    let during = naps.during.unwrap_or(one_of(rng, Operation::INTERRUPTED));
    let mut across = naps.across.to_vec();
    if across.is_empty() {
        across.extend((0..one_of(rng, &[1, 1, 2, 3])).map(|_| one_of(rng, Operation::MEANWHILE)));
    }
    across.iter_mut().filter(|it| naps.never == Some(**it)).for_each(|it| *it = Operation::Save);
    // Nothing else happens then, since the backup would lack it.
    let goes_back = across.contains(&Operation::GoBack);
    if goes_back {
        across = vec![Operation::GoBack];
    }
    office.prepare(during).await;
    office.prepare(across[0]).await;
    let cue = match during == Operation::Revoke && rng.random_ratio(1, 4) {
        true => Cue::of_helper(rng, WRITER),
        false => Cue::draw(during, rng),
    };
    let lead = office.start(during, None);
    let sleeper = tokio::select! {
        biased;
        sleeper = fall_asleep(cluster, cue, rng) => Some(sleeper),
        () = lead.clone() => None,
    };
    let last = across.pop().expect("there is one");
    for operation in across {
        office.perform(operation, sleeper.as_ref()).await;
    }
    let (mut cue, is_early) = (Cue::draw(last, rng), rng.random_ratio(1, 3));
    let last = office.start(last, sleeper.as_ref());
    if let Some(sleeper) = sleeper {
        let alarm = world.rule(Action::Watch, move |it| is_early && cue.is_met_by(it));
        tokio::select! {
            biased;
            () = alarm.wait_for(1) => cluster.history().count("a device woke in another's operation"),
            () = last.clone() => {}
        }
        alarm.release();
        sleeper.tell(format_args!("wakes"));
        sleeper.machine().resume();
    }
    tokio::join!(biased; lead, last);
    if goes_back {
        office.declare_restores();
    }
    office.rest().await;
    !goes_back
}

/// Puts a device to sleep just before a drawn request or just after it, and returns that device.
async fn fall_asleep(cluster: &Cluster, mut cue: Cue, rng: &mut SimRng) -> Node {
    let nodes = cluster.nodes();
    let action = one_of(rng, &[Action::Defer, Action::Watch]);
    cluster.tell(format_args!("a device is to sleep at {cue:?}"));
    let find = move |machine| nodes.iter().find(|it| it.machine().id() == machine).cloned();
    let rule = cluster.world().rule(action, {
        let find = find.clone();
        move |request| {
            let sleeper = cue.is_met_by(request).then(|| find(request.from)).flatten();
            sleeper.inspect(|node| node.machine().pause()).is_some()
        }
    });
    // A deferred request stays with its sender until that wakes.
    let _release = Finally(|| rule.release());
    rule.wait_for(1).await;
    let request = rule.caught()[0];
    let sleeper = find(request.from).expect("it was found before");
    let when = if action == Action::Defer { "before" } else { "after" };
    sleeper.tell(format_args!("falls asleep {when} {request:?}"));
    cluster.history().count("a device slept at a drawn request");
    sleeper
}
