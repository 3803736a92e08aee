//! What each device says that it keeps on its disk, so that its loss can be assessed.
//!
//! The statements only accumulate, so a thief cannot take one back. Each is saved before the
//! first byte that it covers is fetched, so a device that is lost a moment later has left its word.

use cranny_format::{DeviceId, DocId, DocPath, Format, Hash, encode, manifest::Fact};

use crate::{
    Batch, Error, Fetch, Result, Space,
    state::{Update, catalogue::BEGINNINGS, store_notes::Note},
    tables::{self, Key, Table},
    upgrade::NOTE_PREFIX,
};

/// The most paths stated in one manifest, which keeps an ordinary save small.
pub(crate) const STATED_PATHS_MAX: usize = 1000;

const STATED_MEANWHILE: Error = Error::Waiting("another manifest has stated it");

impl Space {
    /// Notes that this device keeps copies of these files or folders. `None` is the whole space.
    pub fn note_holding(&self, paths: impl IntoIterator<Item = Option<DocPath>>) -> Result<()> {
        let mut batch = Batch::new();
        for path in paths {
            let known =
                self.covers(&path, |it| stated(self.me, it))? || self.covers(&path, unstated)?;
            if !known {
                batch.insert(unstated(&path).0, Some(encode(&path)));
            }
        }
        if batch.is_empty() { Ok(()) } else { Ok(self.db.write(batch, false)?) }
    }

    /// [`Self::fetch`] for files that are to stay on this device's disk. The space is told first.
    #[boxed]
    pub async fn fetch_to_keep(&self, fetches: Vec<Fetch>) -> Vec<Result<()>> {
        match self.declare(&fetches).await {
            Ok(()) => self.fetch(fetches).await,
            Err(error) => vec![Err(error); fetches.len()],
        }
    }

    /// Returns once a saved statement covers the whole space.
    #[boxed]
    pub async fn declare_all(&self) -> Result<()> {
        self.note_holding([None])?;
        self.save_holdings().await
    }

    /// Returns once a saved statement covers a file or a folder. That usually takes no request.
    #[boxed]
    pub async fn declare_path(&self, path: Option<DocPath>) -> Result<()> {
        if self.is_declared(&path)? {
            return Ok(());
        }
        self.note_holding([path])?;
        self.save_holdings().await
    }

    fn is_declared(&self, path: &Option<DocPath>) -> Result<bool> {
        let is_saved = |it: &Option<DocPath>| {
            Ok::<_, Error>(self.has(stated(self.me, it))? && self.is_confirmed(it)?)
        };
        lineage(path).try_fold(false, |found, it| Ok(found || is_saved(&it)?))
    }

    /// Returns once saved statements cover these files. That usually takes no request.
    async fn declare(&self, fetches: &[Fetch]) -> Result<()> {
        self.reach.check_running()?;
        if self.is_declared(&None)? {
            return Ok(());
        }
        let mut undeclared = Vec::new();
        for fetch in fetches {
            let path = self.revision(fetch.version)?.and_then(|revision| revision.path);
            if path.is_some() && !self.is_declared(&path)? {
                undeclared.push(path);
            }
        }
        if undeclared.is_empty() {
            return Ok(());
        }
        self.note_holding(undeclared)?;
        self.save_holdings().await
    }

    /// Has this device's next manifest carry a note, unless an earlier one has. It waits among the
    /// holdings, since the format of that manifest is not known yet.
    pub(crate) fn note_of_store(&self, note: Note) -> Result<()> {
        let path = Some(note.path());
        if self.has(unstated(&path))? || self.with(|state| state.store_notes.has(self.me, note)) {
            return Ok(());
        }
        Ok(self.db.write([(unstated(&path).0, Some(encode(&path)))].into(), true)?)
    }

    /// Whether a note waits for this device's next manifest.
    pub(crate) fn is_unstated(&self, note: Note) -> Result<bool> {
        self.has(unstated(&Some(note.path())))
    }

    pub(crate) fn has_unstated_notes(&self) -> Result<bool> {
        tables::any(&*self.db, &Table::UnstatedHolding.key(NOTE_PREFIX))
    }

    /// Returns once this device's notes are saved. That usually takes no request.
    #[boxed]
    pub(crate) async fn save_notes(&self) -> Result<()> {
        let is_unsaved = self.has_unstated_notes()?
            || tables::any(&*self.db, &Table::UnconfirmedHolding.key(NOTE_PREFIX))?;
        if is_unsaved { self.save_holdings().await } else { Ok(()) }
    }

    async fn save_holdings(&self) -> Result<()> {
        while self.has_unstated_holdings()? {
            // Every manifest with a fact takes the noted paths along, so another may have by now.
            let draft = |_: &_| match self.has_unstated_holdings()? {
                true => Ok(vec![Fact::Holds(Vec::new())].into()),
                false => Err(STATED_MEANWHILE),
            };
            match self.publish_with(draft, |_, _| Ok(())).await {
                Err(error) if error != STATED_MEANWHILE => return Err(error),
                _ => {}
            }
        }
        let rows = tables::rows(&self.db, Table::UnconfirmedHolding.key(()));
        let confirmed = rows.map(|row| Ok((row?.0, None))).collect::<Result<Batch>>()?;
        self.flush().await?;
        Ok(self.db.write(confirmed, false)?)
    }

    /// Whether the manifest that stated a path is saved, whatever is queued behind it. The rows of
    /// earlier releases do not say which that was.
    fn is_confirmed(&self, path: &Option<DocPath>) -> Result<bool> {
        let Some(row) = self.db.get(&unconfirmed(path).0)? else { return Ok(true) };
        Ok(tables::parse::<u64>(&row).is_ok_and(|it| it <= self.with(|state| state.chains.saved)))
    }

    /// Whether a path, or a folder above it, has a row.
    fn covers(
        &self,
        path: &Option<DocPath>,
        key: impl Fn(&Option<DocPath>) -> Key,
    ) -> Result<bool> {
        lineage(path).try_fold(false, |found, it| Ok(found || self.has(key(&it))?))
    }

    fn has(&self, key: Key) -> Result<bool> {
        Ok(self.db.get(&key.0)?.is_some())
    }

    /// Every file or folder that a device has said it keeps or once kept. `None` is the whole space.
    pub fn held_by(&self, device: DeviceId) -> Result<Vec<Option<DocPath>>> {
        let all = tables::values(&self.db, Table::Holding.key(device));
        all.filter(|path| !path.as_ref().is_ok_and(|path| Note::at(path).is_some())).collect()
    }

    /// Whether a version of a document that has been dropped here lay at or below one of these paths.
    pub fn once_lay_in(&self, doc: DocId, places: &[Option<DocPath>]) -> Result<bool> {
        for row in tables::values::<Vec<Hash>>(&self.db, Table::FormerPlace.key(doc)) {
            let former = row?;
            if places.iter().any(|place| former.contains(&disguise(place))) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The author and sequence of each first version of a document that has been dropped here.
    pub fn dropped_beginnings(&self, doc: DocId) -> Result<Vec<(DeviceId, u64)>> {
        tables::values(&self.db, Table::Precautions.key((BEGINNINGS, doc))).collect()
    }

    /// States what this device has noted, with no wait for its next manifest.
    #[boxed]
    pub async fn publish_holdings(&self) -> Result<()> {
        let is_due = self.has_unstated_holdings()? || self.with(|state| state.owes_first_word());
        if is_due { self.publish_view().await } else { Ok(()) }
    }

    /// Whether this device has noted something that it has not stated yet.
    pub(crate) fn has_unstated_holdings(&self) -> Result<bool> {
        tables::any(&*self.db, &Table::UnstatedHolding.key(()))
    }

    /// Takes the statements for the manifest of this `sequence`, if there are any to make.
    pub(crate) fn state_holdings(
        &self,
        update: &mut Update,
        sequence: u64,
        format: Format,
    ) -> Result<Vec<Fact>> {
        let noted = tables::values(&self.db, Table::UnstatedHolding.key(()));
        let paths: Vec<_> = noted.take(STATED_PATHS_MAX).collect::<Result<_>>()?;
        let (mut held, mut facts) = (Vec::new(), Vec::new());
        for path in paths {
            update.tx.remove(unstated(&path));
            update.tx.put(unconfirmed(&path), &sequence);
            match Note::at(&path).filter(|_| format >= Format::Three) {
                Some(note) => facts.push(Fact::remark(&note)),
                None => held.push(path),
            }
        }
        facts.extend((!held.is_empty()).then_some(Fact::Holds(held)));
        Ok(facts)
    }
}

/// Records one device's statement.
pub(crate) fn apply(update: &mut Update, device: DeviceId, paths: &[Option<DocPath>]) {
    paths.iter().for_each(|path| update.tx.put(stated(device, path), path));
}

/// Remembers where a version lay as it is dropped. A device that followed that place may still have it.
pub(crate) fn note_former_place(update: &mut Update, doc: DocId, path: &DocPath) {
    let path = Some(path.clone());
    let places = Vec::from_iter(lineage(&path).map(|place| disguise(&place)));
    update.tx.put(Table::FormerPlace.key((doc, disguise(&path))), &places);
}

/// Titles go with their history, so only a hash is kept.
fn disguise(place: &Option<DocPath>) -> Hash {
    Hash::of(&encode(place))
}

fn stated(device: DeviceId, path: &Option<DocPath>) -> Key {
    Table::Holding.key((device, path.as_ref().map_or("", DocPath::as_str)))
}

fn unstated(path: &Option<DocPath>) -> Key {
    Table::UnstatedHolding.key(path.as_ref().map_or("", DocPath::as_str))
}

fn unconfirmed(path: &Option<DocPath>) -> Key {
    Table::UnconfirmedHolding.key(path.as_ref().map_or("", DocPath::as_str))
}

/// The whole space, a path, and each folder above it.
fn lineage(path: &Option<DocPath>) -> impl Iterator<Item = Option<DocPath>> {
    [None].into_iter().chain(std::iter::successors(path.clone(), DocPath::parent).map(Some))
}
