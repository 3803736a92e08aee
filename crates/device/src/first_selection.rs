//! What a folder is to follow, until it has been attached.
//!
//! That may name files, and the device file may be in the clear. So it waits in the space's database.

use cranny_engine::{Batch, Space};
use cranny_folder::Selection;
use cranny_format::{decode, encode};

use crate::{Result, session::Note};

const KEY: [u8; 1] = [Note::FirstSelection as u8];

/// What the device file may hold of a selection, and the rows that the database must hold.
pub(crate) fn hide(selection: &Selection) -> (Selection, Batch) {
    let nameless = selection.rules().next().map_or(selection.clone(), |_| Selection::names_only());
    (nameless, Batch::from([(KEY.to_vec(), Some(encode(selection)))]))
}

/// The selection that a space's database holds. Earlier releases put all of it in the device file.
pub(crate) fn kept_in(space: &Space) -> Result<Option<Selection>> {
    let kept = space.db().get(&KEY)?.map(|bytes| decode(&bytes)).transpose();
    Ok(kept.map_err(cranny_engine::Error::from)?)
}
