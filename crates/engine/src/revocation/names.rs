//! Which names an epoch may have had on each store. A look proves nothing of one that is missing here.

use std::collections::BTreeMap;

use cranny_format::{
    StoreId,
    document::{BlobId, UploadId},
    epoch::{EpochId, Stratum},
    limits::UNFINISHED_BLOBS_MAX,
};

use crate::{Result, Space, moves::piece_of, reach::Object, state::uploads};

impl Space {
    /// Every name that some pieces of an epoch's move may have had, but for its marker and its batches.
    pub(crate) fn names_by_store(
        &self,
        stratum: &Stratum,
        is_wanted: impl Fn(u16) -> bool,
    ) -> Result<BTreeMap<StoreId, Vec<Object>>> {
        let mut control = self.unarchived_log_names(stratum)?;
        control.extend(stratum.key.commits().map(|it| it.name));
        control.retain(|name| is_wanted(piece_of(name)));
        let control = Vec::from_iter(control.into_iter().map(Object::from));
        let mut names =
            BTreeMap::from_iter(stratum.homes.iter().map(|home| (*home, control.clone())));
        for (mirror, name) in self.with(|state| state.unarchived_mirrored_names(stratum)) {
            if is_wanted(piece_of(&name)) {
                names.entry(mirror).or_default().push(name.into());
            }
        }
        for blob in self.blobs_tried_in(stratum.id)? {
            if is_wanted(piece_of(&blob)) {
                let (name, stores) = self.blob_sites(stratum, blob);
                stores
                    .into_iter()
                    .for_each(|store| names.entry(store).or_default().push(name.into()));
            }
        }
        Ok(names)
    }

    /// Every blob that may have been put in an epoch, but for the members of bundles.
    fn blobs_tried_in(&self, epoch: EpochId) -> Result<Vec<BlobId>> {
        let (mut blobs, mut hollow) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
        for row in uploads::stored(&self.db) {
            let row = row?;
            self.with(|state| match row.hollow() {
                Some((owner, count, born)) if !state.epochs.follows(born, epoch) => {
                    hollow.entry(owner).or_default().push((row.id, count))
                }
                _ if state.may_have_tried(&row, epoch) => blobs.extend(row.blobs()),
                _ => {}
            });
        }
        // A few bytes reserve any number, and a thief must not keep an admin asking.
        for uploads in hollow.into_values() {
            if uploads.iter().map(|(_, it)| u64::from(*it)).sum::<u64>() <= UNFINISHED_BLOBS_MAX {
                let each = |(id, count): (UploadId, u32)| (0..count).map(move |at| id.blob(at));
                blobs.extend(uploads.into_iter().flat_map(each));
            }
        }
        Ok(blobs)
    }
}
