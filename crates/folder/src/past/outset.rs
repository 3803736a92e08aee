//! How a folder was when a command was given. The command may wait for hours, and spares later work.

use std::collections::{HashMap, HashSet};

use cranny_format::{DocPath, Hash};
use parking_lot::Mutex;

use super::{Restored, Rewrite};
use crate::{Result, disk::Local, folder::Shared};

pub struct Outset {
    saved: HashMap<DocPath, Option<Hash>>,
    local: HashMap<DocPath, Local>,
}

impl Outset {
    pub fn of(shared: &Shared, scope: Option<&DocPath>) -> Result<Self> {
        let (ignores, local) = (shared.state.lock().ignores.clone(), Mutex::new(HashMap::new()));
        shared
            .open_tree()?
            .walk(scope, &ignores, &|path, it| drop(local.lock().insert(path.clone(), it)))?;
        let saved =
            shared.space.entries(scope).map(|it| it.map(|it| (it.path, it.file.map(|it| it.hash))));
        Ok(Self { saved: saved.collect::<Result<_, _>>()?, local: local.into_inner() })
    }

    /// Takes out the rewrites of what has been written since. A file that stays newer is listed.
    pub fn spare(
        &self,
        shared: &Shared,
        all: &mut Vec<Rewrite>,
        done: &mut Restored,
    ) -> Result<()> {
        let (tree, mut later) = (shared.open_tree()?, HashSet::new());
        for one in all.iter() {
            let saved = shared.space.entry(&one.path)?.map(|it| it.file.map(|it| it.hash));
            if saved.is_some_and(|it| self.saved.get(&one.path) != Some(&it))
                && self.local.get(&one.path) != Some(&tree.look(&one.path))
            {
                later.insert(one.knot());
            }
        }
        for one in
            all.extract_if(.., |it| later.contains(&it.knot())).filter(|it| it.like.is_some())
        {
            done.note_failed(
                &one.path,
                "it has changed since this command was given; give it again",
            );
        }
        Ok(())
    }
}
