//! A space's folder on a device that has no directories.

use std::path::{Path, PathBuf};

use cranny_engine::Space;

use crate::{Error, FolderStatus, Result, Watch};

/// A folder that is only a name. It follows nothing, and looks at no disk.
#[derive(Clone)]
pub struct Bare {
    space: Space,
    root: PathBuf,
}

impl Bare {
    /// The folder that is called `root`.
    pub fn without_directory(space: Space, root: &Path) -> Self {
        Self { space, root: root.to_owned() }
    }

    /// The space.
    pub fn space(&self) -> &Space {
        &self.space
    }

    /// Its name.
    pub fn root(&self) -> &Path {
        &self.root
    }

    /// Reads what others have saved, and sends what is queued.
    #[boxed]
    pub async fn sync(&self) -> Result<FolderStatus> {
        self.space.read_saved().await?;
        self.space.flush().await?;
        self.space.vouch_for_queue().await?;
        self.look_again().await
    }

    /// The status, since there is nothing to look at.
    pub async fn look_again(&self) -> Result<FolderStatus> {
        Ok(self.status())
    }

    /// Waits for ever: [`Space::run`] does all the work.
    pub async fn run(&self, _: Watch) -> Error {
        std::future::pending().await
    }

    /// It counts the manifests that the stores have not acknowledged, and lists no conflicts.
    pub fn status(&self) -> FolderStatus {
        let chain = self.space.status();
        FolderStatus { queued: chain.written - chain.saved, ..FolderStatus::default() }
    }
}

/// On Linux, the working state of a folder that follows nothing gives the same answers.
#[cfg(target_family = "wasm")]
impl Bare {
    /// What it follows: nothing.
    pub fn selection(&self) -> crate::Selection {
        crate::Selection::names_only()
    }

    /// Whether it has a copy of a file: never.
    pub fn holds(&self, _: &cranny_format::DocPath) -> Result<bool> {
        Ok(false)
    }

    /// It has no transfers, and is not being searched.
    pub fn progress(&self) -> (crate::Progress, bool) {
        Default::default()
    }

    /// Nothing happens in it.
    pub fn subscribe(&self) -> tokio::sync::mpsc::UnboundedReceiver<crate::Event> {
        tokio::sync::mpsc::unbounded_channel().1
    }
}
