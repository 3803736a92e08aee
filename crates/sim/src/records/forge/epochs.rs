//! Forged rotations.

use std::sync::LazyLock;

use cranny_format::{
    Signed,
    chain::{Change, Commit, Record, Rotation},
    enrolment::Role,
    envelope::wrap,
    epoch::{Epoch, EpochId, Grant, Offer},
    keys::Secret,
    names::EpochKey,
    news::Ring,
};
use cranny_protocol::proven::changed_roles;
use rand::RngExt;

use super::{EPOCH, Forger, Forgery, RECORD, Shape, shape};
use crate::records::Claim;

static OFFER: LazyLock<Shape> = LazyLock::new(shape::<Offer>);

impl Forger {
    pub(super) fn rotate(&mut self) -> Option<Forgery> {
        let (parent, mut epoch, issuer) = (self.top.clone(), self.next_epoch(), self.signer.id());
        let (key, before) = (epoch.stratum.key.clone(), self.chain.roster().clone());
        let change = Change::Rotate(Rotation { epoch: epoch.id(), ..Rotation::default() });
        let mut record = Record { previous: self.chain.chain().head(), signer: issuer, change };
        let (kind, mut detail) = (self.rng.random_range(0..12), String::new());
        if (2..6).contains(&kind) {
            (record, detail) = self.mutator.change(&RECORD, &record, |_| true)?;
            detail.insert_str(0, "record");
        }
        let after = before.clone().apply(issuer, &record.change).unwrap_or(before.clone());
        // The terms agree with the record, or they would only be refused.
        epoch.stratum.excluded = after.revoked().collect();
        epoch.stratum.roles = changed_roles(&after);
        epoch.admins =
            after.signers().filter_map(|id| Some(self.enrolments.get(&id)?.identity)).collect();
        if kind >= 6 {
            (epoch, detail) =
                self.mutator.change(&EPOCH, &epoch, |it| kind == 6 || it.is_valid())?;
        }
        if let Change::Rotate(rotation) = &mut record.change {
            rotation.name(&epoch, &self.chain.chain().lasting());
        }
        let homes = epoch.stores.iter().filter(|store| epoch.stratum.homes.contains(&store.id));
        let (admins, rotations) = (epoch.admins.clone(), after.rotations().clone());
        let mut offer = Offer {
            key: key.clone(),
            admins,
            rotations,
            homes: homes.cloned().collect(),
            warden: None,
        };
        if kind == 1 {
            (offer, detail) = self.mutator.change(&OFFER, &offer, |_| true)?;
            detail.insert_str(0, "offer");
        }

        let mut history = self.chain.history().clone();
        history.records.push(Signed::new(&record, self.space, &self.signer));
        history.signers.insert(self.signer.identity());
        let described = format!("{record:?}, {:?}, stores {:?}", epoch.stratum, epoch.stores);
        let flagged = |it: &Epoch| it.strata().filter(|stratum| stratum.emptied).count();
        let moved = (flagged(&epoch) > flagged(&parent)).then_some(Claim::Moved(epoch.id()));
        let mut objects = vec![self.seal(&key.commit(), &Commit { epoch, history })];
        let number = before.rotations().get(&issuer).map_or(1, |count| count + 1);
        let staying = self.enrolments.iter().filter(|(id, _)| before.is_in(**id));
        let recipients = staying.map(|(_, it)| (it.identity, it.wrap_key.clone()));
        for (to, wrap_key) in recipients.chain([parent.settings.kit.clone()]) {
            let grant = Grant { to: to.id(), number, offer: offer.clone(), format: parent.format };
            let name = self.signer.pair(&to).grant(issuer, to.id(), number);
            let grant = Signed::new(&grant, self.space, &self.signer);
            objects.extend(wrap(&wrap_key, name, &grant, &mut self.rng).map(|bytes| (name, bytes)));
        }
        objects.push((parent.stratum.key.bell().name, Ring::superseded(&mut self.rng)));
        let revoked = after.revoked().filter(|id| self.power == Role::Admin && before.is_in(*id));
        let moved = moved.filter(|_| self.power == Role::Admin);
        let rightful = revoked.map(Claim::Revoke).chain(moved).collect();
        Some(Forgery { detail, record: described, objects, rightful, puppet: None })
    }

    /// An epoch that changes nothing but the key.
    fn next_epoch(&mut self) -> Epoch {
        let (mut epoch, key) = (self.top.clone(), EpochKey(Secret::random(&mut self.rng)));
        epoch.ancestors.push(self.top.stratum.clone());
        epoch.stratum.parents = vec![self.top.id()];
        (epoch.stratum.id, epoch.stratum.key) = (EpochId::new(&key, &[self.top.id()]), key);
        epoch.issuer = self.signer.id();
        epoch
    }
}
