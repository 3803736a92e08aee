//! Putting back what the archive lacks and only some devices know.
//!
//! A device forgets a manifest once a closing's heads claim it. A stolen admin's pages can leave it
//! out all the same, and later closings inherit those pages. So after an admin's revocation each
//! writer compares the archive with what it wrote, and each admin with all that it knows.
//! So does any device that may have read a [lost closing](super::lost_closing).

use std::{collections::BTreeSet, time::Duration};

use cranny_format::{
    DeviceId, Hash,
    checkpoint::{Page, Record},
    decode,
    document::UploadId,
    encode,
    enrolment::Role,
    manifest::{Fact, Manifest},
};

use super::Draft;
use crate::{
    Error, Result, Space, VersionRef,
    state::{State, Update, chains::ManifestRow, snapshot},
    tables::{self, Table},
    tasks::Next,
    waits::Wait,
};

/// Running writers spread their reading over this much time for each device in the space.
const SPREAD: Duration = Duration::from_secs(2);
/// About the most that one manifest says again.
const RESTATED_BYTES_MAX: usize = 4 << 20;

/// Something that every archive must keep.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Item {
    Version(VersionRef),
    Upload(UploadId),
    Bundle(UploadId),
    Remark(DeviceId, Hash),
    /// A manifest that bears on membership.
    Proof(Hash),
}

impl Item {
    /// What a fact states, or accounts for.
    fn of(author: DeviceId, fact: &Fact) -> Vec<Self> {
        match fact {
            Fact::Version(it) => vec![Self::Version(VersionRef { doc: it.doc, id: it.id })],
            Fact::Drop { versions, .. } => {
                versions.iter().map(|&(doc, id)| Self::Version(VersionRef { doc, id })).collect()
            }
            Fact::Upload(upload) => vec![Self::Upload(upload.id)],
            Fact::Bundle(bundle) => vec![Self::Bundle(bundle.upload)],
            Fact::Remark(remark) => vec![Self::Remark(author, Hash::of(&encode(remark)))],
            _ => Vec::new(),
        }
    }

    fn all_in(record: &Record) -> impl Iterator<Item = Self> {
        let proof = record.proof.iter().map(|(_, signed)| Self::Proof(signed.hash()));
        record.facts.iter().flat_map(|fact| Self::of(record.author, fact)).chain(proof)
    }
}

impl State {
    /// Whether no closing or move is under way, and this device can add to the space.
    pub(crate) fn is_at_rest(&self) -> bool {
        self.standing.is_settled()
            && self.knows_roster()
            && !self.owes_move()
            && !self.local.cloned
            && self.check_writable().is_ok()
    }

    /// The revoked admins since whose going this device has not compared the archive.
    pub(crate) fn doubted_closers(&self) -> BTreeSet<DeviceId> {
        if self.role(self.me) < Role::Writer || !self.is_at_rest() {
            return BTreeSet::new();
        }
        let new = self.standing.revoked.difference(&self.doubts.compared_after).copied();
        new.filter(|id| self.ever_was(*id, Role::Admin)).collect()
    }

    fn owes_rewrite(&self) -> bool {
        self.doubts.found_omissions && self.is_acting_admin() && self.is_at_rest()
    }

    /// Whether this admin has papers from a letter, which a closing has since come without.
    fn owes_papers(&self) -> bool {
        self.doubts.loose_papers.values().any(|is_stated| !is_stated) && self.is_at_rest()
    }
}

impl Space {
    pub(crate) fn owes_omissions(&self) -> bool {
        let is_due = |state: &State| {
            state.owes_papers() || state.owes_rewrite() || !state.doubted_closers().is_empty()
        };
        self.is_caught_up() && (self.with(is_due) || self.owes_lost_closings())
    }

    /// Publishes what this device knows and a joiner could not learn.
    #[boxed]
    pub(crate) async fn mend_omissions(&self) -> Result<Next> {
        if !self.owes_omissions() {
            return Ok(Next::Idle);
        }
        if self.with(State::owes_papers) {
            return self.state_papers().await.map(|()| Next::Again);
        }
        if self.with(State::owes_rewrite) {
            return self.archive_again().await.map(|()| Next::Again);
        }
        if self.owes_lost_closings() {
            return self.replace_lost_closings().await;
        }
        if let Some(wait) = self.turn_to_compare() {
            return Ok(Next::After(wait));
        }
        let (closers, is_admin) = self.with(|it| (it.doubted_closers(), it.is_acting_admin()));
        let (omitted, _) = self.omitted((!is_admin).then_some(self.me)).await?;
        let authors = BTreeSet::from_iter(omitted.iter().map(|record| record.author));
        if !omitted.is_empty() {
            self.reach.rare("the archive had left something out");
            if !is_admin {
                self.restate(omitted).await?;
            }
        }
        self.update(|state, update| {
            // Those whom a closing's heads have misled read the next only if it names a fork.
            for author in authors.iter().filter(|_| is_admin) {
                state.chains.note_fork(update, *author, state.chains.get(*author).head.sequence);
            }
            state.doubts.edit(update, |doubts| {
                doubts.compared_after.extend(closers);
                doubts.found_omissions |= is_admin && !authors.is_empty();
            });
            Ok(Next::Again)
        })
    }

    /// How long this device still leaves the reading of the archive to others.
    pub(super) fn turn_to_compare(&self) -> Option<Duration> {
        let (is_admin, crowd) = self.with(|it| (it.is_acting_admin(), it.active().count() as u32));
        let (top, is_leisurely) = (self.top().id(), self.is_resident() && !is_admin);
        let turn = (SPREAD * crowd * is_leisurely.into()).mul_f64(self.draw("omissions", top));
        self.wait_left(turn, Wait::Omissions, top)
    }

    /// Without a device's papers nobody can check its manifests, or cut it off.
    async fn state_papers(&self) -> Result<()> {
        let draft = |state: &State| Ok(Draft::from(state.unstated_papers(&*self.db)?));
        let then = |state: &mut State, update: &mut Update| {
            state.doubts.edit(update, |it| it.loose_papers.values_mut().for_each(|it| *it = true));
            // Its manifests have waited for them here too.
            state.release_waiting(update)
        };
        self.reach.rare("papers were known only from a letter");
        self.publish_with(draft, then).await
    }

    /// What this device holds of one author's, or of anyone's, that is in no page and no open log.
    /// Also returns the closings of which it found pages gone.
    #[boxed]
    pub(super) async fn omitted(
        &self,
        author: Option<DeviceId>,
    ) -> Result<(Vec<Record>, BTreeSet<Hash>)> {
        // No manifest is forgotten meanwhile.
        let _alone = self.reader.archiving.lock().await;
        let is_wanted = |record: &Record| author.is_none_or(|id| record.author == id);
        let kept = || snapshot::lasting(&self.db).filter(|it| it.as_ref().map_or(true, is_wanted));
        let mut unseen = BTreeSet::new();
        for record in kept() {
            unseen.extend(Item::all_in(&record?));
        }
        for row in tables::values::<ManifestRow>(&self.db, Table::Manifest.key(())) {
            let signed = row?.signed;
            unseen.remove(&Item::Proof(signed.hash()));
            let Manifest { author, facts, .. } = signed.unverified()?;
            facts.iter().flat_map(|it| Item::of(author, it)).for_each(|it| _ = unseen.remove(&it));
        }
        let (closings, mut damaged) = (self.with(|it| it.archive.current.clone()), BTreeSet::new());
        let layers = closings.iter().flat_map(|(hash, it)| std::iter::repeat(hash).zip(&it.layers));
        for (closing, layer) in Vec::from_iter(layers) {
            let may_hold = |page: &&Page| {
                !unseen.is_empty() && author.is_none_or(|id| page.covers.contains_key(&id))
            };
            let pages = Vec::from_iter(layer.pages.iter().filter(may_hold));
            let pages = match self.fetch_pages(layer, &pages).await {
                Err(Error::Missing | Error::Format(_)) => {
                    damaged.insert(*closing);
                    continue;
                }
                pages => pages?,
            };
            for record in pages.iter().filter_map(|page| decode::<Vec<Record>>(page).ok()).flatten()
            {
                Item::all_in(&record).for_each(|it| _ = unseen.remove(&it));
            }
        }
        let mut omitted = Vec::new();
        for record in kept().take_while(|_| !unseen.is_empty()) {
            let mut record = record?;
            if Item::all_in(&record).any(|it| unseen.contains(&it)) {
                let items = |fact: &Fact| Item::of(record.author, fact);
                record.facts.retain(|fact| items(fact).iter().all(|it| unseen.contains(it)));
                omitted.push(record);
            }
        }
        Ok((omitted, damaged))
    }

    async fn archive_again(&self) -> Result<()> {
        if !self.with(|state| state.local.trim) {
            self.edit_local(|local| local.trim = true)?;
        }
        self.write_closing(self.top().id()).await?;
        self.update(|state, update| {
            state.doubts.edit(update, |doubts| doubts.found_omissions = false);
            Ok(())
        })
    }

    /// Says again what this device said before, once the blobs are out of the closed epochs.
    #[boxed]
    pub(super) async fn restate(&self, omitted: Vec<Record>) -> Result<()> {
        // A blob that a compactor has just freed may still be served, and would look rescued.
        self.refresh().await?;
        let mut records = omitted.into_iter().peekable();
        while records.peek().is_some() {
            let (mut draft, mut bytes) = (Draft::default(), 0);
            while let Some(record) = records.next_if(|_| bytes < RESTATED_BYTES_MAX) {
                bytes += encode(&record).len();
                let may_state = |fact: &Fact| fact.role_needed() < Role::Admin;
                draft.facts.extend(record.facts.into_iter().filter(may_state));
                draft.carried.extend(record.proof.map(|(_, signed)| signed));
            }
            let mut old_copies = Vec::new();
            let undone = self.rescue_content(&draft.facts, Vec::new(), &mut old_copies).await?;
            draft.facts.extend(undone);
            let then = |state: &mut State, update: &mut Update| {
                state.discard_once_saved(update, old_copies);
                Ok(())
            };
            self.publish_with(|_| Ok(draft), then).await?;
        }
        Ok(())
    }
}
