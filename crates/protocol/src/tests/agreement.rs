use super::*;
use crate::agreement::{Ballot, Outcome, Tally, Vote};

type Value = &'static str;

fn tally(votes: &[(DeviceId, u64, Option<Value>)]) -> Tally<Value> {
    let mut tally = Tally::default();
    for (sender, round, value) in votes.iter().copied() {
        tally.add(sender, [Vote { round, value }]);
    }
    tally
}

/// Takes both steps of a ballot, and reads the same votes after each.
fn decide(me: DeviceId, seen: &Tally<Value>, wish: Value) -> Outcome<Value> {
    let ballot = Ballot::open(me, seen);
    assert_eq!(ballot.vote().value, None);
    let Outcome::Next(ballot) = ballot.conclude(seen, wish) else { panic!("one step decided") };
    ballot.conclude(seen, wish)
}

#[test]
fn an_admin_alone_decides_in_two_steps_and_the_last_signer_in_one() {
    assert_eq!(decide(ANA, &tally(&[]), "mine"), Outcome::Decided("mine"));
    assert_eq!(Ballot::lead(ANA, "mine").conclude(&tally(&[]), "other"), Outcome::Decided("mine"));
}

#[test]
fn only_the_highest_ballot_of_another_admin_is_waited_for() {
    assert_eq!(tally(&[]).rival_of(ANA), None);
    assert_eq!(tally(&[(BEN, 1, None)]).rival_of(ANA), Some((BEN, 2)));
    assert_eq!(tally(&[(BEN, 1, None), (BEN, 1, Some("his"))]).rival_of(ANA), Some((BEN, 1)));
    assert_eq!(tally(&[(BEN, 1, Some("his")), (ANA, 2, None)]).rival_of(ANA), None);
}

#[test]
fn a_ballot_takes_over_the_value_of_the_highest_that_accepted_one() {
    let seen = tally(&[(CY, 1, Some("early")), (BEN, 2, Some("late")), (CY, 3, None)]);
    assert_eq!(decide(ANA, &seen, "mine"), Outcome::Decided("late"));
}

#[test]
fn a_higher_ballot_stops_either_step_and_ids_break_ties() {
    let opened = |me| Ballot::open(me, &tally(&[]));
    let both = tally(&[(ANA, 1, None), (BEN, 1, None)]);
    assert_eq!(opened(ANA).conclude(&both, "mine"), Outcome::Outbid);
    assert!(matches!(opened(BEN).conclude(&both, "mine"), Outcome::Next(_)));

    let Outcome::Next(accepting) = opened(ANA).conclude(&tally(&[]), "mine") else { panic!() };
    assert_eq!(accepting.conclude(&both, "mine"), Outcome::Outbid);
    let leading = Ballot::lead(CY, "mine");
    assert_eq!(leading.conclude(&tally(&[(ANA, 1, None)]), "mine"), Outcome::Outbid);
}

#[test]
fn a_thief_cannot_name_a_round_that_nobody_can_outbid() {
    let seen = tally(&[(BEN, u64::MAX, Some("the thief's"))]);
    assert_eq!(decide(ANA, &seen, "mine"), Outcome::Decided("mine"));
}

#[test]
fn an_honest_ballot_always_counts_and_overtakes_the_highest_round_allowed() {
    let (mut seen, mut sent) = (tally(&[(BEN, 1024, None)]), Vec::new());
    for wins in [false, true] {
        let ballot = Ballot::open(ANA, &seen);
        sent.push(ballot.vote().clone());
        seen = tally(&[(BEN, 1024, None)]);
        seen.add(ANA, sent.clone());
        assert_eq!(ballot.conclude(&seen, "mine") != Outcome::Outbid, wins);
    }
    let thiefs = Ballot::open(BEN, &tally(&[(CY, 1023, None)]));
    assert_eq!(thiefs.conclude(&seen, "the thief's"), Outcome::Outbid);
}
