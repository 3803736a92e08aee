use super::*;
use crate::Listed;

const ROOT: u8 = 1;
const DONE: Answer = Answer { stage: Stage::Done, why: None, ..Answer::pending(Why::Working) };

fn id(number: u8) -> DeviceId {
    DeviceId([number; 16])
}

/// Each admin's device has the tag of its number.
fn roll(signer: u8, at: u64, staying: &[u8], out: &[u8]) -> Vouching {
    let admin = |number: &u8| Admin {
        entry: Listed {
            id: id(*number),
            tag: DeviceTag([*number; 8]),
            person: None,
            is_admitted: true,
        },
        is_out: out.contains(number),
    };
    let person = cranny_format::decode(&[signer; 16]).unwrap();
    let admins = staying.iter().chain(out).map(admin).collect();
    Vouching { signer: id(signer), carrier: (person, DeviceTag([signer; 8])), at, admins }
}

fn trust(rolls: &[Vouching], lost: &[(u8, u64)]) -> Trust {
    let lost_since = &|_, tag: DeviceTag| lost.iter().find(|it| it.0 == tag.0[0]).map(|it| it.1);
    Case { root: id(ROOT), rolls: rolls.iter().collect(), lost_since, targets: BTreeMap::new() }
        .trust()
}

fn counted(rolls: &[Vouching], lost: &[(u8, u64)]) -> Vec<u8> {
    trust(rolls, lost).counted.iter().map(|it| it.0[0]).collect()
}

#[test]
fn a_word_counts_along_listings_from_the_root() {
    let rolls =
        [roll(1, 10, &[1, 2], &[]), roll(2, 20, &[1, 2, 3], &[]), roll(9, 5, &[1, 9], &[2])];
    assert_eq!(counted(&rolls, &[]), [1, 2, 3]);
}

#[test]
fn a_lost_admin_vouches_only_for_those_on_record_before() {
    let rolls = [roll(1, 10, &[1, 2], &[]), roll(1, 30, &[1, 2, 9], &[]), roll(9, 30, &[9], &[])];
    assert_eq!(counted(&rolls, &[(1, 20)]), [2]);
    assert_eq!(
        trust(&rolls, &[(1, 20)]).judge(&[(id(9), DONE), (id(1), DONE)], false),
        Answer::pending(Why::Unvouched)
    );
    assert_eq!(counted(&rolls, &[(1, 5)]), [0; 0]);
}

#[test]
fn a_lost_admin_cannot_silence_another_afterwards() {
    let mut slander = roll(1, 30, &[1], &[2]);
    slander.admins[1].entry.tag = DeviceTag([1; 8]);
    assert_eq!(counted(&[roll(1, 10, &[1, 2], &[]), slander], &[(1, 20)]), [2]);
}

#[test]
fn a_lost_admin_is_known_under_a_new_device() {
    let mut disguised = roll(2, 30, &[], &[]);
    disguised.carrier.1 = DeviceTag([7; 8]);
    assert_eq!(counted(&[roll(1, 10, &[1, 2], &[]), disguised], &[(2, 20)]), [1]);
}

#[test]
fn an_admin_that_the_space_has_revoked_makes_up_no_successor() {
    let rolls = [roll(1, 10, &[1, 2], &[]), roll(1, 15, &[1, 2, 9], &[]), roll(2, 20, &[2], &[1])];
    assert_eq!(counted(&rolls, &[]), [2]);
}

#[test]
fn a_sole_admin_needs_the_kit() {
    let sole = trust(&[roll(1, 10, &[1], &[])], &[(1, 20)]);
    assert_eq!(sole.judge(&[(id(1), DONE)], false), Answer::pending(Why::NeedsKit));
}

#[test]
fn the_highest_answer_holds_unless_one_has_gone_back() {
    let both = trust(&[roll(1, 10, &[1, 2], &[])], &[]);
    let held = Answer::pending(Why::NeedsWord);
    assert_eq!(both.judge(&[(id(1), DONE), (id(2), held)], false), DONE);
    let back = Answer { has_gone_back: true, ..held };
    assert_eq!(both.judge(&[(id(1), DONE), (id(2), back)], false), back);
}
