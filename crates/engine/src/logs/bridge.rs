//! Going on past manifests of this device's own that its restored disk has forgotten, and no store has.
//!
//! The later ones wait for them on every device, and this one could never save again. So it signs empty
//! ones under those numbers. That is a fork like a clone's, and both sides count if the true ones turn up.
//! It does the same for manifests that it has applied, and that were lost with their archive.

use cranny_format::{
    Signed,
    checkpoint::{Closing, Head},
    manifest::Manifest,
};

use super::Draft;
use crate::{
    Error, Result, Space,
    state::{
        State,
        chains::{ManifestId, ManifestRow},
    },
    status::GAP_PATIENCE_SECONDS,
    tables::{self, Table},
};

/// The most empty manifests that one entry carries.
const FILLERS_MAX: usize = 1000;

impl State {
    /// This device's own manifests that wait for an earlier one, lowest first.
    pub(super) fn beyond_own_gap(&self) -> impl Iterator<Item = ManifestId> {
        self.chains.waiting.iter().copied().filter(|(author, ..)| *author == self.me)
    }
}

impl Space {
    /// Publishes empty manifests from `head` to where a lost closing took this device's chain.
    #[boxed]
    pub(super) async fn bridge_for_others(&self, mut head: Head, lost: &Closing) -> Result<()> {
        let last = lost.heads.get(&self.me).map_or(0, |it| it.sequence);
        // A stolen admin's closing can claim any length.
        let last = last.min(self.with(|state| state.chains.saved));
        while head.sequence < last {
            let mut draft = Draft::default();
            for sequence in (head.sequence + 1..=last).take(FILLERS_MAX) {
                let filler = Manifest {
                    author: self.me,
                    sequence,
                    previous: head.hash,
                    // It is closed or given up, so nobody puts this in a log.
                    epoch: lost.below,
                    position: 0,
                    time: self.wall(),
                    carried: Vec::new(),
                    facts: Vec::new(),
                    closing: None,
                };
                let signed = Signed::new(&filler, self.space, &self.keys);
                head = Head { sequence, hash: signed.hash() };
                draft.carried.push(signed);
            }
            self.publish(draft).await?;
        }
        Ok(())
    }

    /// Fills the gaps in this device's chain, or fails while another device may still fill them.
    #[boxed]
    pub(super) async fn bridge_own_gap(&self) -> Result<()> {
        let _alone = self.writer.bridging.lock().await;
        while let Some(id) = self.with(|state| state.beyond_own_gap().next()) {
            let row: Option<ManifestRow> = tables::get(&*self.db, &Table::Manifest.key(id))?;
            let is_old = row.is_some_and(|it| it.seen_at + GAP_PATIENCE_SECONDS < self.wall());
            let (is_ready, head) = self.with(|state| {
                let is_known = state.roster.devices.contains_key(&self.me);
                (is_known && !state.local.cloned, state.chains.get(self.me).head.sequence)
            });
            if !is_old || !is_ready {
                return Err(Error::Waiting("this device's own history is not all visible yet"));
            }
            self.reach.rare("a restored device went on past its lost manifests");
            self.update(|state, update| {
                let last = state.beyond_own_gap().last().map_or(0, |(_, sequence, _)| sequence);
                state.chains.note_bridge(&mut update.tx, last);
                Ok(())
            })?;
            if head + 1 < id.1 {
                self.enqueue(|_| Ok(Draft::default()), |_, _| Ok(())).await?;
            }
            self.put_outbox().await?;
            self.update(|state, update| state.release_waiting(update))?;
        }
        Ok(())
    }
}
