//! What a device tells its user about the vault.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use cranny_format::{
    DeviceId, DocPath,
    document::{BlobId, Chunk},
    epoch::Stratum,
    vault::{LoanState, Recall},
};
use cranny_protocol::vault::Exposure;
use serde::{Deserialize, Serialize};

use super::{custody::Kept, ledger::STATES};
use crate::{
    Result, Space, VersionRef,
    state::{State, epochs::must_leave},
    tables::Table,
};

/// A report on a lost device waits no longer for a store that is out.
const LEDGER_PATIENCE: Duration = Duration::from_secs(15);

/// What a lender knows to have been lent to one device.
pub struct Loans {
    /// The kept versions that it has borrowed any of.
    pub lent: Vec<Lent>,
    /// Whether every ledger could be read.
    pub is_complete: bool,
}

/// Where a space's content lies.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VaultStatus {
    /// The bytes that any device can fetch unaided, and that each revocation moves.
    pub common_bytes: u64,
    /// The bytes that need a lender.
    pub vaulted_bytes: u64,
    /// The devices that lend.
    pub lenders: Vec<DeviceId>,
    /// At a lender, how old content is when it is vaulted.
    pub after: Option<Duration>,
    /// Whether some vault has no lender left, so that only the recovery kit leads to it.
    pub needs_kit: bool,
    /// If a restored store may serve what an emptied vault held, the former lenders that can sweep it.
    pub sweepers: Option<Vec<DeviceId>>,
    /// Whether a closed vault is still to be emptied.
    pub is_emptying: bool,
    /// Whether a lender has yet to copy the vault to a store that was added to fewer than three.
    pub lacks_copies: bool,
    /// Whether a lender has yet to finish what the latest change of keys asks of it: taking back
    /// revoked devices' loans, and moving blobs off stores that are retired.
    pub is_moving: bool,
}

/// A version of which some device has borrowed a blob. Small files share blobs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lent {
    /// Its path.
    pub path: DocPath,
    /// The version.
    pub version: VersionRef,
    /// When it was last lent, in seconds from 1970.
    pub at: u64,
    /// Whether a receipt came. Without one it may have been fetched all the same.
    pub is_fetched: bool,
}

impl State {
    pub(crate) fn vault_status(&self) -> VaultStatus {
        let lenders =
            BTreeSet::from_iter(self.live_vaults().flat_map(|(id, _)| self.serving_lenders(id)));
        let top = self.standing.top.id();
        let is_behind = self.live_vaults().any(|(_, vault)| {
            !vault.words().any(|it| it.below == top && it.recall == Recall::Moved)
        });
        let mut unswept = self.vaults_in_need();
        self.live_vaults().for_each(|(id, _)| _ = unswept.remove(&id));
        let sweepers = BTreeSet::from_iter(unswept.iter().flat_map(|id| self.serving_lenders(*id)));
        VaultStatus {
            sweepers: (!unswept.is_empty()).then(|| sweepers.into_iter().collect()),
            needs_kit: self.vaults_in_need().iter().any(|id| self.serving_lenders(*id).is_empty()),
            common_bytes: self.totals.bytes.saturating_sub(self.vaults.bytes),
            vaulted_bytes: self.vaults.bytes,
            lenders: lenders.into_iter().collect(),
            after: (!self.live_kept_vaults().is_empty()).then(|| self.vaulting_age()),
            is_emptying: self.live_vaults().any(|(id, _)| !self.is_vault_open(id)),
            lacks_copies: self.live_vaults().any(|(id, vault)| {
                let top = &self.standing.top.stratum;
                let is_short =
                    |it: &&Arc<Stratum>| it.stores.len() < top.stores.len() && must_leave(it, top);
                let mut short = self.epochs.strata.values().filter(is_short);
                short.any(|it| vault.predates(it.id) && self.is_shelf_in_use(id, it.id))
            }),
            is_moving: is_behind,
        }
    }

    /// Whether `done` for a device waits for a lender.
    pub(crate) fn awaits_recall(&self, device: DeviceId) -> bool {
        self.exposure_here(device) < Exposure::Fetched
            || !self.unheard_lenders(device, Recall::Done).is_empty()
    }

    /// [`Self::vault_exposure`], which is worse until a lender has swept a restored store, and until each
    /// has answered for its own loans.
    pub(crate) fn exposure_here(&self, device: DeviceId) -> Exposure {
        let is_restored = |vault: &Kept| {
            let held = &self.vaults.custody.held[&vault.id];
            !held.restored.is_disjoint(&held.depleted)
        };
        let bound = self.kept_vaults().iter().any(is_restored).then_some(Exposure::Loans);
        let unswept = self.unswept_vaults().into_iter();
        let unswept = unswept.map(|id| self.vaults.all[&id].as_heard_after(self.standing.top.id()));
        let since_restores = self.vaults_since_restores().map(|(_, it)| it).chain(unswept);
        let bounds = since_restores.map(|it| it.exposure(device, self.authority.roster()));
        let unheard =
            self.unheard_lenders(device, Recall::Moved).first().map(|_| Exposure::Fetched);
        bounds.chain(bound).chain(unheard).fold(self.vault_exposure(device), Ord::min)
    }
}

impl Space {
    /// Whether this device's latest ask for a loan went unanswered.
    pub(crate) fn awaits_lender(&self, state: &State) -> bool {
        self.desk.borrower.is_waiting(self.now()) && state.live_vaults().next().is_some()
    }

    /// The kept versions that a device has borrowed any of. Only a lender knows.
    #[boxed]
    pub async fn lent_to(&self, device: DeviceId) -> Result<Option<Loans>> {
        let vaults = self.with(State::kept_vaults);
        if vaults.is_empty() {
            return Ok(None);
        }
        let mut blobs = BTreeMap::<BlobId, (u64, bool)>::new();
        let mut is_complete = self.with(|state| state.vaults.all.len()) == vaults.len();
        for vault in &vaults {
            // The ledgers go with a vault, and what is lent during its emptying is in none.
            is_complete &= self.with(|state| state.is_vault_open(vault.id))
                && self.has_read_ledgers(vault).await?;
            for state in STATES {
                let is_fetched = matches!(state, LoanState::Fetched | LoanState::Returned);
                for loan in self.loans(vault.id, state, device)? {
                    let known = blobs.entry(loan.blob).or_default();
                    *known = (known.0.max(loan.time), known.1 || is_fetched);
                }
            }
        }
        let mut lent = Vec::new();
        for row in self.version_rows(Table::Version.key(())).take_while(|_| !blobs.is_empty()) {
            let (version, row) = row?;
            let chunks = row.content().into_iter().flat_map(|content| &content.chunks);
            let needed = chunks.flat_map(Chunk::blobs).chain(self.blobs_of(&row)?);
            let loans = needed.filter_map(|blob| blobs.get(&blob).copied());
            let loan = loans.reduce(|all, one| (all.0.max(one.0), all.1 || one.1));
            let found = row.path().cloned().zip(loan);
            lent.extend(found.map(|(path, (at, is_fetched))| Lent {
                path,
                version,
                at,
                is_fetched,
            }));
        }
        Ok(Some(Loans { lent, is_complete }))
    }

    async fn has_read_ledgers(&self, vault: &Kept) -> Result<bool> {
        let patience = LEDGER_PATIENCE + 2 * self.staleness();
        match self.clock().timeout(patience, self.read_ledgers(vault)).await {
            Some(Err(error)) if !error.is_transient() => Err(error),
            read => Ok(read == Some(Ok(()))),
        }
    }

    /// Whether a device was ever a lender, and so needed no loan.
    pub fn has_had_a_vault_key(&self, device: DeviceId) -> bool {
        self.with(|state| state.vaults.all.values().any(|vault| vault.was_appointed(device)))
    }
}
