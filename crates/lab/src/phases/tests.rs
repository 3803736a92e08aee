use std::{future::pending, process, thread, time::Duration};

use cranny_engine::Traffic;
use futures::FutureExt;

use super::*;
use crate::{
    census::{Step, Verb},
    record::{Entry, Fact, Micros, SECOND, Stage},
    trace::DeviceNo,
};

/// Admin 0 revokes at 10 s. Devices 1 to 10 move, and the last of them begins late and is starved.
fn record() -> Vec<Entry> {
    let mut entries = Vec::new();
    let mut add = |t: Micros, fact| entries.push(Entry { t: t * SECOND, fact });
    let step = |device: DeviceNo, what: &str, epoch| {
        Fact::Stepped(Box::new(Step { by: format!("id{device}"), what: what.into(), epoch }))
    };
    for device in 0..=10 {
        add(0, Fact::Named { device, id: format!("id{device}") });
        add(0, Fact::Hosted { machine: "m".into(), devices: vec![device] });
        let lag = Micros::from(device);
        // All but the admin hear of the change before only after the request.
        add(5 + 6 * lag.min(1), step(device, "committed", Some(1)));
        add(13 + lag, step(device, "committed", Some(2)));
        add(20 + lag / 10 * 4, step(device, "closed", Some(1)));
        add(20 + lag / 10 * 4, step(device, "pieces begun", None));
        add(22 + lag / 10 * 6, step(device, "pieces deleted", None));
    }
    add(10, Fact::Revoking { by: 0, device: 11 });
    add(12, step(0, "decided rotate", None));
    add(15, Fact::Told { by: 0, device: 11, stage: Stage::CutOff });
    add(29, step(0, "markers deleted", None));
    add(33, Fact::Told { by: 0, device: 11, stage: Stage::Done });
    for t in 1..=33 {
        let threads = |computing, runnable| Threads { computing, runnable, on_disk: 0.0 };
        let processes = vec![
            (Tenancy::Devices(0), threads(250.0, 0.0)),
            (Tenancy::Devices(10), threads(100.0, 800.0)),
        ];
        let machine = "m".into();
        let gauged = Gauged { machine, span: SECOND, cores: 4, busy: 3.0, stolen: 0.0, processes };
        add(t, Fact::Gauged(Box::new(gauged)));
        let devices = vec![(0, InFlight { sending: 100_000, asking: 500_000, bytes: 0 })];
        let took = [("move get".into(), [(40, 98), (300, 1), (900, 1)].into())].into();
        add(t, Fact::Carried(Box::new(Carried { devices, took })));
    }
    entries.sort_by_key(|entry| entry.t);
    entries
}

#[test]
fn a_revocation_is_divided_into_phases_and_the_last_mover_is_explained() {
    let text = Table::of(&record()).to_string();
    let row = |name: &str| {
        let line = text.lines().find_map(|line| line.strip_prefix(name)).expect(name);
        Vec::from_iter(line.split_whitespace()).join(" ")
    };
    assert_eq!(row("ballot"), "1 0.0 2.0 2.0 2.0 25 0 0 10 50 40 0 on m");
    assert!(row("adopting keys").starts_with("11 3.0 8.0 12.0 13.0 "), "{text}");
    assert!(row("drain, closing").starts_with("1 3.0 10.0 "), "{text}");
    assert!(row("movers' shares").starts_with("11 10.0 12.0 12.0 18.0 "), "{text}");
    assert!(row("movers' shares").ends_with("10 on m: began 4.0 s late, runnable 80%, quiet 100%"));
    assert!(row("markers").starts_with("1 18.0 19.0 ") && row("look").starts_with("1 19.0 23.0 "));
    assert_eq!(row("move get"), "3300 40 300 900");
    assert_eq!(row("  20 s:"), ["3"; 13].join(" "));
}

#[test]
fn a_put_counts_as_sending_until_it_is_given_up() {
    let watch = Stopwatch::new();
    let read = || {
        let mut carried = Carried::default();
        thread::sleep(Duration::from_millis(2));
        watch.read(7, &mut carried);
        carried
    };
    let mut get = Box::pin(watch.time(Traffic::Move, Verb::Get, pending::<()>()));
    let mut put = Box::pin(watch.time(Traffic::Move, Verb::Put, pending::<()>()));
    assert!(put.as_mut().now_or_never().is_none() && get.as_mut().now_or_never().is_none());
    assert!(matches!(read().devices[..], [(7, InFlight { sending: 2000.., asking: 0, .. })]));
    drop(put);
    assert!(read().devices[0].1.asking >= 2000);
    drop(get);
    watch.time(Traffic::Lease, Verb::Get, async {}).now_or_never();
    assert_eq!(Vec::from_iter(read().took.into_keys()), ["lease get"]);
    assert_eq!(read(), Carried::default());
}

#[cfg(target_os = "linux")]
#[test]
fn the_gauge_sees_a_process_compute() {
    let (mut gauge, me) = (Gauge::default(), [(Tenancy::Store(0), process::id())]);
    assert_eq!(gauge.read("m", &me), None);
    // The kernel's counters advance in ticks, which reading them uses up.
    let gauged = (0..100_000).find_map(|_| match gauge.read("m", &me)?.fact {
        Fact::Gauged(it) if it.busy > 0.0 && it.processes[0].1.computing > 0.0 => Some(it),
        _ => None,
    });
    assert!(gauged.is_some_and(|it| it.busy <= it.cores as f32));
}
