//! Conflicts, as the catalogue shows them.

use std::collections::BTreeSet;

use cranny_engine::{Entry, Event, Result, Space, databases::database_of};
use cranny_format::DocPath;
use parking_lot::Mutex;
use tokio::sync::mpsc::UnboundedReceiver;

use crate::{Conflict, ConflictKind, survivors::has_survived, workers::offload};

/// A search lets other work in after so many entries.
const ENTRIES_AT_ONCE: usize = 2_000;

/// The conflicts of the versions that want one path.
pub fn conflicts_at(space: &Space, path: &DocPath) -> Result<Vec<Conflict>> {
    let mut conflicts = Vec::new();
    for entry in space.entries_at(path)? {
        let kind = match &entry.conflict_of {
            Some(original) if original == path => ConflictKind::CopyOf(path.clone()),
            None if has_met_deletion(space, &entry)? => ConflictKind::DeletedElsewhere,
            _ => continue,
        };
        conflicts.push(Conflict { path: entry.path, kind });
    }
    Ok(conflicts)
}

/// Whether this device's change has kept a file that a colleague deleted. A log goes by its database.
fn has_met_deletion(space: &Space, entry: &Entry) -> Result<bool> {
    let (me, version) = (space.device(), entry.version);
    Ok(entry.author == me
        && has_survived(&space.history(version.doc)?, me, version)
        && (database_of(&entry.path).is_none() || space.partners(version)?.is_empty()))
}

/// All the conflicts of a space. It reads the whole catalogue once, and then follows the news.
#[derive(Default)]
pub struct Conflicts {
    known: Mutex<Option<Known>>,
    searching: tokio::sync::Mutex<()>,
}

struct Known {
    paths: BTreeSet<DocPath>,
    news: UnboundedReceiver<Event>,
}

impl Conflicts {
    /// Reads the catalogue, unless that has been done.
    pub async fn search(&self, space: &Space) -> crate::Result<()> {
        let _turn = self.searching.lock().await;
        if self.known.lock().is_some() {
            return Ok(());
        }
        let mut known = Known { news: space.subscribe(), paths: BTreeSet::new() };
        let mut rest = space.entries(None).peekable();
        while rest.peek().is_some() {
            let reader = space.clone();
            let read = move || {
                for entry in rest.by_ref().take(ENTRIES_AT_ONCE) {
                    let entry = entry?;
                    if entry.conflict_of.is_some() || has_met_deletion(&reader, &entry)? {
                        known.paths.insert(entry.conflict_of.unwrap_or(entry.path));
                    }
                }
                Ok((known, rest))
            };
            (known, rest) = offload(&*space.runtime(), read).await?;
        }
        *self.known.lock() = Some(known);
        Ok(())
    }

    /// Those that there are now, or `None` before the search.
    pub fn list(&self, space: &Space) -> Result<Option<Vec<Conflict>>> {
        let mut known = self.known.lock();
        let Some(Known { paths, news }) = &mut *known else { return Ok(None) };
        while let Ok(event) = news.try_recv() {
            let Event::Accepted { paths: stirred, versions, .. } = event else { continue };
            paths.extend(stirred.iter().cloned());
            // A deletion that leaves its file standing changes no path.
            for version in versions.iter() {
                if space.revision(*version)?.is_some_and(|it| it.path.is_none()) {
                    let live = space.history(version.doc)?.into_iter().filter(|it| it.live);
                    paths.extend(live.filter_map(|it| it.path));
                }
            }
        }
        let (mut left, mut conflicts) = (BTreeSet::new(), Vec::new());
        for path in paths.iter() {
            let found = conflicts_at(space, path)?;
            left.extend((!found.is_empty()).then(|| path.clone()));
            conflicts.extend(found);
        }
        *paths = left;
        Ok(Some(conflicts))
    }
}
