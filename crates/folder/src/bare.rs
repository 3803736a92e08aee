//! A space's folder on a device that has no directories.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
};

use cranny_engine::Space;
use cranny_format::DocPath;

use crate::{Error, FolderStatus, Result, Watch, conflicts::Conflicts};

/// A folder that is only a name. It follows nothing, and looks at no disk.
#[derive(Clone)]
pub struct Bare {
    space: Space,
    root: PathBuf,
    conflicts: Arc<Conflicts>,
}

impl Bare {
    /// The folder that is called `root`.
    pub fn without_directory(space: Space, root: &Path) -> Self {
        Self { space, root: root.to_owned(), conflicts: Arc::default() }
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

    /// The status, with every conflict.
    #[boxed]
    pub async fn look_again(&self) -> Result<FolderStatus> {
        self.conflicts.search(&self.space).await?;
        Ok(self.status())
    }

    /// Waits for ever: [`Space::run`] does all the work.
    pub async fn run(&self, _: Watch) -> Error {
        std::future::pending().await
    }

    /// It counts the changes that the stores have not acknowledged. Opening a file is none.
    pub fn status(&self) -> FolderStatus {
        let files =
            FolderStatus { queued: self.space.unsaved_changes(), ..FolderStatus::default() };
        match self.conflicts.list(&self.space) {
            Ok(Some(conflicts)) => FolderStatus { conflicts, ..files },
            Ok(None) => FolderStatus { scanning: true, ..files },
            Err(error) => {
                let warnings = vec![format!("the conflicts cannot be listed: {error}")];
                FolderStatus { warnings, ..files }
            }
        }
    }

    /// Fails while the document at a path is still one with a file elsewhere. A link would show either.
    pub async fn set_apart(&self, path: &DocPath) -> Result<()> {
        let Some(entry) = self.space.entry(path)? else { return Ok(()) };
        let own = entry.conflict_of.as_ref().unwrap_or(path);
        let live = self.space.history(entry.version.doc)?.into_iter().filter(|it| it.live);
        match live.filter_map(|it| it.path).find(|other| other != own) {
            Some(other) => Err(Error::Invalid(format!(
                "{path} and {other} were one file; share it from a device that keeps folders"
            ))),
            None => Ok(()),
        }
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
    pub fn holds(&self, _: &DocPath) -> Result<bool> {
        Ok(false)
    }

    /// Whether it has a copy of a document at a path: never.
    pub fn holds_at(&self, _: &DocPath, _: cranny_format::DocId) -> Result<bool> {
        Ok(false)
    }

    /// Whether it has a directory: no.
    pub fn has_directory(&self) -> bool {
        false
    }

    /// Whether it has a change to a file that is not saved: never.
    pub fn has_unsaved_file(&self, _: &DocPath) -> Result<bool> {
        Ok(false)
    }

    /// Whether its rules leave a path out: it has none.
    pub fn keeps_back(&self, _: &DocPath, _is_folder: bool) -> Result<bool> {
        Ok(false)
    }

    /// [`Self::look_again`], since there is nothing else to look at.
    pub async fn scan(&self) -> Result<FolderStatus> {
        self.look_again().await
    }

    /// Reads the news. It has no change to save.
    pub async fn sync_within(&self, _: Option<&DocPath>) -> Result<()> {
        Ok(self.space.refresh().await?)
    }

    /// The same.
    pub async fn sync_file(&self, path: &DocPath) -> Result<()> {
        self.sync_within(Some(path)).await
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
