//! Copying old content into the vault, and having a move delete its common copies.
//!
//! Nothing is deleted here. Once an upload is said to be vaulted, the next move deletes it like a freed
//! one, and later moves pass it over.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use cranny_format::{
    DeviceId, Hash,
    bundle::BUNDLE_SHIFT,
    content_only::Size,
    document::{BlobId, UploadId},
    encode,
    manifest::Vector,
    vault::Statement,
};

use super::{
    custody::{Kept, Part},
    places::{BLOBS_AT_ONCE, Item, KEYS_CHANGED, is_batch_full, size_of, take_batch},
    room::Shortage,
};
use crate::{
    Batch, Error, Event, Result, Space, Traffic,
    content::offload,
    state::{State, doubts::Evidence, uploads::UploadRow},
    tables,
    tasks::{Next, try_concurrently},
};

/// The shortest and the longest pause between passes over the catalogue.
const PAUSES: [Duration; 2] = [Duration::from_secs(5), Duration::from_secs(900)];
/// A lender leaves vaulting to one before it that it has heard from this lately.
const DEFERENCE: Duration = Duration::from_secs(600);

/// What this run knows from its passes over the catalogue.
#[derive(Default)]
pub(super) struct Passes {
    next_at: Duration,
    /// The age for vaulting that this was set for.
    after: Duration,
    /// What had been read by the last pass that left nothing to wait for.
    rested_on: Option<Vector>,
    /// When the stores' markers are next looked at.
    pub inspect_at: Duration,
    /// The soonest that a store which has lost some of a vault is refilled.
    refill_at: Duration,
    shortage: Option<Shortage>,
    /// Whether some blobs lack a piece until the next sweep has made room.
    is_cramped: bool,
}

impl Space {
    /// Vaults what has become old enough, and looks after what is vaulted.
    #[boxed]
    pub(crate) async fn shelve_on_schedule(&self) -> Result<Next> {
        if self.with(|it| it.kept_vaults().is_empty())
            || !self.takes_optional_work()
            || !self.is_caught_up()
        {
            return Ok(Next::Idle);
        }
        let mut passes = self.desk.shelving.lock().await;
        let after = self.with(|state| state.vaulting_age());
        if std::mem::replace(&mut passes.after, after) != after {
            passes.next_at = Duration::ZERO;
        }
        let refill_at = self.with(State::has_depleted_vault).then_some(passes.refill_at);
        let due = passes.next_at.min(passes.inspect_at).min(refill_at.unwrap_or(Duration::MAX));
        if let Some(wait) = due.checked_sub(self.now()).filter(|it| !it.is_zero()) {
            return Ok(Next::After(wait));
        }
        self.promise_own_epochs().await?;
        let began = self.now();
        self.watch_vaults(&mut passes).await?;
        // A refill that cannot finish yet takes at most a tenth of the time.
        passes.refill_at = self.now() + (9 * (self.now() - began)).clamp(PAUSES[0], PAUSES[1]);
        let began = self.now();
        let is_busy = passes.rested_on != Some(self.heads())
            && !self.with(|state| state.defers_vaulting(began))
            && self.pass(&mut passes, self.wall(), false).await?;
        let pause = if is_busy { PAUSES[0] } else { (after / 4).clamp(PAUSES[0], PAUSES[1]) };
        passes.next_at = self.now() + pause;
        Ok(Next::Again)
    }

    /// Has a running admin see for itself that each sweep has left nothing. It would otherwise have to
    /// once a helper is lost, and that `done` would grow with the vault.
    #[boxed]
    pub(crate) async fn look_at_sweeps(&self) -> Result<Next> {
        let unseen = self.with(|state| {
            let is_due = self.is_resident() && state.is_acting_admin() && state.are_keys_at_rest();
            let below = state.vaults.lending.sweep_below.filter(|_| is_due)?;
            let is_seen = |it| matches!(state.doubts.evidence.get(it), Some(Evidence::Seen));
            state.standing.emptied.range(..below).find(|it| !is_seen(*it)).copied()
        });
        let Some(epoch) = unseen else { return Ok(Next::Idle) };
        match self.look_at_emptied(vec![epoch], &[]).await {
            // A store that is out holds up nothing else.
            Err(error) if error.is_transient() => self.clock().sleep(PAUSES[1]).await,
            outcome => outcome?,
        }
        Ok(Next::Again)
    }

    /// Makes a pass as of a wall time, and asks for any sweep at once. Returns whether another should follow.
    #[boxed]
    pub(super) async fn shelve_now(&self, wall: u64) -> Result<bool> {
        let mut passes = self.desk.shelving.lock().await;
        for vault in self.with(State::kept_vaults).iter().filter(|_| self.now() < passes.inspect_at)
        {
            self.inspect_each_store(vault).await;
        }
        self.watch_vaults(&mut passes).await?;
        self.with(State::check_writable)?;
        Ok(self.pass(&mut passes, wall, true).await? || self.with(State::owes_recall))
    }

    /// Returns whether it has left something that it can soon go on with.
    async fn pass(&self, passes: &mut Passes, wall: u64, is_eager: bool) -> Result<bool> {
        let Some(vault) = self.with(State::vault_to_fill) else { return Ok(false) };
        // A move may be waiting for that room.
        let relieve =
            async || self.relieve_cramped_stores(&vault).await.or_else(Error::unless_transient);
        passes.is_cramped |= relieve().await?;
        if !self.with(|state| state.check_writable().is_ok() && !state.owes_move()) {
            return Ok(true);
        }
        let heads = self.heads();
        self.delete_freed(&vault).await?;
        self.delete_surplus(&vault).await.or_else(Error::unless_transient)?;
        // Places of this epoch may have been given back.
        if self.with(|state| state.local.rotate_from == Some(state.standing.top.id())) {
            return Ok(true);
        }
        passes.shortage.take_if(|it| it.until <= self.now());
        let bytes_max = passes.shortage.as_ref().map_or(u64::MAX, |it| it.bytes_max);
        let survey = self.survey_for_vault(wall, is_eager).await?;
        let mut arrears = self.arrears().await?;
        let mut due = survey.due.iter().peekable();
        while due.peek().is_some() {
            let (mut rows, mut blobs, mut bytes) = (Vec::new(), 0, 0);
            while !is_batch_full(blobs, bytes)
                && let Some(id) = due.next()
            {
                let row = self.upload_row(*id)?;
                let kept = row.totals();
                if arrears.unswept.bytes + bytes + kept.bytes > bytes_max {
                    continue;
                }
                blobs += row.blobs().count();
                bytes += kept.bytes;
                rows.push(row);
            }
            if !rows.is_empty() && !self.with(|state| state.may_fill_top(vault.id)) {
                return self.ask_for_next_epoch().map(|()| true);
            }
            let before = (arrears.unswept.bytes, self.now());
            let whole = match self.shelve_uploads(&vault, &rows).await {
                Err(full) if full.is_full() => {
                    passes.shortage = Some(self.give_room_back(&vault, &rows, before, full).await?);
                    return Ok(true);
                }
                whole => whole?,
            };
            passes.is_cramped |= relieve().await?;
            if whole.is_empty() {
                continue;
            }
            let top = self.top();
            if top.stratum.receives_moves {
                // The terms of the next epoch will show that move finished, which stops any helper
                // that has slept through its end from putting a common copy there.
                return self.ask_for_next_epoch().map(|()| true);
            }
            self.state_in(top.id(), &vault, Statement::Vaulted(whole.clone())).await?;
            if whole.iter().any(|(id, _)| id.shift == BUNDLE_SHIFT) {
                self.reach.rare("a bundle was vaulted");
            }
            let stated = BTreeSet::from_iter(whole.into_iter().map(|(id, _)| id));
            let blobs =
                rows.iter().filter(|row| stated.contains(&row.id)).flat_map(|row| row.blobs());
            let progress =
                Batch::from_iter(blobs.map(|it| (Part::Shelved.key((vault.id, it)).0, None)));
            arrears.unswept.bytes += bytes;
            self.db.write(progress, false)?;
            self.reach.announce_change();
        }
        if !survey.due.is_empty() {
            arrears = self.arrears().await?;
        }
        passes.is_cramped &= arrears.unswept.blobs > 0;
        let is_pressed = is_eager || passes.shortage.is_some() || passes.is_cramped;
        let is_sweep_due = is_pressed && arrears.unswept.blobs > 0
            || arrears.is_move_due(self.reach.env.loose_max);
        let is_at_rest = !is_sweep_due && !survey.has_young && survey.due.is_empty();
        passes.rested_on = is_at_rest.then_some(heads);
        if is_sweep_due && self.with(State::are_keys_at_rest) {
            let top = self.top().id();
            self.reach.rare("a lender asked for a routine move");
            self.edit_custody(|custody| custody.sweep_from = Some(top))?;
        }
        Ok(is_sweep_due)
    }

    fn ask_for_next_epoch(&self) -> Result<()> {
        let top = self.top().id();
        if self.with(State::are_keys_at_rest) {
            self.edit_local(|local| local.rotate_from = Some(top))?;
        }
        Ok(())
    }

    /// Puts the blobs that the vault lacks, and returns the uploads that it then holds whole.
    async fn shelve_uploads(
        &self,
        vault: &Kept,
        rows: &[Arc<UploadRow>],
    ) -> Result<Vec<(UploadId, Vec<Hash>)>> {
        let (mut whole, mut lacking, mut begun) = (Vec::new(), Vec::new(), Vec::new());
        let shelved = |blob| tables::get::<Hash>(&*self.db, &Part::Shelved.key((vault.id, blob)));
        for row in rows {
            // After a fork it has only to be said again.
            let checks = tables::get(&*self.db, &Part::Checks.key((vault.id, row.id)))?;
            if let Some(checks) =
                checks.filter(|_| row.vaulted().is_some_and(|it| it.1 == vault.id))
            {
                whole.push((row.id, checks));
                continue;
            }
            let kept = row.blobs().filter(|blob| row.is_kept(blob.index));
            lacking.extend(kept.map(|blob| (row.clone(), blob)));
            begun.push(row);
        }
        // A store may have been restored since an earlier pass put a blob.
        let looks = lacking.into_iter().map(async |item| {
            if shelved(item.1)?.is_some() {
                if self.is_on_shelf(vault, &item).await && !self.is_half_put(vault, &item).await? {
                    return Ok(None);
                }
                let note = (Part::Shelved.key((vault.id, item.1)).0, None);
                self.db.write(Batch::from([note]), false)?;
            }
            Ok(Some(item))
        });
        let mut lacking = try_concurrently(BLOBS_AT_ONCE, looks).await?.into_iter().flatten();
        while let batch @ [_, ..] = &take_batch(&mut lacking, size_of)[..] {
            self.shelve_batch(vault, batch).await?;
        }
        for row in begun {
            let check = |blob: BlobId| match row.is_kept(blob.index) {
                true => shelved(blob),
                false => Ok(Some(Hash::default())),
            };
            let checks = row.blobs().map(check).collect::<Result<Option<Vec<_>>>>()?;
            whole.extend(checks.map(|checks| (row.id, checks)));
        }
        Ok(whole)
    }

    #[boxed]
    pub(super) async fn shelve_batch(&self, vault: &Kept, batch: &[Item]) -> Result<()> {
        let recipes = Arc::new(self.recipes_of(batch).await?);
        let epoch = self.announce_shelving(vault, batch).await?;
        let may_fill =
            |state: &State| state.standing.top.id() == epoch && state.may_fill_top(vault.id);
        if batch.iter().any(|(row, _)| row.vaulted().is_none()) && !self.with(may_fill) {
            return Err(KEYS_CHANGED);
        }
        let copy = |space: Space, item: Item| {
            let (vault, recipes) = (vault.clone(), recipes.clone());
            async move {
                let (row, blob) = &item;
                let mut plain = space.rebuild(&recipes, row, *blob).await;
                if plain.is_none() {
                    plain = space.find_blob(row, *blob, Traffic::Move).await?.map(|it| it.1);
                }
                if plain.is_none() {
                    let shelves = space.with(|state| state.shelves(vault.id, row, *blob));
                    plain = space.read_shelves(&vault, &shelves, &item, Traffic::Move).await?;
                }
                // One that is lost keeps its upload common, where a repair can find that out.
                let Some(plain) = plain else { return Ok(()) };
                let (key, bytes, id) = (space.content_key(), plain.clone(), vault.id);
                let check =
                    offload(&space.runtime(), move || key.receipt(id, &bytes).check()).await;
                space.shelve_blob(&vault, epoch, *blob, plain).await?;
                space.reach.emit(Event::Transferred { up: size_of(&item), down: 0, moved: 0 });
                let mut notes = Self::note_surplus(&vault, &item, epoch);
                notes.insert(Part::Shelved.key((id, *blob)).0, Some(encode(&check)));
                space.db.write(notes, false).map_err(Error::from)
            }
        };
        self.for_each_blob(batch, copy).await?;
        // A backup from before now lacks these. A store that is out has been given none.
        let sizes = batch.iter().map(|(row, _)| Size::of(row.id));
        self.mark_each_store(vault, sizes.fold(Size::Small, Size::max), true).await;
        Ok(())
    }
}

impl State {
    /// The vault that this lender puts content in. None does while another is being emptied, whose
    /// content every sweep would have to move.
    fn vault_to_fill(&self) -> Option<Kept> {
        let all_open = self.live_vaults().all(|(id, _)| self.is_vault_open(id));
        self.live_kept_vaults().into_iter().next().filter(|_| all_open)
    }

    /// Whether this lender has lately heard from one that goes before it. The issuer of the newest epoch goes first,
    /// since any other would have to begin one of its own.
    fn defers_vaulting(&self, now: Duration) -> bool {
        let place = |lender: DeviceId| (lender != self.standing.top.issuer, lender);
        let is_heard = |id| self.chains.heard.get(&id).is_some_and(|at| now < *at + DEFERENCE);
        let lenders = self.kept_vaults().into_iter().flat_map(|it| self.serving_lenders(it.id));
        lenders.filter(|id| place(*id) < place(self.me)).any(is_heard)
    }
}
