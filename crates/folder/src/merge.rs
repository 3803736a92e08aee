//! Three-way merges of one document's concurrent versions. Nothing here does I/O.
//!
//! The path, the permissions and the content merge separately. The result depends only on the
//! versions, so authors who merge at the same time write twins, which the space shows as one file.
//!
//! When several people keep editing, their merges cross, and two sides then have no single version
//! that both grew from. The base is then the merge of all the newest versions that they share.

use std::{
    collections::{BTreeMap, BTreeSet, HashSet},
    sync::Arc,
};

use cranny_engine::{FileInfo, Revision, VersionRef};
use cranny_format::{DeviceId, DocPath, Hash, VersionId, document::Attributes};

use crate::{
    limits::MERGE_BYTES_MAX,
    past::lineage::{lineage, shape},
    prose,
    sides::Fork,
};

/// The most live versions that are merged. The work grows with the square.
const LIVE_VERSIONS_MAX: usize = 32;

/// How many crossed merges may lie between two sides and a base that is known.
const CROSSINGS_MAX: usize = 200;

/// Whoever wrote one of this many newest versions, this lately, is still at work on the document.
const RECENT_VERSIONS: usize = 16;
const RECENT_SECONDS: u64 = 60;

/// How long a version's parent may take to follow it.
const GAP_SECONDS: u64 = 20;

/// The texts read or made so far. `None` is one that is binary, or that cannot be made.
#[derive(Default)]
pub struct Texts {
    /// Each with the count of uses at which it was last used.
    all: BTreeMap<TextOf, (Option<Arc<str>>, u64)>,
    uses: u64,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum TextOf {
    Content(Hash),
    Merge(BTreeSet<VersionId>),
}

impl Texts {
    pub fn insert(&mut self, hash: Hash, bytes: Vec<u8>) {
        self.put(TextOf::Content(hash), prose::as_text(bytes).map(Arc::from));
    }

    pub fn bytes(&self) -> usize {
        self.all.values().flat_map(|(text, _)| text).map(|text| text.len()).sum()
    }

    /// Keeps the texts that were used last.
    pub fn shrink_to(&mut self, mut bytes: usize) {
        let mut all = Vec::from_iter(std::mem::take(&mut self.all));
        all.sort_by_key(|(_, (_, used))| std::cmp::Reverse(*used));
        self.all.extend(all.into_iter().take_while(|entry| {
            let size = size_of_val(entry) + entry.1.0.as_ref().map_or(0, |text| text.len());
            bytes.checked_sub(size).map(|left| bytes = left).is_some()
        }));
    }

    fn put(&mut self, of: TextOf, text: Option<Arc<str>>) {
        self.uses += 1;
        self.all.insert(of, (text, self.uses));
    }

    fn get(&mut self, of: &TextOf) -> Option<Option<Arc<str>>> {
        self.uses += 1;
        let (text, used) = self.all.get_mut(of)?;
        *used = self.uses;
        Some(text.clone())
    }
}

/// Several live versions made into one.
#[derive(Clone, Debug)]
pub struct Merged {
    /// The versions that it supersedes, starting with any whose chunks it can reuse.
    pub base: Vec<VersionRef>,
    pub path: DocPath,
    pub attributes: Attributes,
    pub content: Content,
}

/// The bytes of a merged version.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Content {
    /// Those of one version.
    Of(Box<Revision>),
    Text(Arc<str>),
}

/// Versions whose content has to be in [`Texts`] before the merge can go on.
#[derive(Debug)]
pub struct Unread(pub Vec<Revision>);

/// The live versions, if they differ and `device` is one of those who should merge them: it wrote
/// something that a side lacks, or is still at work. So a conflict costs the same in a space of any
/// size. `now` is the device's own time.
pub fn contenders(history: &[Revision], device: DeviceId, now: u64) -> Option<Vec<&Revision>> {
    let mut live: Vec<_> = history.iter().filter(|one| one.live && one.file.is_some()).collect();
    live.sort_by_key(|one| one.version);
    let differ = live.iter().any(|one| shape(one) != shape(live[0]));
    let own = || history.iter().enumerate().filter(|(_, one)| one.author == device);
    let is_at_work = own().any(|(at, one)| {
        one.live || at < RECENT_VERSIONS && one.time.abs_diff(now) < RECENT_SECONDS
    });
    let is_left_out = || {
        let line = lineage(history, &live);
        let newest = own().map(|(_, one)| one.version.id).find(|id| line.contains(id));
        newest.is_some_and(|id| live.iter().any(|one| !lineage(history, &[one]).contains(&id)))
    };
    (differ && live.len() <= LIVE_VERSIONS_MAX && (is_at_work || is_left_out())).then_some(live)
}

/// Whether a version has just arrived ahead of its parent. What that supersedes then looks live.
pub fn has_gap(history: &[Revision], now: u64) -> bool {
    let kept: HashSet<_> = history.iter().map(|one| one.version.id).collect();
    let mut new = history.iter().filter(|one| one.seen_at.abs_diff(now) < GAP_SECONDS);
    new.any(|one| one.parents.iter().any(|parent| !kept.contains(parent)))
}

/// The merge of its [`contenders`] that `device` should publish, if there is a clean one.
pub fn merge<'a>(
    history: &'a [Revision],
    live: &[&'a Revision],
    device: DeviceId,
    texts: &mut Texts,
) -> Result<Option<Merged>, Unread> {
    let is_author = live.iter().any(|one| one.author == device);
    let mut merger = Merger { history, live, texts };
    let mut groups: Vec<Group> = Vec::new();
    'versions: for version in live.iter().copied() {
        for group in &mut groups {
            if let Some(merged) = merger.add(group, version)? {
                *group = merged;
                continue 'versions;
            }
        }
        groups.extend(version.path.as_ref().zip(version.file).map(|(path, file)| Group {
            parents: vec![version],
            path,
            attributes: file.attributes,
            content: Content::Of(version.clone().into()),
        }));
    }
    Ok(groups
        .into_iter()
        .find(|Group { parents, .. }| {
            (!is_author || parents.iter().any(|one| one.author == device))
                && parents.iter().any(|one| shape(one) != shape(parents[0]))
        })
        .map(Merged::from))
}

/// Live versions that have merged so far.
struct Group<'a> {
    parents: Vec<&'a Revision>,
    path: &'a DocPath,
    attributes: Attributes,
    content: Content,
}

impl From<Group<'_>> for Merged {
    fn from(Group { mut parents, path, attributes, content }: Group) -> Self {
        parents.sort_by_key(|one| !matches!(&content, Content::Of(of) if **of == **one));
        let base = parents.into_iter().map(|one| one.version).collect();
        Self { base, path: path.clone(), attributes, content }
    }
}

struct Merger<'a, 't> {
    history: &'a [Revision],
    live: &'t [&'a Revision],
    texts: &'t mut Texts,
}

impl<'a> Merger<'a, '_> {
    fn add(&mut self, ours: &Group<'a>, next: &'a Revision) -> Result<Option<Group<'a>>, Unread> {
        let fork = Fork::of(self.history, &ours.parents, &[next]);
        let (Some((next_path, theirs)), false) = (parts(next), fork.bases.is_empty()) else {
            return Ok(None);
        };
        if ours.path != next_path && fork.is_apart() {
            return Ok(None);
        }
        let path = if fork.ours.is_renamed() { ours.path } else { next_path };
        let our_hash = match &ours.content {
            Content::Of(version) => version.file.map(|file| file.hash),
            Content::Text(_) => None,
        };
        let later = std::cmp::max_by_key(ours.attributes, theirs.attributes, |it| it.modified_ns);
        let edited = (fork.ours.content, fork.theirs.content);
        let (content, dated) = if our_hash == Some(theirs.hash) {
            (ours.content.clone(), later)
        } else if edited == (true, false) {
            (ours.content.clone(), ours.attributes)
        } else if edited == (false, true) {
            (Content::Of(next.clone().into()), theirs.attributes)
        } else if ours.path != next_path || !prose::has_prose_name(path) {
            return Ok(None);
        } else {
            let Some(text) = self.merge_lines(&fork.bases, &ours.content, next)? else {
                return Ok(None);
            };
            (Content::Text(text), later)
        };
        let (our_mode, their_mode) = (ours.attributes.mode, theirs.attributes.mode);
        let mode = match (fork.ours.mode, fork.theirs.mode) {
            (true, false) => our_mode,
            (false, true) => their_mode,
            _ => our_mode & their_mode,
        };
        let parents = [&ours.parents[..], &[next]].concat();
        Ok(Some(Group { parents, path, attributes: Attributes { mode, ..dated }, content }))
    }

    fn merge_lines(
        &mut self,
        bases: &[&'a Revision],
        ours: &Content,
        theirs: &'a Revision,
    ) -> Result<Option<Arc<str>>, Unread> {
        self.require(&[self.live, bases].concat())?;
        let ours = match ours {
            Content::Of(version) => self.text(version),
            Content::Text(text) => Some(text.clone()),
        };
        let (Some(ours), Some(theirs)) = (ours, self.text(theirs)) else { return Ok(None) };
        let base = self.text_of_all(bases, CROSSINGS_MAX)?;
        Ok(base.and_then(|base| prose::merge(&base, &ours, &theirs)).map(Arc::from))
    }

    /// What these versions would merge to.
    fn text_of_all(
        &mut self,
        versions: &[&'a Revision],
        crossings: usize,
    ) -> Result<Option<Arc<str>>, Unread> {
        let key = TextOf::Merge(versions.iter().map(|one| one.version.id).collect());
        if let Some(known) = self.texts.get(&key) {
            return Ok(known);
        }
        let Some((last, rest)) = versions.split_last().filter(|_| crossings > 0) else {
            return Ok(None);
        };
        self.require(versions)?;
        if are_alike(versions) {
            return Ok(self.text(last));
        }
        let bases = Fork::of(self.history, rest, &[last]).bases;
        let Some(ours) = self.text_of_all(rest, crossings)? else { return Ok(None) };
        let base = self.text_of_all(&bases, crossings - 1)?.zip(self.text(last));
        let merged = base.and_then(|(base, theirs)| prose::merge(&base, &ours, &theirs));
        let merged = merged.map(Arc::from);
        self.texts.put(key, merged.clone());
        Ok(merged)
    }

    /// Asks for those of these contents that are small enough and have not been read.
    fn require(&mut self, versions: &[&Revision]) -> Result<(), Unread> {
        let mut asked = HashSet::new();
        let mut is_unread = |file: FileInfo| {
            file.size <= MERGE_BYTES_MAX
                && self.texts.get(&TextOf::Content(file.hash)).is_none()
                && asked.insert(file.hash)
        };
        let unread = versions.iter().filter(|one| one.file.is_some_and(&mut is_unread));
        let unread: Vec<_> = unread.map(|one| Revision::clone(one)).collect();
        if unread.is_empty() { Ok(()) } else { Err(Unread(unread)) }
    }

    fn text(&mut self, version: &Revision) -> Option<Arc<str>> {
        self.texts.get(&TextOf::Content(version.file?.hash)).flatten()
    }
}

fn are_alike(versions: &[&Revision]) -> bool {
    let hash = |one: &Revision| one.file.map(|file| file.hash);
    versions.iter().all(|one| hash(one) == hash(versions[0]))
}

fn parts(version: &Revision) -> Option<(&DocPath, FileInfo)> {
    version.path.as_ref().zip(version.file)
}
