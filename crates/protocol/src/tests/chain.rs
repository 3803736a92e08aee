use super::*;
use crate::chain::Choice;

#[test]
fn the_longest_of_one_line_is_followed() {
    let short = after(&founded(), [(ANA, rotate(1, &[]))]);
    let long = after(&short, [(BEN, admit(JOINER, &[]))]);
    assert_eq!(founded().choose(&[&short, &long]), Choice::Follow(1));
    assert_eq!(long.choose(&[&short, &founded()]), Choice::Stay);
    assert_eq!(long.length_at(short.head()), Some(1));
    assert_eq!(short.length_at(long.head()), None);
    assert_eq!(long.first(1).roster(), short.roster());
}

#[test]
fn length_does_not_decide_a_fork() {
    let anas = after(&founded(), [(ANA, rotate(1, &[]))]);
    let bens =
        after(&founded(), [(BEN, rotate(2, &[])), (BEN, close(&[0])), (BEN, rotate(3, &[]))]);
    assert_eq!(anas.choose(&[&bens]), Choice::Fork);
    assert_eq!(bens.choose(&[&anas]), Choice::Fork);
    assert_eq!(founded().choose(&[&anas, &bens]), Choice::Fork);
}

#[test]
fn a_reset_keeps_both_sides_revocations_admissions_and_epochs() {
    let anas = after(&founded(), [(ANA, rotate(1, &[WRITER]))]);
    let bens = after(&founded(), [(BEN, admit(JOINER, &[])), (BEN, rotate(2, &[CY]))]);
    let reset = anas.reset(ANA, &[&bens], rotation(3, &[])).unwrap();
    assert_eq!(revoked(&reset), [CY, WRITER]);
    assert!(reset.roster().is_in(JOINER));
    assert_eq!(reset.roster().open_epochs(), epochs(&[0, 1, 2, 3]));
    assert_eq!(reset.roster().rotations()[&BEN], 1, "that number has named grants");
    let held = BTreeSet::from_iter(reset.roster().epochs_held_by(WRITER));
    assert_eq!(held, epochs(&[0, 1, 2]), "the other side gave it keys");

    assert_eq!(bens.choose(&[&anas, &reset]), Choice::Follow(1));
    assert_eq!(reset.choose(&[&anas, &bens]), Choice::Stay);
    assert!(reset.resets_since(&bens) && !bens.resets_since(&reset));
}

#[test]
fn a_reset_does_not_cover_what_its_rival_has_added_since() {
    let anas = after(&founded(), [(ANA, rotate(1, &[]))]);
    let bens = after(&founded(), [(BEN, rotate(2, &[]))]);
    let reset = anas.reset(ANA, &[&bens], rotation(3, &[])).unwrap();
    assert_eq!(reset.choose(&[&after(&bens, [(BEN, rotate(4, &[WRITER]))])]), Choice::Fork);
}

#[test]
fn where_both_sides_changed_a_role_the_lesser_stands() {
    let raised = after(&founded(), [(ANA, set_role(1, WRITER, Role::Admin))]);
    let lowered = after(&founded(), [(BEN, set_role(2, WRITER, Role::ReadOnly))]);
    for (own, rival) in [(&raised, &lowered), (&lowered, &raised)] {
        let reset = own.reset(CY, &[rival], rotation(3, &[])).unwrap();
        assert_eq!(reset.roster().devices()[&WRITER].role, Role::ReadOnly);
    }
}

#[test]
fn admins_that_revoke_each_other_leave_the_reset_to_a_third_or_the_kit() {
    let anas = after(&founded(), [(ANA, rotate(1, &[BEN]))]);
    let bens = after(&founded(), [(BEN, rotate(2, &[ANA]))]);
    assert_eq!(anas.reset(ANA, &[&bens], rotation(3, &[])), None);
    assert_eq!(bens.reset(BEN, &[&anas], rotation(3, &[])), None);
    for third in [CY, KIT] {
        assert_eq!(revoked(&anas.reset(third, &[&bens], rotation(3, &[])).unwrap()), [ANA, BEN]);
    }
}

#[test]
fn what_a_removed_admin_forks_counts_only_until_a_closing() {
    let rotated = after(&founded(), [(ANA, rotate(1, &[BEN]))]);
    let thiefs = after(&founded(), [(BEN, rotate(2, &[]))]);
    assert_eq!(rotated.choose(&[&thiefs]), Choice::Fork);
    let closed = after(&rotated, [(ANA, close(&[0]))]);
    assert_eq!(closed.choose(&[&thiefs]), Choice::Stay);
    assert_eq!(thiefs.choose(&[&closed]), Choice::Follow(0));
}

#[test]
fn a_thief_that_revokes_its_revoker_and_closes_does_not_undo_its_revocation() {
    let honest = after(&founded(), [(ANA, rotate(1, &[BEN]))]);
    let thiefs = after(&founded(), [(BEN, rotate(2, &[ANA])), (BEN, close(&[0]))]);
    assert_eq!(honest.choose(&[&thiefs]), Choice::Fork);
}

#[test]
fn an_admin_that_a_thief_appoints_is_trusted_no_more_than_the_thief() {
    let honest = after(&founded(), [(ANA, rotate(1, &[BEN]))]);
    let appointed = [(BEN, set_role(2, WRITER, Role::Admin)), (WRITER, rotate(3, &[ANA]))];
    let thiefs = after(&after(&founded(), appointed), [(WRITER, close(&[0, 2]))]);
    assert!(!thiefs.covers(&honest));
}

#[test]
fn an_admin_that_the_kit_lets_in_can_close_for_both_sides() {
    let rival = after(&founded(), [(BEN, rotate(2, &[ANA, CY]))]);
    let entry = Rotation { admit: vec![admission(JOINER, Role::Admin, &[])], ..rotation(3, &[]) };
    let records =
        [(ANA, rotate(1, &[BEN])), (KIT, Change::Rotate(entry)), (JOINER, close(&[0, 1]))];
    assert!(after(&founded(), records).covers(&rival));
}

#[test]
fn a_reset_keeps_a_device_whose_signer_the_other_side_revoked_only_on_its_sponsors_word() {
    let admitted = after(&founded(), [(BEN, admit(JOINER, &[WRITER]))]);
    let cases = [(BEN, WRITER, true), (BEN, CY, false), (WRITER, WRITER, false)];
    for (lost, voucher, stays) in cases {
        let revoking = after(&founded(), [(ANA, rotate(1, &[lost]))]);
        for (own, rival) in [(&admitted, &revoking), (&revoking, &admitted)] {
            let vouchers = [(JOINER, voucher)].into();
            let reset = own.reset_sparing(CY, &[rival], rotation(3, &[]), &vouchers).unwrap();
            assert_eq!(reset.roster().is_in(JOINER), stays);
            assert!(!own.reset(CY, &[rival], rotation(3, &[])).unwrap().roster().is_in(JOINER));
        }
    }
}
