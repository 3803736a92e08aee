//! When each device was entitled to service, judged by the faults that were injected.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};

use crate::{
    record::{Entry, Errand, Fact, Fault, Manner, Micros, SECOND},
    trace::{DeviceNo, HOMES, Setup, StoreNo},
};

/// How long a process that was frozen takes to pass on the requests that it held.
const THAW_TAKES: Micros = SECOND;

/// Stretches of time in order, the last of which may never end.
#[derive(Clone, Debug, Default)]
pub(super) struct Spans(Vec<(Micros, Micros)>);

/// The phases of a replay and its faults.
pub(super) struct Timeline {
    pub setup: Setup,
    pub start: Micros,
    pub stop: Micros,
    pub end: Micros,
    /// Whether the devices ran the real program.
    pub ran_program: bool,
    /// When each revocation was first asked for.
    pub revoked: BTreeMap<DeviceNo, Micros>,
    /// When each device that entered with the recovery kit was acting as the kit.
    pub as_kit: BTreeMap<DeviceNo, Spans>,
    /// When any of the space's stores was out.
    pub any_store_out: Spans,
    /// When a store showed an old disk, and no repair that began later had taken effect.
    pub unswept: Spans,
    /// When a store last came back with an old or empty disk.
    pub disk_lost: Option<Micros>,
    /// When each device was out or revoked.
    out: Vec<Spans>,
    /// The same, together with when a majority of the home stores was out.
    excused: Vec<Spans>,
    /// The same, together with when any two stores were out, which may hold a saved blob's copies.
    cannot_fetch: Vec<Spans>,
    /// When each device or store was frozen.
    frozen: BTreeMap<Fault, Spans>,
}

impl Timeline {
    pub fn new(entries: &[Entry]) -> Result<Self> {
        let started = entries.iter().find_map(|entry| match &entry.fact {
            Fact::Started(setup) => Some((entry.t, Setup::clone(setup))),
            _ => None,
        });
        let (start, setup) = started.context("the record has no start")?;
        let last = |fact| entries.iter().rfind(|entry| entry.fact == fact).map(|entry| entry.t);
        let stop = last(Fact::Stopped).context("the record is cut short")?;
        let end = last(Fact::Ended).context("the record is cut short")?;
        ensure!(start <= stop, "the record stops before it starts");
        let devices = vec![Spans::default(); setup.devices as usize];
        let mut timeline = Self {
            setup,
            start,
            stop,
            end,
            ran_program: last(Fact::RanProgram).is_some(),
            revoked: BTreeMap::new(),
            as_kit: BTreeMap::new(),
            any_store_out: Spans::default(),
            unswept: Spans::default(),
            disk_lost: None,
            out: devices.clone(),
            excused: devices.clone(),
            cannot_fetch: devices,
            frozen: BTreeMap::new(),
        };
        let (mut faults, mut gone) = (BTreeSet::new(), BTreeSet::new());
        for Entry { t, fact } in entries {
            timeline.follow_disks(*t, fact);
            timeline.follow_kit(*t, fact);
            if let Fact::Fault { fault: fault @ (Fault::Paused(_) | Fault::StorePaused(_)), on } =
                *fact
            {
                timeline.frozen.entry(fault).or_default().set(*t, on);
            }
            match *fact {
                Fact::Fault { fault, on: true } => _ = faults.insert(fault),
                Fact::Fault { fault, on: false } => _ = faults.remove(&fault),
                Fact::Revoking { device, .. } => _ = timeline.revoked.entry(device).or_insert(*t),
                Fact::Began { errand: Errand::Destroy(store), .. }
                | Fact::Finished { errand: Errand::Remove(store) } => _ = gone.insert(store),
                _ => continue,
            }
            timeline.apply(*t, &faults, &gone);
        }
        Ok(timeline)
    }

    /// When a device could not be expected to reach the stores.
    pub fn excused(&self, device: DeviceNo) -> &Spans {
        &self.excused[device as usize]
    }

    /// When a device could not be expected to fetch content.
    pub fn cannot_fetch(&self, device: DeviceNo) -> &Spans {
        &self.cannot_fetch[device as usize]
    }

    /// The earliest that a device can have sent a request that a store took up at `t`.
    pub fn sent_from(&self, device: DeviceNo, store: StoreNo, t: Micros) -> Micros {
        let frozen =
            [Fault::Paused(device), Fault::StorePaused(store)].map(|it| self.frozen.get(&it));
        let spans = frozen.into_iter().flatten().flat_map(|spans| &spans.0);
        let held_it = spans.filter(|(start, end)| *start <= t && t - THAW_TAKES <= *end);
        held_it.map(|(start, _)| *start).min().unwrap_or(t)
    }

    /// Whether a device had been in service for `least` when the replay ended.
    pub fn in_service_at_end(&self, device: DeviceNo, least: Micros) -> bool {
        !self.excused(device).overlap(self.end - least, self.end)
    }

    /// Whether a device's revocation had been asked for by `t`.
    pub fn is_revoked(&self, device: DeviceNo, t: Micros) -> bool {
        self.revoked.get(&device).is_some_and(|asked| *asked <= t)
    }

    /// The time that devices spent online in a period, summed over them.
    pub fn online_seconds(&self, from: Micros, to: Micros) -> f64 {
        let online: Micros = self.out.iter().flat_map(|out| out.gaps(from, to)).sum();
        online as f64 / SECOND as f64
    }

    /// A moment in the trace's seconds.
    pub fn seconds(&self, t: Micros) -> f64 {
        (t - self.start) as f64 / SECOND as f64
    }

    /// Says when something happened, if it did.
    pub fn at_or_never(&self, t: Option<Micros>) -> String {
        t.map_or("never".into(), |t| format!("at {:.1} s", self.seconds(t)))
    }

    fn follow_kit(&mut self, t: Micros, fact: &Fact) {
        match *fact {
            Fact::Began { by, errand } if errand == Errand::Enter(by) => {
                self.as_kit.entry(by).or_default().set(t, true);
            }
            Fact::Finished { errand: Errand::Enter(device) } => {
                self.as_kit.entry(device).and_modify(|spans| spans.set(t, false));
            }
            _ => {}
        }
    }

    fn follow_disks(&mut self, t: Micros, fact: &Fact) {
        match *fact {
            Fact::Wiped { .. } => self.disk_lost = Some(t),
            Fact::StoreRestored { .. } => {
                self.disk_lost = Some(t);
                self.unswept.set(t, true);
            }
            Fact::Repaired { began, .. } if self.disk_lost < Some(began) => {
                self.unswept.set(t + (self.setup.stale_s * SECOND as f64) as Micros, false);
            }
            _ => {}
        }
    }

    /// A store that is `gone` from the space excuses nothing, and nor does one that rations its
    /// requests. One that is full can still be read.
    fn apply(&mut self, t: Micros, faults: &BTreeSet<Fault>, gone: &BTreeSet<StoreNo>) {
        let mut devices_out: BTreeSet<_> = self.revoked.keys().copied().collect();
        // Each store that is out, with the device for which it is, if not for all.
        let (mut stores_out, mut any_full) = (Vec::new(), false);
        for fault in faults {
            match *fault {
                Fault::Offline(no)
                | Fault::Partitioned(no)
                | Fault::Outside(no)
                | Fault::Outdated(no)
                | Fault::Killed(no)
                | Fault::Paused(no) => _ = devices_out.insert(no),
                Fault::StoreDown(no) | Fault::StorePaused(no) => stores_out.push((no, None)),
                Fault::StoreTroubled(_, Manner::Rationed(_), _) => {}
                Fault::StoreTroubled(_, Manner::Full, _) => any_full = true,
                Fault::StoreTroubled(no, _, device) | Fault::StoreDeferred(no, device) => {
                    stores_out.push((no, device));
                }
            }
        }
        stores_out.retain(|(store, _)| !gone.contains(store));
        let homes = self.setup.first_stores().min(HOMES);
        self.any_store_out.set(t, any_full || !stores_out.is_empty());
        for device in 0..self.setup.devices {
            let mine = stores_out.iter().filter(|(_, only)| only.is_none_or(|it| it == device));
            let mine: BTreeSet<_> = mine.map(|(store, _)| *store).collect();
            let out = devices_out.contains(&device);
            let excused = out || mine.range(..homes).count() as u32 * 2 >= homes;
            self.out[device as usize].set(t, out);
            self.excused[device as usize].set(t, excused);
            self.cannot_fetch[device as usize].set(t, excused || mine.len() > 1);
        }
    }
}

impl Spans {
    /// Whether any span touches the period.
    pub fn overlap(&self, from: Micros, to: Micros) -> bool {
        self.0.iter().any(|&(start, end)| start <= to && from <= end)
    }

    /// The longest part of the period that no span touches.
    pub fn longest_gap(&self, from: Micros, to: Micros) -> Micros {
        self.gaps(from, to).max().unwrap_or(0)
    }

    fn gaps(&self, mut from: Micros, to: Micros) -> impl Iterator<Item = Micros> {
        self.0.iter().chain(&[(Micros::MAX, Micros::MAX)]).map(move |&(start, end)| {
            let gap = start.min(to).saturating_sub(from).max(0);
            from = from.max(end);
            gap
        })
    }

    fn set(&mut self, t: Micros, on: bool) {
        match self.0.last_mut().filter(|(_, end)| *end == Micros::MAX) {
            Some((_, end)) if !on => *end = t,
            None if on => self.0.push((t, Micros::MAX)),
            _ => {}
        }
    }
}
