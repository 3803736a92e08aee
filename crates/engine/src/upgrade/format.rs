//! Which format a space is in, and an admin's wish to raise it.

use cranny_format::{Format, epoch::Epoch};

use crate::{Error, Result, Space, state::State, tables::Table};

impl State {
    /// The format of the epoch to write in.
    pub fn format(&self) -> Format {
        if self.awaits_upgrade() { Format::One } else { self.standing.top.format }
    }

    /// Fails with the next step if the space is in an earlier format than a feature needs.
    pub fn require_format(&self, needed: Format, feature: &str) -> Result<()> {
        (self.format() >= needed).then_some(()).ok_or_else(|| {
            Error::Invalid(format!(
                "{feature} needs an upgraded space; install this version on its devices, and run `cranny upgrade` on an admin's"
            ))
        })
    }

    /// Whether the space is in the latest format, and all that older programs have saved is read.
    pub fn is_upgrade_closed(&self) -> bool {
        let format = |id| self.epochs.records.get(id).map(|epoch| epoch.format);
        self.standing.open.iter().all(|id| format(id) == Some(Format::LATEST))
    }

    /// Whether this admin's user has asked for an upgrade that the chain lacks.
    pub fn wants_upgrade(&self) -> bool {
        let newest = self.authority.own.epoch.as_ref().unwrap_or(&self.standing.top);
        newest.format < Format::LATEST
            && self.upgrade_asked_at.is_some_and(|records| self.is_admin_since(records))
    }

    /// The format of an epoch that this admin begins after the `earlier` ones. The programs of format 1
    /// are stopped in any case, so its spaces need not be stopped a second time.
    pub fn next_format(&self, earlier: &[&Epoch]) -> Format {
        let raises = self.awaits_upgrade() || self.wants_upgrade();
        earlier.iter().map(|it| it.format).max().filter(|_| !raises).unwrap_or(Format::LATEST)
    }
}

impl Space {
    /// The format that the space is in, as far as this device has read.
    pub fn format(&self) -> Format {
        self.with(State::format)
    }

    /// Whether it is in the latest format, and this device has read all that older programs have saved.
    pub fn is_upgrade_closed(&self) -> bool {
        self.with(State::is_upgrade_closed)
    }

    /// Raises the space to the latest format, with the rotation that [`Self::run`] or [`Self::tend`] then
    /// makes. Older programs queue their writes from then on. Nothing takes this back.
    pub fn upgrade(&self) -> Result<()> {
        self.update(|state, update| {
            if !state.is_acting_admin() {
                return Err(Error::Forbidden(
                    "only an admin can upgrade a space; run `cranny upgrade` on an admin's device",
                ));
            }
            let records = state.authority.own.chain.len();
            update.tx.put(Table::Upgrade.key(()), &records);
            (state.upgrade_asked_at, update.standing_changed) = (Some(records), true);
            Ok(())
        })
    }
}
