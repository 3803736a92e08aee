//! What becomes of a file while it is being saved. The signing asks that, and cannot wait for the tree.

use std::sync::{Arc, Weak};

use cranny_format::DocPath;
use parking_lot::Mutex;

/// A smaller file is saved even if it has been replaced, since a program may do that without end.
pub const RECALLED_BYTES_MIN: u64 = 16 << 20;

/// One change on its way.
pub struct Sending {
    path: DocPath,
    /// Whether the ignore rules count for that.
    is_ruled: bool,
    /// Whether the upload before it was overtaken too, so that its program may go on so without end.
    is_repeated: bool,
    /// `None` for a folder or a deletion.
    pub size: Option<u64>,
    course: Mutex<Course>,
}

#[derive(Default)]
struct Course {
    moved_to: Option<DocPath>,
    is_removed: bool,
    is_replaced: bool,
}

pub enum Fate {
    Moved(DocPath),
    Removed,
    Replaced,
}

impl Sending {
    pub(super) fn new(
        path: DocPath,
        is_ruled: bool,
        is_repeated: bool,
        size: Option<u64>,
    ) -> Arc<Self> {
        Arc::new(Self { path, is_ruled, is_repeated, size, course: Mutex::default() })
    }

    pub(super) fn tell(sending: &Weak<Self>, fate: Fate) {
        let Some(sending) = sending.upgrade() else { return };
        let course = &mut *sending.course.lock();
        match fate {
            Fate::Moved(to) => course.moved_to = Some(to),
            // A rename over a file removes it too.
            Fate::Removed => course.is_removed = !course.is_replaced || course.moved_to.is_some(),
            Fate::Replaced => course.is_replaced = true,
        }
    }

    pub fn is_withdrawn(&self) -> bool {
        let Course { is_removed, is_replaced, .. } = *self.course.lock();
        match is_replaced {
            true => self.size >= Some(RECALLED_BYTES_MIN) || is_removed && !self.is_repeated,
            false => is_removed,
        }
    }

    /// The paths that the rules must allow. An editor's backup is ignored, and takes nothing back.
    pub fn ruled_paths(&self) -> Vec<DocPath> {
        let course = self.course.lock();
        let is_backup = |to: &DocPath| {
            let ending = to.as_str().strip_prefix(self.path.as_str());
            course.is_replaced && ending.is_some_and(|it| it.ends_with('~') && !it.contains('/'))
        };
        let moved = course.moved_to.clone().filter(|to| !is_backup(to));
        self.is_ruled.then(|| self.path.clone()).into_iter().chain(moved).collect()
    }
}
