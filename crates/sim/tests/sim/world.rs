//! The world does what the other tests assume of it.

use std::sync::Arc;

use bytes::Bytes;
use cranny_engine::{Batch, Connector, Db, Runtime, Store, Traffic::Control};
use cranny_format::Name;
use cranny_sim::{Action, Fault, Process, StoreProfile, Verb, World, simulate};

use crate::script::secs;

const NAME: Name = Name([7; 20]);
const VALUE: Bytes = Bytes::from_static(b"value");

fn client(world: &World) -> (Process, Arc<dyn Store>) {
    let store = world.add_store(StoreProfile::default());
    let process = world.add_machine().boot();
    let client = process.connect(&store.spec());
    (process, client)
}

#[test]
fn a_deleted_object_is_served_for_the_staleness_bound_and_no_longer() {
    simulate(1, async |world| {
        let (_process, store) = client(&world);
        world.rule(Action::Stale, |request| request.verb == Verb::Get);
        store.put(NAME, VALUE, Control).await.unwrap();
        world.sleep(secs(2)).await;
        store.delete(NAME, Control).await.unwrap();
        assert_eq!(store.get(NAME, 99, Control).await, Ok(Some(VALUE)));
        world.sleep(secs(1)).await;
        assert_eq!(store.get(NAME, 99, Control).await, Ok(None));
    });
}

#[test]
fn a_late_put_fails_and_lands_after_its_sender_died() {
    simulate(1, async |world| {
        let (process, store) = client(&world);
        let late = world.rule(Action::Late, |_| true);
        store.put(NAME, VALUE, Control).await.unwrap_err();
        process.machine().crash();
        world.sleep(secs(60)).await;
        assert_eq!(world.store(0).peek(NAME), None);
        late.release();
        world.sleep(secs(1)).await;
        assert_eq!(world.store(0).peek(NAME), Some(VALUE));
    });
}

#[test]
fn a_put_paused_on_its_way_out_leaves_on_resuming() {
    simulate(1, async |world| {
        let (process, store) = client(&world);
        process.machine().fault_after(0, Fault::Pause);
        process.start(async move { store.put(NAME, VALUE, Control).await.unwrap() });
        world.sleep(secs(60)).await;
        assert_eq!(world.store(0).peek(NAME), None);
        process.machine().resume();
        world.sleep(secs(1)).await;
        assert_eq!(world.store(0).peek(NAME), Some(VALUE));
    });
}

#[test]
fn a_crash_keeps_durable_batches_and_a_prefix_of_the_rest() {
    let kept = (0..50).map(|seed| {
        simulate(seed, async |world| {
            let machine = world.add_machine();
            let process = machine.boot();
            for key in 0..4 {
                process.write(Batch::from([(vec![key], Some(vec![]))]), key == 1).unwrap();
            }
            machine.crash();
            assert_eq!(process.run(process.sleep(secs(1))).await, None);
            machine.snapshot().rows.into_keys().flatten().collect::<Vec<u8>>()
        })
    });
    let kept: std::collections::BTreeSet<_> = kept.collect();
    assert_eq!(kept, [vec![0, 1], vec![0, 1, 2], vec![0, 1, 2, 3]].into());
}

#[test]
#[should_panic = "in a task"]
fn a_panic_in_a_task_ends_the_simulation() {
    simulate(1, async |world| {
        world.add_machine().boot().start(async { panic!("in a task") });
        world.sleep(secs(1)).await;
    });
}

#[test]
fn a_silent_store_makes_its_senders_time_out() {
    simulate(1, async |world| {
        let (_process, store) = client(&world);
        world.store(0).go_silent();
        for _ in 0..8 {
            let sent = world.now();
            store.get(NAME, 99, Control).await.unwrap_err();
            assert!(world.now() >= sent + secs(20));
        }
        world.store(0).start();
        assert_eq!(store.get(NAME, 99, Control).await, Ok(None));
    });
}
