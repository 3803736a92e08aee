//! How a folder was when a command was given. The command may wait for hours, and spares later work.

use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
};

use cranny_engine::Revision;
use cranny_format::{DocPath, Hash, manifest::Vector};
use parking_lot::Mutex;

use super::{Restored, Rewrite};
use crate::{
    Folder, Result,
    disk::{Local, Tree},
    folder::Shared,
    workers::offload,
};

/// A part of a space, and of its folder, as they were when a restore was asked for.
#[derive(Clone)]
pub struct Outset(Arc<Facts>);

struct Facts {
    scope: Option<DocPath>,
    heads: Vector,
    saved: HashMap<DocPath, Option<Hash>>,
    local: HashMap<DocPath, Local>,
    mounted: HashSet<DocPath>,
    /// By the wall clock.
    at_ns: i64,
}

impl Folder {
    /// Reads the news, and notes how things stand. The space's mount has unsaved changes at `mounted`.
    #[boxed]
    pub async fn outset(&self, scope: Option<&DocPath>, mounted: &[DocPath]) -> Result<Outset> {
        let at_ns = self.0.runtime.wall().as_nanos() as i64;
        self.0.space.refresh().await?;
        let (shared, scope) = (self.0.clone(), scope.cloned());
        let mounted = mounted.iter().cloned().collect();
        let look = move || {
            let (ignores, local) =
                (shared.state.lock().ignores.clone(), Mutex::new(HashMap::new()));
            let heads = shared.space.heads();
            let saved = shared.space.entries(scope.as_ref());
            let saved = saved.map(|it| it.map(|it| (it.path, it.file.map(|it| it.hash))));
            let saved = saved.collect::<Result<_, _>>()?;
            shared.open_tree()?.walk(scope.as_ref(), &ignores, &|path, it| {
                drop(local.lock().insert(path.clone(), it))
            })?;
            let local = local.into_inner();
            Ok(Outset(Arc::new(Facts { scope, heads, saved, local, mounted, at_ns })))
        };
        offload(&*self.0.runtime, look).await
    }
}

impl Facts {
    /// Whether a version is work that was done since. The save of a change that was waiting is not.
    fn is_later(&self, shared: &Shared, tree: &Tree, it: &Revision) -> bool {
        let hash = it.file.map(|file| file.hash);
        if self.heads.get(&it.author) >= Some(&it.sequence) {
            return false;
        }
        let is_inside = |path: &&DocPath| self.scope.as_ref().is_none_or(|it| path.is_within(it));
        let is_own = it.author == shared.device;
        let is_old = it.file.is_none_or(|file| file.attributes.modified_ns <= self.at_ns);
        match it.path.as_ref().filter(is_inside) {
            Some(path) if self.saved.get(path) == Some(&hash) => false,
            Some(path) => {
                let was_waiting = self.local.get(path) == Some(&tree.look(path))
                    || self.mounted.contains(path) && is_old;
                !(is_own && was_waiting)
            }
            // Undoing this device's own deletion, or its move to another place, destroys nothing.
            None => !(is_own && is_old || it.version.is_repack()),
        }
    }
}

impl Outset {
    /// Takes out the rewrites of what has been written since. A file that stays newer is listed.
    pub(super) fn spare(
        &self,
        shared: &Shared,
        all: &mut Vec<Rewrite>,
        done: &mut Restored,
    ) -> Result<()> {
        let (tree, mut later) = (shared.open_tree()?, HashSet::new());
        let hash = |it: &Revision| it.file.map(|file| file.hash);
        for one in all.iter() {
            let present = shared.space.entry(&one.path)?.map(|it| it.version);
            for version in one.base.iter().chain(&present) {
                let Some(it) = shared.space.revision(*version)? else { continue };
                // An earlier attempt of the same command may have saved it.
                let is_wanted = it.path.as_ref() == Some(&one.path)
                    && one.like.as_ref().map(hash) == Some(hash(&it));
                if !is_wanted && self.0.is_later(shared, &tree, &it) {
                    later.insert(one.knot());
                }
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
