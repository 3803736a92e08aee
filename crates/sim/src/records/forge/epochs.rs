//! Forged rotations.

use std::sync::LazyLock;

use cranny_format::{
    DeviceId, Signed,
    enrolment::Role,
    envelope::wrap,
    epoch::{Epoch, EpochId, Grant, Offer},
    keys::{Identity, Secret},
    names::EpochKey,
    news::Ring,
};
use rand::RngExt;

use super::{EPOCH, Forger, Forgery, Shape, shape};
use crate::records::Claim;

static OFFER: LazyLock<Shape> = LazyLock::new(shape::<Offer>);

impl Forger {
    pub(super) fn rotate(&mut self) -> Option<Forgery> {
        let (parent, valid) = (self.top.clone(), self.next_epoch());
        let (mut epoch, mut offer, mut detail) = (valid.clone(), offer_of(&valid), String::new());
        match self.rng.random_range(0..12) {
            0 => {}
            1 => {
                (offer, detail) = self.mutator.change(&OFFER, &offer, |_| true)?;
                detail.insert_str(0, "offer");
            }
            kind => {
                // Most of a commit is the kit's word, and changing that only has it refused.
                let fits = |it: &Epoch| kind == 2 || it.is_valid();
                (epoch, detail) = self.mutator.change(&EPOCH, &valid, fits)?;
                offer = Offer { key: offer.key, ..offer_of(&epoch) };
            }
        }
        let (issuer, number) = (self.signer.id(), self.rotations + 1);
        let commit = Signed::new(&epoch, self.space, &self.signer);
        let draft = self.seal(&self.signer.draft(number), &valid);
        let mut objects = vec![draft, self.seal(&valid.stratum.key.commit(), &commit)];
        // Thieves do not help each other, so a puppet that no admin has let in gets no key.
        let stays = |id: &DeviceId| {
            parent.recipients.contains(id)
                || !parent.stratum.excluded.contains(id) && !self.puppets.contains(id)
        };
        let staying = self.enrolments.iter().filter(|(id, _)| stays(id));
        let recipients = staying.map(|(_, it)| (it.identity, it.wrap_key.clone()));
        for (to, wrap_key) in recipients.chain([parent.settings.kit.clone()]) {
            let grant = Grant { to: to.id(), number, offer: Some(offer.clone()) };
            let name = self.signer.pair(&to).grant(self.space, issuer, number);
            let grant = Signed::new(&grant, self.space, &self.signer);
            objects.extend(wrap(&wrap_key, name, &grant, &mut self.rng).map(|bytes| (name, bytes)));
        }
        objects.push((parent.stratum.key.bell().name, Ring::superseded(&mut self.rng)));
        let revoked = epoch.revocations.iter().filter(|(id, spared)| {
            self.power == Role::Admin && parent.revocations.get(id) != Some(spared)
        });
        let rightful = revoked.map(|(id, _)| Claim::Revoke(*id)).collect();
        Some(Forgery { detail, record: describe(&epoch), objects, rightful, puppet: None })
    }

    /// An epoch that changes nothing but the key.
    fn next_epoch(&mut self) -> Epoch {
        let (mut epoch, key) = (self.top.clone(), EpochKey(Secret::random(&mut self.rng)));
        epoch.ancestors.push(self.top.stratum.clone());
        epoch.stratum.parents = vec![self.top.id()];
        (epoch.stratum.id, epoch.stratum.key) = (EpochId::new(&key, &[self.top.id()]), key);
        epoch.issuer = self.signer.id();
        epoch.rotations.insert(epoch.issuer, self.rotations + 1);
        epoch.appointments.push(Signed::new(&epoch.appointment(), self.space, &self.signer));
        epoch
    }
}

fn offer_of(epoch: &Epoch) -> Offer {
    let homes = epoch.stores.iter().filter(|store| epoch.stratum.homes.contains(&store.id));
    Offer {
        key: epoch.stratum.key.clone(),
        admins: epoch.admins.clone(),
        rotations: epoch.rotations.clone(),
        homes: homes.cloned().collect(),
        warden: None,
    }
}

fn describe(epoch: &Epoch) -> String {
    let Epoch { stratum, ancestors, rotations, revocations, recipients, stores, .. } = epoch;
    let admins = Vec::from_iter(epoch.admins.iter().map(Identity::id));
    format!(
        "{stratum:?}, admins {admins:?}, rotations {rotations:?}, revocations {revocations:?}, \
         recipients {recipients:?}, stores {stores:?}, after {ancestors:?}"
    )
}
