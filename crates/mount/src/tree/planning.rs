//! Deciding which drafts to save now, and as changes of which documents.

use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
    time::Duration,
};

use cranny_engine::{VersionRef, databases::bond};
use cranny_folder::{is_backup, repository};
use cranny_format::{Bond, DocId, DocPath, Hash, document::Attributes};

use super::{
    Draft, File, Ino, Node, Sending, Tree, databases::Logs, editing::REWRITE_GAP_MAX, order, plain,
    receipts::Claim,
};
use crate::{
    error::Result,
    spool::{Note, Snapshot, records::Base},
};

/// A change is saved once it has rested this long, so that a save by way of a temporary file is one change.
const REST: Duration = Duration::from_millis(700);

/// The same for a file that is still open for writing.
const REST_WHILE_OPEN: Duration = Duration::from_secs(5);

/// A file that never rests is saved after this long, at a moment when it was just closed or synced.
const DELAY_MAX: Duration = Duration::from_secs(10);

/// The same for one that is neither.
const DELAY_WHILE_OPEN_MAX: Duration = Duration::from_secs(15);

const RETRY_PAUSE: Duration = Duration::from_secs(10);

const SMALL_FILE_BYTES_MAX: u64 = 1 << 20;
const SAVE_CHANGES_MAX: usize = 5000;

/// Saves run one at a time in each lane, so that a note never waits for a video.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Lane {
    Small,
    Large,
}

/// One change to save.
pub struct Job {
    pub claim: Claim,
    pub base: Vec<VersionRef>,
    pub outgoing: Outgoing,
    pub sending: Arc<Sending>,
}

pub enum Outgoing {
    Deleted,
    Folder,
    Copy(Attributes, VersionRef),
    Bytes(Attributes, Snapshot),
}

/// What a lane is to do next.
#[derive(Default)]
pub struct Plan {
    /// It may have no jobs all the same, if some drafts only had to be dropped.
    pub has_work: bool,
    pub jobs: Vec<Job>,
    /// The positions of jobs that are saved together or not at all.
    pub knots: Vec<Vec<usize>>,
    /// Files that have to be copied into the spool: to be saved, or to outlast their version's deletion.
    pub need_bodies: Vec<(DocPath, Ino)>,
}

impl Lane {
    pub const ALL: [Self; 2] = [Self::Small, Self::Large];

    fn of(bytes: u64) -> Self {
        if bytes <= SMALL_FILE_BYTES_MAX { Self::Small } else { Self::Large }
    }

    /// A save takes no further file once it has this much.
    fn save_bytes(self) -> u64 {
        match self {
            Self::Small => 32 << 20,
            Self::Large => 256 << 20,
        }
    }
}

pub fn folders_above(path: &DocPath) -> impl Iterator<Item = &str> {
    path.as_str().match_indices('/').map(|(end, _)| &path.as_str()[..end])
}

/// How many bytes saving a node has to read.
fn bytes_to_send(node: Option<&Node>) -> u64 {
    node.and_then(|it| it.file.as_ref()).filter(|it| it.stored.is_none()).map_or(0, File::size)
}

impl Tree {
    pub fn is_due(&self) -> bool {
        self.is_due
    }

    /// What the space is to have at a path.
    pub(super) fn outgoing(&self, path: &DocPath) -> Option<&Node> {
        let only_deletes = self.drafts.get(path).is_some_and(Draft::only_deletes);
        self.node_at(path).filter(|_| !self.is_spent(path) && !only_deletes)
    }

    /// Whether a drafted path is as it was, so that nothing is to be saved.
    pub(super) fn is_unchanged(&self, path: &DocPath) -> bool {
        let shown = &self.drafts[path].lineage.shown;
        match self.node_at(path) {
            None => self.drafts[path].lineage.start().versions.is_empty(),
            Some(Node { file: None, .. }) => !shown.versions.is_empty() && shown.hash.is_none(),
            Some(Node { file: Some(file), attributes, .. }) => {
                file.extras.pages.is_empty()
                    && file.stored.as_ref().is_some_and(|it| {
                        shown.versions.contains(&it.version)
                            && plain(it.info.attributes) == *attributes
                    })
            }
        }
    }

    /// Has the brakes judge the drafts. It gives the databases, the moves, and the files that are only deleted.
    pub fn sort_out(
        &mut self,
        hurry: Option<Duration>,
    ) -> Result<(Logs, HashMap<DocPath, DocPath>, Vec<DocPath>)> {
        self.planned_at = self.runtime.now();
        self.reveal_news()?;
        let mut logs = self.gather_databases()?;
        self.release_versions_that_moved(hurry);
        let moved_from = self.moved_from();
        let mut riders = HashSet::<&DocPath>::from_iter(moved_from.values());
        logs.values_mut().for_each(|logs| logs.retain(|log| !riders.contains(log)));
        riders.extend(logs.values().flatten());
        let deleted = self.drafts.iter().filter(|(path, draft)| {
            !self.names.contains_key(*path)
                && draft.lineage.shown.hash.is_some()
                && !riders.contains(path)
        });
        let deleted = Vec::from_iter(deleted.map(|(path, _)| path.clone()));
        // A program that removes files to write them anew has done so by then.
        if deleted.iter().any(|path| self.has_rested(path, hurry)) {
            self.brake_deletions(&deleted, hurry)?;
        }
        self.brake_overwrites(hurry)?;
        self.spare_held().map(|()| (logs, moved_from, deleted))
    }

    /// Hands a lane its next changes. Those from before `hurry` need not have rested.
    pub fn plan(&mut self, lane: Lane, hurry: Option<Duration>) -> Result<Plan> {
        let ((logs, moved_from, deleted), shuffles) = (self.sort_out(hurry)?, self.shuffles());
        self.filling.take_due(self.planned_at);
        let source_of = |path: &DocPath| moved_from.get(path).or(shuffles.get(path));
        // These are saved as a part of another path's change.
        let riders =
            HashSet::<&DocPath>::from_iter(moved_from.values().chain(logs.values().flatten()));
        // Whoever removes a repository removes its folder last.
        let shrinking = deleted.iter().filter(|path| !self.has_rested(path, hurry));
        let mut restless = HashSet::<&str>::from_iter(shrinking.filter_map(repository));

        let left = HashSet::<&DocPath>::from_iter(shuffles.values());
        // The first of these in the order of paths may all wait for later ones.
        let is_shuffled =
            |path: &DocPath| shuffles.contains_key(path) && bytes_to_send(self.outgoing(path)) == 0;

        let (mut plan, mut taken, mut bytes) = (Plan::default(), Vec::new(), 0);
        // Deletions wait for the versions and the repositories of the drafts that are left for later.
        let (mut needed, mut is_due) = (HashSet::new(), false);
        let (there, gone): (Vec<_>, Vec<_>) =
            self.drafts.iter().partition(|(path, _)| self.names.contains_key(*path));
        for (path, draft) in there.into_iter().chain(gone) {
            if riders.contains(path) || self.is_leftover(path) {
                continue;
            }
            let parts =
                Vec::from_iter([path].into_iter().chain(logs.get(path).into_iter().flatten()));
            let stored = parts.iter().filter_map(|it| Some((*it, self.node_at(it)?.stored()?)));
            let (node, shown) = (self.node_at(path), &draft.lineage.shown);
            // A file that has left for another path takes its own document along.
            let deletes = draft.only_deletes() && !left.contains(path);
            let stays =
                node.is_some() && draft.stays_here() && !moved_from.contains_key(path) && !deletes;
            let mut lacks_bytes = false;
            for (part, stored) in stored.clone().filter(|(it, _)| stays || self.needs_body(it)) {
                let is_now = Lane::of(stored.info.size) == lane && self.has_rested(part, hurry);
                plan.need_bodies.extend(is_now.then(|| (part.clone(), self.names[part])));
                (lacks_bytes, is_due) = (true, true);
            }
            let is_awaited = repository(path).is_some_and(|it| restless.contains(it))
                || shown.versions.iter().any(|it| needed.contains(it));
            let waits = stays
                || parts.iter().any(|it| {
                    self.drafts[*it].waits_for.is_some() || self.is_blocked(it, moved_from.get(*it))
                })
                || node.is_none()
                    && shown.hash.is_some()
                    && is_awaited
                    && !self.is_under_file(path);
            let is_ready = |part: &&DocPath| {
                let mut claimed = [*part].into_iter().chain(source_of(part));
                let is_unruled =
                    self.names.contains_key(*part) && self.drafts[*part].awaits_ruling();
                !(is_unruled || self.awaits_filling(part))
                    && claimed.all(|it| self.drafts[it].lane.is_none())
                    && self.has_rested(part, hurry)
            };
            let size = parts.iter().map(|it| bytes_to_send(self.outgoing(it))).sum();
            if !(waits || lacks_bytes)
                && parts.iter().all(is_ready)
                && Lane::of(size) == lane
                && (is_shuffled(path)
                    || taken.len() < SAVE_CHANGES_MAX && bytes < lane.save_bytes())
            {
                taken.push(Vec::from_iter(parts.iter().copied().cloned()));
                bytes += size;
                continue;
            }
            restless.extend(node.filter(|_| !stays).and_then(|_| repository(path)));
            needed.extend(stored.map(|(_, it)| it.version));
            is_due |= !waits;
        }
        self.keep_order(&mut taken, &shuffles);
        if taken.len() > SAVE_CHANGES_MAX {
            order::shorten(&mut taken, &shuffles, SAVE_CHANGES_MAX);
            self.keep_order(&mut taken, &shuffles);
        }
        self.fit_manifest(&mut taken, &shuffles);
        self.is_due = is_due || !taken.is_empty();

        let unnoted = taken.iter().flatten().filter(|path| !self.drafts[*path].is_noted);
        self.note(Note::default(), Vec::from_iter(unnoted))?;
        let mut note = Note::default();
        plan.has_work = !taken.is_empty() || !plan.need_bodies.is_empty();
        let all = HashSet::<&DocPath>::from_iter(taken.iter().flatten());
        let mut shuffled = Vec::new();
        for parts in &taken {
            let (first, bond) = (plan.jobs.len(), self.bond_for(parts));
            for path in parts {
                let (source, bond) = (source_of(path), self.outgoing(path).and(bond));
                if source.is_none() && bond.is_none() && self.is_unchanged(path) {
                    self.drop_draft(path, &mut note)?;
                    continue;
                }
                let base = self.base(path, source, left.contains(path));
                plan.jobs.push(self.job(
                    lane,
                    path,
                    source.filter(|it| !all.contains(it)),
                    base,
                    bond,
                ));
            }
            if parts.iter().any(|it| left.contains(it) || shuffles.contains_key(it)) {
                shuffled.extend(first..plan.jobs.len());
            } else if parts.len() > 1 {
                plan.knots.push(Vec::from_iter(first..plan.jobs.len()));
            }
        }
        plan.knots.push(shuffled);
        self.spool.take(note).map(|()| plan)
    }

    fn needs_body(&self, path: &DocPath) -> bool {
        let file = self.node_at(path).and_then(|node| node.file.as_ref());
        self.drafts[path].needs_body || file.is_some_and(|file| !file.extras.pages.is_empty())
    }

    /// A new bond for a database and its logs, if any has changed and there are rows in a log.
    fn bond_for(&self, parts: &[DocPath]) -> Option<Bond> {
        let times = parts.iter().filter_map(|it| Some(self.outgoing(it)?.attributes.modified_ns));
        let is_needed = times.clone().count() > 1 && !parts.iter().all(|it| self.is_unchanged(it));
        times.max().filter(|_| is_needed).map(|latest| bond(latest, Hash::of(&self.runtime.seed())))
    }

    /// A version that was moved out of a new file's way is kept under its new name, and needs no sparing.
    /// An editor's backup is not kept for long.
    fn release_versions_that_moved(&mut self, hurry: Option<Duration>) {
        if self.drafts.values().all(|draft| draft.lineage.seen.is_none()) {
            return;
        }
        let all = self.drafts.iter();
        let kept = all.filter(|(_, it)| !it.stays_here() && !it.awaits_ruling() && !it.is_held());
        let kept = kept.filter_map(|(path, draft)| {
            let node = self.node_at(path).filter(|it| it.file.is_some())?;
            let version = match node.stored() {
                Some(it) => self.has_rested(path, hurry).then_some(&it.version),
                // An edit keeps it too. An overwrite has given the file another origin.
                None => node.origin.versions.first().filter(|_| node.origin != draft.lineage.shown),
            };
            Some((*version?, path.clone()))
        });
        let kept: HashMap<_, _> = kept.collect();
        let mut ousted = Vec::new();
        for (path, draft) in &mut self.drafts {
            let place = draft.lineage.shown.versions.iter().find_map(|it| kept.get(it));
            let place = place.filter(|it| *it == path || !is_backup(path, it));
            if let Some(seen) = draft.lineage.seen.take_if(|_| place.is_some()) {
                ousted.extend(place.filter(|it| *it != path).map(|it| (it, path.clone(), seen)));
            }
        }
        for (place, path, seen) in ousted {
            self.file_at(place).into_iter().for_each(|file| file.is_ousted = true);
            // Whoever knew the new file still does, though that now goes on from another version.
            if let Ok(mut sight) = self.sight(&path) {
                sight.advance(&seen, &self.drafts[&path].lineage.shown);
                self.sights.insert(path, Some(sight));
            }
        }
    }

    /// Whether the catalogue would show something else at or above a path or its `source`, if its draft were
    /// saved and dropped now. A folder lasts while any document is below it, and displaces a file of its name.
    pub(super) fn is_blocked(&self, path: &DocPath, source: Option<&DocPath>) -> bool {
        let hides_drafts = |path: &DocPath| {
            self.node_at(path).is_none_or(|node| node.file.is_some())
                && self.has_removals_below(path)
        };
        let above = folders_above(path).filter(|it| Some(*it) != source.map(DocPath::as_str));
        let mut above = above.filter_map(|folder| self.drafts.get(folder));
        [path].into_iter().chain(source).any(hides_drafts)
            || self.names.contains_key(path)
                && above.any(|it| it.lineage.shown.hash.is_some() || it.lane.is_some())
    }

    /// Such a file waits for the deletions below it, so those must wait for no file.
    pub(super) fn is_under_file(&self, path: &DocPath) -> bool {
        let mut above = folders_above(path).filter_map(|folder| self.names.get(folder));
        above.any(|ino| self.nodes[ino].file.is_some())
    }

    /// For each path whose file has come from one that has no file now, that path.
    pub(super) fn moved_from(&self) -> HashMap<DocPath, DocPath> {
        let gone = self.drafts.iter().filter(|(path, it)| {
            it.lineage.shown.hash.is_some()
                && self.node_at(path).is_none_or(|node| node.file.is_none())
                && !self.is_under_file(path)
        });
        let mut gone: HashMap<_, _> = gone
            .filter_map(|(path, it)| Some((it.lineage.shown.versions.first()?, path)))
            .collect();
        let moves = self.arrivals().into_iter().filter_map(|(path, version)| {
            let draft = &self.drafts[path];
            self.outgoing(path).filter(|_| !draft.stays_here() || draft.is_carried)?;
            let source = gone.remove(version)?;
            // What is in a folder there waits for this move, which must then wait for nothing.
            let may_jam = self.names.contains_key(source) && self.is_blocked(path, Some(source));
            (!may_jam).then(|| (path.clone(), source.clone()))
        });
        moves.collect()
    }

    pub(super) fn has_rested(&self, path: &DocPath, hurry: Option<Duration>) -> bool {
        let (draft, now) = (&self.drafts[path], self.planned_at);
        let is_open = self.node_at(path).is_some_and(Node::has_writer);
        let rest = match draft.spared_from {
            Some(_) => DELAY_MAX,
            None if draft.awaits_rewrite => REWRITE_GAP_MAX,
            None => REST,
        };
        draft.trouble.as_ref().is_none_or(|(_, at)| now >= *at + RETRY_PAUSE)
            && (now >= draft.last_at + if is_open { REST_WHILE_OPEN } else { rest }
                || draft.is_noted
                    && self.names.contains_key(path)
                    && now >= draft.first_at + DELAY_MAX
                || is_open && now >= draft.first_at + DELAY_WHILE_OPEN_MAX
                || hurry.is_some_and(|asked_at| draft.first_at <= asked_at))
    }

    /// This device's deletion of a file that it had only moved to an ignored place, such as the trash.
    fn deletion_of(&self, node: &Node) -> Option<Base> {
        let Base { versions, hash, .. } = node.descent();
        let (version, hash) = versions.first().zip(*hash)?;
        let mut heads = self.space.history(version.doc).ok()?;
        heads.retain(|it| it.live);
        let [head] = &heads[..] else { return None };
        (head.path.is_none()
            && head.author == self.space.device()
            && head.parents.contains(&version.id))
        .then(|| Base { versions: vec![head.version], hash: Some(hash), is_conflict_copy: false })
    }

    /// The versions that a path's change supersedes. Those that it hides are not among them if they `have_left`.
    fn base(&self, path: &DocPath, source: Option<&DocPath>, have_left: bool) -> Vec<VersionRef> {
        let (lineage, node) = (&self.drafts[path].lineage, self.outgoing(path));
        let file = node.and_then(|node| node.file.as_ref());
        let is_as_shown = node
            .and_then(Node::stored)
            .is_some_and(|it| lineage.shown.versions.contains(&it.version));
        let seen = lineage.seen.as_ref().filter(|_| !is_as_shown);
        let replaced = Some(seen.unwrap_or(&lineage.shown)).filter(|_| !have_left);
        let is_new = source.is_none() && lineage.shown.versions.is_empty();
        let deletion = node.filter(|_| is_new).and_then(|node| self.deletion_of(node));
        let is_heir = node.is_some_and(|node| node.origin.versions.is_empty());
        let moved = source.map(|it| &self.drafts[it].lineage);
        let moved = moved.map(|it| if is_heir { it.start() } else { &it.shown });
        let moved = moved.filter(|it| !it.versions.is_empty()).or(deletion.as_ref());
        let is_stranger =
            file.is_some_and(|it| it.extras.is_stranger) && node.map(|it| &it.origin) != replaced;
        // The first of these goes on, and the other is deleted.
        let bases = if is_stranger { [moved, replaced] } else { [replaced, moved] };
        let stranger =
            replaced.and_then(|it| it.versions.first()).filter(|_| is_stranger && moved.is_none());
        let anew =
            |it: &VersionRef| VersionRef { doc: DocId::random(&mut self.runtime.rng()), ..*it };
        let mut base = Vec::from_iter(stranger.map(|it| anew(it).offshoot()));
        for one in bases.into_iter().flatten() {
            // A conflict copy that is changed, or a file that a folder replaces, leaves its document.
            let leaves =
                node.is_some() && (one.is_conflict_copy || one.hash.is_some() != file.is_some());
            base.extend(
                one.versions.first().filter(|_| leaves && base.is_empty()).map(|it| it.offshoot()),
            );
            base.extend(Vec::from_iter(one.versions.iter().filter(|it| !base.contains(it))));
        }
        base
    }

    fn job(
        &mut self,
        lane: Lane,
        path: &DocPath,
        source: Option<&DocPath>,
        base: Vec<VersionRef>,
        bond: Option<Bond>,
    ) -> Job {
        let node = self.outgoing(path);
        let outgoing = match node.map(|it| (&it.file, Attributes { bond, ..it.attributes })) {
            None => Outgoing::Deleted,
            Some((Some(File { stored: Some(it), .. }), attributes)) => {
                Outgoing::Copy(attributes, it.version)
            }
            Some((Some(File { body: Some(body), .. }), attributes)) => {
                Outgoing::Bytes(attributes, body.snapshot(0..body.size()))
            }
            Some(_) => Outgoing::Folder,
        };
        let size = node.and_then(|node| node.file.as_ref()).map(File::size);
        let claim = self.claim(path, source);
        self.hold_for(lane, &claim);
        let is_edit = self.is_written(path) && !self.is_companion(path);
        let draft = self.draft(path);
        let is_ruled = claim.node.is_some() && (is_edit || draft.is_ruled() && !draft.is_carried);
        let sending = Sending::new(path.clone(), is_ruled, draft.was_overtaken, size);
        draft.sending = Arc::downgrade(&sending);
        if let Some(file) = claim.node.and_then(|ino| self.nodes.get_mut(&ino)?.file.as_mut()) {
            file.sending = Arc::downgrade(&sending);
        }
        Job { claim, base, outgoing, sending }
    }
}
