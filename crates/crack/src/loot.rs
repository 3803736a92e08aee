//! What the thief knows, and what each kind of record adds to it.
//!
//! Nothing is verified and nothing is ever forgotten: a thief has no reason to do either.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use cranny_engine::VersionRef;
use cranny_format::{
    DeviceId, DocPath, Hash, Name, StoreId,
    bundle::Slot,
    chain::History,
    checkpoint::Closing,
    code::Invite,
    document::{Content, UploadId, Version},
    enrolment::{Enrolment, Welcome},
    envelope::Place,
    epoch::{Epoch, EpochId, Offer, StoreSpec, Stratum},
    former,
    keys::{DeviceKeys, Identity, MemberKey, Secret},
    link::{LinkId, Shared},
    manifest::{Fact, LogEntry, Manifest, Vector},
    names::EpochKey,
    news::Digest,
    pickup::{Anchor, SealedTicket, Ticket},
    vault::Statement,
    warden::Warden,
};
use cranny_protocol::{letter::Records, proven::Proven};
use serde::{Deserialize, Serialize};

use crate::loans::Loans;

/// Every key, name and credential that the thief has found.
#[derive(Clone, Serialize, Deserialize)]
pub struct Loot {
    pub(crate) anchor: Anchor,
    /// The secret in the device's pickup.
    pub(crate) root: Option<Secret>,
    pub(crate) warden: Option<Secret>,
    /// The later warden keys that it has seen, and the secrets that it could get of them.
    wardens: Vec<Warden>,
    pub(crate) later_wardens: Vec<Secret>,
    pub(crate) member_key: Option<MemberKey>,
    pub(crate) content_key: Option<Secret>,
    /// Whether the space may have grants under the names of format 1.
    pub(crate) began_in_format_1: bool,
    /// Each store, once for each URL and credential seen.
    pub(crate) stores: Vec<StoreSpec>,
    /// The stores that were ever home stores.
    pub(crate) homes: BTreeSet<StoreId>,
    /// Epoch keys by their commit's name, since a grant gives a key without its id.
    pub(crate) keys: BTreeMap<Name, EpochKey>,
    pub(crate) strata: BTreeMap<EpochId, Stratum>,
    /// The longest that each device's log is known to have been, in any epoch.
    pub(crate) logs: Vector,
    pub(crate) identities: BTreeMap<DeviceId, Identity>,
    /// Each issuer's highest rotation number.
    pub(crate) rotations: BTreeMap<DeviceId, u32>,
    /// How many letters each admin is known to have sent it.
    pub(crate) letters: BTreeMap<DeviceId, u64>,
    /// The device's own pickups, then those that it could open the tickets of.
    pub(crate) tickets: Vec<Ticket>,
    sealed_tickets: Vec<(DeviceId, SealedTicket)>,
    /// The links that it knows of, and those whose tickets it could open.
    link_ids: BTreeSet<LinkId>,
    pub(crate) links: Vec<Ticket>,
    pub(crate) invites: Vec<Invite>,
    /// Where the first records of each of these chains lie.
    pub(crate) prefaces: Vec<(Place, History)>,
    /// The most blobs that each upload may have.
    pub(crate) uploads: BTreeMap<UploadId, u32>,
    /// Where bundles hold small uploads.
    pub(crate) slots: BTreeMap<UploadId, BTreeSet<Slot>>,
    /// The pages of closings' archives.
    pub(crate) pages: BTreeMap<Hash, Content>,
    pub(crate) titles: BTreeSet<DocPath>,
    pub(crate) files: BTreeMap<VersionRef, (DocPath, Content)>,
    /// The control objects that were served and opened, as stored.
    pub(crate) captured: BTreeSet<(Name, Bytes)>,
    pub(crate) loans: Loans,
}

impl Loot {
    /// What a device's disk holds of a space in the clear.
    pub fn new(anchor: Anchor) -> Self {
        Self {
            root: None,
            warden: None,
            wardens: Vec::new(),
            later_wardens: Vec::new(),
            member_key: None,
            content_key: None,
            began_in_format_1: false,
            stores: anchor.homes.clone(),
            homes: anchor.homes.iter().map(|home| home.id).collect(),
            keys: BTreeMap::new(),
            strata: BTreeMap::new(),
            logs: Vector::new(),
            identities: BTreeMap::new(),
            rotations: BTreeMap::new(),
            letters: BTreeMap::new(),
            tickets: vec![anchor.ticket.clone()],
            sealed_tickets: Vec::new(),
            invites: anchor.joining.iter().cloned().collect(),
            prefaces: Vec::new(),
            link_ids: BTreeSet::new(),
            links: Vec::new(),
            uploads: BTreeMap::new(),
            slots: BTreeMap::new(),
            pages: BTreeMap::new(),
            titles: BTreeSet::new(),
            files: BTreeMap::new(),
            captured: BTreeSet::new(),
            loans: Loans::default(),
            anchor,
        }
    }

    /// The part of the disk that this loot started from.
    pub fn anchor(&self) -> &Anchor {
        &self.anchor
    }

    /// The device's private keys, once its pickup has been opened.
    pub fn device_keys(&self) -> Option<DeviceKeys> {
        self.root.clone().map(DeviceKeys::new)
    }

    /// The same knowledge, with the keys of a device that the thief has enrolled. It opens no pickup.
    pub fn with_keys(&self, keys: &DeviceKeys) -> Self {
        let (root, unwrap_key) = (keys.root().clone(), keys.root().clone());
        Self {
            root: Some(root),
            anchor: Anchor { unwrap_key, ..self.anchor.clone() },
            ..self.clone()
        }
    }

    /// The epoch keys found so far.
    pub fn epoch_keys(&self) -> impl Iterator<Item = &EpochKey> {
        self.keys.values()
    }

    /// Keeps every key and name, and throws the objects away, so that each counts as a gain again.
    pub fn discard_objects(&mut self) {
        self.captured.clear();
        self.loans.fetched.clear();
    }

    pub(crate) fn learn_epoch(&mut self, epoch: &Epoch) {
        epoch.strata().for_each(|stratum| self.learn_stratum(stratum));
        self.learn_stores(&epoch.stores);
        epoch.warden.iter().for_each(|warden| add(&mut self.wardens, warden.clone()));
        self.learn_lenders(epoch);
        self.learn_admins(&[&epoch.admins[..], &[epoch.settings.kit.0]].concat(), &BTreeMap::new());
        self.content_key = Some(epoch.settings.content_key.0.clone());
        epoch.roots.iter().for_each(|root| self.learn_enrolment(root));
    }

    pub(crate) fn learn_former_epoch(&mut self, epoch: &former::Epoch) {
        self.began_in_format_1 = true;
        self.learn_epoch(&epoch.terms());
        self.learn_admins(&[], &epoch.rotations);
        let devices = epoch.recipients.iter().chain(epoch.revocations.keys());
        devices.for_each(|device| self.learn_log(*device, 0));
    }

    pub(crate) fn learn_history(&mut self, history: &History) {
        history.signers.iter().for_each(|signer| self.learn_identity(*signer));
        let Ok(chain) = Proven::new(self.anchor.space, history.clone(), None) else { return };
        self.learn_admins(&[], chain.roster().rotations());
        chain.roster().devices().keys().for_each(|device| self.learn_log(*device, 0));
    }

    pub(crate) fn learn_records(&mut self, records: &Records) {
        records.epoch.iter().for_each(|epoch| self.learn_epoch(epoch));
        records.papers.iter().for_each(|papers| self.learn_enrolment(papers));
    }

    pub(crate) fn learn_stratum(&mut self, stratum: &Stratum) {
        self.learn_key(&stratum.key);
        self.strata.entry(stratum.id).or_insert_with(|| stratum.clone());
        self.homes.extend(&stratum.homes);
    }

    pub(crate) fn learn_offer(&mut self, offer: &Offer) {
        self.learn_key(&offer.key);
        self.learn_stores(&offer.homes);
        self.homes.extend(offer.homes.iter().map(|home| home.id));
        self.learn_admins(&offer.admins, &offer.rotations);
        self.warden = self.warden.take().or(offer.warden.clone());
    }

    pub(crate) fn learn_welcome(&mut self, welcome: &Welcome) {
        self.learn_history(&welcome.history);
        welcome.epochs.iter().for_each(|epoch| self.learn_epoch(epoch));
        self.member_key = Some(welcome.member_key.clone());
        self.warden = self.warden.take().or(welcome.warden.clone());
    }

    pub(crate) fn learn_entry(&mut self, entry: &LogEntry) {
        let manifests = entry.carried.iter().chain([&entry.manifest]);
        for manifest in manifests.filter_map(|signed| signed.unverified().ok()) {
            self.learn_manifest(&manifest);
        }
    }

    pub(crate) fn learn_digest(&mut self, digest: &Digest) {
        digest.entries.iter().for_each(|entry| self.learn_entry(entry));
        digest.closings.iter().for_each(|closing| self.learn_entry(closing.rest()));
        digest.logs.iter().for_each(|(_, lengths)| self.learn_logs(lengths));
    }

    pub(crate) fn learn_manifest(&mut self, manifest: &Manifest) {
        self.learn_log(manifest.author, manifest.position.saturating_add(1));
        manifest.facts.iter().for_each(|fact| self.learn_fact(manifest.author, fact));
        if let Some(closing) = &manifest.closing {
            self.learn_closing(closing);
        }
    }

    pub(crate) fn learn_closing(&mut self, closing: &Closing) {
        closing.heads.keys().for_each(|device| self.learn_log(*device, 0));
        closing.logs.values().for_each(|lengths| self.learn_logs(lengths));
        for layer in &closing.layers {
            for upload in layer.uploads.iter().filter(|upload| upload.is_valid()) {
                self.learn_upload(upload.id, upload.blobs.len() as u32);
            }
            let pages = layer.pages.iter().filter(|page| page.content.is_valid());
            self.pages.extend(pages.map(|page| (page.content.hash, page.content.clone())));
        }
    }

    pub(crate) fn learn_fact(&mut self, author: DeviceId, fact: &Fact) {
        match fact {
            _ if !fact.is_valid() => {}
            Fact::Version(version) => self.learn_version(version),
            Fact::Reserve { upload, blobs, .. } => self.learn_upload(*upload, *blobs),
            Fact::Upload(upload) => {
                self.learn_upload(upload.id, upload.blobs.len() as u32);
                self.learn_hashes(upload.id, &upload.blobs);
            }
            Fact::Vault(_, Statement::Vaulted(uploads)) => {
                uploads.iter().for_each(|(upload, checks)| self.learn_hashes(*upload, checks));
            }
            Fact::Bundle(bundle) => bundle.slots().for_each(|(id, at)| self.learn_member(id, at)),
            Fact::Enrol(enrolment) => self.learn_enrolment(enrolment),
            Fact::Share(shared) => self.learn_link(shared),
            Fact::Pickup { ticket, .. } => self.learn_sealed_ticket(author, ticket),
            _ => {}
        }
    }

    pub(crate) fn learn_member(&mut self, member: UploadId, slot: Slot) {
        self.learn_upload(member, 1);
        self.learn_upload(slot.upload, slot.blob().index + 1);
        self.slots.entry(member).or_default().insert(slot);
    }

    pub(crate) fn learn_version(&mut self, version: &Version) {
        let Some(node) = &version.node else { return };
        self.titles.insert(node.path.clone());
        let Some(content) = version.content() else { return };
        for blob in content.chunks.iter().flat_map(|chunk| chunk.blobs()) {
            self.learn_upload(blob.upload, blob.index + 1);
        }
        let id = VersionRef { doc: version.doc, id: version.id };
        self.files.insert(id, (node.path.clone(), content.clone()));
    }

    pub(crate) fn learn_enrolment(&mut self, enrolment: &Enrolment) {
        self.learn_identity(enrolment.identity);
        self.learn_sealed_ticket(enrolment.identity.id(), &enrolment.ticket);
    }

    pub(crate) fn learn_sealed_ticket(&mut self, device: DeviceId, ticket: &SealedTicket) {
        add(&mut self.sealed_tickets, (device, ticket.clone()));
    }

    pub(crate) fn learn_ticket(&mut self, ticket: Ticket) {
        self.homes.extend(&ticket.homes);
        add(&mut self.tickets, ticket);
    }

    pub(crate) fn learn_link(&mut self, shared: &Shared) {
        self.link_ids.insert(shared.id);
        self.learn_sealed_ticket(shared.id, &shared.ticket);
    }

    pub(crate) fn learn_invite(&mut self, invite: Invite) {
        add(&mut self.invites, invite);
    }

    /// The tickets of the pickups that it could delete.
    pub fn tickets(&self) -> &[Ticket] {
        &self.tickets
    }

    /// Opens the tickets that a warden secret, the device's keys or the owner's key fits.
    pub(crate) fn open_tickets(&mut self) {
        let own = self.device_keys();
        let secrets = self.wardens.iter().filter_map(|warden| warden.open(own.as_ref()?).ok());
        secrets.flatten().for_each(|secret| add(&mut self.later_wardens, secret));
        let later = self.later_wardens.iter().cloned().map(DeviceKeys::new);
        let readers = Vec::from_iter(later.chain(own));
        for (device, sealed) in std::mem::take(&mut self.sealed_tickets) {
            let as_admin = self.warden.iter().map(|key| sealed.open_as_admin(device, key));
            let as_owner = self.member_key.iter().map(|key| sealed.open_as_owner(device, key));
            let as_reader = readers.iter().map(|keys| sealed.open_as_reader(device, keys));
            match as_admin.chain(as_owner).chain(as_reader).find_map(Result::ok) {
                Some(ticket) if self.link_ids.contains(&device) => add(&mut self.links, ticket),
                Some(ticket) => self.learn_ticket(ticket),
                None => self.sealed_tickets.push((device, sealed)),
            }
        }
    }

    pub(crate) fn learn_upload(&mut self, upload: UploadId, blobs: u32) {
        raise(&mut self.uploads, upload, blobs);
    }

    pub(crate) fn learn_logs(&mut self, lengths: &Vector) {
        lengths.iter().for_each(|(device, length)| self.learn_log(*device, *length));
    }

    pub(crate) fn learn_log(&mut self, device: DeviceId, length: u64) {
        raise(&mut self.logs, device, length);
    }

    pub(crate) fn learn_rotation(&mut self, issuer: DeviceId, number: u32) {
        raise(&mut self.rotations, issuer, number);
    }

    pub(crate) fn learn_identity(&mut self, identity: Identity) {
        self.identities.insert(identity.id(), identity);
        self.learn_log(identity.id(), 0);
    }

    pub(crate) fn learn_stores(&mut self, stores: &[StoreSpec]) {
        for store in stores {
            let same = |known: &StoreSpec| {
                (known.id, &known.url, &known.credential)
                    == (store.id, &store.url, &store.credential)
            };
            if !self.stores.iter().any(same) {
                self.stores.push(store.clone());
            }
        }
    }

    pub(crate) fn learn_admins(
        &mut self,
        admins: &[Identity],
        rotations: &BTreeMap<DeviceId, u32>,
    ) {
        for admin in admins {
            self.learn_identity(*admin);
            self.learn_rotation(admin.id(), 0);
        }
        rotations.iter().for_each(|(issuer, number)| self.learn_rotation(*issuer, *number));
    }

    /// Adds an epoch key.
    pub fn learn_key(&mut self, key: &EpochKey) {
        self.keys.insert(key.commit().name, key.clone());
    }
}

fn raise<K: Ord, V: Ord + Copy>(map: &mut BTreeMap<K, V>, key: K, value: V) {
    map.entry(key).and_modify(|known| *known = value.max(*known)).or_insert(value);
}

fn add<T: PartialEq>(list: &mut Vec<T>, item: T) {
    if !list.contains(&item) {
        list.push(item);
    }
}
