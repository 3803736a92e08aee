use super::*;
use crate::{
    agreement::Vote,
    letter::{Message, Records, Votes},
};

/// Some records, told apart by what they follow.
fn records(mark: u8) -> Records {
    let (records, signers, epoch, papers) = Default::default();
    Records { after: Hash::of(&[mark]), records, signers, epoch, papers }
}

fn place(number: u8) -> Hash {
    Hash::of(&[number; 2])
}

fn vote(on: u8, round: u64, accepts: Option<u8>) -> Option<Message> {
    let vote = Vote { round, value: accepts.map(records) };
    Some(Message { decided: records(0), vote: Some((place(on), vote)) })
}

/// Reads a mailbox, in which `None` is the blank letter that follows a start.
fn read<const N: usize>(letters: [Option<Message>; N]) -> Votes {
    let mut votes = Votes::default();
    letters.iter().for_each(|letter| votes.read(letter.as_ref()));
    votes
}

fn doubtful(votes: &Votes) -> Vec<Records> {
    votes.doubtful().cloned().collect()
}

#[test]
fn only_the_votes_on_the_latest_place_are_kept() {
    let votes = read([vote(1, 1, None), vote(2, 5, None), None, vote(2, 5, Some(7))]);
    assert_eq!(votes.on(place(1)), []);
    let accepted = Vec::from_iter(votes.on(place(2)).iter().map(|it| it.value.clone()));
    assert_eq!(accepted, [None, Some(records(7))]);
}

#[test]
fn an_accepted_value_is_in_doubt_until_its_sender_says_more() {
    assert_eq!(doubtful(&read([vote(1, 1, Some(7))])), [records(7)]);
    let news = Some(Message { decided: records(7), vote: None });
    for next in [vote(1, 2, None), news] {
        assert_eq!(doubtful(&read([vote(1, 1, Some(7)), next])), []);
    }
}

#[test]
fn what_was_accepted_before_a_start_stays_in_doubt_until_it_is_settled() {
    let mut votes = read([vote(1, 1, Some(7)), None, None, vote(2, 1, Some(8))]);
    assert_eq!(doubtful(&votes), [records(7), records(8)]);
    votes.forget(|it| *it == records(7));
    assert_eq!(doubtful(&votes), [records(8)]);
    votes.forget(|_| true);
    assert_eq!(doubtful(&votes), []);
}

#[test]
fn a_device_that_records_revoke_is_shown_no_key_and_no_papers() {
    let (mut epoch, papers) = (terms::first_epoch(), vec![terms::papers()]);
    epoch.stratum.excluded.insert(BEN);
    let whole = Records { epoch: Some(epoch), papers, ..records(7) };
    assert_eq!(whole.shown_to(ANA), whole);
    assert_eq!(whole.shown_to(BEN), records(7));
}
