//! Hearing of local changes from the operating system.

use std::{
    path::Path,
    sync::{Arc, Weak},
};

use cranny_format::DocPath;
use notify::{Config, ErrorKind, EventKindMask, RecommendedWatcher, RecursiveMode, Watcher};

use crate::{disk::CLIENT_DIRECTORY, folder::Shared};

/// Watches a folder until the result is dropped. On failure, the status says so.
pub fn start(shared: &Arc<Shared>) -> Option<RecommendedWatcher> {
    shared.state.lock().watch_failure = None;
    try_start(shared).inspect_err(|error| fail(shared, error)).ok()
}

fn try_start(shared: &Arc<Shared>) -> notify::Result<RecommendedWatcher> {
    let root = shared.root.canonicalize()?;
    let (folder, top) = (Arc::downgrade(shared), root.clone());
    // Closing is the only sign of a write through a memory map.
    let kinds = EventKindMask::CORE | EventKindMask::ACCESS_CLOSE;
    let config = Config::default().with_follow_symlinks(false).with_event_kinds(kinds);
    let handler = move |event| {
        if let Some(shared) = Weak::upgrade(&folder) {
            handle(&shared, &top, event);
        }
    };
    let mut watcher = RecommendedWatcher::new(handler, config)?;
    watcher.watch(&root, RecursiveMode::Recursive)?;
    // Downloads would flood the queue. Where this is refused, their events are dropped below.
    let _ = watcher.unwatch(&root.join(CLIENT_DIRECTORY));
    Ok(watcher)
}

/// Acts on one report from the watcher.
pub fn handle(shared: &Shared, root: &Path, event: notify::Result<notify::Event>) {
    let event = match event {
        Ok(event) if event.need_rescan() => return shared.rescan(),
        Ok(event) => event,
        Err(error) => return fail(shared, &error),
    };
    for path in event.paths.iter().filter_map(|path| path.strip_prefix(root).ok()) {
        if path.starts_with(CLIENT_DIRECTORY) && path != Path::new(CLIENT_DIRECTORY) {
            continue;
        }
        // A name that no document can have is found by a survey of the folder above it.
        match path.ancestors().find_map(|path| DocPath::new(path.to_str()?).ok()) {
            Some(path) => shared.touch(path),
            None => shared.rescan(),
        }
    }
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
