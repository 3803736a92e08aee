//! Checking every object that this device can name, and putting back what it can make.

use std::{
    collections::{BTreeMap, BTreeSet, btree_map::Entry},
    sync::Arc,
    time::Duration,
};

use cranny_format::{
    DeviceId, DocPath, StoreId,
    content_only::Size,
    document::{BlobId, UploadId},
    epoch::EpochId,
};
use futures::{FutureExt, StreamExt, stream};

use crate::{
    Check, Error, Result, Space, Traffic, VersionRef,
    admin::GrantSite,
    blobs::LOOKS,
    restores::Search,
    state::{
        State,
        uploads::{self, UploadRow},
    },
    tables::{self, Table},
};

/// How long a repair gives a closing, beyond the waits in it.
const CLOSING_PATIENCE: Duration = Duration::from_secs(30);
const BLOBS_AT_ONCE_MIN: usize = 8;
const RECORDS_AT_ONCE: usize = 64;
/// Each of these is held with all its copies.
const BYTES_AT_ONCE: u64 = 32 << 20;

/// What a check covers, and whether it repairs.
#[derive(Clone, Copy)]
pub(super) struct Scope {
    /// Only what belongs on this store.
    pub store: Option<StoreId>,
    /// Documents' content too, and not only the records that lead to it.
    pub content: bool,
    pub repair: bool,
}

/// Something that the kit, a sleeper or a new device may need from the stores.
#[derive(Clone)]
enum Object {
    /// A position of a device's log in an open epoch.
    Entry(EpochId, DeviceId, u64),
    Commit(EpochId),
    Grant(GrantSite),
    Blob(Arc<UploadRow>, BlobId),
}

fn largest(objects: &[Object]) -> Size {
    let sizes = objects.iter().filter_map(Object::blob).map(|blob| Size::of(blob.upload));
    sizes.fold(Size::Small, Size::max)
}

impl Space {
    /// Verifies every copy of every object, and with `repair` puts back those that are bad or gone.
    #[boxed]
    pub async fn check(&self, repair: bool) -> Result<Check> {
        self.refresh().await?;
        self.list_young_versions_again()?;
        self.release_left_deposits().await.or_else(Error::unless_transient)?;
        if repair {
            self.doubt_former_issuers()?;
            // Nothing is put back into an older epoch until it is closed.
            self.come_to_rest().await;
            let stores = self.with(|state| Vec::from_iter(state.standing.stores.keys().copied()));
            self.sweep_reachable(&stores, Search::Thorough).await?;
            if self.with(State::is_admin_at_rest) {
                let live = self.with(|state| BTreeSet::from_iter(state.live_epochs()));
                self.confirm_batches(&live).await.or_else(Error::unless_transient)?;
                self.reinstate().await.or_else(Error::unless_transient)?;
            }
        }
        let mut check = self.check_through(Scope { store: None, content: true, repair }).await?;
        self.review_vaulted_losses().await?;
        let (vaulted, lost) = self.check_vaults(repair).await?;
        check.add(vaulted);
        check.damaged.extend(self.note_damage(&lost)?);
        check.damaged.extend(self.wrongly_freed()?);
        check.lapsed = self.count_lapsed()?;
        self.share_losses().await?;
        if repair {
            self.mark_new_grants().await.or_else(Error::unless_transient)?;
            self.mend_links().await?;
        }
        if repair && check.unchecked == 0 && self.with(State::is_admin_at_rest) {
            let parities = self.mend_homes().await?;
            check.add(Check { bad_copies: parities, repaired: parities, ..Check::default() });
        }
        Ok(check)
    }

    /// Fails unless the stores hold all the records by which another device or the kit finds the
    /// documents. It puts back those that it can. Once this device has left, nobody else may be able to.
    #[boxed]
    pub async fn secure_records(&self) -> Result<()> {
        self.secure_own_log().await?;
        self.release_deposits().await?;
        // No record counts as lost while a home is out, and asking it for each would take long.
        let out = self.stores_that_are_out(Size::Small).await?;
        if self.top().stratum.homes.iter().any(|home| out.contains(home)) {
            return Ok(());
        }
        let scope = Scope { store: None, content: false, repair: true };
        match self.check_through(scope).await?.records_lost {
            0 => Ok(()),
            _ => Err(Error::Invalid(
                "the stores have lost records by which the files are found; run `cranny check --repair` on an admin's device first"
                    .into(),
            )),
        }
    }

    /// Has an admin put back all that leads the kit and sleeping devices to the documents.
    #[boxed]
    pub(super) async fn mend_records(&self) -> Result<()> {
        if self.with(State::is_acting_admin) {
            self.check_on(Scope { store: None, content: false, repair: true }).await?;
        }
        if self.with(State::is_admin_at_rest) { self.mend_archive().await } else { Ok(()) }
    }

    /// Checks until the keys have stayed the same throughout, or nothing is amiss. An admin that repairs
    /// replaces the records that cannot be put back as they were, by new keys and a new archive.
    async fn check_through(&self, scope: Scope) -> Result<Check> {
        let (mut may_renew, mut repaired) = (scope.repair, 0);
        loop {
            if scope.repair && self.with(State::is_admin_at_rest) {
                self.mend_archive().await?;
            }
            let epoch = self.top().id();
            let mut check = self.check_on(scope).await?;
            if may_renew && check.records_lost > 0 && self.with(State::is_acting_admin) {
                may_renew = false;
                self.edit_local(|local| (local.rotate_from, local.trim) = (Some(epoch), true))?;
                self.come_to_rest().await;
            } else if scope.repair && self.with(|state| state.local.rotate_from == Some(epoch)) {
                self.come_to_rest().await;
            }
            // An epoch that has been followed meanwhile loses its objects on purpose.
            if check.bad_copies == check.repaired
                || self.leases.recheck_epoch().await?.epoch.id() == epoch
            {
                check.add(Check { bad_copies: repaired, repaired, ..Check::default() });
                return Ok(check);
            }
            repaired += check.repaired;
            self.refresh().await?;
        }
    }

    /// Has an admin finish any change of keys. A store that is out prevents that, and shows in the check.
    async fn come_to_rest(&self) {
        let is_due = |state: &State| {
            let is_rotating = state.local.rotate_from == Some(state.standing.top.id());
            state.is_acting_admin() && (is_rotating || !state.standing.is_settled())
        };
        if self.with(is_due) {
            let close = async {
                self.work_while(|| Ok(self.owes_decision())).await?;
                self.work_while(|| Ok(self.with(|it| it.may_close() || it.owes_commit()))).await?;
                self.work_while(|| self.owes_work()).await
            };
            let patience = CLOSING_PATIENCE + 3 * self.with(State::drain_time);
            self.clock().timeout(patience, close).await;
        }
    }

    /// Checks the objects of a scope, and makes anew those of which no store has a good copy.
    #[boxed]
    pub(super) async fn check_on(&self, scope: Scope) -> Result<Check> {
        let objects = self.objects(scope)?;
        // Some of these may have been put a moment ago, and would look lost. A repair acts on its first look.
        let size = if scope.repair { largest(&objects) } else { Size::Small };
        self.clock().sleep(self.staleness_for(size)).await;
        let (mut check, mut lost) = self.judge(objects, scope).await?;
        if scope.repair && self.remake_records(&lost).await? {
            let (records, blobs) = lost.into_iter().partition(|it| !matches!(it, Object::Blob(..)));
            let (made, still_lost) = self.look_at_remade(records, scope).await?;
            check.repaired += made;
            lost = [blobs, still_lost].concat();
        }
        let mut blobs = BTreeSet::from_iter(lost.iter().filter_map(Object::blob));
        check.records_lost = (lost.len() - blobs.len()) as u64;
        if scope.repair {
            check.repaired += self.remake_blobs(&mut blobs).await?;
        }
        let archive = self.with(State::page_uploads);
        check.records_lost += blobs.iter().filter(|it| archive.contains(&it.upload)).count() as u64;
        let damaged = self.note_damage(&blobs)?;
        // What only lapsed versions need is no longer owed, and nothing could put it back.
        blobs.retain(|blob| !archive.contains(&blob.upload));
        for (_, version) in &damaged {
            self.blobs_of(&self.version_row(*version)?)?
                .iter()
                .for_each(|blob| _ = blobs.remove(blob));
        }
        check.bad_copies -= blobs.len() as u64;
        Ok(Check { damaged, ..check })
    }

    /// Makes lost blobs, or the members of lost bundles, anew from this device's files. It takes those that
    /// it mended out of `lost`, and returns their number.
    pub(super) async fn remake_blobs(&self, lost: &mut BTreeSet<BlobId>) -> Result<u64> {
        Ok(self.restore_blobs(lost).await? + self.restore_members(lost).await?)
    }

    fn objects(&self, scope: Scope) -> Result<Vec<Object>> {
        let (mut objects, top) = (Vec::new(), self.top());
        for (epoch, logs) in self.with(State::saved_log_lengths) {
            let is_home = |store| self.stratum(epoch).homes.contains(&store);
            if self.with(|it| it.is_read_by_all(epoch)) && scope.store.is_none_or(is_home) {
                for (device, length) in logs {
                    objects.extend((0..length).map(|at| Object::Entry(epoch, device, at)));
                }
            }
        }
        if scope.store.is_none_or(|store| top.stratum.homes.contains(&store)) {
            objects.push(Object::Commit(top.id()));
            objects.extend(self.grant_sites()?.into_iter().map(Object::Grant));
        }
        let archive = self.with(State::page_uploads);
        for row in uploads::stored(&self.db) {
            let row = Arc::new(row?);
            if row.complete.is_some() && (scope.content || archive.contains(&row.id)) {
                let kept = row.blobs().filter(|blob| row.is_wanted(blob.index));
                objects.extend(kept.map(|blob| Object::Blob(row.clone(), blob)));
            }
        }
        Ok(objects)
    }

    /// Checks these objects, and returns those that are lost. One answer settles only that an object is
    /// whole: a request may fail, and another device may be moving or freeing it.
    async fn judge(&self, mut due: Vec<Object>, scope: Scope) -> Result<(Check, Vec<Object>)> {
        let (mut check, mut lost, mut misses) = (Check::default(), Vec::new(), BTreeMap::new());
        let mut has_asked_why = false;
        for look in 1.. {
            let (mut doubted, mut is_any_out, size) = (Vec::new(), None, largest(&due));
            for (object, one, is_lost) in self.look_at(due, scope, &mut check).await? {
                if one.unchecked > 0 && is_any_out.is_none() {
                    is_any_out = Some(!self.stores_that_are_out(size).await?.is_empty());
                }
                let is_bad = one.bad_copies > one.repaired;
                let may_mend = is_lost || scope.repair || look == 1;
                let may_answer = one.unchecked > 0 && is_any_out == Some(false);
                // A look that found some pieces, or got no answer, says nothing of a loss.
                let may_show = object.blob().filter(|_| is_lost).is_some_and(|blob| {
                    *misses.entry(blob).and_modify(|count| *count += 1).or_insert(1) < LOOKS
                });
                if may_show || look < LOOKS && (is_bad && may_mend || may_answer) {
                    let repaired = one.repaired;
                    check.add(Check { bad_copies: repaired, repaired, ..Check::default() });
                    doubted.push(object);
                } else {
                    if may_answer && scope.content && !std::mem::replace(&mut has_asked_why, true) {
                        check.refusal = self.refusal_of(&object).await;
                    }
                    check.add(one);
                    lost.extend(is_lost.then_some(object));
                }
            }
            if doubted.is_empty() {
                break;
            }
            // Whatever is deleted on purpose has been announced before.
            let shown = self.now() + self.staleness_for(largest(&doubted));
            self.pause_between_looks(&[]).await;
            self.clock().sleep_until(shown).await;
            self.refresh().await?;
            due = self.still_needed(doubted)?;
        }
        Ok((check, lost))
    }

    /// What a store says that does not serve a blob. Its status shows only its latest answer.
    async fn refusal_of(&self, object: &Object) -> Option<String> {
        let Object::Blob(row, blob) = object else { return None };
        let holders = self.with(|state| state.holders(row)).into_iter();
        for (store, name) in Vec::from_iter(holders.flat_map(|it| self.pieces_in(it, *blob))) {
            if !self.reach.existing(&[store]).is_empty()
                && let Err(error) = self.reach.holds(store, name, Traffic::Move).await
            {
                return Some(error.to_string());
            }
        }
        None
    }

    /// Looks at each object once. It adds those that are whole by now to `check`, and returns the others
    /// with what it found and whether they are lost.
    async fn look_at(
        &self,
        objects: Vec<Object>,
        scope: Scope,
        check: &mut Check,
    ) -> Result<Vec<(Object, Check, bool)>> {
        let (mut classes, mut amiss) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        for object in objects {
            let size = match &object {
                Object::Blob(row, blob) => row.blob_size(blob.index),
                _ => Some(0),
            };
            let fit = size.map_or(0, |size| BYTES_AT_ONCE / size.next_power_of_two()) as usize;
            let at_once = fit.clamp(BLOBS_AT_ONCE_MIN, RECORDS_AT_ONCE);
            classes.entry((object.blob().is_some(), at_once)).or_default().push(object);
        }
        for ((_, at_once), objects) in classes {
            let looks = stream::iter(objects).map(|object| self.look_at_one(object, scope).boxed());
            let mut looks = looks.buffer_unordered(at_once).boxed();
            while let Some(found) = looks.next().await {
                match found? {
                    (_, one, false) if one.unchecked == 0 && one.repaired >= one.bad_copies => {
                        check.add(one)
                    }
                    found => amiss.push(found),
                }
            }
        }
        Ok(amiss)
    }

    async fn look_at_one(&self, object: Object, scope: Scope) -> Result<(Object, Check, bool)> {
        let record =
            |epoch| self.with(|state| state.open_records().find(|it| it.id() == epoch).cloned());
        let control = async |epoch, entry| match record(epoch) {
            Some(epoch) => self.check_control(epoch, entry, scope.repair).await,
            None => Ok(Default::default()),
        };
        let (check, is_lost) = match &object {
            Object::Entry(epoch, device, at) => control(*epoch, Some((*device, *at))).await?,
            Object::Commit(epoch) => control(*epoch, None).await?,
            Object::Grant(site) => self.check_grant(site, scope.repair).await?,
            Object::Blob(row, blob) => {
                let found = self.check_blob(row.clone(), *blob, scope.store, scope.repair).await?;
                (found.0, found.1.is_some())
            }
        };
        Ok((object, check, is_lost))
    }

    /// Those of these objects that nobody has deleted on purpose, as far as this device has read.
    fn still_needed(&self, objects: Vec<Object>) -> Result<Vec<Object>> {
        let mut unused = BTreeSet::from_iter(objects.iter().filter_map(Object::blob));
        let archive = self.with(State::page_uploads);
        unused.retain(|blob| !archive.contains(&blob.upload));
        for row in self.version_rows(Table::Version.key(())) {
            if unused.is_empty() {
                break;
            }
            self.blobs_of(&row?.1)?.iter().for_each(|blob| _ = unused.remove(blob));
        }
        let (top, mut ends, mut needed) = (self.top().id(), BTreeMap::new(), Vec::new());
        for object in objects {
            needed.extend(match object {
                Object::Entry(epoch, device, at) if epoch != top => {
                    let end = match ends.entry((epoch, device)) {
                        Entry::Occupied(end) => *end.get(),
                        Entry::Vacant(end) => *end.insert(self.needed_length((epoch, device))?),
                    };
                    (at < end).then_some(object)
                }
                Object::Entry(..) => Some(object),
                Object::Commit(epoch) => (epoch == top).then_some(object),
                Object::Grant(ref site) => self.with(|it| site.stands(it)).then_some(object),
                Object::Blob(_, blob) => {
                    let row = self.upload_row(blob.upload)?;
                    let is_needed = row.is_wanted(blob.index) && !unused.contains(&blob);
                    is_needed.then_some(Object::Blob(row, blob))
                }
            });
        }
        Ok(needed)
    }

    /// Puts lost log entries and the commit anew from this device's database. Says whether it tried any.
    async fn remake_records(&self, lost: &[Object]) -> Result<bool> {
        let (mut logs, mut lacks_commit) = (BTreeMap::<_, Vec<u64>>::new(), false);
        for object in lost {
            match object {
                Object::Entry(epoch, device, at) => {
                    logs.entry((*epoch, *device)).or_default().push(*at)
                }
                Object::Commit(_) => lacks_commit = true,
                Object::Grant(_) | Object::Blob(..) => {}
            }
        }
        if lacks_commit {
            self.remake_commit().await?;
        }
        for (log, positions) in &logs {
            self.remake_entries(*log, positions).await?;
        }
        Ok(lacks_commit || !logs.is_empty())
    }

    /// Counts the copies that records which were lost have now, and returns those that still have none.
    async fn look_at_remade(&self, lost: Vec<Object>, scope: Scope) -> Result<(u64, Vec<Object>)> {
        let copies = self.reach.existing(&self.top().stratum.homes).len() as u64;
        let all = copies * lost.len() as u64;
        self.clock().sleep(self.staleness()).await;
        let (check, lost) = self.judge(lost, scope).await?;
        Ok((all.saturating_sub(check.bad_copies - check.repaired + check.unchecked), lost))
    }

    /// The live versions with a blob that an admin has freed, as only a stolen one would.
    fn wrongly_freed(&self) -> Result<Vec<(DocPath, VersionRef)>> {
        let mut freed = BTreeSet::new();
        for row in tables::values::<UploadRow>(&self.db, Table::Upload.key(())) {
            let row = row?;
            freed.extend(row.blobs().filter(|blob| row.freed.contains_key(&blob.index)));
        }
        let mut damaged = Vec::new();
        for row in self.version_rows(Table::Version.key(())).take_while(|_| !freed.is_empty()) {
            let (version, row) = row?;
            let gone = Vec::from_iter(
                self.blobs_of(&row)?.into_iter().filter(|blob| freed.contains(blob)),
            );
            if row.is_live() && !gone.is_empty() {
                self.note_lost(gone)?;
                damaged.extend(row.path().map(|path| (path.clone(), version)));
            }
        }
        Ok(damaged)
    }

    /// How many versions are no longer listed for want of their content, and have not been dropped.
    fn count_lapsed(&self) -> Result<u64> {
        let mut count = 0;
        if tables::any(&*self.db, &Table::Lapsed.key(()))? {
            for row in self.version_rows(Table::Version.key(())) {
                let (version, row) = row?;
                let has_lapsed = self.db.get(&Table::Lapsed.key(version).0)?.is_some();
                count += u64::from(has_lapsed && row.content().is_some());
            }
        }
        Ok(count)
    }

    /// Remembers that blobs are lost, and returns the versions that need them.
    pub(super) fn note_damage(
        &self,
        lost: &BTreeSet<BlobId>,
    ) -> Result<Vec<(DocPath, VersionRef)>> {
        self.note_lost(lost.iter().copied())?;
        let mut damaged = Vec::new();
        for row in self.version_rows(Table::Version.key(())).take_while(|_| !lost.is_empty()) {
            let (version, row) = row?;
            if self.blobs_of(&row)?.iter().any(|blob| lost.contains(blob))
                && !self.let_lapse(version)?
            {
                damaged.extend(row.path().map(|path| (path.clone(), version)));
            }
        }
        Ok(damaged)
    }
}

impl Object {
    fn blob(&self) -> Option<BlobId> {
        if let Self::Blob(_, blob) = self { Some(*blob) } else { None }
    }
}

impl State {
    /// The uploads that a new reader of the archive needs.
    fn page_uploads(&self) -> BTreeSet<UploadId> {
        let layers = self.archive.current.values().flat_map(|closing| &closing.layers);
        layers.flat_map(|layer| &layer.uploads).map(|upload| upload.id).collect()
    }

    fn is_admin_at_rest(&self) -> bool {
        self.is_acting_admin() && self.standing.is_settled()
    }
}

impl Check {
    pub(crate) fn add(&mut self, other: Self) {
        self.objects += other.objects;
        self.bad_copies += other.bad_copies;
        self.repaired += other.repaired;
        self.unchecked += other.unchecked;
        self.in_vault += other.in_vault;
        self.refusal = self.refusal.take().or(other.refusal);
    }
}
