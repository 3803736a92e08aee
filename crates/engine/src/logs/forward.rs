//! Making sure that what one device has accepted, every device gets.
//!
//! A thief can erase a log entry, a store can lose one, and a clone can overwrite one. A device
//! keeps each manifest until a closing has archived it, and publishes it again if none did.

use std::{collections::BTreeSet, time::Duration};

use cranny_format::{
    DeviceId, Signed, VersionId,
    document::{Chunk, UploadId, Version},
    enrolment::Role,
    manifest::{Fact, Manifest},
};

use super::Draft;
use crate::{
    Result, Safeguard, Space, VersionRef,
    leased::litter::OldCopies,
    promise::PROMISE,
    reach::Need,
    state::{
        State, bundles,
        catalogue::VersionRow,
        chains::{ManifestRow, Verified},
        uploads::UploadRow,
    },
    tables::{self, Table},
    tasks::Next,
    waits::Wait,
};

/// The most bytes of manifests that one entry carries.
const CARRIED_BYTES_MAX: usize = 8 << 20;

/// In a larger space, the many that hold a missed manifest must not each read every log first.
const FORWARDERS_SWEEPING_MAX: usize = 32;

impl Space {
    #[boxed]
    pub(super) async fn put_entry_again(&self, lost: &Verified) -> Result<()> {
        let lease = self.leases.hold_epoch().await?;
        let stratum = &lease.epoch.stratum;
        if stratum.id == lost.manifest.epoch {
            if lost.manifest.author == self.me {
                self.doubt_uploads(&lost.manifest)?;
            }
            // No put goes in a contested epoch, and the reset must not wait for one. What its
            // closing lacks is carried. Nor does any go in one that was emptied, whose keys a thief may have.
            if self.with(|state| state.is_contested() || state.is_abandoned()) {
                return Ok(());
            }
            self.reach.rare("an erased manifest was put again");
            let place = stratum.key.log(lost.manifest.author, lost.manifest.position);
            let put = self.put_leased(&lease, place.name, place.seal(&lost.entry, &mut self.rng()));
            self.announced(&lease, &lost.manifest, put).await?;
        }
        Ok(())
    }

    /// Publishes the manifests that a closing missed, and both sides of any fork.
    #[boxed]
    pub(crate) async fn forward(&self) -> Result<Next> {
        self.reread_forks().await?;
        self.rescue_strays().await?;
        let mut missed = self.missed_manifests()?;
        if self.has_twin() {
            return Ok(Next::Again);
        } else if missed.is_empty() {
            self.waits.reset_all(Wait::Forward);
            if self.with(|state| state.chains.is_stranded()) {
                return self.end_stranding().await;
            }
            return Ok(Next::Idle);
        }
        // Many readers may hold the same manifest. Its author goes first, and then they go in turn.
        let mine = missed.iter().any(|(manifest, _)| manifest.author == self.me);
        // So does an admin whose closing waits for this.
        let is_closer = |state: &State| {
            let mut own = state.open_records().filter(|epoch| epoch.issuer == self.me);
            own.any(|epoch| epoch.stratum.parents.iter().any(|it| state.standing.open.contains(it)))
        };
        let is_first = mine || self.with(is_closer);
        let turn = if is_first { Duration::ZERO } else { self.turn_in_crowd(self.top().id()) };
        if let Some(wait) = self.wait_left(turn, Wait::Forward, self.top().id()) {
            return Ok(Next::After(wait));
        }
        if self.with(|state| state.roster.devices.len()) > FORWARDERS_SWEEPING_MAX {
            // Whoever went first may be in the news that this device has yet to read.
            let is_late = self.reader.covered().is_none_or(|at| at + PROMISE / 2 < self.now());
            if is_late && !turn.is_zero() && self.is_resident() {
                self.waits.reset_all(Wait::Forward);
                return Ok(Next::After(turn));
            }
            let authors = missed.iter().map(|(it, _)| it.author).collect();
            Box::pin(self.hear_admins_and(authors)).await?;
            missed = self.missed_manifests()?;
            if missed.is_empty() {
                return Ok(Next::Again);
            }
        } else if self.with(|state| missed.iter().any(|(it, _)| !state.is_read_by_all(it.epoch))) {
            // A blob that a compactor has just freed may still be served, and would look rescued.
            self.refresh().await?;
        }
        if mine {
            self.save_forked_files_again().await?;
        }
        self.reach.rare("a manifest was forwarded");
        let mut draft = Draft::default();
        let (mut old_copies, mut has_closing) = (Vec::new(), false);
        for (manifest, signed) in missed {
            if self.with(|state| !state.is_read_by_all(manifest.epoch)) {
                self.rescue(&manifest, &mut draft.facts, &mut old_copies).await?;
                has_closing |= manifest.closing.is_some();
            } else {
                // Stores that went back to a backup may be why it was replaced.
                self.doubt_uploads(&manifest)?;
            }
            draft.carried.push(signed);
        }
        let then = |state: &mut State, update: &mut _| {
            state.discard_once_saved(update, old_copies);
            Ok(())
        };
        self.publish_with(|_| Ok(draft), then).await?;
        // Whoever erased a closing may have destroyed its pages too.
        if has_closing && self.with(State::is_acting_admin) {
            self.mend_archive().await?;
        }
        Ok(Next::Again)
    }

    /// Reads all that the admins and these devices have saved by now. Only an admin frees blobs, and a
    /// missed manifest is mostly one that its author is carrying into the new epoch itself.
    async fn hear_admins_and(&self, mut devices: BTreeSet<DeviceId>) -> Result<()> {
        self.clock().sleep(self.staleness()).await;
        self.leases.recheck_epoch().await?;
        self.look_for_closings().await?;
        let logs = self.with(|state| {
            let admins = state.open_records().flat_map(|epoch| &epoch.admins);
            devices.extend(admins.map(|admin| admin.id()));
            state.logs_of(devices)
        });
        self.scan(logs, Need::Quorum).await
    }

    /// Lets overtaken manifests count as saved, once none is left to carry and no carrier is queued.
    async fn end_stranding(&self) -> Result<Next> {
        self.settle().await?;
        self.flush().await?;
        self.read_compactions().await?;
        self.save_forked_files_again().await?;
        if self.missed_manifests()?.is_empty() && !self.has_twin() {
            self.update(|state, update| {
                state.end_stranding(update);
                Ok(())
            })?;
        }
        Ok(Next::Again)
    }

    /// Reads again where a chain has forked, to find its other side.
    #[boxed]
    pub(super) async fn reread_forks(&self) -> Result<()> {
        for (epoch, device, position) in self.with(|state| state.chains.reread.clone()) {
            self.accept(self.read_entry((epoch, device), position, Need::Quorum).await?).await?;
            self.state.lock().chains.reread.remove(&(epoch, device, position));
        }
        Ok(())
    }

    /// The applied manifests that no open log and no archive is known to hold.
    pub(crate) fn missed_manifests(&self) -> Result<Vec<(Manifest, Signed<Manifest>)>> {
        let unchecked = self.with(|state| state.chains.unchecked);
        if !unchecked || !self.keeps(Safeguard::Forwarding) || !self.is_caught_up() {
            return Ok(Vec::new());
        }
        let mut state = self.state.lock();
        let (mut missed, mut bytes) = (Vec::new(), 0);
        let standing = &state.standing;
        let none_closed = standing.closed.is_empty() && standing.shunned.is_empty();
        let none_forked = state.chains.iter().all(|(_, chain)| chain.forked == 0);
        let rows = tables::values::<ManifestRow>(&self.db, Table::Manifest.key(()));
        // Reading every manifest of a large space takes longer than the rest of a restart.
        for row in rows.take(if none_closed && none_forked { 0 } else { usize::MAX }) {
            let row = row?;
            let closed = state.standing.closed.contains(&row.epoch)
                || state.standing.shunned.contains(&row.epoch);
            if !closed && (none_forked || state.is_spread(&row)) {
                continue;
            }
            let manifest = row.signed.unverified()?;
            let Manifest { author, sequence, .. } = manifest;
            let applied = !state.chains.waiting.contains(&(author, sequence, row.signed.hash()));
            if applied && (closed || sequence <= state.chains.get(author).forked) {
                bytes += row.signed.size();
                missed.push((manifest, row.signed));
                if bytes > CARRIED_BYTES_MAX {
                    break;
                }
            }
        }
        if missed.is_empty() {
            state.chains.unchecked = false;
        }
        Ok(missed)
    }

    /// Copies a missed manifest's blobs out of the closed epochs, where no move knows of them.
    async fn rescue(
        &self,
        manifest: &Manifest,
        facts: &mut Vec<Fact>,
        old_copies: &mut OldCopies,
    ) -> Result<()> {
        let stratum = self.with(|state| state.epochs.strata.get(&manifest.epoch).cloned());
        old_copies.extend(
            stratum.map(|s| {
                (s.key.log(manifest.author, manifest.position).name.into(), s.homes.clone())
            }),
        );
        let archived = manifest.closing.as_ref().map(|it| self.uploads_only_in(it, manifest.epoch));
        let archived = archived.transpose()?.unwrap_or_default();
        facts.extend(self.rescue_content(&manifest.facts, archived, old_copies).await?);
        Ok(())
    }

    /// Rescues the uploads that some facts name, and `more`. Returns the facts that undo each of their
    /// versions whose chunks nobody can supply.
    #[boxed]
    pub(super) async fn rescue_content(
        &self,
        stated: &[Fact],
        more: Vec<UploadId>,
        old_copies: &mut OldCopies,
    ) -> Result<Vec<Fact>> {
        let uploads = stated.iter().filter_map(|fact| match fact {
            Fact::Upload(upload) => Some(upload.id),
            Fact::Reserve { upload, .. } => Some(*upload),
            _ => None,
        });
        let uploads = BTreeSet::from_iter(uploads.chain(more));
        let mut lost = BTreeSet::<UploadId>::new();
        for id in uploads {
            if !self.rescue_upload(id, old_copies).await? {
                lost.insert(id);
            }
        }
        if self.with(|state| state.role(self.me)) < Role::Writer {
            return Ok(Vec::new());
        }
        let mut facts = Vec::new();
        for fact in stated {
            let Fact::Version(version) = fact else { continue };
            let mut is_whole = true;
            let chunks = version.content().into_iter().flat_map(|content| &content.chunks);
            for blob in chunks.flat_map(Chunk::blobs) {
                let blob = bundles::holder(&*self.db, blob)?;
                // A compactor that never saw this version may have freed what it needs.
                let row = tables::get::<UploadRow>(&*self.db, &Table::Upload.key(blob.upload))?;
                let is_shelved = row.as_ref().is_some_and(|row| !row.vaulting.shelves.is_empty());
                is_whole &= (is_shelved || !lost.contains(&blob.upload))
                    && row.is_none_or(|row| row.is_kept(blob.index));
            }
            if !is_whole {
                facts.extend(self.revival(version)?.map(Fact::Version));
            }
        }
        Ok(facts)
    }

    /// A version that puts back what `lost` superseded.
    fn revival(&self, lost: &Version) -> Result<Option<Version>> {
        let row = |id| {
            tables::get::<VersionRow>(
                &*self.db,
                &Table::Version.key(VersionRef { doc: lost.doc, id }),
            )
        };
        let (true, Some(parent)) =
            (row(lost.id)?.is_some_and(|row| row.is_live()), lost.parents.first())
        else {
            return Ok(None);
        };
        self.reach.rare("a version with no chunks was undone");
        Ok(row(*parent)?.and_then(|row| row.body).map(|parent| Version {
            doc: lost.doc,
            id: VersionId::drawn_in(self.format(), self.me, &mut self.rng()),
            parents: vec![lost.id],
            generation: lost.generation.saturating_add(1),
            node: parent.node,
        }))
    }
}
