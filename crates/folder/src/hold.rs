//! The changes that wait for their user's word, and the one answer that settles them all.

use std::collections::HashMap;

use cranny_engine::databases::database_of;
use cranny_format::{DocPath, Hash, encode};
use serde::{Deserialize, Serialize};

use crate::{
    Error, Folder, FolderStatus, Hold, Result,
    disk::{Local, Stamp},
    workers::offload,
};

/// The user's word on every [`Hold`] of a folder.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Answer {
    /// The changes were meant. What they replace stays in the history.
    Confirm,
    /// The folder is to show what the space does.
    Undo,
}

/// How many changes an [`Answer`] settled.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Answered {
    /// The files that were deleted everywhere, or fetched again.
    pub deletions: u64,
    /// The files that were saved, or replaced by the space's.
    pub overwrites: u64,
}

/// The local changes of one moment. An [`Answer`] may have to wait, and settles none that came later.
#[derive(Clone)]
pub struct Question {
    /// Each changed path, with the file that was there.
    changes: Option<HashMap<DocPath, Option<Stamp>>>,
    /// The empty folders among them.
    folders: Vec<Stamp>,
}

impl Question {
    /// Whatever is held when the answer takes effect.
    pub(crate) const ANY: Self = Self { changes: None, folders: Vec::new() };

    /// Tells these holds, as they were at that moment, from any others.
    pub fn digest(&self, holds: impl Iterator<Item = Hold>) -> String {
        let stamp = |path: &DocPath| *self.changes.as_ref()?.get(path)?;
        let mut all =
            Vec::from_iter(holds.map(|it| encode(&(stamp(&it.path), it.path, it.change))));
        all.sort();
        Hash::of(&encode(&all)).to_string()
    }

    pub(crate) fn names(&self, path: &DocPath) -> bool {
        self.changes.as_ref().is_none_or(|all| all.contains_key(path))
    }

    pub(crate) fn covers(&self, path: &DocPath, file: Option<Stamp>) -> bool {
        let is_it =
            |was: &Option<Stamp>| *was == file || file.is_some_and(|it| self.folders.contains(&it));
        self.changes.as_ref().is_none_or(|all| {
            // A log that is gone goes by its main file's stamp.
            let main = database_of(path).filter(|_| all.get(path) == Some(&None));
            all.get(path).is_some_and(is_it) || main.is_some()
        })
    }
}

impl Folder {
    /// Looks for changes, and gives the status with them. A folder that cannot be looked at fails.
    #[boxed]
    pub async fn question(&self) -> Result<(FolderStatus, Question)> {
        let (mut status, shared) = (self.scan().await?, self.0.clone());
        if status.paused.is_none() {
            let state = &mut *shared.state.lock();
            if state.vanished.hold_stragglers(|stamp| state.shuffles.place_of(stamp).is_some()) {
                status = state.status(&shared.meter);
            }
        }
        if let Some(reason) = status.paused {
            return Err(Error::Paused(reason));
        }
        let mut paths = Vec::from_iter(status.holds().map(|it| it.path));
        {
            let state = shared.state.lock();
            let passed = state.vanished.brake.passed().chain(state.overwrites.brake.passed());
            paths.extend(state.queued.keys().chain(passed).chain(state.hindsight.paths()).cloned());
        }
        offload(&*self.0.runtime, move || {
            let tree = shared.open_tree()?;
            let mut folders = Vec::new();
            let look = |path| match tree.look(&path) {
                Local::File(stamp) => (path, Some(stamp)),
                Local::Folder { empty: true } => {
                    folders.extend(tree.folder_at(&path).map(Stamp::from));
                    (path, None)
                }
                _ => (path, None),
            };
            let changes = Some(paths.into_iter().map(look).collect());
            Ok((status, Question { changes, folders }))
        })
        .await
    }

    /// Whether `run` is busy with a long transfer, for which a whole pass would wait.
    pub fn is_busy(&self) -> bool {
        let state = self.0.state.lock();
        state.is_watching && state.transfers.has_heavy()
    }

    /// Waits until the stores have what an answer has changed, and gives the status.
    #[boxed]
    pub async fn save_answer(&self, asked: &Question) -> Result<FolderStatus> {
        let driver = self.0.driver();
        self.settle_asked(asked).await?;
        self.0.space.flush().await?;
        self.0.space.vouch_for_queue().await?;
        drop(driver);
        self.look_again().await
    }

    /// Settles all that is held.
    pub async fn answer(&self, answer: Answer) -> Result<Answered> {
        self.answer_to(&self.question().await?.1, answer).await
    }

    /// Settles what is held of the changes in a question.
    #[boxed]
    pub async fn answer_to(&self, asked: &Question, answer: Answer) -> Result<Answered> {
        Ok(match answer {
            Answer::Confirm => Answered {
                deletions: self.confirm_deletions_in(asked).await?,
                overwrites: self.answer_overwrites(answer, asked).await?,
            },
            // An overwritten file that was renamed is known for one only while its old path is empty.
            Answer::Undo => Answered {
                overwrites: self.answer_overwrites(answer, asked).await?,
                deletions: self.undo_deletions_in(asked).await?,
            },
        })
    }
}
