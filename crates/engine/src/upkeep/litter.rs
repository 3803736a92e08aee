//! Deleting the [litter](crate::leased::litter) that is due.

use std::{collections::BTreeMap, sync::atomic::Ordering::Relaxed, time::Duration};

use cranny_format::{
    Name, StoreId,
    layout::{BlobName, Layout},
};

use crate::{
    Result, Space, Traffic,
    blobs::Ground,
    leased::litter::{Litter, Row, When, key_of, read_row, widen},
    reach::Object,
    state::{State, uploads},
    tables::{self, Table},
    tasks::{Next, concurrently},
};

const DELETIONS_AT_ONCE: usize = 32;
/// How soon a deletion is tried again after a store failed.
const RETRY_PAUSE: Duration = Duration::from_secs(30);

impl State {
    /// Whether a copy of this disk may have used, or built on, a position that this one has given up in
    /// an epoch that is still open. Readers would stop at the gap.
    fn may_share_older_logs(&self) -> bool {
        let has_had_twin =
            self.local.cloned || self.chains.is_stranded() || self.chains.get(self.me).forked > 0;
        has_had_twin && self.standing.open.len() > 1
    }
}

impl Space {
    /// Finds the kept blobs among what earlier releases have listed by name alone, so that they pass the gate.
    fn sort_earlier_litter(&self) -> Result<()> {
        let is_sorted = Table::Sweeps.key(0u64);
        if tables::any(&*self.db, &is_sorted)? {
            return Ok(());
        }
        let rows = tables::values::<Row<Name>>(&self.db, Table::Litter.key(()));
        let rows = rows.map(|row| row.map(|(litter, _)| (litter.name, litter)));
        let (mut listed, mut blobs) = (rows.collect::<Result<BTreeMap<_, _>>>()?, Vec::new());
        let count = if listed.is_empty() { 0 } else { usize::MAX };
        for row in uploads::stored(&self.db).take(count) {
            let row = row?;
            self.with(|state| {
                for stratum in state.epochs.strata.values().filter(|it| state.may_hold(&row, it.id))
                {
                    let kept = row.blobs().filter(|blob| row.is_kept(blob.index));
                    let names = kept.map(|blob| Layout::new(stratum, blob).name());
                    blobs.extend(
                        names.filter_map(|it| Some((it, Object::from(it).take_from(&mut listed)?))),
                    );
                }
            });
        }
        self.update(|_, update| {
            for (name, Litter { name: plain, stores, when }) in blobs {
                update.tx.remove(key_of(plain.into()));
                Litter { name, stores, when }.record(update);
            }
            update.tx.put(is_sorted, &());
            Ok(())
        })
    }

    /// Deletes what is due. A store that is out keeps its objects on the list.
    #[boxed]
    pub(crate) async fn sweep_litter(&self) -> Result<Next> {
        if self.departures.load(Relaxed) > 0 {
            return Ok(Next::Idle);
        }
        self.sort_earlier_litter()?;
        let records = tables::values::<Row<Name>>(&self.db, Table::Litter.key(()));
        let blobs = tables::values::<Row<BlobName>>(&self.db, Table::BlobLitter.key(()));
        let rows = records.map(|row| row.map(widen)).chain(blobs.map(|row| row.map(widen)));
        let mut due = rows.collect::<Result<Vec<_>>>()?;
        let mut waits_for_save = false;
        self.with(|state| {
            due.retain(|(litter, _)| match litter.when {
                When::Saved(1..) if state.may_share_older_logs() => false,
                When::Saved(sequence) => {
                    waits_for_save |= state.chains.saved < sequence;
                    state.chains.saved >= sequence
                }
                When::After(wall) => self.wall() > wall,
                When::Emptied(epoch) => {
                    state.standing.emptied.contains(&epoch) && !self.hung_puts.is_swept(litter.name)
                }
            });
        });
        // An image of this run has the same uploads under way, and may have finished one.
        let is_unfinished = |(litter, _): &Row<Object>| {
            let row = litter.name.blob().map(|name| self.upload_row(name.blob.upload));
            row.is_some_and(|row| row.is_ok_and(|it| it.complete.is_none()))
        };
        let is_unheard = due.iter().any(is_unfinished) && self.hear_twins().await.is_err();
        due.retain(|row| !(is_unheard && is_unfinished(row)));
        waits_for_save |= is_unheard;
        let has_blobs = due.iter().any(|(litter, _)| litter.name.blob().is_some());
        let deletions = due.into_iter().map(|(litter, times)| async move {
            let is_rescued = matches!(litter.when, When::Saved(1..));
            let deleted = self.delete_litter(litter.name, &litter.stores, is_rescued).await;
            let may_land = |()| {
                matches!(litter.when, When::Emptied(_)) && self.hung_puts.note_swept(litter.name)
            };
            deleted.map(may_land).map(|may_land| (!may_land).then_some((litter.name, times)))
        });
        let results = concurrently(DELETIONS_AT_ONCE, deletions).await;
        self.update(|_, update| {
            for (object, times) in results.iter().flatten().flatten() {
                // One that was recorded again meanwhile may have landed after the deletion.
                if read_row(&update.tx, *object)?.is_some_and(|(_, now)| now == *times) {
                    update.tx.remove(key_of(*object));
                }
            }
            Ok(())
        })?;
        if has_blobs {
            // The run may end now. What fails stays in escrow.
            let _ = self.release_left_deposits().await;
        }
        let retry = match (waits_for_save, results.iter().all(Result::is_ok)) {
            (true, _) => Some(self.reach.lease_length()),
            (false, true) => None,
            (false, false) => Some(RETRY_PAUSE),
        };
        let pauses = [retry, self.sweep_hung_puts().await];
        Ok(pauses.into_iter().flatten().min().map_or(Next::Idle, Next::After))
    }

    /// Deletes an object. A blob was put in vain, unless it `is_rescued` from there.
    #[boxed]
    async fn delete_litter(
        &self,
        object: Object,
        stores: &[StoreId],
        is_rescued: bool,
    ) -> Result<()> {
        match object {
            Object::Record(name) => {
                if let [store] = self.reach.existing(stores)[..]
                    && self.left_share(store)? == Some(name)
                {
                    self.release_left_share(store).await?;
                }
                self.reach.delete_all(stores, name, Traffic::Move).await
            }
            Object::Blob(name) => {
                // A rescue copies nothing that a vault holds.
                let is_copied =
                    is_rescued && self.upload_row(name.blob.upload)?.vaulted().is_none();
                let pieces = self.reach.existing(stores).into_iter().map(|store| (store, name));
                let ground = if is_copied { Ground::Replaced } else { Ground::Vain };
                self.dispose(pieces.collect(), ground).await
            }
        }
    }

    /// Deletes the names that are due and whose epochs are empty. Returns the time until the next is.
    #[boxed]
    async fn sweep_hung_puts(&self) -> Option<Duration> {
        let mut due = self.hung_puts.take_due(self.now());
        self.with(|state| due.retain(|(epoch, _)| state.standing.emptied.contains(epoch)));
        // One that fails is made again at the next age.
        let deletions = due.into_iter().map(|(_, (name, stores))| async move {
            self.delete_litter(name, &stores, false).await
        });
        concurrently(DELETIONS_AT_ONCE, deletions).await;
        let next = self.hung_puts.next_due();
        next.map(|at| at.saturating_sub(self.now()))
    }
}
