//! Records what one open space tells its client.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use anyhow::Result;
use cranny_device::{DeviceFile, Session};
use cranny_engine::{Event, Revision};
use cranny_format::DeviceId;
use tokio::{task::AbortHandle, time::interval};

use super::{
    Host, inspect,
    protocol::{Disk, Note, Output},
};
use crate::{
    census::Meter,
    record::{self, Fact, Stage, Version},
    trace::DeviceNo,
};

/// How often a small space's catalogues are recorded.
const SAMPLE_EVERY: Duration = Duration::from_secs(2);

pub(super) struct Observer {
    host: Arc<Host>,
    device: DeviceNo,
    session: Session,
    meter: Arc<Meter>,
    /// The device's manifests that hold versions.
    written: BTreeSet<u32>,
    saved: u32,
    /// The revocations to watch, with the last stage recorded.
    watched: BTreeMap<DeviceNo, (Option<DeviceId>, Option<Stage>)>,
    /// Those that were recorded as moved.
    moved: BTreeSet<DeviceNo>,
    pickup: Vec<record::Id>,
}

impl Observer {
    /// Records the state that a space opened in, and then follows it. Nothing may have run on the
    /// space yet.
    pub fn start(
        host: Arc<Host>,
        device: DeviceNo,
        session: Session,
        meter: Arc<Meter>,
    ) -> Result<AbortHandle> {
        let space = session.space.clone();
        let mut events = space.subscribe();
        host.record.add(Fact::Named { device, id: format!("{:?}", space.device()) });
        host.record.add(Fact::Opened { device, heads: host.numbered(&space, space.heads()) });
        let targets = host.config.targets.iter().filter(|_| host.config.revokers.contains(&device));
        let watched = targets.map(|target| (*target, (None, None))).collect();
        let mut observer = Self {
            host,
            device,
            session,
            meter,
            written: BTreeSet::new(),
            saved: 0,
            watched,
            moved: BTreeSet::new(),
            pickup: Vec::new(),
        };
        // A kill can fall between a manifest's commit and its record.
        observer.authored(space.revisions())?;
        observer.saved(space.status().saved);
        observer.status_changed();
        let task = tokio::spawn(async move {
            let mut samples = interval(SAMPLE_EVERY);
            loop {
                // Only a closed database fails here, and then the device itself reports why.
                _ = tokio::select! {
                    biased;
                    event = events.recv() => match event {
                        Some(event) => observer.event(event),
                        None => return,
                    },
                    _ = samples.tick(), if observer.host.config.sample => observer.sample(),
                };
            }
        });
        Ok(task.abort_handle())
    }

    fn event(&mut self, event: Event) -> Result<()> {
        let (host, device, space) = (self.host.clone(), self.device, self.session.space.clone());
        match event {
            Event::Accepted { heads, versions, .. } => {
                let seen = record::now();
                if heads.iter().any(|(author, _)| *author == space.device()) {
                    self.authored(
                        versions.iter().filter_map(|one| space.revision(*one).transpose()),
                    )?;
                }
                host.record.add_at(seen, Fact::Seen(device, host.numbered(&space, heads)));
            }
            Event::Saved(sequence) => self.saved(sequence),
            Event::StatusChanged => self.status_changed(),
            Event::Tampering(error) => host.record.add(Fact::Failed { device, error }),
            _ => {}
        }
        Ok(())
    }

    fn authored(
        &mut self,
        revisions: impl Iterator<Item = cranny_engine::Result<Revision>>,
    ) -> Result<()> {
        let mut manifests: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for revision in revisions {
            let Revision { version, parents, path, file, author, sequence, .. } = revision?;
            if author == self.session.space.device() {
                manifests.entry(sequence as u32).or_default().push(Version {
                    id: record::id(&version.id.0),
                    parents: parents.iter().map(|parent| record::id(&parent.0)).collect(),
                    path,
                    content: file.map(|file| record::id(&file.hash.0)),
                    size: file.map_or(0, |file| file.size),
                });
            }
        }
        for (sequence, versions) in manifests {
            self.written.insert(sequence);
            self.meter.wrote(record::now());
            self.host.record.add(Fact::Authored { device: self.device, sequence, versions });
            self.note_chain();
        }
        Ok(())
    }

    fn saved(&mut self, sequence: u64) {
        self.saved = sequence as u32;
        self.host.record.add(Fact::Saved { device: self.device, sequence: self.saved });
        self.note_chain();
    }

    fn note_chain(&self) {
        let last = |limit| self.written.range(..=limit).next_back().copied().unwrap_or(0);
        let (written, saved) = (last(u32::MAX), last(self.saved));
        self.host.say(&Output::Note(Note::Chain { device: self.device, written, saved }));
    }

    fn status_changed(&mut self) {
        let (host, space) = (&self.host, &self.session.space);
        for (&device, (id, recorded)) in &mut self.watched {
            *id = id.or_else(|| host.id(space, device));
            let state = id.and_then(|id| space.revocation(id));
            // Its user does as `revoke` says. A trace wipes stores, and never mounts another place.
            let awaited = state.as_ref().and_then(|it| it.waiting_for.as_ref());
            if awaited.is_some_and(|it| matches!(it.blocker, cranny_engine::Blocker::Suspect(..))) {
                space.blank_stores().into_iter().for_each(|it| _ = space.declare_restored(it));
            }
            let stage = match state.as_ref().map(|state| state.stage) {
                Some(cranny_engine::Stage::CutOff) => Stage::CutOff,
                Some(cranny_engine::Stage::Done) => Stage::Done,
                _ => continue,
            };
            if recorded.replace(stage) != Some(stage) {
                host.record.add(Fact::Told { by: self.device, device, stage });
                host.say(&Output::Note(Note::Told { device, stage }));
            }
            if state.is_some_and(|state| state.is_moved) && self.moved.insert(device) {
                host.record.add(Fact::Moved { by: self.device, device });
                host.say(&Output::Note(Note::Moved { device }));
            }
        }
        if host.config.targets.contains(&self.device) {
            let home = Disk::of(&host.config.disks, self.device).home();
            let names = DeviceFile::read(&home, None).map(|file| inspect::pickup_names(&file));
            if let Some(names) = names.ok().filter(|names| *names != self.pickup) {
                self.pickup.clone_from(&names);
                host.record.add(Fact::Pickup { device: self.device, names });
            }
        }
    }

    fn sample(&self) -> Result<()> {
        inspect::show(&self.host, self.device, &self.session.space, false).map(drop)
    }
}
