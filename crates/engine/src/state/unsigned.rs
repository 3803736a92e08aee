//! Versions that this device knows only from an archive.
//!
//! An archive has only its closer's signature, so a stolen admin can put a change in anyone's name there.
//! Nothing tells that from honest work. But this device can say which changes rest on that admin's word.

use std::{collections::BTreeSet, sync::Arc};

use cranny_format::{DeviceId, Hash};

use super::{State, Update};
use crate::{
    Db, Result, VersionRef,
    tables::{self, Table},
};

const CLOSER: &str = "closer";
const UNSIGNED: &str = "unsigned";

/// Notes who signed the closing in the manifest of this hash.
pub(super) fn note_closer(update: &mut Update, closing: Hash, author: DeviceId) {
    update.tx.put(Table::Precautions.key((CLOSER, closing)), &author);
}

impl State {
    /// Notes the versions that some pages of a closing have just brought. A newcomer has all from those.
    pub fn note_unsigned(&self, update: &mut Update, closing: Hash) -> Result<()> {
        let closer = update.tx.get::<DeviceId>(&Table::Precautions.key((CLOSER, closing)))?;
        if let Some((closer, first)) = closer.zip(update.versions.first())
            && !self.is_newcomer()
        {
            let key = Table::Precautions.key(((UNSIGNED, closer), update.wall, *first));
            update.tx.put(key, &update.versions);
        }
        Ok(())
    }
}

/// The versions that were first read in an admin's archives, at `since` or later.
pub(crate) fn read_from(
    db: &Arc<dyn Db>,
    admin: DeviceId,
    since: u64,
) -> Result<BTreeSet<VersionRef>> {
    let all = (UNSIGNED, admin);
    let (start, mut versions) = (Table::Precautions.key((all, since)), BTreeSet::new());
    for row in tables::rows_from(db, start, &Table::Precautions.key(all)) {
        versions.extend(tables::parse::<Vec<VersionRef>>(&row?.1)?);
    }
    Ok(versions)
}
