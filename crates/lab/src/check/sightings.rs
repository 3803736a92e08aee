//! Every device sees every saved write in time, and never unsees one.

use super::{
    Breach, Report, SEEN_WITHIN,
    history::{History, Manifest},
    report::Waits,
    timeline::Timeline,
    writes::Saves,
};
use crate::{
    census::is_attentive,
    record::{Entry, Fact, Micros},
    trace::DeviceNo,
};

/// Judges the sightings of one reader after another.
struct Judge<'a> {
    timeline: &'a Timeline,
    history: &'a History<'a>,
    saves: &'a Saves,
    report: &'a mut Report,
    after_user: Waits,
    after_saved: Waits,
    attentive: Waits,
    background: Waits,
    slices: Vec<Waits>,
    /// When each device's user changed a file or ran a command.
    acts: Vec<Vec<Micros>>,
}

pub(super) fn check<'a>(
    entries: &[Entry],
    timeline: &'a Timeline,
    history: &'a History<'a>,
    saves: &'a Saves,
    report: &'a mut Report,
) {
    let mut by_reader = vec![Vec::new(); history.chains.len()];
    let mut acts = vec![Vec::new(); history.chains.len()];
    for entry in entries {
        if let Some(device) = user_of(&entry.fact) {
            acts[device as usize].push(entry.t);
        }
        if let Fact::Seen(device, _)
        | Fact::Opened { device, .. }
        | Fact::Showed { device, .. }
        | Fact::Restored { device } = entry.fact
        {
            by_reader[device as usize].push(entry);
        }
    }
    let (after_user, after_saved, attentive, background) = Default::default();
    let slices = vec![Waits::default(); report.slices.len()];
    let mut judge = Judge {
        timeline,
        history,
        saves,
        report,
        after_user,
        after_saved,
        attentive,
        background,
        slices,
        acts,
    };
    for (reader, entries) in (0..).zip(by_reader) {
        judge.reader(reader, &entries);
    }
    judge.report.seen_s = judge.after_user.spread();
    judge.report.seen_after_saved_s = judge.after_saved.spread();
    judge.report.seen_attentive_s = judge.attentive.spread();
    judge.report.seen_background_s = judge.background.spread();
    for (slice, waits) in judge.report.slices.iter_mut().zip(judge.slices) {
        slice.seen_s = waits.spread();
    }
}

/// The device on which a user changed a file or ran a command, if that is what happened.
fn user_of(fact: &Fact) -> Option<DeviceNo> {
    match *fact {
        Fact::Changed { device, .. }
        | Fact::Renamed { device, .. }
        | Fact::Read { device, .. }
        | Fact::Missed { device, .. } => Some(device),
        Fact::Revoking { by, .. }
        | Fact::Began { by, .. }
        | Fact::Shared { by, .. }
        | Fact::Unsharing { by, .. }
        | Fact::Compacted { by, .. }
        | Fact::Repaired { by, .. } => Some(by),
        _ => None,
    }
}

impl Judge<'_> {
    fn reader(&mut self, reader: DeviceNo, entries: &[&Entry]) {
        let history = self.history;
        let mut highest = history.view(&[]);
        let mut unseen: Vec<_> = history.chains.iter().map(Vec::as_slice).collect();
        for &&Entry { t, ref fact } in entries {
            let heads = match fact {
                Fact::Seen(_, heads) => heads.clone(),
                // These give the whole view, in which an absent device counts as 0.
                Fact::Opened { heads, .. } | Fact::Showed { heads, .. } => {
                    let whole = history.view(heads);
                    let authors = 0..history.chains.len() as DeviceNo;
                    authors.map(|author| (author, whole.head(author))).collect()
                }
                _ => {
                    highest = history.view(&[]);
                    continue;
                }
            };
            for (author, sequence) in heads {
                let was = highest.head(author);
                if sequence < was {
                    let t = self.timeline.seconds(t);
                    self.report.breach(Breach::WentBack, || {
                        format!(
                            "at {t:.1} s device {reader} took {author} from {was} to {sequence}"
                        )
                    });
                }
                // A snapshot can run ahead of the sightings that the device has yet to report.
                if matches!(fact, Fact::Showed { .. }) {
                    continue;
                }
                highest.set(&[(author, sequence)]);
                let chain = &mut unseen[author as usize];
                while let Some(manifest) = chain.first().filter(|one| one.sequence <= sequence) {
                    self.sighting(reader, manifest, Some(t));
                    *chain = &chain[1..];
                }
            }
        }
        for manifest in unseen.into_iter().flatten() {
            self.sighting(reader, manifest, None);
        }
    }

    fn sighting(&mut self, reader: DeviceNo, manifest: &Manifest, seen: Option<Micros>) {
        let &Manifest { author, sequence, saved: Some(saved), .. } = manifest else { return };
        if author == reader || manifest.written < self.timeline.start {
            return;
        }
        let (timeline, excused) = (self.timeline, self.timeline.excused(reader));
        if excused.longest_gap(saved, seen.unwrap_or(timeline.end)) > SEEN_WITHIN {
            self.report.breach(Breach::Late, || {
                let (saved, seen) = (timeline.seconds(saved), timeline.at_or_never(seen));
                format!(
                    "{author}'s manifest {sequence}, saved at {saved:.1} s, reached {reader} {seen}"
                )
            });
        }
        let Some(seen) = seen else { return };
        self.report.sightings += 1;
        if excused.overlap(saved.min(seen), seen) {
            return;
        }
        self.after_saved.add(seen - saved);
        for &changed in self.saves.get(&(author, sequence)).into_iter().flatten() {
            self.after_user.add(seen - changed);
            match is_attentive(&self.acts[reader as usize], changed) {
                true => self.attentive.add(seen - changed),
                false => self.background.add(seen - changed),
            }
            self.slices[self.report.slice_index(changed - timeline.start)].add(seen - changed);
        }
    }
}
