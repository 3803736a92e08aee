//! Rivals: telling admins of a concurrent epoch that none of them was granted.
//!
//! An admin that was appointed while another rotation ran has no grant of that rotation, and a
//! cloned admin overwrites its twin's grants. If the issuer is then lost, only ordinary devices
//! hold both branches, and what they save in one never reaches an admin in the other. So a device
//! that sees branches stay unmerged hands their keys to the admins of each.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use bytes::Bytes;
use cranny_format::{
    DeviceId,
    envelope::{unwrap, wrap},
    epoch::{Epoch, Rival},
    keys::Identity,
};

use super::grants::open_commit;
use crate::{
    Result, Space, Traffic,
    reach::Need,
    state::{State, roster::Papers},
    tables::{self, Table},
    upkeep::{
        Next,
        litter::{Litter, When},
    },
};

/// How long, beyond 2S, admins that seem to hold every branch get to merge them.
const MERGE_PATIENCE: Duration = Duration::from_secs(4);

/// How often the admins are told again. Another device's note, or a thief, may replace this one's.
const REPEAT_PAUSE: Duration = Duration::from_secs(60);

impl State {
    /// The open epochs that `tip` does not follow and whose keys `admin` may have, lowest first.
    fn rivals(&self, tip: &Epoch, admin: DeviceId) -> Vec<Arc<Epoch>> {
        let known: BTreeSet<_> = tip.strata().map(|stratum| stratum.id).collect();
        let is_rival = |epoch: &&Arc<Epoch>| {
            !known.contains(&epoch.id())
                && !epoch.stratum.excluded.contains(&admin)
                && !self.standing.silenced.contains(&epoch.issuer)
        };
        self.open_records().filter(is_rival).cloned().collect()
    }

    /// The other admins of `tip` that have not been revoked, each with the epochs to tell it of.
    fn untold(&self, tip: &Epoch) -> Vec<(DeviceId, Vec<Arc<Epoch>>)> {
        let admins = tip.admins.iter().map(Identity::id);
        let admins = admins.filter(|id| *id != self.me && !self.standing.revoked.contains(id));
        admins.map(|id| (id, self.rivals(tip, id))).filter(|(_, all)| !all.is_empty()).collect()
    }
}

impl Space {
    /// Tells the admins of each unmerged branch about the others.
    pub(crate) async fn tell_of_rivals(&self) -> Result<Next> {
        if self.with(|state| state.standing.tips.len() == 1) || !self.is_caught_up() {
            return Ok(Next::Idle);
        }
        let mut soonest = REPEAT_PAUSE;
        for tip in self.with(|state| state.standing.trusted.clone()) {
            let (untold, left_out) = self.with(|state| {
                let untold = state.untold(&tip);
                let lacks = |(admin, rivals): &(_, Vec<Arc<Epoch>>)| {
                    rivals.iter().any(|rival| !state.holds(*admin, rival))
                };
                let left_out = untold.iter().any(lacks);
                (untold, left_out)
            });
            let Some(newest) = untold.iter().flat_map(|(_, all)| all).map(|it| it.id()).max()
            else {
                continue;
            };
            let patience =
                if left_out { Duration::ZERO } else { 2 * self.staleness() + MERGE_PATIENCE };
            let pair = (tip.id(), newest);
            let turn = self.now() + patience + self.turn_in_crowd(tip.id());
            let due = self.with_session(|session| *session.rivals_due.entry(pair).or_insert(turn));
            if self.now() < due {
                soonest = soonest.min(due.saturating_sub(self.now()));
                continue;
            }
            self.put_rivals(&tip, untold).await?;
            self.with_session(|session| session.rivals_due.insert(pair, self.now() + REPEAT_PAUSE));
        }
        Ok(Next::After(soonest))
    }

    async fn put_rivals(
        &self,
        tip: &Epoch,
        untold: Vec<(DeviceId, Vec<Arc<Epoch>>)>,
    ) -> Result<()> {
        let (place, stratum, mut rng) = (tip.stratum.key.rivals(), &tip.stratum, self.rng());
        let mut notes = Vec::new();
        for (admin, epochs) in untold {
            let Some(papers) = tables::get::<Papers>(&*self.db, &Table::Enrolment.key(admin))?
            else {
                continue;
            };
            let rivals: Vec<_> = epochs.iter().map(|epoch| Rival::of(epoch)).collect();
            let wrapped = wrap(&papers.enrolment.wrap_key, place.name, &rivals, &mut rng);
            notes.extend(wrapped.ok().map(|bytes| (admin, bytes)));
        }
        self.hold_epoch().await?;
        if !self.with(|state| state.standing.tips.iter().any(|it| it.id() == tip.id())) {
            return Ok(());
        }
        self.reach.rare("a device told the admins of a rival epoch");
        self.update(|_, update| {
            for name in [place.name, stratum.key.bell().name] {
                let (stores, when) = (stratum.homes.clone(), When::Emptied(stratum.id));
                Litter { name, stores, when }.record(update);
            }
            Ok(())
        })?;
        self.reach.put_quorum(&stratum.homes, place.name, place.seal(&notes, &mut rng)).await?;
        self.put_ring(stratum).await
    }

    /// Adopts the epochs that this admin has been told of, and returns whether any is new.
    pub(super) async fn read_rivals(&self) -> Result<bool> {
        let names_me = |tip: &&Arc<Epoch>| tip.admins.iter().any(|admin| admin.id() == self.me);
        let own_tip = self.with(|state| state.standing.trusted.iter().rfind(names_me).cloned());
        let Some(top) = own_tip else { return Ok(false) };
        let place = top.stratum.key.rivals();
        let open = |bytes| place.open::<Vec<(DeviceId, Bytes)>>(bytes).ok();
        let found = self
            .reach
            .find(&top.stratum.homes, place.name, Need::Quorum, Traffic::Control, open)
            .await?;
        let mine = found.values.iter().filter_map(|all| all.iter().find(|(to, _)| *to == self.me));
        let notes =
            mine.filter_map(|(_, note)| unwrap::<Vec<Rival>>(&self.keys, place.name, note).ok());
        let mut adopted = false;
        for rival in Vec::from_iter(notes.flatten()) {
            adopted |= self.adopt_rival(rival).await?;
        }
        Ok(adopted)
    }

    /// Any member can write a note, so an epoch counts only if its issuer's grants are looked for.
    async fn adopt_rival(&self, rival: Rival) -> Result<bool> {
        if self.with(|state| state.epochs.strata.values().any(|it| it.key == rival.key)) {
            return Ok(false);
        }
        let issuers = BTreeSet::from_iter(self.with(State::leads).into_iter().map(|it| it.issuer));
        let place = rival.key.commit();
        let open = |bytes| {
            let signed = place.open(bytes).ok()?;
            let epoch = issuers.iter().find_map(|by| open_commit(&signed, self.space, by))?;
            (epoch.stratum.key == rival.key).then_some(epoch)
        };
        let homes = self.reach.existing(&rival.homes);
        let mut found =
            self.reach.find(&homes, place.name, Need::Quorum, Traffic::Control, open).await?;
        let Some(epoch) = found.values.pop() else { return Ok(false) };
        self.reach.rare("an admin was told of a rival epoch");
        self.update(|state, update| state.adopt(update, epoch)).map(|()| true)
    }
}
