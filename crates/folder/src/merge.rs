//! Three-way merges of one document's concurrent versions. Nothing here does I/O.
//!
//! The path, the permissions and the content merge separately. The result depends only on the
//! versions, so authors who merge at the same time write twins, which the space shows as one file.

use std::collections::{BTreeMap, BTreeSet};

use cranny_engine::{FileInfo, Revision, VersionRef};
use cranny_format::{DeviceId, DocPath, Hash, VersionId, document::Attributes};

use crate::{limits::MERGE_BYTES_MAX, past::lineage::ancestors};

/// The most live versions that are merged. The work grows with the square.
const LIVE_VERSIONS_MAX: usize = 32;

/// The contents read so far. `None` is one that is not text.
pub type Texts = BTreeMap<Hash, Option<String>>;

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
    Text(String),
}

/// A version whose content has to be in [`Texts`] before the merge can go on.
#[derive(Debug)]
pub struct Unread(pub Box<Revision>);

/// The live versions, if they differ and `device` wrote one of them. Only their authors merge, so a
/// conflict costs the same in a space of any size.
pub fn contenders(history: &[Revision], device: DeviceId) -> Option<Vec<&Revision>> {
    let mut live: Vec<_> = history.iter().filter(|one| one.live && one.file.is_some()).collect();
    live.sort_by_key(|one| one.version);
    let differ = live.iter().any(|one| outcome(one) != outcome(live[0]));
    let mine = live.iter().any(|one| one.author == device);
    (differ && mine && live.len() <= LIVE_VERSIONS_MAX).then_some(live)
}

/// The merge that `device` should publish, if there is a clean one.
pub fn merge(
    history: &[Revision],
    device: DeviceId,
    texts: &Texts,
) -> Result<Option<Merged>, Unread> {
    let Some(live) = contenders(history, device) else { return Ok(None) };
    let own = live.iter().copied().find(|one| one.author == device);
    let merger = Merger { history, texts, own };
    let mut groups: Vec<Group> = Vec::new();
    'versions: for version in live {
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
            parents.iter().any(|one| one.author == device)
                && parents.iter().any(|one| outcome(one) != outcome(parents[0]))
        })
        .map(Merged::from))
}

/// The live version by `device` that a concurrent deletion left standing, if that is news: the
/// deletion has just `arrived`, or the version is the first since.
pub fn survivor<'a>(
    history: &'a [Revision],
    device: DeviceId,
    arrived: &[VersionId],
) -> Option<&'a Revision> {
    let live = history.iter().filter(|one| one.live);
    let deletions = live.clone().filter(|one| one.path.is_none() && one.author != device);
    live.filter(|one| one.author == device && one.file.is_some()).find(|kept| {
        deletions.clone().any(|deletion| {
            let mut deleted = deletion.parents.iter();
            if arrived.contains(&deletion.version.id) {
                let line = lineage(history, &[kept]);
                deleted.any(|parent| line.contains(parent))
            } else {
                deleted.any(|parent| kept.parents.contains(parent))
            }
        })
    })
}

/// The bytes as text, if merging them line by line is safe.
pub fn as_text(bytes: Vec<u8>) -> Option<String> {
    String::from_utf8(bytes).ok().filter(|text| !text.contains('\0'))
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
    texts: &'t Texts,
    /// This device's version. It is read first, being local: if it is not text, nothing is fetched.
    own: Option<&'a Revision>,
}

impl<'a> Merger<'a, '_> {
    fn add(&self, ours: &Group<'a>, next: &'a Revision) -> Result<Option<Group<'a>>, Unread> {
        let Some(base) = self.common_ancestor(&ours.parents, next) else { return Ok(None) };
        let (Some((base_path, was)), Some((next_path, theirs))) = (parts(base), parts(next)) else {
            return Ok(None);
        };
        let Some(path) = pick(base_path, ours.path, next_path) else { return Ok(None) };
        let our_hash = match &ours.content {
            Content::Of(version) => version.file.map(|file| file.hash),
            Content::Text(_) => None,
        };
        let (our_time, their_time) = (ours.attributes.modified_ns, theirs.attributes.modified_ns);
        let (content, modified_ns) = if our_hash == Some(theirs.hash) {
            (ours.content.clone(), our_time.max(their_time))
        } else if theirs.hash == was.hash {
            (ours.content.clone(), our_time)
        } else if our_hash == Some(was.hash) {
            (Content::Of(next.clone().into()), their_time)
        } else if ours.path != next_path || path.as_str().split('/').any(|part| part == ".git") {
            // A side that was both edited and renamed is a conflict copy that the user chose to
            // keep. Git's own files are not prose, and a clean merge could still break them.
            return Ok(None);
        } else {
            let Some(text) = self.merge_lines(base, &ours.content, next)? else { return Ok(None) };
            (Content::Text(text), our_time.max(their_time))
        };
        let (our_mode, their_mode) = (ours.attributes.mode, theirs.attributes.mode);
        let mode = pick(was.attributes.mode, our_mode, their_mode).unwrap_or(our_mode & their_mode);
        let parents = [&ours.parents[..], &[next]].concat();
        Ok(Some(Group { parents, path, attributes: Attributes { modified_ns, mode }, content }))
    }

    fn merge_lines(
        &self,
        base: &'a Revision,
        ours: &Content,
        theirs: &'a Revision,
    ) -> Result<Option<String>, Unread> {
        if self.own.map(|own| self.text(own)).transpose()?.flatten().is_none() {
            return Ok(None);
        }
        let ours = match ours {
            Content::Of(version) => self.text(version)?,
            Content::Text(text) => Some(text.as_str()),
        };
        let (Some(ours), Some(theirs)) = (ours, self.text(theirs)?) else { return Ok(None) };
        Ok(self.text(base)?.and_then(|base| diffy::merge(base, ours, theirs).ok()))
    }

    fn text(&self, version: &Revision) -> Result<Option<&str>, Unread> {
        match version.file.filter(|file| file.size <= MERGE_BYTES_MAX) {
            Some(file) => self
                .texts
                .get(&file.hash)
                .map(Option::as_deref)
                .ok_or_else(|| Unread(version.clone().into())),
            None => Ok(None),
        }
    }

    /// The newest version that both sides grew from. Two versions that made the same of the same
    /// parents count as one, as when two authors merged at once and one of them edited on.
    fn common_ancestor(&self, ours: &[&Revision], theirs: &Revision) -> Option<&'a Revision> {
        let likeness = |one: &'a Revision| (BTreeSet::from_iter(&one.parents), outcome(one));
        let line = |from: &[&Revision]| {
            let ids = lineage(self.history, from);
            self.history.iter().filter(move |one| ids.contains(&one.version.id))
        };
        let theirs: BTreeSet<_> = line(&[theirs]).map(likeness).collect();
        line(ours).find(|one| theirs.contains(&likeness(one)))
    }
}

/// These versions and all that they supersede.
fn lineage(history: &[Revision], from: &[&Revision]) -> BTreeSet<VersionId> {
    let mut ids = ancestors(history, from.iter().copied());
    ids.extend(from.iter().map(|one| one.version.id));
    ids
}

/// The side that changed, unless both did and differ.
fn pick<T: PartialEq>(base: T, ours: T, theirs: T) -> Option<T> {
    if ours == base { Some(theirs) } else { (theirs == base || theirs == ours).then_some(ours) }
}

fn parts(version: &Revision) -> Option<(&DocPath, FileInfo)> {
    version.path.as_ref().zip(version.file)
}

fn outcome(version: &Revision) -> Option<(&DocPath, Hash)> {
    parts(version).map(|(path, file)| (path, file.hash))
}
