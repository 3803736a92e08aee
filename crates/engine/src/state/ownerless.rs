//! Who speaks for an upload of format 1, whose id names no owner.
//!
//! A stolen writer can claim such an id as its own, with false hashes, and a reader may meet that claim
//! first. So a claim in a later log is *weak*: it gives way to one in a log of format 1 or in an archive.

use cranny_format::{DeviceId, document::UploadId, manifest::Fact};

use super::{State, Update, uploads::UploadRow};
use crate::{
    Db, Result,
    tables::{self, Table},
};

impl State {
    /// Settles whose an upload is, before a fact that may claim it is applied.
    pub(super) fn weigh_claim(
        &mut self,
        update: &mut Update,
        (author, fact): (DeviceId, &Fact),
        is_weak: bool,
    ) -> Result<()> {
        let Some(id) = claimed(author, fact) else { return Ok(()) };
        let mark = Table::WeakClaim.key(id);
        let holder = holder(update.tx.get(&Table::Upload.key(id))?);
        if is_weak && holder.is_none() {
            update.tx.put(mark, &author);
        } else if !is_weak && holder.is_some() && update.tx.get(&mark)? == holder {
            update.tx.remove(mark);
            if holder != Some(author) {
                update.rare.push("an upload of format 1 went back to its owner");
                self.edit_upload(update, id, |row| {
                    (row.reserved, row.complete, row.released) = (None, None, false);
                })?;
            }
        }
        Ok(())
    }
}

/// Whether a fact claims another device's upload. An archive must not pass that on, and so make it firm.
pub(crate) fn is_false_claim(db: &dyn Db, author: DeviceId, fact: &Fact) -> Result<bool> {
    let Some(id) = claimed(author, fact) else { return Ok(false) };
    Ok(holder(tables::get(db, &Table::Upload.key(id))?).is_some_and(|holder| holder != author))
}

/// The upload that a fact speaks for, unless its id names the author.
fn claimed(author: DeviceId, fact: &Fact) -> Option<UploadId> {
    let id = match fact {
        Fact::Upload(upload) => upload.id,
        Fact::Reserve { upload, .. } | Fact::Release(upload) => *upload,
        _ => return None,
    };
    (!id.names(author)).then_some(id)
}

fn holder(row: Option<UploadRow>) -> Option<DeviceId> {
    Some(row?.reserved?.0)
}
