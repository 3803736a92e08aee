//! Writing the archive anew when the stores have lost some of it. No device could join without it.

use std::sync::Arc;

use cranny_format::checkpoint::Closing;

use crate::{Error, Result, Space, state::State, tasks::Next};

impl Space {
    /// Reads the whole archive, and restates this admin's database if any of it is gone. A thief can
    /// destroy it until it has been moved.
    #[boxed]
    pub(crate) async fn mend_archive(&self) -> Result<()> {
        let closings = self.with(|state| Vec::from_iter(state.archive.current.values().cloned()));
        // Readers ignore a closing of a branch that its author does not write in.
        let furthest =
            |state: &State| state.archive.belows().filter(|id| !state.is_astray(*id)).max();
        let Some(below) = self.with(furthest) else { return Ok(()) };
        if !self.lacks_pages(&closings).await? {
            return Ok(());
        }
        self.reach.rare("a damaged archive was replaced");
        self.edit_local(|local| local.trim = true)?;
        self.write_closing(below).await
    }

    /// Whether any page of these closings is gone.
    #[boxed]
    pub(super) async fn lacks_pages(&self, closings: &[Arc<Closing>]) -> Result<bool> {
        let layers = closings.iter().flat_map(|closing| &closing.layers);
        match self.verify_layers(layers.collect()).await {
            Err(Error::Missing | Error::Format(_)) => Ok(true),
            result => result.map(|()| false),
        }
    }

    /// Mends the archive after closings that were written side by side. The one may have replaced
    /// lost pages that the other keeps, and that every later closing would inherit.
    #[boxed]
    pub(crate) async fn check_concurrent_closings(&self) -> Result<Next> {
        if !self.owes_archive_check() {
            return Ok(Next::Idle);
        }
        let unchecked = self.with(|state| state.archive.unchecked.clone());
        self.reach.rare("the archive was checked after concurrent closings");
        self.mend_archive().await?;
        self.update(|state, update| {
            state.archive.mark_checked(update, &unchecked);
            Ok(Next::Again)
        })
    }

    pub(crate) fn owes_archive_check(&self) -> bool {
        let is_due = |state: &State| {
            !state.archive.unchecked.is_empty()
                && state.is_acting_admin()
                && state.knows_roster()
                && state.check_writable().is_ok()
        };
        self.with(is_due) && self.is_caught_up()
    }
}
