use cranny_format::{MemberId, epoch::Revocations};
use proptest::{collection::vec, prelude::*};

use super::*;
use crate::lineage::{Lineage, accumulate};

const DEVICES: u8 = 8;

/// Whether an admin asks, whom it names, and whom it spares.
type Request = (bool, DeviceId, BTreeSet<DeviceId>);

/// Each device's owner and sponsor. A thief's sponsors may even form a ring.
fn families() -> impl Strategy<Value = Vec<(DeviceId, MemberId, Option<DeviceId>)>> {
    let each = (0..2u8, proptest::option::weighted(0.9, 0..DEVICES));
    vec(each, usize::from(DEVICES)).prop_map(|all| {
        let describe = |(number, (owner, sponsor)): (u8, (u8, Option<u8>))| {
            (device(number), MemberId([owner; size_of::<MemberId>()]), sponsor.map(device))
        };
        (0..).zip(all).map(describe).collect()
    })
}

fn requests() -> impl Strategy<Value = Vec<Request>> {
    let any_device = || (0..DEVICES).prop_map(device);
    let spared = proptest::collection::btree_set(any_device(), 0..=usize::from(DEVICES));
    vec((any::<bool>(), any_device(), spared), 0..5)
}

fn put_out(lineage: &Lineage, requests: &[Request]) -> BTreeSet<DeviceId> {
    let mut asked = Revocations::new();
    for (is_admins, target, spared) in requests {
        match is_admins {
            true => accumulate(&mut asked, [(target, spared)]),
            false => accumulate(&mut asked, &lineage.confine(*target, spared).revocations),
        }
    }
    lineage.put_out(&asked)
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(4000))]

    #[test]
    fn more_revocations_never_put_out_fewer(
        family in families(), some in requests(), more in requests()
    ) {
        let lineage = Lineage::from_iter(family);
        let all = put_out(&lineage, &[&some[..], &more].concat());
        prop_assert!(put_out(&lineage, &some).is_subset(&all));
        prop_assert_eq!(all, put_out(&lineage, &[more, some].concat()));
    }

    #[test]
    fn an_admin_puts_out_whole_unspared_lines_and_nobody_else(
        family in families(), mut asked in requests()
    ) {
        asked.iter_mut().for_each(|request| request.0 = true);
        let sponsor = |id: &DeviceId| family.iter().find(|it| it.0 == *id)?.2;
        let goes = |id: &DeviceId| {
            let line = std::iter::successors(Some(*id), sponsor).take(2 * family.len());
            let line = Vec::from_iter(line);
            asked.iter().any(|(_, target, spared)| {
                target == id || line.windows(2).any(|it| it[1] == *target && !spared.contains(&it[0]))
            })
        };
        let expected = BTreeSet::from_iter(family.iter().map(|it| it.0).filter(goes));
        prop_assert_eq!(put_out(&Lineage::from_iter(family.clone()), &asked), expected);
    }

    #[test]
    fn a_member_puts_out_only_their_own(family in families(), mut asked in requests()) {
        let is_theirs = |id: &DeviceId| family.iter().any(|it| (it.0, it.1) == (*id, family[0].1));
        asked.retain(|(is_admins, target, _)| !is_admins && is_theirs(target));
        prop_assert!(put_out(&Lineage::from_iter(family.clone()), &asked).iter().all(is_theirs));
    }
}

#[test]
fn a_record_does_not_disown_the_line_of_a_device_that_had_gone_before() {
    let line = [(BEN, ANA), (CY, BEN)].map(|(id, by)| (id, MemberId::default(), Some(by)));
    let both = Revocations::from([(ANA, [].into()), (BEN, [CY].into())]);
    assert_eq!(Lineage::from_iter(line).put_out_by_records(&both), [ANA, BEN].into());
    assert_eq!(Lineage::from_iter(line).put_out(&both), [ANA, BEN, CY].into());
}
