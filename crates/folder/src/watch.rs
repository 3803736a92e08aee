//! Hearing of local changes from the operating system.

use std::{
    fs,
    mem::take,
    path::{Path, PathBuf},
    sync::{Arc, Weak, mpsc},
    thread,
    time::Duration,
};

use cranny_format::DocPath;
use cranny_platform::directory::as_text;
use notify::{
    Config, ErrorKind, EventKind, EventKindMask, RecommendedWatcher, RecursiveMode, Watcher,
    event::{CreateKind, ModifyKind, RenameMode},
};
use parking_lot::Mutex;

use crate::{
    Result, Watch,
    disk::CLIENT_DIRECTORY,
    folder::Shared,
    ignores::{self, Ignores},
    limits::{LOOK_INTERVAL, POLL_INTERVAL, SURVEY_INTERVAL},
    routine::Extent,
    state::State,
    workers::offload,
};

/// A folder that cannot be watched spends at most one part in this many on surveys.
const POLL_REST_FACTOR: u32 = 10;

/// The same for one that is watched, with and without known blind spots.
const BLIND_REST_FACTOR: u32 = 30;
const WATCHED_REST_FACTOR: u32 = 1000;

/// The watcher of a running folder. It starts over whenever the directory comes back or is
/// replaced, since its watches go with the old one, and when the ignore rules change.
pub struct Watching {
    watch: Watch,
    watcher: Option<Arc<Watches>>,
    /// The rules under which it began.
    rules: Arc<Ignores>,
    /// At the last renewal, how often the directory had returned, whether watching had failed, and
    /// whether it had blind spots.
    health: (u64, bool, bool),
    /// When the next survey is to be a full one.
    full_survey_at: Duration,
    /// When a watcher was last started.
    started: Option<Duration>,
}

impl Watching {
    pub fn new(watch: Watch) -> Self {
        Self {
            watch,
            watcher: None,
            rules: Arc::default(),
            health: (0, false, false),
            full_survey_at: Duration::ZERO,
            started: None,
        }
    }

    /// Whether [`Self::renew`] has something to do.
    pub fn is_outdated(&self, state: &State) -> bool {
        health(state) != self.health || self.has_other_rules(state)
    }

    fn has_other_rules(&self, state: &State) -> bool {
        self.watch == Watch::Notify && state.loaded && state.ignores.text() != self.rules.text()
    }

    /// Starts a watcher if one is needed, and says how long to wait for the next survey.
    #[boxed]
    pub async fn renew(&mut self, shared: &Arc<Shared>) -> Result<Duration> {
        let ((returns, failed, _), now) = (health(&shared.state.lock()), shared.runtime.now());
        let is_needed = self.has_other_rules(&shared.state.lock())
            || self.started.is_none_or(|started| {
                returns != self.health.0 || failed && started + SURVEY_INTERVAL <= now
            });
        self.health.0 = returns;
        if self.full_survey_at.is_zero() {
            self.full_survey_at = now + SURVEY_INTERVAL;
        }
        if self.watch == Watch::Notify && is_needed {
            // The old one goes first, since watches may be scarce.
            (self.watcher, self.started) = (None, Some(now));
            let folder = shared.clone();
            let begin = move || {
                let rules = present_rules(&folder);
                Ok((start(&folder, rules.clone()), rules))
            };
            (self.watcher, self.rules) = offload(&*shared.runtime, begin).await?;
            // This finds what changed before the watch began.
            shared.rescan();
        }
        let state = shared.state.lock();
        (_, self.health.1, self.health.2) = health(&state);
        let rest = |factor| LOOK_INTERVAL.max(state.survey_time * factor).min(SURVEY_INTERVAL);
        Ok(match (self.health, self.watch) {
            ((_, true, _), _) => POLL_INTERVAL.max(state.survey_time * POLL_REST_FACTOR),
            ((_, _, true), _) => rest(BLIND_REST_FACTOR),
            (_, Watch::Notify) => rest(WATCHED_REST_FACTOR),
            (_, Watch::Nudges) => SURVEY_INTERVAL,
        })
    }

    /// Looks for what the watcher has missed.
    pub fn survey(&mut self, shared: &Shared) {
        let now = shared.runtime.now();
        if self.health.1 || self.full_survey_at <= now {
            self.full_survey_at = now + SURVEY_INTERVAL;
            shared.ask_for_survey();
        } else {
            shared.state.lock().ask_for_survey(Extent::Disk);
        }
    }
}

fn health(state: &State) -> (u64, bool, bool) {
    (state.returns, state.watch_failure.is_some(), state.has_blind_spots)
}

/// The rules that count or, before the first survey, those that are likely to.
fn present_rules(shared: &Shared) -> Arc<Ignores> {
    let known = Some(shared.state.lock()).filter(|it| it.loaded).map(|it| it.ignores.clone());
    let read = || Ignores::load(&shared.root, ignores::last_paths(&shared.index)?);
    known.unwrap_or_else(|| read().unwrap_or_default().into())
}

/// A watch for each directory that syncs. The account has only so many, for all of its programs.
struct Watches {
    watcher: Mutex<RecommendedWatcher>,
    root: PathBuf,
    rules: Arc<Ignores>,
}

impl Watches {
    /// Watches a directory, and then those that are in it.
    fn add(&self, top: PathBuf) -> notify::Result<()> {
        let (mut next, mut is_top) = (vec![top], true);
        while let Some(directory) = next.pop() {
            let path =
                as_text(directory.strip_prefix(&self.root).unwrap_or(&directory).as_os_str());
            // The folders above any other have been asked about.
            let leaves_out = if take(&mut is_top) { Ignores::covers } else { Ignores::names };
            if path == CLIENT_DIRECTORY || !path.is_empty() && leaves_out(&self.rules, &path, true)
            {
                continue;
            }
            let watched = self.watcher.lock().watch(&directory, RecursiveMode::NonRecursive);
            // One that has gone, or cannot be read, is for a survey to report.
            let Ok(entries) = fs::read_dir(&directory) else { continue };
            watched?;
            let is_directory = |it: &fs::DirEntry| it.file_type().is_ok_and(|kind| kind.is_dir());
            next.extend(entries.flatten().filter(is_directory).map(|it| it.path()));
        }
        Ok(())
    }
}

/// Watches the folder if it is there. On failure, the status says so.
fn start(shared: &Arc<Shared>, rules: Arc<Ignores>) -> Option<Arc<Watches>> {
    let identity = shared.open_tree().ok().and_then(|tree| tree.identity());
    let mut state = shared.state.lock();
    (state.identity, state.watch_failure) = (identity, None);
    drop(state);
    identity.and_then(|_| try_start(shared, rules).inspect_err(|error| fail(shared, error)).ok())
}

fn try_start(shared: &Arc<Shared>, rules: Arc<Ignores>) -> notify::Result<Arc<Watches>> {
    let root = shared.root.canonicalize()?;
    let (folder, top) = (Arc::downgrade(shared), root.clone());
    // Closing is the only sign of a write through a memory map.
    let kinds = EventKindMask::CORE | EventKindMask::ACCESS_CLOSE;
    let config = Config::default().with_follow_symlinks(false).with_event_kinds(kinds);
    let (found, directories) = mpsc::channel();
    let handler = move |event: notify::Result<notify::Event>| {
        event.iter().flat_map(new_directories).for_each(|it| _ = found.send(it.clone()));
        if let Some(shared) = Weak::upgrade(&folder) {
            handle(&shared, &top, event);
        }
    };
    let watcher = Mutex::new(RecommendedWatcher::new(handler, config)?);
    let watches = Arc::new(Watches { watcher, root, rules });
    // The watcher's own thread cannot add a watch. This one ends with that.
    let (folder, all) = (Arc::downgrade(shared), Arc::downgrade(&watches));
    thread::Builder::new().spawn(move || {
        for directory in directories {
            let Some((shared, watches)) = folder.upgrade().zip(all.upgrade()) else { return };
            // This finds what changed in it before its watch began.
            let event = watches
                .add(directory.clone())
                .map(|()| notify::Event::default().add_path(directory));
            handle(&shared, &watches.root, event);
        }
    })?;
    watches.add(watches.root.clone())?;
    Ok(watches)
}

fn new_directories(event: &notify::Event) -> impl Iterator<Item = &PathBuf> {
    let is_new = matches!(
        event.kind,
        EventKind::Create(CreateKind::Folder) | EventKind::Modify(ModifyKind::Name(RenameMode::To))
    );
    event
        .paths
        .iter()
        .filter(move |path| is_new && path.symlink_metadata().is_ok_and(|it| it.is_dir()))
}

/// Acts on one report from the watcher.
pub fn handle(shared: &Shared, root: &Path, event: notify::Result<notify::Event>) {
    let event = match event {
        Ok(event) if event.need_rescan() => {
            // The directories that were made meanwhile have no watches, so it takes a new watcher.
            shared.state.lock().returns += 1;
            return shared.rescan();
        }
        Ok(event) => event,
        Err(error) => return fail(shared, &error),
    };
    let mut touched = Vec::new();
    for path in event.paths.iter().filter_map(|path| path.strip_prefix(root).ok()) {
        if path.as_os_str().is_empty() && !event.kind.is_access() {
            // The folder itself may have been moved or unmounted, and be back before the next look.
            shared.state.lock().identity = None;
        }
        if path.starts_with(CLIENT_DIRECTORY) && path != Path::new(CLIENT_DIRECTORY) {
            continue;
        }
        // A name that no document can have is found by a survey of the folder above it.
        match path.ancestors().find_map(|path| DocPath::new(&as_text(path.as_os_str())).ok()) {
            Some(path) => touched.push(path),
            None => shared.rescan(),
        }
    }
    if let [from, to] = &touched[..] {
        shared.state.lock().touches.tie(from.clone(), to.clone());
    }
    if let ([folder], EventKind::Create(CreateKind::Folder)) = (&touched[..], event.kind)
        && shared.is_new_folder(folder)
    {
        shared.state.lock().filling.note_made(folder, shared.runtime.now());
    }
    touched.into_iter().for_each(|path| shared.touch(path));
}

fn fail(shared: &Shared, error: &notify::Error) {
    // The error's own text would hold paths.
    let cause = match &error.kind {
        ErrorKind::MaxFilesWatch => "raise fs.inotify.max_user_watches".to_owned(),
        ErrorKind::Io(error) => error.to_string(),
        _ => "the watcher failed".to_owned(),
    };
    shared.state.lock().watch_failure = Some(cause);
    shared.rescan();
}
