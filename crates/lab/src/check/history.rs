//! Every version that a device says it wrote, and when it was told that they were saved.

use std::collections::{BTreeMap, HashMap, HashSet};

use super::{Breach, Report, timeline::Timeline};
use crate::{
    record::{Entry, Fact, Heads, Id, Micros, Version},
    trace::DeviceNo,
};

/// A manifest that holds versions.
pub(super) struct Manifest<'a> {
    pub author: DeviceNo,
    pub sequence: u32,
    pub versions: &'a [Version],
    /// When it entered its author's chain.
    pub written: Micros,
    /// When its author was told that it is saved.
    pub saved: Option<Micros>,
    /// When enough home stores had it, where their logs tell.
    pub landed: Option<Micros>,
}

/// The versions in a record.
pub(super) struct History<'a> {
    /// Each device's manifests, by rising sequence number.
    pub chains: Vec<Vec<Manifest<'a>>>,
    /// For each version, its author and its place in that chain.
    places: HashMap<Id, (DeviceNo, usize, &'a Version)>,
    /// For each version, the manifests that supersede it.
    superseders: HashMap<Id, Heads>,
    /// For each version, those that name it as a parent.
    children: HashMap<Id, Vec<&'a Version>>,
    /// Versions superseded by one that a restored disk forgot, and that may have been published.
    in_doubt: HashSet<Id>,
    /// The queued manifests that a restored disk forgot: author, sequence, and the time of the restore.
    forgotten: Vec<(DeviceNo, u32, Micros)>,
}

/// The highest sequence number that one reader has seen of each device.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(super) struct View(Vec<u32>);

impl<'a> History<'a> {
    pub fn new(entries: &'a [Entry], timeline: &Timeline, report: &mut Report) -> Self {
        let mut chains: Vec<BTreeMap<u32, Manifest>> = Vec::new();
        chains.resize_with(timeline.setup.devices as usize, BTreeMap::new);
        let (mut in_doubt, mut forgotten) = (HashSet::new(), Vec::new());
        for &Entry { t, ref fact } in entries {
            match *fact {
                Fact::Authored { device, sequence, ref versions } => {
                    let new = Manifest {
                        author: device,
                        sequence,
                        versions,
                        written: t,
                        saved: None,
                        landed: None,
                    };
                    let known = chains[device as usize].entry(sequence).or_insert(new);
                    let ids: HashSet<_> = known.versions.iter().map(|known| known.id).collect();
                    if versions.iter().any(|version| !ids.contains(&version.id)) {
                        report.breach(Breach::WentBack, || {
                            format!("device {device} used sequence number {sequence} twice")
                        });
                    }
                }
                Fact::Saved { device, sequence } => {
                    save(&mut chains[device as usize], Some(sequence), t);
                }
                Fact::Landed { device, sequence } => {
                    chains[device as usize].entry(sequence).and_modify(|it| it.landed = Some(t));
                }
                Fact::SaidSaved { device, ref path } => {
                    let chain = &mut chains[device as usize];
                    let has_path = |it: &Version| it.path.as_ref() == Some(path);
                    let is_meant =
                        |it: &&Manifest| it.landed.is_some() && it.versions.iter().any(has_path);
                    save(chain, chain.values().rfind(is_meant).map(|it| it.sequence), t);
                }
                Fact::Status(ref status) if status.all_saved => {
                    let chain = &mut chains[status.device as usize];
                    let is_meant = |it: &&Manifest| it.landed.is_some_and(|at| at <= status.began);
                    save(chain, chain.values().rfind(is_meant).map(|it| it.sequence), t);
                }
                Fact::Restored { device } => {
                    let unsaved = chains[device as usize]
                        .extract_if(.., |_, it| it.saved.or(it.landed).is_none());
                    for (sequence, manifest) in unsaved {
                        in_doubt.extend(manifest.versions.iter().flat_map(|it| &it.parents));
                        forgotten.push((device, sequence, t));
                    }
                }
                _ => {}
            }
        }
        let chains: Vec<Vec<_>> =
            chains.into_iter().map(|chain| chain.into_values().collect()).collect();
        let (mut places, mut superseders) = (HashMap::new(), HashMap::<_, Heads>::new());
        let mut children = HashMap::<_, Vec<_>>::new();
        for (index, manifest) in chains.iter().flat_map(|chain| chain.iter().enumerate()) {
            for version in manifest.versions {
                places.insert(version.id, (manifest.author, index, version));
                for parent in &version.parents {
                    let by = (manifest.author, manifest.sequence);
                    superseders.entry(*parent).or_default().push(by);
                    children.entry(*parent).or_default().push(version);
                }
            }
        }
        Self { chains, places, superseders, children, in_doubt, forgotten }
    }

    /// Whether a device's own head at `t` covers a manifest that was never saved, and is in no chain.
    pub fn had_forgotten(&self, device: DeviceNo, view: &View, t: Micros) -> bool {
        let mut all = self.forgotten.iter();
        all.any(|&(no, sequence, at)| no == device && t < at && sequence <= view.head(device))
    }

    /// Every version, with its manifest.
    pub fn versions(&self) -> impl Iterator<Item = (&Manifest<'a>, &'a Version)> {
        let manifests = self.chains.iter().flatten();
        manifests.flat_map(|manifest| manifest.versions.iter().map(move |one| (manifest, one)))
    }

    /// One version, with its manifest.
    pub fn version(&self, id: Id) -> Option<(&Manifest<'a>, &'a Version)> {
        let &(author, index, version) = self.places.get(&id)?;
        Some((&self.chains[author as usize][index], version))
    }

    /// The versions that name this one as a parent.
    pub fn children(&self, id: Id) -> impl Iterator<Item = &'a Version> {
        self.children.get(&id).into_iter().flatten().copied()
    }

    /// Whether `new` supersedes `old`, directly or through others.
    pub fn leads_to(&self, old: Id, new: Id) -> bool {
        // Nothing that was written after `new` leads to it.
        let limit = self.version(new).map_or(Micros::MAX, |(manifest, _)| manifest.written);
        let (mut open, mut seen) = (vec![old], HashSet::new());
        while let Some(id) = open.pop() {
            if self.version(id).is_some_and(|(manifest, _)| manifest.written <= limit) {
                open.extend(self.children(id).map(|it| it.id).filter(|id| seen.insert(*id)));
            }
        }
        seen.contains(&new)
    }

    /// Whether a version that the record lacks may supersede this one.
    pub fn is_in_doubt(&self, id: Id) -> bool {
        self.in_doubt.contains(&id)
    }

    /// Every version that is joined to this one through parents, which is all of its document's.
    pub fn family(&self, id: Id) -> HashSet<Id> {
        let (mut family, mut size) = (HashSet::from([id]), 0);
        while size < family.len() {
            size = family.len();
            for (_, version) in self.versions() {
                let kin = version.parents.iter().chain([&version.id]);
                if kin.clone().any(|id| family.contains(id)) {
                    family.extend(kin);
                }
            }
        }
        family
    }

    /// A view that holds every manifest.
    pub fn whole_view(&self) -> View {
        View(vec![u32::MAX; self.chains.len()])
    }

    /// Whether a view holds something that supersedes the version.
    pub fn is_superseded(&self, id: Id, view: &View) -> bool {
        let superseders = self.superseders.get(&id).map_or(&[][..], Vec::as_slice);
        superseders.iter().any(|&(author, sequence)| view.head(author) >= sequence)
    }

    /// Whether a view holds the version and certainly nothing that supersedes it.
    pub fn is_live(&self, id: Id, view: &View) -> bool {
        self.version(id).is_some_and(|(manifest, _)| view.holds(manifest))
            && !self.is_superseded(id, view)
            && !self.in_doubt.contains(&id)
    }

    /// How many of each device's manifests with versions a view holds.
    pub fn counts(&self, view: &View) -> Vec<usize> {
        self.chains.iter().map(|chain| chain.partition_point(|one| view.holds(one))).collect()
    }

    /// A view with these heads.
    pub fn view(&self, heads: &[(DeviceNo, u32)]) -> View {
        let mut view = View(vec![0; self.chains.len()]);
        view.set(heads);
        view
    }
}

/// Notes that a device was told at `t` that its chain is saved up to `sequence`.
fn save(chain: &mut BTreeMap<u32, Manifest>, sequence: Option<u32>, t: Micros) {
    for (_, manifest) in chain.range_mut(..=sequence.unwrap_or(0)) {
        manifest.saved.get_or_insert(t);
    }
}

impl View {
    pub fn head(&self, author: DeviceNo) -> u32 {
        self.0[author as usize]
    }

    pub fn holds(&self, manifest: &Manifest) -> bool {
        self.head(manifest.author) >= manifest.sequence
    }

    pub fn set(&mut self, heads: &[(DeviceNo, u32)]) {
        for &(author, sequence) in heads {
            self.0[author as usize] = sequence;
        }
    }
}
