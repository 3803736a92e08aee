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
    /// Each device's last manifest that supersedes a version, or its ceiling if that is lower.
    fn viewable(&self, ceilings: &Vector) -> impl Iterator<Item = (DeviceId, u64)> {
        self.chains.iter().map(|(device, chain)| {
            (device, chain.wrote.min(ceilings.get(&device).copied().unwrap_or(u64::MAX)))
        })
    }
}

impl Space {
    /// Tells compactors what this device has seen, if that has grown.
    #[boxed]
    pub async fn publish_view(&self) -> Result<()> {
        self.catch_up_once().await?;
        self.release_old_drops()?;
        let published = self.view_of(self.me)?;
        // A view is kept back while a save relies on stored chunks. The next one will cover more.
        let held_back = || self.claims.is_reusing();
        let devices = Vec::from_iter(self.heads().into_keys());
        let ceilings = self.view_ceilings(&devices)?;
        let is_current = self.with(|state| {
            state.viewable(&ceilings).all(|(it, last)| *published.get(&it).unwrap_or(&0) >= last)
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
            let devices = Vec::from_iter(state.chains.iter().map(|(device, _)| device));
            let ceilings = self.view_ceilings(&devices)?;
            let base = state.archive.latest().filter(|(_, closing)| {
                let head = |device| closing.heads.get(device).map_or(0, |head| head.sequence);
                ceilings.iter().all(|(device, ceiling)| head(device) <= *ceiling)
            });
            let archived = |device| {
                base.and_then(|(_, closing)| closing.heads.get(&device))
                    .map_or(0, |head| head.sequence)
            };
            let beyond = state.viewable(&ceilings).filter(|(it, last)| *last > archived(*it));
            let beyond = beyond
                .map(|(device, last)| (device, last.min(state.chains.get(device).head.sequence)))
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

    /// What this device will not build on or read, whether or not it has said so.
    pub(super) fn unsaid_view(&self) -> Result<Vector> {
        if self.claims.is_reusing() {
            return self.view_of(self.me);
        }
        let mut view = self.heads();
        view.append(&mut self.view_ceilings(&Vec::from_iter(view.keys().copied()))?);
        Ok(view)
    }

    /// How far the view may go, in those logs that supersede a version which is [relied on](Self::rely_on).
    fn view_ceilings(&self, devices: &[DeviceId]) -> Result<Vector> {
        let mut ends = Vec::new();
        for version in self.claims.relied_on() {
            let Some(version) = version else {
                ends.extend(devices.iter().map(|device| (*device, 0)));
                continue;
            };
            let Some(first) = self.version_row(version)?.superseded else { continue };
            // A compactor goes by whichever of these it saw first.
            let heirs = self.document(version.doc)?.into_iter().filter_map(|(_, row)| row.body);
            let heirs = heirs.filter(|it| it.parents.contains(&version.id)).map(|it| it.origin);
            ends.extend(heirs.chain([first]).map(|by| (by.author, by.sequence)));
        }
        let (published, mut ceilings) = (self.view_of(self.me)?, Vector::new());
        for (device, end) in ends {
            // A view cannot be taken back.
            let ceiling = end.saturating_sub(1).max(published.get(&device).copied().unwrap_or(0));
            ceilings.entry(device).and_modify(|it| *it = ceiling.min(*it)).or_insert(ceiling);
        }
        Ok(ceilings)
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
