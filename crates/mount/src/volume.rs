//! The parts of one space's mount. They work whether or not it is attached to a directory.

use std::{
    collections::BTreeSet, fs::File, io::Read, ops::Range, path::PathBuf, sync::Arc, time::Duration,
};

use bytes::Bytes;
use cranny_engine::{Event, Runtime, Space, VersionRef};
use cranny_folder::{Folder, IGNORE_FILE, holds_rules, vetting};
use cranny_format::{DocPath, document::BlobId, manifest::Vector};
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::{
    OpenDb, Pinned, Places,
    conflicts::Contested,
    error::{Result, errno},
    reading::{Cache, Reader, Stored, covers},
    rows::{Row, Settings},
    spool::{
        Spool,
        records::{Key, Pages},
    },
    tasks::offload,
    tree::{Ino, Lane, Receipt, Tree},
};

const COPY_STEP_BYTES: u64 = 1 << 20;

/// A file that was closed and not synced survives a power cut after this long.
const TIDY_EVERY: Duration = Duration::from_secs(1);

/// Pins are brought up to date no more often than this, and take no more than a tenth of the time.
const PIN_PAUSE: Duration = Duration::from_secs(2);

const RULING_PAUSE: Duration = Duration::from_secs(2);

pub struct Volume {
    pub space: Space,
    pub runtime: Arc<dyn Runtime>,
    pub folder: Folder,
    pub home: PathBuf,
    pub reader: Arc<Reader>,
    pub spool: Arc<Spool>,
    pub tree: Mutex<Tree>,
    pub lanes: [Arc<tokio::sync::Mutex<()>>; 2],
    /// Held by the lane that looks through an earlier run's drafts.
    pub inheriting: Mutex<()>,
    pub settings: Mutex<Settings>,
    pub troubles: Mutex<Troubles>,
    pub contested: Mutex<Contested>,
    /// What the pins came to when they were last looked at.
    pinned: Mutex<Pinned>,
    pinning: Mutex<()>,
    pub pins_changed: Notify,
}

/// Why the work in the background last failed.
#[derive(Default)]
pub struct Troubles {
    pub saving: [Option<String>; 2],
    pub attaching: Option<String>,
    pub keeping: Option<String>,
}

/// Where a range of a file is to be had.
pub enum Found {
    Bytes(Bytes),
    /// In a saved version, under these pages.
    In(Arc<Stored>, Pages),
}

impl Volume {
    pub fn open(
        folder: Folder,
        places: &Places,
        open_db: OpenDb,
        settings: Settings,
    ) -> Result<Self> {
        let (space, runtime) = (folder.space().clone(), folder.space().runtime());
        let cache = Cache::open(places.cache(), settings.cache_key.clone(), runtime.clone())?;
        let (key, kit) = (&settings.spool_key, space.kit_key());
        let (spool, found) = Spool::open(places.spool(key), (key, &kit), open_db, runtime.clone())?;
        let spool = Arc::new(spool);
        // Releases up to 0.3.0 kept none.
        if Row::Outset.get::<Vector>(&space)?.is_none() {
            Row::Outset.set(&space, &Vector::from([(space.device(), space.last_written())]))?;
        }
        let outset = Row::Outset.get(&space)?.unwrap_or_default();
        let (reader, home) = (Reader::new(space.clone(), cache), places.home().into());
        let mut tree = Tree::new(&folder, spool.clone(), reader.clone(), outset);
        tree.restore(found)?;
        for lane in Lane::ALL {
            let receipts: Vec<Receipt> = Row::Receipts(lane).get(&space)?.unwrap_or_default();
            receipts.iter().for_each(|receipt| tree.hold_for(lane, &receipt.claim));
        }
        let (lanes, inheriting, troubles, pinned, pinning, pins_changed) = Default::default();
        let (tree, settings) = (tree.into(), settings.into());
        Ok(Self {
            space,
            runtime,
            folder,
            home,
            reader,
            spool,
            tree,
            lanes,
            inheriting,
            settings,
            troubles,
            contested: Mutex::default(),
            pinned,
            pinning,
            pins_changed,
        })
    }

    pub async fn offload<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&Self) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let volume = self.clone();
        offload(&self.runtime, move || work(&volume)).await
    }

    pub fn configure(&self, change: impl FnOnce(&mut Settings)) -> Result<()> {
        let mut settings = self.settings.lock();
        let mut changed = settings.clone();
        change(&mut changed);
        Row::Settings.set(&self.space, &changed)?;
        *settings = changed;
        Ok(())
    }

    /// Begins a read of a file. It never waits for a store.
    pub fn find(&self, ino: Ino, range: &Range<u64>) -> Result<Found> {
        let tree = self.tree.lock();
        let file = tree.node(ino)?.file.as_ref().ok_or_else(|| errno(libc::EISDIR))?;
        let (part, stored) =
            (file.body.as_ref().map(|it| it.snapshot(range.clone())), file.stored.clone());
        let pages = file.extras.pages.range(..range.end).rev();
        let pages = pages.take_while(|(at, page)| **at + page.len() as u64 > range.start);
        let pages = pages.map(|(at, page)| (*at, page.clone())).collect();
        drop(tree);
        if let Some(part) = part {
            let mut bytes = vec![0; range.end.min(part.size).saturating_sub(range.start) as usize];
            return part.read_at(range.start, &mut bytes).map(|()| Found::Bytes(bytes.into()));
        }
        let stored = stored.expect("a file with no body is stored");
        self.read_ahead(&stored, range).map(|()| Found::In(stored, pages))
    }

    /// Finishes that read, fetching what it must.
    pub async fn read(self: Arc<Self>, found: Found, range: Range<u64>) -> Result<Vec<Bytes>> {
        let (stored, pages) = match found {
            Found::Bytes(bytes) => return Ok(vec![bytes]),
            Found::In(stored, pages) => (stored, pages),
        };
        let parts = self.reader.clone().read(stored, range.clone()).await?;
        if pages.is_empty() {
            return Ok(parts);
        }
        let mut bytes = parts.concat();
        for (at, page) in pages {
            let old = bytes.iter_mut().skip(at.saturating_sub(range.start) as usize);
            let new = page.into_iter().skip(range.start.saturating_sub(at) as usize);
            old.zip(new).for_each(|(old, new)| *old = new);
        }
        Ok(vec![bytes.into()])
    }

    fn read_ahead(&self, stored: &Stored, read: &Range<u64>) -> Result<()> {
        let pinned = self.pinned.lock().bytes;
        let room = self.settings.lock().cache_bytes.saturating_sub(pinned);
        self.reader.read_ahead(stored, read, room)
    }

    /// The version at a file's path, if an earlier one would stand in for it in an outage.
    pub fn unfetched_pin(&self, ino: Ino) -> Result<Option<VersionRef>> {
        let tree = self.tree.lock();
        let node = tree.node(ino)?;
        let stored = node.file.as_ref().and_then(|file| file.stored.as_ref());
        let path = node.path.as_ref().filter(|_| !self.reader.pins.lock().is_empty());
        let Some((path, stored)) = path.zip(stored).filter(|it| !tree.has_draft(it.0)) else {
            return Ok(None);
        };
        let entry = self.space.entry(path)?;
        let entry = entry.filter(|it| it.version == stored.version || !self.reader.is_failing());
        entry.map_or(Ok(None), |entry| Ok(self.reader.stand_in(&entry)?.map(|_| entry.version)))
    }

    /// Gives a file a body, so that no unsaved change depends on what a compaction may free.
    pub async fn copy_into_spool(self: &Arc<Self>, ino: Ino) -> Result<()> {
        let copying =
            self.tree.lock().node(ino).ok().and_then(|it| Some(it.file.as_ref()?.copying.clone()));
        let _alone = copying.unwrap_or_default().lock_owned().await;
        let Some(stored) = self.tree.lock().take_body(ino)? else { return Ok(()) };
        let mut body = self.spool.new_body();
        for start in (0..stored.info.size).step_by(COPY_STEP_BYTES as usize) {
            let range = start..start + COPY_STEP_BYTES;
            self.read_ahead(&stored, &range)?;
            let parts = self.reader.clone().read(stored.clone(), range).await?;
            let write = move || {
                // A sparse file's holes take no room.
                if parts.iter().any(|part| part.iter().any(|byte| *byte != 0)) {
                    body.write(start, &parts.concat())?;
                }
                Ok(body)
            };
            body = offload(&self.runtime, write).await?;
        }
        body.resize(stored.info.size)?;
        self.offload(move |volume| volume.tree.lock().give_body(ino, &stored, body)).await
    }

    /// A file that Git may take for its settings, and that was not written here.
    pub fn foreign_settings(&self, ino: Ino) -> Result<Option<DocPath>> {
        let tree = self.tree.lock();
        let node = tree.node(ino)?;
        let saved = node.file.as_ref().and_then(|file| {
            file.stored.as_ref().map(|stored| stored.info.hash).or(file.extras.copy_of)
        });
        let path = node.path.as_ref().filter(|path| vetting::may_be_settings(path));
        let Some((path, hash)) = path.zip(saved) else { return Ok(None) };
        Ok(self.spool.get::<()>(&Key::OwnSettings(hash))?.is_none().then(|| path.clone()))
    }

    /// Fails if those could run a program, unless the user has fetched the same into the folder.
    pub async fn vet(self: &Arc<Self>, path: DocPath, ino: Ino) -> Result<()> {
        if self.tree.lock().stat(ino)?.size > Some(vetting::SETTINGS_BYTES_MAX) {
            return Err(errno(libc::EACCES));
        }
        let all = 0..vetting::SETTINGS_BYTES_MAX;
        let new = self.clone().read(self.find(ino, &all)?, all).await?.concat();
        let vetted = self.offload(move |Self { folder, .. }| {
            let mut accepted = Vec::new();
            if folder.holds(&path)?
                && let Ok(file) = File::open(folder.root().join(path.as_str()))
            {
                file.take(vetting::SETTINGS_BYTES_MAX).read_to_end(&mut accepted)?;
            }
            vetting::are_harmless(&path, &new, &accepted).then_some(()).ok_or(errno(libc::EACCES))
        });
        vetted.await
    }

    /// Fails if a rename would take files from under rules that lie in the renamed folder. Those cannot
    /// follow it, since that would put its new name on the disk.
    pub fn check_rules_stay(&self, from: (Ino, &str), to: (Ino, &str)) -> Result<()> {
        let ([top, target], mut moves) = self.tree.lock().ruled_moves(from, to)?;
        self.check_rules_are_copied(&top, &target)?;
        let has_rules = |it: DocPath| {
            let entries = self.folder.root().join(it.as_str()).read_dir().into_iter().flatten();
            entries.flatten().any(|entry| holds_rules(&entry.file_name().to_string_lossy()))
        };
        moves.retain(|[old, _]| {
            let above = std::iter::successors(old.parent(), DocPath::parent);
            above.take_while(|it| it.is_within(&top)).any(has_rules)
        });
        if moves.is_empty() {
            return Ok(());
        }
        let rules = self.folder.rules_for(moves.iter().flatten())?;
        let stays = |[old, new]: &[DocPath; 2]| {
            rules.allow(old.as_str(), false) || !rules.allow(new.as_str(), false)
        };
        moves.iter().all(stays).then_some(()).ok_or(errno(libc::EPERM))
    }

    /// The same for files that are yet to come: each rule file needs one in its new place.
    fn check_rules_are_copied(&self, old: &DocPath, new: &DocPath) -> Result<()> {
        if !self.folder.root().join(old.as_str()).is_dir() {
            return Ok(());
        }
        let (folder, probe) = (format!("{old}/"), DocPath::new(&format!("{old}/{IGNORE_FILE}"))?);
        let files = Vec::from_iter(self.folder.rules_for([&probe])?.files());
        let rests = files.iter().filter_map(|it| it.strip_prefix(&folder));
        let copies = rests.map(|rest| DocPath::new(&format!("{new}/{rest}")));
        let copies = copies.collect::<Result<Vec<_>, _>>()?;
        let rules = self.folder.rules_for(&copies)?;
        let is_covered = |copy: &DocPath| {
            self.folder.root().join(copy.as_str()).exists()
                || copy.parent().is_some_and(|it| !rules.allow(it.as_str(), true))
        };
        copies.iter().all(is_covered).then_some(()).ok_or(errno(libc::EPERM))
    }

    /// Has every write so far survive a power cut, also those to files that are still open.
    pub fn keep_all(&self) -> Result<()> {
        let flushed = self.tree.lock().flush_all();
        // Without these, a later save may be kept beside a version that it could have replaced.
        let _ = self.tree.lock().flush_sights();
        self.spool.commit().and(flushed)
    }

    /// Commits the spool, and gives back the room that it no longer needs.
    pub fn tidy(&self) -> Result<()> {
        self.tree.lock().note_written();
        let flushed = self.tree.lock().flush_sights();
        self.spool.commit().and(flushed)?;
        self.spool.trim()?;
        let tree = self.tree.lock();
        self.spool.mark_unsaved(tree.has_queued())
    }

    pub async fn keep_tidy(self: &Arc<Self>) -> cranny_engine::Error {
        loop {
            self.runtime.sleep(TIDY_EVERY).await;
            let tidied = self.offload(|volume| volume.tidy().map(|()| volume.spool.fill_reserve()));
            let trouble = |error| format!("the mount cannot write to its disk: {error}");
            let trouble = tidied.await.err().map(trouble);
            self.troubles.lock().keeping = trouble;
        }
    }

    /// Has the cache keep to its limit and its pins, and gives the pinned blobs.
    pub fn confine_cache(&self) -> Result<Vec<BlobId>> {
        let _alone = self.pinning.lock();
        let (pins, limit) = self.pins_and_limit();
        let (pinned, blobs) = self.reader.measure(&pins, limit)?;
        self.reader.cache().confine(limit, &blobs);
        *self.pinned.lock() = pinned;
        *self.reader.pins.lock() = pins;
        Ok(blobs)
    }

    pub fn pins_and_limit(&self) -> (BTreeSet<Option<DocPath>>, u64) {
        let settings = self.settings.lock();
        (settings.pins.clone(), settings.cache_bytes)
    }

    /// Finds the files whose ignore rule has been lifted.
    pub async fn keep_ruling(self: &Arc<Self>) -> cranny_engine::Error {
        loop {
            let began = self.runtime.now();
            // Rules that cannot be read also fail the next save of a new file, which says so.
            let _ = self.offload(|volume| volume.ask_rules(true)).await;
            self.runtime.sleep(RULING_PAUSE.max(20 * (self.runtime.now() - began))).await;
        }
    }

    pub async fn keep_pins(self: &Arc<Self>) -> cranny_engine::Error {
        loop {
            let began = self.runtime.now();
            let blobs = self.offload(Self::confine_cache).await;
            let pause = PIN_PAUSE.max(9 * (self.runtime.now() - began));
            let is_done = tokio::select! {
                biased;
                () = self.until_paused() => false,
                fetched = async { self.reader.pin_all(blobs?).await } => fetched.is_ok(),
            };
            self.runtime.sleep(if is_done { pause } else { 5 * pause }).await;
            if is_done {
                tokio::select! {
                    () = self.pins_changed.notified() => {}
                    () = self.until(|| self.reader.cache().lacks_pinned()) => {}
                }
            }
        }
    }

    pub async fn until_paused(&self) {
        self.until(|| self.folder.is_paused().is_ok_and(|it| it)).await
    }

    async fn until(&self, is_so: impl Fn() -> bool) {
        while !is_so() {
            self.runtime.sleep(TIDY_EVERY).await;
        }
    }

    pub async fn follow_news(self: &Arc<Self>) -> cranny_engine::Error {
        let mut events = self.space.subscribe();
        self.contested.lock().hears_news = true;
        while let Some(event) = events.recv().await {
            let Event::Accepted { paths, .. } = event else { continue };
            let heeded = self.offload(move |volume| {
                let (pins, _) = volume.pins_and_limit();
                for path in paths.iter() {
                    volume.tree.lock().heed(path);
                    if pins.iter().any(|pin| covers(pin, &Some(path.clone()))) {
                        volume.pins_changed.notify_one();
                    }
                }
                Ok(())
            });
            let _ = heeded.await;
        }
        // The space has stopped, and says why itself.
        std::future::pending().await
    }
}
