//! Finding, opening and refreshing the spaces that a command names.

use std::{ops::Deref, path::Path, time::Duration};

use anyhow::Result;
use cranny_api::{Confirmation, Progress};
use cranny_device::{Session, Slot, resolve};
use cranny_engine::databases::logs_of;
use cranny_folder::Folder;
use cranny_format::{DocPath, SpaceId};

use super::Context;
use crate::{
    failure::{Failure, Kind},
    words,
};

/// How long a look at the news takes at most, even if the stores of an open space have fallen silent.
const LOOK_PATIENCE: Duration = Duration::from_secs(8);

/// A running device that can read its stores hears of every save within this long.
const NEWS_AGE_MAX: Duration = Duration::from_secs(30);

impl Context {
    /// The space that holds `folder`, or else every space.
    pub fn slots(&self, folder: Option<&Path>) -> Result<Vec<Slot>> {
        Ok(match folder {
            Some(folder) => vec![self.device().slot_of(&self.path(folder))?],
            None => self.device().slots()?,
        })
    }

    /// The space whose very folder was typed. Someone who names a part of one expects the command to
    /// stop there, so a command that cannot must refuse.
    pub fn whole_slot(&self, typed: &Path) -> Result<Slot> {
        let path = resolve(&self.path(typed))?;
        let slot = self.device().slot_of(&path)?;
        if slot.folder() != path {
            let why = format!("{typed:?} is only part of a space, and this acts on all of it");
            let hint = format!("If you mean that, name {}.", words::path(slot.folder()));
            return Err(Failure::new(Kind::Usage, why).hint(hint).into());
        }
        Ok(slot)
    }

    /// Opens the space of [`Self::whole_slot`].
    pub async fn whole_session(&self, typed: &Path) -> Result<Session> {
        self.session(self.whole_slot(typed)?.folder()).await
    }

    /// The same, for a command that also takes the top of a mount.
    pub async fn whole_session_or_mount(&self, typed: &Path) -> Result<Session> {
        let path = resolve(&self.path(typed))?;
        if !path.starts_with(self.device().slot_of(&path)?.folder())
            && let (session, None) = self.locate_unsaved(typed).await?
        {
            return Ok(session);
        }
        self.whole_session(typed).await
    }

    /// Asks before files that are not in `space` yet become everyone's there.
    #[cfg(unix)]
    pub async fn confirm_adoption(&self, folder: &Path, space: SpaceId) -> Result<()> {
        let has_files = folder.read_dir().is_ok_and(|mut entries| entries.next().is_some());
        let is_shared = self.device().slot_of(folder).is_ok_and(|slot| {
            // Anything can come to lie at the space's path.
            slot.space() == Some(space) && Folder::is_marked_for(slot.folder(), space)
        });
        if !has_files || is_shared || !self.device().home().has_directories() {
            return Ok(());
        }
        self.confirm(Confirmation::Adopt(folder.into())).await
    }

    /// The spaces at these folders, or every space if there are none.
    pub fn chosen_slots(&self, folders: &[impl Deref<Target = Path>]) -> Result<Vec<Slot>> {
        let chosen = folders.iter().map(|folder| Ok(self.whole_slot(folder)?.id));
        let chosen: Vec<_> = chosen.collect::<Result<_>>()?;
        let mut slots = self.device().slots()?;
        slots.retain(|slot| folders.is_empty() || chosen.contains(&slot.id));
        Ok(slots)
    }

    /// Opens a space and brings it up to date.
    pub async fn current(&self, slot: &Slot) -> Result<Session> {
        let session = self.open(slot).await?;
        self.catch_up(&session).await?;
        Ok(session)
    }

    /// Opens one of several spaces. An inviter may be off for days, and the other spaces should not
    /// wait for that unless `--timeout` says so.
    pub async fn open(&self, slot: &Slot) -> Result<Session, Failure> {
        match slot.is_joining() && self.timeout().is_none() {
            true => self.glance(slot, Duration::ZERO).await,
            false => self.retry_in(Some(slot), || self.take_up(slot)).await,
        }
    }

    /// Opens the space that holds a typed path.
    pub async fn session(&self, typed: &Path) -> Result<Session> {
        let slot = self.device().slot_of(&self.path(typed))?;
        Ok(self.retry_in(Some(&slot), || self.take_up(&slot)).await?)
    }

    /// Makes one brief attempt to open a space, for a command that must also answer offline.
    pub async fn glance(&self, slot: &Slot, more: Duration) -> Result<Session, Failure> {
        self.briefly(slot, more, self.attend(slot)).await
    }

    /// As [`Self::glance`], and it fails alike if the space is open already and could not be opened now.
    pub async fn reach(&self, slot: &Slot, more: Duration) -> Result<Session, Failure> {
        let reached = async {
            let session = self.attend(slot).await?;
            session.space.check_reach().await?;
            Ok(session)
        };
        self.briefly(slot, more, reached).await
    }

    /// Opens a space for a command that may save or change the keys. It must first know whom the user has
    /// revoked while it was out of reach. `cranny run` sees to that by itself.
    async fn take_up(&self, slot: &Slot) -> cranny_device::Result<Session> {
        let session = self.attend(slot).await?;
        if !self.is_running()
            && self.device().requests()?.iter().any(|it| it.slots.contains(&slot.id))
        {
            self.device().hand_over_requests(&session).await?;
        }
        Ok(session)
    }

    /// Every request opens its spaces here, which tells them that their user is present.
    async fn attend(&self, slot: &Slot) -> cranny_device::Result<Session> {
        let session = self.device().session(slot.id).await?;
        if !self.caller.is_unattended {
            session.space.attend();
        }
        Ok(session)
    }

    async fn briefly(
        &self,
        slot: &Slot,
        more: Duration,
        open: impl Future<Output = cranny_device::Result<Session>>,
    ) -> Result<Session, Failure> {
        let lease = slot.anchor().map(|anchor| anchor.ticket.lease).unwrap_or_default();
        // A lease covers a round trip on the slowest link that the device expects.
        let patience = 2 * lease.max(Duration::from_secs(1)) + more;
        match self.within(tokio::time::timeout(patience, open)).await {
            Some(Ok(opened)) => Ok(opened?),
            _ => Err(Failure::unfinished("the space's stores did not answer in time")),
        }
    }

    /// Opens the space that holds a typed path, and finds the document there. `None` is all of it.
    pub async fn locate(&self, typed: &Path) -> Result<(Session, Option<DocPath>)> {
        let (session, path) = self.locate_unsaved(typed).await?;
        // Whoever names a file in a mount means what it shows there, and not an earlier version.
        #[cfg(unix)]
        if self.is_in_mount(&session, typed)? {
            self.save_mounted(&session, typed, &path).await?;
        }
        Ok((session, path))
    }

    /// Saves the mount's changes at or below a path, or fails. A command that publishes or replaces what
    /// is there needs that, even if the path was typed as the folder has it.
    #[cfg(unix)]
    pub async fn save_mounted(
        &self,
        session: &Session,
        typed: &Path,
        path: &Option<DocPath>,
    ) -> Result<()> {
        if session.mount.has_unsaved(path)? {
            self.retry(|| session.mount.sync()).await?;
            if session.mount.has_unsaved(path)? {
                let failure =
                    Failure::unfinished(format!("{typed:?} has changes that are not saved yet"));
                return Err(failure.hint("`cranny status` says what they wait for.").into());
            }
        }
        Ok(())
    }

    /// [`Self::locate`], with no wait for a mount's changes.
    pub async fn locate_unsaved(&self, typed: &Path) -> Result<(Session, Option<DocPath>)> {
        let session = self.session(typed).await?;
        let path = session.doc_path(&self.path(typed))?;
        Ok((session, path))
    }

    /// Whether a typed path of a space leads into its mount, and not its folder.
    pub fn is_in_mount(&self, session: &Session, typed: &Path) -> Result<bool> {
        Ok(!resolve(&self.path(typed))?.starts_with(session.root()))
    }

    /// [`Self::locate`], for a command that cannot take a whole space.
    pub async fn locate_file(&self, typed: &Path) -> Result<(Session, DocPath)> {
        one_file(self.locate(typed).await?)
    }

    /// [`Self::locate_file`], once a mount's changes to that file are saved.
    pub async fn locate_saved_file(&self, typed: &Path) -> Result<(Session, DocPath)> {
        let (session, path) = self.locate_unsaved_file(typed).await?;
        // A database's latest changes are in its log.
        #[cfg(unix)]
        for part in logs_of(&path).chain([path.clone()]) {
            self.save_mounted(&session, typed, &Some(part)).await?;
        }
        Ok((session, path))
    }

    /// [`Self::locate_file`], with no wait for a mount's changes.
    pub async fn locate_unsaved_file(&self, typed: &Path) -> Result<(Session, DocPath)> {
        one_file(self.locate_unsaved(typed).await?)
    }

    /// Reads a space's news as far as its stores allow that soon, for a command that must also work
    /// while they are out. Returns whether it has them all.
    pub async fn look_around(&self, session: &Session) -> Result<bool, Failure> {
        let looked = tokio::time::timeout(LOOK_PATIENCE, session.look_around(Duration::ZERO));
        match self.within(self.showing(|| Progress::CatchingUp, looked)).await {
            Some(Ok(Ok(has_all))) => Ok(has_all),
            Some(Ok(Err(error))) if error.is_revoked() => Err(error.into()),
            _ => Ok(false),
        }
    }

    /// Whether `cranny run` is keeping a space up to date. That it runs does not show that.
    pub async fn is_kept_current(&self, session: &Session) -> bool {
        if !self.caller.is_unattended {
            session.space.rouse().await;
        }
        let is_fresh = |age| age <= NEWS_AGE_MAX + session.staleness();
        self.is_running() && session.space.status().news_age.is_some_and(is_fresh)
    }

    /// Brings a space's catalogue up to date, unless `cranny run` is keeping it so. Either way it
    /// may lack the last few seconds' changes.
    pub async fn catch_up(&self, session: &Session) -> Result<()> {
        if !self.is_kept_current(session).await {
            let slot = self.device().slot_of(session.root()).ok();
            let refreshed = self.retry_in(slot.as_ref(), || session.space.read_news());
            self.showing(|| Progress::CatchingUp, refreshed).await?;
        }
        Ok(())
    }
}

fn one_file((session, path): (Session, Option<DocPath>)) -> Result<(Session, DocPath)> {
    let whole = || Failure::new(Kind::Usage, "that is a whole space; name a file in it");
    Ok((session, path.ok_or_else(whole)?))
}
