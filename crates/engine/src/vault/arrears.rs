//! When a lender asks for a routine move.
//!
//! A revocation inherits the common copies of what is vaulted, and must ask for the names of the members that were
//! bundled since the last move. A routine move ends both, at the price of carrying all that is still common.

use cranny_format::bundle::Bundle;

use crate::{
    Result, Space,
    content::offload,
    state::{
        State,
        uploads::{self, Totals, UploadRow},
    },
    tables::{self, Table},
};

/// The most common copies of vaulted blobs that a revocation should meet.
const BLOBS_MAX: u64 = 20_000;
/// Their most bytes, unless a move would carry more than that.
const BYTES_MAX: u64 = 256 << 20;
/// Carrying a small blob takes about so many times the requests of asking for a member's names.
const CARRYING_COST: u64 = 4;

/// What the next move would do.
#[derive(Clone, Copy, Default)]
pub(super) struct Arrears {
    /// The common copies of vaulted blobs, which it deletes.
    pub unswept: Totals,
    /// The members of the bundles among those.
    members: u64,
    /// Whether some bundle that was made since the last move has yet to be vaulted.
    has_young_bundles: bool,
    /// What it copies.
    carried: Totals,
    /// The vaulted blobs, swept or not.
    vaulted: u64,
}

impl Arrears {
    /// Whether a move is worth its price now. No time makes it so, and a quiet space has none.
    pub fn is_move_due(&self, loose_max: u64) -> bool {
        let Self { unswept, members, has_young_bundles, carried, vaulted } = *self;
        // A round's bundles come of age one by one, and each would bring a move of its own.
        let is_cheap = !has_young_bundles && members > CARRYING_COST * carried.blobs;
        unswept.blobs > 0
            && (unswept.blobs >= BLOBS_MAX.min(vaulted.div_ceil(2))
                || unswept.bytes >= BYTES_MAX.max(carried.bytes)
                || members > 2 * loose_max
                || is_cheap)
    }
}

impl Space {
    pub(super) async fn arrears(&self) -> Result<Arrears> {
        let space = self.clone();
        offload(&self.runtime(), move || {
            let mut arrears = Arrears::default();
            let live = space.with(|state| Vec::from_iter(state.live_epochs()));
            let is_unswept = |state: &State, row: &UploadRow| {
                state.common_until(row).is_some() && state.has_first_copy(row, live.clone())
            };
            for row in uploads::stored(&space.db) {
                let row = row?;
                let kept = row.totals();
                if space.with(|state| state.common_until(&row)).is_none() {
                    arrears.carried = arrears.carried.with(kept);
                    continue;
                }
                arrears.vaulted += kept.blobs;
                if space.with(|state| is_unswept(state, &row)) {
                    arrears.unswept = arrears.unswept.with(kept);
                }
            }
            let rounds = live.iter().map(|epoch| Table::Bundle.key(*epoch));
            for bundle in rounds.flat_map(|round| tables::values::<Bundle>(&space.db, round)) {
                let bundle = bundle?;
                let row = space.upload_row(bundle.upload)?;
                if space.with(|state| is_unswept(state, &row)) {
                    arrears.members += bundle.members.len() as u64;
                }
                arrears.has_young_bundles |= row.blobs().any(|blob| row.is_wanted(blob.index));
            }
            Ok(arrears)
        })
        .await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;

    /// A large vault, with these blobs and MiB unswept, these members, and these blobs and MiB common.
    fn arrears(unswept: (u64, u64), members: u64, carried: (u64, u64)) -> Arrears {
        let [unswept, carried] =
            [unswept, carried].map(|(blobs, mib)| Totals { blobs, bytes: mib * MIB });
        Arrears { unswept, members, carried, vaulted: 1_000_000, has_young_bundles: false }
    }

    fn is_due(unswept: (u64, u64), members: u64, carried: (u64, u64)) -> bool {
        arrears(unswept, members, carried).is_move_due(8000)
    }

    #[test]
    fn a_slow_space_moves_after_each_bundling_and_a_fast_one_after_two() {
        let slow = arrears((140, 70), 8000, (300, 100));
        assert!(slow.is_move_due(8000));
        assert!(!Arrears { has_young_bundles: true, ..slow }.is_move_due(8000));
        assert!(!is_due((140, 70), 8100, (6000, 150)));
        assert!(is_due((280, 140), 16_200, (6000, 150)));
    }

    #[test]
    fn no_move_for_bytes_carries_more_than_it_deletes() {
        assert!(!is_due((60, 250), 0, (10, 1)));
        assert!(is_due((70, 280), 0, (10, 1)));
        assert!(!is_due((70, 280), 0, (1000, 4000)));
    }
}
