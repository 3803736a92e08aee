//! What a device computes does not grow with the stores or devices that an event leaves alone.
//!
//! Virtual time hides such work, so this counts allocations and rows. It is one test in a program of its
//! own, since it counts the whole process's allocations.

use std::{alloc::System, sync::Arc, time::Duration};

use cranny_engine::{Batch, Change, Space, Stage, Target};
use cranny_format::{DocPath, enrolment::Role};
use cranny_sim::{
    Process, StoreProfile, World,
    envelope::{ask_to_join, found, join, open_and_run},
    simulate,
};
use futures::{FutureExt, future::join_all};
use stats_alloc::{INSTRUMENTED_SYSTEM, Region, StatsAlloc};

#[global_allocator]
static HEAP: &StatsAlloc<System> = &INSTRUMENTED_SYSTEM;

const REPEATS: usize = 41;

/// For each event of [`costs`] in a small space: a third more than it took when this was last lowered.
const ALLOCATIONS_MAX: [usize; 4] = [550, 520, 600, 4500];

/// The rows that a reader writes for one save, and for a change of keys with its closing.
const ROWS_MAX: [usize; 2] = [13, 50];

/// What one event usually costs.
#[derive(Clone, Copy, Debug)]
struct Cost {
    allocations: usize,
    bytes: usize,
}

/// The median leaves out the periodic work that falls into some of the repeats.
async fn cost_of(event: impl AsyncFn(usize)) -> Cost {
    let (mut allocations, mut bytes) = (Vec::new(), Vec::new());
    for index in 0..REPEATS {
        let region = Region::new(HEAP);
        event(index).await;
        allocations.push(region.change().allocations);
        bytes.push(region.change().bytes_allocated);
    }
    let median = |mut all: Vec<usize>| *all.select_nth_unstable(REPEATS / 2).1;
    Cost { allocations: median(allocations), bytes: median(bytes) }
}

/// Wakes every duty of a device, with nothing new for any.
async fn wake(world: &World, (process, space): &(Process, Space)) {
    let space = space.clone();
    process.run(async move { space.run().now_or_never() }).await;
    world.sleep(Duration::from_millis(1)).await;
}

/// Has a device work out its standing anew, as most news but a plain save does.
async fn reconsider(world: &World, (process, space): &(Process, Space)) {
    let space = space.clone();
    process.run(async move { space.know_device(space.device()) }).await.unwrap().unwrap();
    world.sleep(Duration::from_millis(1)).await;
}

async fn save(world: &World, (process, space): &(Process, Space), reader: &Space, no: usize) {
    let (space, path) = (space.clone(), DocPath::new(&format!("note-{no}")).unwrap());
    let source = Arc::new(no.to_le_bytes().to_vec());
    let target = Target::File { path: path.clone(), attributes: Default::default(), source };
    let change = Change { base: Vec::new(), target };
    let saved = process.run(async move { space.save(vec![change], |_| Batch::new()).await });
    saved.await.unwrap().unwrap();
    let is_seen = || reader.entry(&path).unwrap().is_some();
    assert!(world.until(Duration::from_secs(30), is_seen).await);
}

/// What each kind of event costs in a space that has had a revocation.
fn costs(stores: usize, absent: usize) -> [(&'static str, Cost); 4] {
    simulate(1, async |world| {
        let admin = found(&world, stores, StoreProfile::default()).await;
        let writer = join(&world, &admin.1, 1, Role::Writer).await;
        let (process, anchor) = ask_to_join(&world, &admin.1, 2, Role::Writer).await;
        let lost = open_and_run(&process, anchor).await.device();
        join_all((3..3 + absent).map(|no| ask_to_join(&world, &admin.1, no, Role::Writer))).await;
        world.sleep(Duration::from_secs(120)).await;
        admin.1.revoke(&[lost], None).unwrap();
        let is_done = || admin.1.revocation(lost).is_some_and(|it| it.stage == Stage::Done);
        assert!(world.until(Duration::from_secs(600), is_done).await);
        world.sleep(Duration::from_secs(120)).await;
        [
            ("waking an admin", cost_of(async |_| wake(&world, &admin).await).await),
            ("waking a writer", cost_of(async |_| wake(&world, &writer).await).await),
            ("a new standing", cost_of(async |_| reconsider(&world, &writer).await).await),
            ("a save", cost_of(async |no| save(&world, &writer, &admin.1, no).await).await),
        ]
    })
}

/// The rows that a reader writes for each of some saves, and then for each of some changes of keys.
fn rows_written() -> [Vec<usize>; 2] {
    simulate(1, async |world| {
        let admin = found(&world, 3, StoreProfile::default()).await;
        let (process, reader) = join(&world, &admin.1, 1, Role::ReadOnly).await;
        let (_, other) = join(&world, &admin.1, 2, Role::Writer).await;
        let take = || process.machine().with_disk(|disk| std::mem::take(&mut disk.rows_written));
        let (mut saves, mut closings) = (Vec::new(), Vec::new());
        for (no, role) in [Role::ReadOnly, Role::Writer].repeat(8).into_iter().enumerate() {
            save(&world, &admin, &reader, no).await;
            saves.push(take());
            admin.1.set_role(other.device(), role).unwrap();
            world.sleep(Duration::from_secs(120)).await;
            closings.push(take());
        }
        [saves, closings]
    })
}

#[test]
fn work_does_not_grow_with_stores_or_devices() {
    // The later ones have many closed epochs behind them, whose rows must be left alone.
    for (all, most) in rows_written().into_iter().zip(ROWS_MAX) {
        println!("rows: {all:?}");
        let [early, late] = [&all[..4], &all[12..]].map(|it| *it.iter().min().unwrap());
        assert!(late <= most.min(early + 4), "{all:?}");
    }
    let small = costs(10, 20);
    for ((event, cost), most) in small.iter().zip(ALLOCATIONS_MAX) {
        assert!(cost.allocations <= most, "{event}: {cost:?}");
    }
    let mut excess = Vec::new();
    // A reader that waits for a save asks for other devices' logs too, so that does concern them.
    let (more_stores, more_devices) = (costs(100, 20), costs(10, 200));
    for (growth, large) in [("stores", &more_stores[..]), ("devices", &more_devices[..3])] {
        for ((event, small), (_, large)) in small.iter().zip(large) {
            println!("{event}, with ten times the {growth}: {small:?} {large:?}");
            if large.allocations > small.allocations * 3 / 2 || large.bytes > small.bytes * 3 / 2 {
                excess.push(format!("{event}, with ten times the {growth}"));
            }
        }
    }
    assert!(excess.is_empty(), "these cost over half as much again: {excess:?}");
}
