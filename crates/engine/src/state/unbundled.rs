//! A mover's word that it is moving small blobs which a bundle may hold, though it knows of none.
//!
//! A member's names [end with its bundling](super::bundles), since every later putter has applied the closing
//! that holds the bundle. But a stolen admin can sign a closing without it, and show that to one sleeper alone. So the
//! record comes from the mover, and whoever knows the bundle asks for its members in that epoch too.

use std::collections::BTreeSet;

use cranny_format::{
    Format,
    document::UploadId,
    enrolment::Role,
    epoch::EpochId,
    manifest::Fact,
    remark::{Keep, Kind, Remark},
};
use serde::{Deserialize, Serialize};

use super::{State, uploads::UploadRow};

/// Small uploads that were put in one of the epochs `from` are being moved `into` another.
#[derive(Serialize, Deserialize)]
struct MovedUnbundled {
    into: EpochId,
    from: BTreeSet<EpochId>,
}

impl Remark for MovedUnbundled {
    const KIND: Kind = Kind::new(215, Role::ReadOnly, Keep::All);
    type Subject = EpochId;

    fn subject(&self) -> EpochId {
        self.into
    }
}

impl State {
    /// Whether a mover may have taken members for loose that were `put` in these epochs, and moved them `into` one.
    pub fn were_moved_unbundled(&self, put: &BTreeSet<EpochId>, into: EpochId) -> bool {
        self.remarks.about::<MovedUnbundled>(&into).any(|it| !it.value.from.is_disjoint(put))
    }

    /// How many such words there are. None is ever taken back.
    pub fn unbundled_moves(&self) -> usize {
        self.remarks.all::<MovedUnbundled>().count()
    }

    /// The uploads that hold the archive's pages, and those that it has retired.
    pub fn archive_uploads(&self) -> BTreeSet<UploadId> {
        let closings = || self.archive.current.values();
        let layers =
            closings().flat_map(|closing| &closing.layers).flat_map(|layer| &layer.uploads);
        layers
            .map(|upload| upload.id)
            .chain(closings().flat_map(|closing| closing.retired.clone()))
            .collect()
    }

    /// Whether moving an upload takes that word. No bundle takes the archive, which every move carries on.
    pub fn may_be_a_member(&self, row: &UploadRow) -> bool {
        // Members' names end only with an epoch that receives no moves.
        let mut later = self.epochs.strata.values().filter(|it| Some(&it.id) > row.epochs.first());
        self.format() >= Format::Five
            && row.size_as_member().is_some()
            && later.any(|it| !it.receives_moves)
            && !self.archive_uploads().contains(&row.id)
    }

    /// What this device has yet to say before it moves such uploads `from` some epochs `into` another.
    pub fn word_on_unbundled(&self, from: &BTreeSet<EpochId>, into: EpochId) -> Option<Fact> {
        let own = self.remarks.about::<MovedUnbundled>(&into).filter(|it| it.author == self.me);
        let from = from - &own.flat_map(|it| it.value.from).collect();
        (!from.is_empty()).then(|| Fact::remark(&MovedUnbundled { into, from }))
    }
}

#[cfg(test)]
mod tests {
    use cranny_format::encode;

    use super::*;

    #[test]
    fn the_stored_remark_is_frozen() {
        let [into, from] = [5, 4].map(|depth| EpochId { depth, tag: [6; _] });
        let remark = MovedUnbundled { into, from: [from].into() };
        let frozen = [&[215, 1, 0, 1, 5][..], &[6; 8], &[5], &[6; 8], &[1, 4], &[6; 8]];
        assert_eq!(encode(&(MovedUnbundled::KIND, remark.subject(), &remark)), frozen.concat());
    }
}
