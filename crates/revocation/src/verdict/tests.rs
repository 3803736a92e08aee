use super::{Blocker::*, *};

/// The verdict on a finished revocation of two devices, after an edit to it and to the second.
fn judge(edit: impl FnOnce(&mut Evidence, &mut Target)) -> Verdict {
    let keys = Keys {
        is_revoked: true,
        is_forked: false,
        holds_newest: false,
        holds_open: false,
        holds_live: false,
        holds_resurfaced: false,
    };
    let mut target = Target {
        keys,
        is_cut: true,
        is_cut_owed: false,
        hides_a_pickup: false,
        rests_on_a_lost_word: false,
        awaits_a_full_look: false,
        awaits_own_look: false,
        awaits_another_look: false,
        knows_a_link: false,
        vault: Exposure::Nothing,
    };
    let mut evidence = Evidence {
        targets: vec![target],
        part: Part::Requester { is_stated: true },
        word: Word::Out,
        is_void: false,
        has_admin: true,
        has_undecided: false,
        has_strangers: false,
        has_undated: false,
        restored: None,
        suspect: None,
        credential: None,
        absent: Vec::new(),
        are_admins_strangers: false,
        unchecked: Vec::new(),
        exceptions: Vec::new(),
    };
    edit(&mut evidence, &mut target);
    evidence.targets.push(target);
    evidence.judge()
}

fn cut_off(blocker: Blocker) -> Verdict {
    Verdict::CutOff(blocker, Vec::new())
}

#[test]
fn another_look_comes_after_every_other_wait() {
    let store = vec![super::Unchecked::AddedStore("https://example.org".into())];
    let with = |unchecked: &[_]| {
        judge(|all, it| (all.unchecked, it.awaits_another_look) = (unchecked.to_vec(), true))
    };
    assert_eq!(with(&store), cut_off(Unchecked(store.clone())));
    assert_eq!(with(&[]), cut_off(AnotherLook));
}

#[test]
fn a_cut_off_has_its_exceptions_until_the_keys_are_useless() {
    let with = |holds_live| {
        judge(|all, it| {
            all.exceptions = vec![Exception::UnrecordedMove];
            (it.keys.holds_live, it.knows_a_link) = (holds_live, true);
        })
    };
    assert_eq!(with(true).exceptions(), [Exception::UnrecordedMove]);
    assert_eq!(with(false), cut_off(Links));
}

fn credential(delays: Stage) -> super::Credential {
    let store = "https://dav.example".into();
    super::Credential { store, can_undelete: false, delays, remedy: Remedy::Cancel }
}

#[test]
fn full_evidence_is_done_even_if_no_admin_is_left() {
    assert_eq!(judge(|_, _| ()).stage(), Stage::Done);
    assert_eq!(judge(|all, _| all.has_admin = false).stage(), Stage::Done);
}

#[test]
fn each_missing_piece_holds_done_back_and_is_named() {
    type Edit = fn(&mut Evidence, &mut Target);
    let cases: [(Edit, Blocker); 12] = [
        (|_, it| it.keys.is_revoked = false, Move),
        (|_, it| it.keys.is_forked = true, Fork),
        (|_, it| it.keys.holds_live = true, Move),
        (|_, it| it.keys.holds_resurfaced = true, Move),
        (|_, it| it.awaits_a_full_look = true, FullLook),
        (|_, it| it.knows_a_link = true, Links),
        (|_, it| it.vault = Exposure::Loans, Lender),
        (|_, it| it.vault = Exposure::Whole, Vault),
        (|_, it| it.is_cut_owed = true, LastShares),
        (|all, _| all.has_undecided = true, Undecided),
        (|all, _| all.has_strangers = true, Strangers),
        (|all, _| all.part = Part::Requester { is_stated: false }, LastShares),
    ];
    for (number, (edit, blocker)) in cases.into_iter().enumerate() {
        assert_eq!(judge(edit), cut_off(blocker), "case {number}");
    }
}

#[test]
fn an_absent_witness_is_named_once_the_work_is_over() {
    use cranny_protocol::witness::{Matter, WitnessId};
    let id = WitnessId::Device(cranny_format::DeviceId([1; 16]));
    let absent = vec![Witness { id, matter: Matter::Keys, name: "ben/desk".into() }];
    let with = |holds_live| {
        judge(|all, it| (all.absent, it.keys.holds_live) = (absent.clone(), holds_live))
    };
    assert_eq!(with(true), cut_off(Move));
    assert_eq!(with(false), cut_off(Witnesses(absent.clone())));
    assert_eq!(Witnesses(absent).to_string(), "ben/desk to find the new keys");
}

#[test]
fn the_earliest_step_that_is_left_is_named() {
    let at = |has_admin, holds_newest, holds_open| {
        judge(|all, it| {
            all.has_admin = has_admin;
            it.keys = Keys { holds_newest, holds_open, holds_live: true, ..it.keys };
        })
    };
    assert_eq!(at(false, true, true), cut_off(NoAdmin));
    assert_eq!(at(true, true, true), cut_off(Rotation));
    assert_eq!(at(true, false, true), cut_off(Drain));
    assert_eq!(at(true, false, false), cut_off(Move));
}

#[test]
fn a_device_that_owes_the_cut_off_takes_nobodys_word_for_it() {
    let owed = judge(|_, it| (it.is_cut, it.is_cut_owed) = (false, true));
    assert_eq!(owed, Verdict::Pending(CutOff));
    assert_eq!(judge(|_, it| it.is_cut = false).stage(), Stage::Done);
}

#[test]
fn only_a_bystander_takes_a_closing_for_the_cut_off() {
    let uncut = |part, holds_open| {
        judge(|all, it| {
            (all.part, it.is_cut) = (part, false);
            it.keys = Keys { holds_open, holds_live: true, ..it.keys };
        })
    };
    assert_eq!(uncut(Part::Bystander, true), Verdict::Pending(AdminsWord));
    assert_eq!(uncut(Part::Bystander, false), cut_off(Move));
    assert_eq!(uncut(Part::Admin, false), Verdict::Pending(CutOff));
}

#[test]
fn a_hidden_pickup_holds_the_cut_off_back_until_the_keys_are_useless() {
    let early = judge(|_, it| (it.hides_a_pickup, it.keys.holds_live) = (true, true));
    assert_eq!(early, Verdict::Pending(Move));
    let late = judge(|_, it| it.hides_a_pickup = true);
    assert_eq!((late.stage(), late.exceptions()), (Stage::Done, &[Exception::PickupRemains][..]));
}

#[test]
fn a_credential_holds_back_its_stage_and_all_after_it() {
    let with = |delays, holds_live| {
        judge(|all, it| {
            (all.credential, it.keys.holds_live) = (Some(credential(delays)), holds_live);
        })
    };
    let blocker = |delays| Credential(credential(delays));
    assert_eq!(with(Stage::CutOff, false), Verdict::Pending(blocker(Stage::CutOff)));
    assert_eq!(with(Stage::CutOff, true), Verdict::Pending(blocker(Stage::CutOff)));
    assert_eq!(with(Stage::Done, false), cut_off(blocker(Stage::Done)));
    assert_eq!(with(Stage::Done, true), cut_off(Move));
}
