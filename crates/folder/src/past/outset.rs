//! How a folder was when a command was given. The command may wait for hours, and spares later work.

use std::{
    collections::{HashMap, HashSet},
    sync::{Arc, OnceLock},
};

use cranny_engine::{Revision, Space, VersionRef};
use cranny_format::{DeviceId, DocPath, Hash, manifest::Vector};

#[cfg(unix)]
use super::on_disk::DiskThen;
use super::{Restored, Rewrite};
use crate::{Folder, Result, workers::offload};

/// A part of a space, and of its folder, as they were when a restore was asked for.
#[derive(Clone)]
pub struct Outset(Arc<Facts>);

struct Facts {
    scope: Option<DocPath>,
    heads: Vector,
    saved: HashMap<DocPath, Option<Hash>>,
    #[cfg(unix)]
    disk: Option<DiskThen>,
    /// By the wall clock.
    at_ns: i64,
    /// The id of the version that the first attempt was to bring back.
    chosen: OnceLock<String>,
}

impl Folder {
    /// Reads the news, and notes how things stand. The space's mount has unsaved changes at `mounted`.
    #[boxed]
    pub async fn outset(&self, scope: Option<&DocPath>, mounted: &[DocPath]) -> Result<Outset> {
        let at_ns = self.space().runtime().wall().as_nanos() as i64;
        self.space().refresh().await?;
        let (folder, scope) = (self.clone(), scope.cloned());
        #[cfg_attr(target_family = "wasm", expect(unused_variables))]
        let mounted = mounted.to_vec();
        let look = move || {
            let heads = folder.space().heads();
            let saved = folder.space().entries(scope.as_ref());
            let saved = saved.map(|it| it.map(|it| (it.path, it.file.map(|it| it.hash))));
            let saved = saved.collect::<Result<_, _>>()?;
            #[cfg(unix)]
            let disk =
                folder.has_directory().then(|| DiskThen::of(&folder, scope.as_ref(), mounted));
            Ok(Outset(Arc::new(Facts {
                #[cfg(unix)]
                disk: disk.transpose()?,
                scope,
                heads,
                saved,
                at_ns,
                chosen: OnceLock::new(),
            })))
        };
        offload(&*self.space().runtime(), look).await
    }
}

impl Facts {
    /// Whether a version is work that was done since. The save of a change that was waiting is not.
    fn is_later(
        &self,
        me: DeviceId,
        was_waiting: impl Fn(&DocPath, bool) -> bool,
        it: &Revision,
    ) -> bool {
        let hash = it.file.map(|file| file.hash);
        if self.heads.get(&it.author) >= Some(&it.sequence) {
            return false;
        }
        let is_inside = |path: &&DocPath| self.scope.as_ref().is_none_or(|it| path.is_within(it));
        let is_own = it.author == me;
        let is_old = it.file.is_none_or(|file| file.attributes.modified_ns <= self.at_ns);
        match it.path.as_ref().filter(is_inside) {
            Some(path) if self.saved.get(path) == Some(&hash) => false,
            Some(path) => !(is_own && was_waiting(path, is_old)),
            // Undoing this device's own deletion, or its move to another place, destroys nothing.
            None => !(is_own && is_old || it.version.is_repack()),
        }
    }
}

impl Outset {
    /// Notes the version to bring back. After an attempt that is queued, the file no longer looks deleted.
    pub(super) fn choose(&self, like: &Revision) {
        self.0.chosen.get_or_init(|| like.version.id.to_string());
    }

    pub(super) fn chosen(&self) -> Option<String> {
        self.0.chosen.get().cloned()
    }

    /// Whether this device has saved a version since, with the bytes that a rewrite wants.
    pub(super) fn has_saved(
        &self,
        space: &Space,
        version: VersionRef,
        one: &Rewrite,
    ) -> Result<bool> {
        let hash = |it: &Revision| it.file.map(|file| file.hash);
        Ok(space.revision(version)?.is_some_and(|it| {
            it.author == space.device()
                && self.0.heads.get(&it.author) < Some(&it.sequence)
                && one.like.as_ref().map(hash) == Some(hash(&it))
        }))
    }

    /// Takes out the rewrites of what has been written since. A file that stays newer is listed.
    pub(super) fn spare(
        &self,
        folder: &Folder,
        all: &mut Vec<Rewrite>,
        done: &mut Restored,
    ) -> Result<()> {
        let (space, mut later) = (folder.space(), HashSet::new());
        #[cfg(unix)]
        let tree = self.0.disk.as_ref().map(|_| folder.0.open_tree()).transpose()?;
        #[cfg(unix)]
        let was_waiting = |path: &DocPath, is_old| {
            self.0.disk.iter().zip(&tree).any(|(disk, tree)| disk.had_waiting(tree, path, is_old))
        };
        #[cfg(target_family = "wasm")]
        let was_waiting = |_: &DocPath, _| false;
        let hash = |it: &Revision| it.file.map(|file| file.hash);
        for one in all.iter() {
            let present = space.entry(&one.path)?.map(|it| it.version);
            for version in one.base.iter().chain(&present) {
                let Some(it) = space.revision(*version)? else { continue };
                // An earlier attempt of the same command may have saved it.
                let is_wanted = it.path.as_ref() == Some(&one.path)
                    && one.like.as_ref().map(hash) == Some(hash(&it));
                if !is_wanted && self.0.is_later(space.device(), was_waiting, &it) {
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
