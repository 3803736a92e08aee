//! Local databases of a space that has no chain yet.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use cranny_format::{
    DeviceId, DocId, FormatError, SpaceId, StoreId,
    chain::{History, Start},
    enrolment::Role,
    epoch::{EpochId, StoreSpec, Stratum},
    former,
    keys::{MemberKey, Secret},
    manifest::Vector,
};
use cranny_protocol::proven::Proven;
use cranny_revocation::ledger::{Cuts, Resurfaced};
use serde::Deserialize;

use super::Former;
use crate::{
    Db, Result,
    credentials::Cancellations,
    state::{
        authority::{Authority, Branch, Notes},
        epochs::Epochs,
        local::{Intent, Local},
        roster::Roster,
    },
    tables::{self, Table, Tx},
};

/// [`Local`], as format 1 stored it.
#[derive(Deserialize)]
struct FormerLocal {
    member_key: MemberKey,
    warden: Option<Secret>,
    floor: Vector,
    cloned: bool,
    intents: BTreeMap<DeviceId, Intent>,
    cuts: Cuts,
    cancellations: Cancellations,
    store_changes: BTreeMap<StoreId, StoreSpec>,
    role_changes: BTreeMap<DeviceId, Role>,
    rotate_from: Option<EpochId>,
    trim: bool,
    unshares: BTreeSet<DocId>,
    last_rotation: (u32, BTreeSet<DeviceId>),
    _grants_incomplete: BTreeSet<u32>,
    _commits_sent: BTreeMap<EpochId, Stratum>,
    resurfaced: Resurfaced,
    pickup_postdates: BTreeSet<DeviceId>,
    viewed_at: u64,
    compacted_at: u64,
}

/// Rewrites a database of format 1 in one transaction, and leaves any other alone.
pub(crate) fn convert_database(db: &Arc<dyn Db>, space: SpaceId) -> Result<()> {
    if tables::any(&**db, &Table::Authority.key(()))? {
        return Ok(());
    }
    let Some(old) = tables::get::<FormerLocal>(&**db, &Table::Local.key(()))? else {
        return Ok(());
    };
    let local = Local {
        member_key: old.member_key,
        warden: old.warden,
        later_wardens: BTreeMap::new(),
        floor: old.floor,
        cloned: old.cloned,
        intents: old.intents,
        cuts: old.cuts,
        cancellations: old.cancellations,
        store_changes: old.store_changes,
        role_changes: old.role_changes,
        rotate_from: old.rotate_from,
        trim: old.trim,
        unshares: old.unshares,
        resurfaced: old.resurfaced,
        pickup_postdates: old.pickup_postdates,
        viewed_at: old.viewed_at,
        compacted_at: old.compacted_at,
    };
    let records = tables::values(db, Table::Epoch.key(())).collect::<Result<_>>()?;
    let mut tx = Tx::new(db.clone());
    begin(&mut tx, space, (&local, old.last_rotation.0), records)?;
    Ok(db.write(tx.batch, true)?)
}

/// Fills the empty database of a device that was handed these epochs.
pub(crate) fn initialise(
    db: &Arc<dyn Db>,
    space: SpaceId,
    local: &Local,
    (records, wall): (Vec<former::Epoch>, u64),
) -> Result<()> {
    let (mut tx, mut roster, mut epochs) =
        (Tx::new(db.clone()), Roster::default(), Epochs::default());
    for terms in records.iter().map(former::Epoch::terms) {
        for root in &terms.roots {
            roster.enrol(&mut tx, root, (root.member, root.role), None, wall)?;
        }
        epochs.adopt(&mut tx, terms);
    }
    begin(&mut tx, space, (local, 0), records)?;
    Ok(db.write(tx.batch, true)?)
}

/// Stores the records' terms, and a chain with no records.
fn begin(
    tx: &mut Tx,
    space: SpaceId,
    (local, former_grants): (&Local, u32),
    records: Vec<former::Epoch>,
) -> Result<()> {
    let endorsed = records.iter().map(|it| Some((it.endorsed_settings(space)?, it.terms())));
    let (settings, terms) = endorsed
        .collect::<Option<Vec<_>>>()
        .and_then(|mut all| all.pop())
        .ok_or(FormatError::Forged)?;
    let history = History {
        founding: Start::Upgraded(settings.clone()),
        records: Vec::new(),
        signers: [terms.settings.kit.0].into(),
    };
    let chain = Proven::new(space, history, None).map_err(|_| FormatError::Forged)?;
    let mut notes = Notes::default();
    notes.former_grants = former_grants;
    Authority::new(Branch { chain: chain.into(), epoch: None }, notes).store(tx);
    let (mut former, mut lineage) = (Former::default(), Epochs::default());
    for record in records {
        let terms = record.terms();
        lineage.strata.extend(terms.strata().map(|it| (it.id, Arc::new(it.clone()))));
        tx.put(Table::Epoch.key(terms.id()), &terms);
        former.add(tx, &lineage, record);
    }
    tx.put(Table::Local.key(()), local);
    Ok(())
}
