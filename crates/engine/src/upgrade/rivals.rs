//! Upgrades that a stolen admin of format 1 has signed. It can sign one at any time, since no record
//! comes before an upgrade to say who may.

use std::collections::BTreeSet;

use cranny_format::{DeviceId, Hash, former::Epoch};

use crate::state::authority::Branch;

/// Whether the kit cannot tell that these chains, which it found beside these epochs of format 1,
/// begin with the space's own upgrade.
pub(crate) fn is_disputed(chains: &[Branch], epochs: &[Epoch]) -> bool {
    let upgraded = chains.iter().filter(|it| it.chain.history().is_upgraded());
    let firsts = upgraded.filter_map(|it| it.chain.chain().records().next());
    let revoked = epochs.iter().flat_map(|epoch| epoch.terms().stratum.excluded);
    disagree(firsts.map(|first| (first.hash(), first.signer)).collect(), &revoked.collect())
}

fn disagree(upgrades: BTreeSet<(Hash, DeviceId)>, revoked: &BTreeSet<DeviceId>) -> bool {
    upgrades.len() > 1 || upgrades.iter().any(|(_, signer)| revoked.contains(signer))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_one_upgrade_by_an_admin_that_format_1_kept_is_beyond_doubt() {
        let [ana, thief] = [1, 2].map(|it| DeviceId([it; _]));
        let (true_one, false_one) = ((Hash::of(b"true"), ana), (Hash::of(b"false"), thief));
        assert!(!disagree([].into(), &[thief].into()));
        assert!(!disagree([true_one].into(), &[thief].into()));
        assert!(disagree([false_one].into(), &[thief].into()));
        assert!(disagree([true_one, false_one].into(), &[].into()));
    }
}
