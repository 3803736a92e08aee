//! Views: each device's word that it will not build on what it has seen superseded.

use cranny_format::{
    DeviceId,
    manifest::{Fact, Vector},
};

use crate::{
    Error, Result, Space,
    logs::Draft,
    state::{
        State, Update,
        facts::{ViewRow, raise},
    },
    tables::{self, Table},
};

impl State {
    /// Whether a view covers every manifest that supersedes a version.
    fn is_all_seen_in(&self, view: &Vector) -> bool {
        self.chains.iter().all(|(device, chain)| view.get(&device).unwrap_or(&0) >= &chain.wrote)
    }
}

impl Space {
    /// Tells compactors what this device has seen, if that has grown.
    #[boxed]
    pub async fn publish_view(&self) -> Result<()> {
        self.catch_up_once().await?;
        let published = self.view_of(self.me)?;
        // A view is kept back while a save relies on stored chunks. The next one will cover more.
        let held_back = || self.claims.is_reusing();
        let is_current = self.with(|state| {
            state.is_all_seen_in(&published)
                && !state.owes_word_as_reader()
                && !state.owes_first_word()
        });
        // It could only be queued.
        let is_forked = self.with(|state| state.authority.is_forked);
        if is_forked || is_current && !self.has_unstated_holdings()? || held_back() {
            return Ok(());
        }
        let draft = |state: &State| {
            if held_back() {
                return Err(Error::Waiting(HELD_BACK));
            }
            let base = state.archive.latest();
            let archived = |device| {
                base.and_then(|(_, closing)| closing.heads.get(&device))
                    .map_or(0, |head| head.sequence)
            };
            let beyond =
                state.chains.iter().filter(|(device, chain)| chain.wrote > archived(*device));
            let beyond = beyond
                .map(|(device, chain)| (device, chain.wrote.min(chain.head.sequence)))
                .collect();
            Ok(Draft::from(vec![Fact::View { base: base.map(|(hash, _)| hash), beyond }]))
        };
        let note = |state: &mut State, update: &mut Update| {
            let wall = update.wall;
            state.edit_local(update, |local| local.viewed_at = wall);
            Ok(())
        };
        match self.publish_with(draft, note).await {
            Err(Error::Waiting(HELD_BACK)) => Ok(()),
            result => result,
        }
    }

    /// What a device has said that it has seen. A base that this device never read counts as
    /// nothing, which can only keep more.
    pub(crate) fn view_of(&self, device: DeviceId) -> Result<Vector> {
        let ViewRow { base, mut beyond, .. } =
            tables::get(&*self.db, &Table::View.key(device))?.unwrap_or_default();
        if let Some(base) = base {
            raise(
                &mut beyond,
                &tables::get(&*self.db, &Table::ClosingHeads.key(base))?.unwrap_or_default(),
            );
        }
        Ok(beyond)
    }
}

const HELD_BACK: &str = "a save is in progress";
