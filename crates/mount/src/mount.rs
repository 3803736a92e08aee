//! The handle to one space's mount.

use std::{
    collections::HashSet,
    path::{Path, PathBuf},
    sync::{Arc, Weak},
    time::Duration,
};

use cranny_engine::{Error, Result, Space};
use cranny_folder::{Answer, Answered, Folder, FolderStatus, Skipped, WaitReason};
use cranny_format::{DocId, DocPath, Hash, keys::Secret};
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::{
    OpenDb, Pinned, Places,
    attachment::{Attachment, check_fuse, clear_dead, prepare},
    reading::covers,
    rows::{Row, Settings},
    tasks::offload,
    tree::{Lane, Question, Queue, Reliance},
    volume::Volume,
};

/// The smallest cache. It has room for a few of the largest blobs.
pub const CACHE_BYTES_MIN: u64 = 50_000_000;

const CACHE_BYTES: u64 = 2_000_000_000;

/// It outlasts a long flight.
const OFFLINE_FOR: Duration = Duration::from_secs(24 * 3600);

const LOOK_EVERY: Duration = Duration::from_secs(1);

/// How long the stores have to renew a lease, once the mount has been without one for too long.
const LEASE_PATIENCE: Duration = Duration::from_secs(5);

/// A report names no more of the queued paths, or of their troubles.
const NAMED_MAX: usize = 100;

const DROPPED: &str = "the mount's disk has refused writes that programs took for done, so files that \
                       were open then may lack their last changes; check those";

/// One space's mount, which may never have been used. Clones refer to the same one.
#[derive(Clone)]
pub struct Mount(Arc<Shared>);

struct Shared {
    folder: Folder,
    places: Places,
    open_db: OpenDb,
    /// An error once closed.
    volume: Mutex<Result<Option<Arc<Volume>>>>,
    attachment: Mutex<Option<Attachment>>,
    first_use: Notify,
    withdrawal: Mutex<Weak<()>>,
    /// Until the spool is open, its changes may need any version.
    reliance: Mutex<Option<Reliance>>,
}

/// Keeps a space from being shown. It is back once this is dropped.
pub struct Withdrawal(#[allow(dead_code)] Arc<()>);

/// A mount at a glance.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct MountStatus {
    /// Where the space is shown whenever it runs.
    pub dir: PathBuf,
    /// Whether it is shown now.
    pub is_mounted: bool,
    /// The size of the cache.
    pub cached_bytes: u64,
    /// Its limit.
    pub cache_limit: u64,
    /// How long the space stays open with no store in reach.
    pub offline_for: Duration,
    /// The files and folders that stay in the cache. `None` is the whole space.
    pub pins: Vec<Option<DocPath>>,
    /// What those come to.
    pub pinned: Pinned,
    /// Whether all of that is in the cache.
    pub has_pinned: bool,
}

impl Mount {
    /// The mount beside a folder. It touches nothing until it is used, unless it has unsaved changes,
    /// since those keep versions from compaction.
    pub fn new(folder: Folder, places: Places, open_db: OpenDb) -> Self {
        let (attachment, first_use, withdrawal) = Default::default();
        let has_unsaved = places.has_unsaved();
        let mount = Self(Arc::new(Shared {
            reliance: has_unsaved.then(|| folder.space().rely_on(None)).into(),
            folder,
            places,
            open_db,
            volume: Ok(None).into(),
            attachment,
            first_use,
            withdrawal,
        }));
        if has_unsaved {
            // Its next use tries again, and says what is wrong.
            let _ = mount.volume();
        }
        mount
    }

    /// Takes off what a killed process has left mounted at a directory, and says whether there was any.
    pub fn clear_dead(dir: &Path) -> Result<bool> {
        clear_dead(dir).map_err(|error| Error::Invalid(format!("cannot unmount {dir:?}: {error}")))
    }

    /// Fails if this computer, or this user, cannot mount.
    pub fn check_fuse() -> Result<()> {
        check_fuse()
    }

    fn space(&self) -> &Space {
        self.0.folder.space()
    }

    /// `None` if the space has never been mounted.
    fn volume(&self) -> Result<Option<Arc<Volume>>> {
        let mut volume = self.0.volume.lock();
        if volume.as_ref().is_ok_and(Option::is_none)
            && let Some(settings) = Row::Settings.get(self.space())?
        {
            let Shared { folder, places, open_db, .. } = &*self.0;
            *volume = Ok(Some(Volume::open(folder.clone(), places, *open_db, settings)?.into()));
        }
        self.0.reliance.lock().take_if(|_| volume.is_ok());
        volume.clone()
    }

    fn used_volume(&self) -> Result<Arc<Volume>> {
        self.volume()?
            .ok_or_else(|| Error::Invalid("that space is not mounted; see `cranny mount`".into()))
    }

    async fn offload<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Self) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let mount = self.clone();
        Ok(offload(&self.space().runtime(), move || Ok(work(&mount)?)).await?)
    }

    /// Where the space is shown whenever it runs.
    pub fn dir(&self) -> Option<PathBuf> {
        Row::Settings.get::<Settings>(self.space()).ok()??.dir.map(PathBuf::from)
    }

    /// Shows the space at a directory, now and in later runs. A limit that is not given stays as it was.
    #[boxed]
    pub async fn attach(
        &self,
        dir: PathBuf,
        cache_bytes: Option<u64>,
        offline_for: Option<Duration>,
    ) -> Result<()> {
        if let Some(other) = self.dir().filter(|other| *other != dir) {
            return Err(Error::Invalid(format!(
                "that space is mounted at {other:?}; unmount it first"
            )));
        }
        if self.volume()?.is_none() {
            prepare(&dir)?;
            cranny_folder::declare_mount(self.space()).await?;
        }
        let attached = self.offload(move |mount| {
            let mut attachment = mount.0.attachment.lock();
            let volume = mount.volume()?.map_or_else(|| mount.first_volume(), Ok)?;
            if let Some(limit) = cache_bytes {
                check_fit(volume.reader.measure(&volume.pins_and_limit().0, limit)?.0, limit)?;
            }
            if attachment.as_ref().is_some_and(Attachment::has_ended) {
                take_off(&mut attachment, &volume)?;
            }
            let attached =
                attachment.take().map_or_else(|| Attachment::new(volume.clone(), &dir), Ok)?;
            volume.configure(|settings| {
                settings.dir = Some(attached.dir.clone().into());
                settings.cache_bytes = cache_bytes.unwrap_or(settings.cache_bytes);
                settings.offline_for = offline_for.unwrap_or(settings.offline_for);
            })?;
            *attachment = Some(attached);
            volume.pins_changed.notify_one();
            Ok(volume.confine_cache().map(drop)?)
        });
        attached.await
    }

    fn first_volume(&self) -> Result<Arc<Volume>> {
        let mut rng = self.space().runtime().rng();
        let settings = Settings {
            cache_key: Secret::random(&mut rng),
            spool_key: Secret::random(&mut rng),
            dir: None,
            cache_bytes: CACHE_BYTES,
            offline_for: OFFLINE_FOR,
            pins: Default::default(),
        };
        Row::Outset.set(self.space(), &self.space().heads())?;
        Row::Settings.set(self.space(), &settings)?;
        self.0.first_use.notify_one();
        self.used_volume()
    }

    /// Whether a program has one of its files open.
    fn is_busy(&self) -> bool {
        let Ok(Some(volume)) = self.0.volume.lock().clone() else { return false };
        !volume.tree.lock().open_files().is_empty()
    }

    /// Stops showing the space, unless a program has a file open. Its changes are still saved.
    #[boxed]
    pub async fn detach(&self, even_if_busy: bool) -> Result<()> {
        let volume = self.used_volume()?;
        let detached = self.offload(move |mount| {
            if !even_if_busy && mount.is_busy() {
                return Err(Error::Waiting("a program has a file of the mount open"));
            }
            let mut attachment = mount.0.attachment.lock();
            volume.configure(|settings| settings.dir = None)?;
            take_off(&mut attachment, &volume)
        });
        detached.await
    }

    /// The same for a while, and whatever is open: for a command that is about to leave the space.
    #[boxed]
    pub async fn withdraw(&self) -> Result<Withdrawal> {
        let withdrawn = self.offload(|mount| {
            let (mut attachment, mut held) = (mount.0.attachment.lock(), mount.0.withdrawal.lock());
            let withdrawal = held.upgrade().unwrap_or_default();
            *held = Arc::downgrade(&withdrawal);
            mount.volume()?.map(|volume| take_off(&mut attachment, &volume)).transpose()?;
            Ok(Withdrawal(withdrawal))
        });
        withdrawn.await
    }

    /// Takes in what programs have written through memory maps, and gives the files of which that is not sure.
    fn collect_pages(&self, volume: &Volume) -> Vec<DocPath> {
        let collecting = self.0.attachment.lock().as_ref().map(|it| it.collect_pages(volume));
        collecting.map(|wait| wait()).unwrap_or_default()
    }

    /// Has every write so far survive a closing of the mount. Whoever can still refuse to close calls it first.
    #[boxed]
    pub async fn keep_writes(&self) -> Result<()> {
        let Ok(Some(volume)) = self.0.volume.lock().clone() else { return Ok(()) };
        self.offload(move |_| Ok(volume.keep_all()?)).await
    }

    /// The hash of the version that was last read or written at a path through the mount.
    pub fn seen_hash(&self, path: &DocPath) -> Result<Option<Hash>> {
        self.volume()?.map_or(Ok(None), |volume| Ok(volume.tree.lock().seen_hash(path)?))
    }

    /// The document that the unsaved file at a path stands for.
    pub fn drafted_document(&self, path: &DocPath) -> Result<Option<DocId>> {
        Ok(self.volume()?.and_then(|volume| volume.tree.lock().drafted_document(path)))
    }

    /// Keeps a file or a folder in the cache from now on, unless it does not fit. `None` is the whole space.
    #[boxed]
    pub async fn pin(&self, path: Option<DocPath>) -> Result<()> {
        let volume = self.used_volume()?;
        let blobs = volume.offload(move |volume| {
            let (mut pins, limit) = volume.pins_and_limit();
            pins.insert(path.clone());
            check_fit(volume.reader.measure(&pins, limit)?.0, limit)?;
            volume.configure(|settings| _ = settings.pins.insert(path))?;
            volume.pins_changed.notify_one();
            volume.confine_cache()
        });
        Ok(volume.reader.pin_all(blobs.await?).await?)
    }

    /// Ends the pins at or below a path.
    #[boxed]
    pub async fn unpin(&self, path: Option<DocPath>) -> Result<()> {
        let volume = self.used_volume()?;
        let (pins, _) = volume.pins_and_limit();
        if let Some(above) = pins.iter().find(|pin| **pin != path && covers(pin, &path)) {
            let above =
                above.as_ref().map_or("the whole space".into(), |it| format!("{:?}", it.as_str()));
            return Err(Error::Invalid(format!(
                "{above} is pinned with all that is in it; unpin that"
            )));
        }
        if !pins.iter().any(|pin| covers(&path, pin)) {
            return Err(Error::Invalid(
                "nothing is pinned there; `cranny status` lists the pins".into(),
            ));
        }
        volume.configure(|settings| settings.pins.retain(|pin| !covers(&path, pin)))?;
        Ok(volume.offload(Volume::confine_cache).await.map(drop)?)
    }

    /// Saves the changes so far, but for those that [`Self::add_to`] names as waiting.
    #[boxed]
    pub async fn sync(&self) -> Result<()> {
        let Some(volume) = self.volume()? else { return Ok(()) };
        let collected = volume.clone();
        self.offload(move |mount| Ok(mount.collect_pages(&collected))).await?;
        Ok(volume.save_all().await?)
    }

    /// The changes that are to be saved, with those that the kernel held.
    fn queue(&self, volume: &Volume) -> Queue {
        let unsure = self.collect_pages(volume);
        let _ = volume.ask_rules(true);
        let mut queue = volume.tree.lock().queue();
        let unsure = Vec::from_iter(unsure.into_iter().filter(|it| !queue.paths.contains(it)));
        queue.paths.extend(unsure);
        queue
    }

    /// Whether a change at or below a path is not saved yet. `None` is the whole space.
    pub fn has_unsaved(&self, within: &Option<DocPath>) -> Result<bool> {
        Ok(self.unsaved()?.into_iter().any(|path| covers(within, &Some(path))))
    }

    /// Whether it shows an ignored file of its own at a path, whatever the space has there.
    pub fn keeps_back(&self, path: &DocPath) -> Result<bool> {
        let Some(volume) = self.volume()? else { return Ok(false) };
        volume.ask_rules(false)?;
        Ok(volume.tree.lock().keeps_back(path))
    }

    /// The paths whose changes are not saved yet.
    pub fn unsaved(&self) -> Result<Vec<DocPath>> {
        Ok(self.volume()?.map(|volume| self.queue(&volume).paths).unwrap_or_default())
    }

    /// The files that stay on this device though their user may not mean them to.
    pub fn skipped(&self) -> Result<Vec<Skipped>> {
        Ok(self.volume()?.map(|volume| self.queue(&volume).skipped).unwrap_or_default())
    }

    /// Has the brakes judge the changes so far, rested or not, and gives those that they hold.
    pub fn question(&self) -> Result<Question> {
        let Some(volume) = self.volume()? else { return Ok(Question::default()) };
        volume.ask_rules(false)?;
        let mut tree = volume.tree.lock();
        tree.sort_out(Some(volume.runtime.now()))?;
        Ok(tree.question())
    }

    /// Settles what is still held of a question, and counts that.
    pub fn answer(&self, asked: &Question, answer: Answer) -> Result<Answered> {
        self.volume()?.map_or(Ok(Answered::default()), |volume| {
            Ok(volume.tree.lock().answer(asked, answer)?)
        })
    }

    /// Adds the mount's unsaved changes, conflicts and troubles to those of its folder.
    pub fn add_to(&self, mut files: FolderStatus) -> FolderStatus {
        let volume = match self.volume() {
            Ok(Some(volume)) => volume,
            Err(error) if self.0.places.has_unsaved() || self.dir().is_some() => {
                files.queued += u64::from(self.0.places.has_unsaved());
                files.warnings.push(format!("the mount cannot be opened: {error}"));
                return files;
            }
            _ => return files,
        };
        let queue = self.queue(&volume);
        let held = queue.waiting.iter().filter(|it| it.reason == WaitReason::DeletionBrake);
        files.held_deletions += held.count() as u64;
        files.queued += queue.paths.len() as u64;
        files.queued_paths.extend(queue.paths.into_iter().take(NAMED_MAX));
        files.skipped.extend(queue.skipped.into_iter().take(NAMED_MAX));
        files.waiting.extend(queue.waiting);
        files.warnings.extend(queue.troubles.into_iter().take(NAMED_MAX));
        match volume.conflicts() {
            Ok(mut conflicts) => {
                let listed = HashSet::<_>::from_iter(files.conflicts.iter().map(|it| &it.path));
                conflicts.retain(|it| !listed.contains(&it.path));
                files.conflicts.extend(conflicts);
            }
            Err(error) => {
                files.warnings.push(format!("the mount's conflicts cannot be listed: {error}"))
            }
        }
        let troubles = volume.troubles.lock();
        let saving = troubles.saving.iter().flatten().take(1);
        files.warnings.extend(saving.chain(&troubles.attaching).chain(&troubles.keeping).cloned());
        files.warnings.extend(volume.spool.has_dropped().then(|| DROPPED.into()));
        files
    }

    /// `None` unless the space is to be shown somewhere.
    pub fn status(&self) -> Option<MountStatus> {
        let volume = self.volume().ok()??;
        let Settings { dir, cache_bytes, offline_for, pins, .. } = volume.settings.lock().clone();
        let (dir, cache) = (dir?.into(), volume.reader.cache());
        let (pinned, blobs) = volume.reader.measure(&pins, u64::MAX).ok()?;
        Some(MountStatus {
            dir,
            is_mounted: self.0.attachment.lock().as_ref().is_some_and(|it| !it.has_ended()),
            cached_bytes: cache.bytes(),
            cache_limit: cache_bytes,
            offline_for,
            pins: pins.into_iter().collect(),
            pinned,
            has_pinned: blobs.iter().all(|blob| cache.has_secured(*blob)),
        })
    }

    /// Keeps the space mounted and its changes saved. It returns when the space is to be closed.
    #[boxed]
    pub async fn run(&self) -> Error {
        let volume = loop {
            if matches!(Row::Settings.get::<Settings>(self.space()), Ok(None)) {
                self.0.first_use.notified().await;
            }
            match self.offload(Self::volume).await {
                Ok(Some(volume)) => break volume,
                // The space can sync and revoke without its mount. `status` says what is wrong.
                _ => self.space().runtime().sleep(30 * LOOK_EVERY).await,
            }
        };
        tokio::select! {
            error = self.keep_attached(&volume) => error,
            error = until_offline_too_long(&volume) => error,
            error = volume.keep_saving(Lane::Small) => error,
            error = volume.keep_saving(Lane::Large) => error,
            error = volume.keep_tidy() => error,
            error = volume.follow_news() => error,
            error = volume.keep_ruling() => error,
            error = volume.keep_pins() => error,
        }
    }

    async fn keep_attached(&self, volume: &Volume) -> Error {
        loop {
            let attached = self.offload(|mount| {
                let (mut attachment, volume) = (mount.0.attachment.lock(), mount.used_volume()?);
                // Only `detach` ends a mount for good. A computer that shuts down unmounts it too.
                if attachment.as_ref().is_some_and(Attachment::has_ended) {
                    take_off(&mut attachment, &volume)?;
                }
                let is_due = attachment.is_none() && mount.0.withdrawal.lock().strong_count() == 0;
                let dir = volume.settings.lock().dir.clone();
                if let Some(dir) = dir.filter(|_| is_due) {
                    *attachment = Some(Attachment::new(volume, dir.as_ref())?);
                }
                Ok(())
            });
            let trouble = attached.await.err().map(|error| error.to_string());
            volume.troubles.lock().attaching = trouble;
            volume.runtime.sleep(LOOK_EVERY).await;
        }
    }

    /// Unmounts, commits every write that was accepted, and drops the keys.
    #[boxed]
    pub async fn close(&self) {
        let volume = std::mem::replace(&mut *self.0.volume.lock(), Err(Error::Closed));
        let Ok(Some(volume)) = volume else { return };
        // The space goes on for a moment.
        *self.0.reliance.lock() = Some(self.space().rely_on(None));
        let closed = self.offload(move |mount| {
            // A lock ends the process soon, however far this has come. What fails is tried again below.
            let _ = volume.tree.lock().flush_all();
            let _ = take_off(&mut mount.0.attachment.lock(), &volume);
            volume.tree.lock().close();
            if volume.keep_all().is_err() {
                let _ = volume.spool.mark_dropped();
            }
            let _ = volume.tidy();
            volume.spool.close();
            Ok(volume.reader.cache().close()?)
        });
        let _ = closed.await;
    }
}

/// The one way to stop showing a volume. It takes in the kernel's pages, and fails unless every write is kept.
fn take_off(attachment: &mut Option<Attachment>, volume: &Volume) -> Result<()> {
    *attachment = None;
    Ok(volume.keep_all()?)
}

fn check_fit(pinned: Pinned, limit: u64) -> Result<()> {
    let [needed, allowed] = [pinned.bytes, limit].map(|bytes| bytes.div_ceil(1_000_000));
    let why = format!(
        "the pins would take {needed} MB of a cache of {allowed} MB; pin less, or mount with a larger --cache"
    );
    (pinned.bytes <= limit).then_some(()).ok_or(Error::Invalid(why))
}

/// A laptop that is kept from the network never hears that it is cut off.
async fn until_offline_too_long(Volume { space, runtime, settings, .. }: &Volume) -> Error {
    loop {
        runtime.sleep(LOOK_EVERY).await;
        let is_overdue = || {
            let (offline_for, settings) = (space.time_without_lease(), settings.lock());
            settings.dir.is_some() && offline_for > settings.offline_for
        };
        if is_overdue() {
            runtime.timeout(LEASE_PATIENCE, space.check_reach()).await;
            if is_overdue() && space.check_running().is_ok() {
                return Error::Waiting(
                    "the mount has been offline for too long, and waits for its stores",
                );
            }
        }
    }
}
