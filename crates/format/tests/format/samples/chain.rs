//! A sound chain: the admin founds a space, lets the laptop in, and makes it read-only.

use std::collections::BTreeSet;

use cranny_format::{
    DeviceId, Hash, Signed,
    chain::{Admission, Change, Commit, Founding, History, Past, Record, Reset, Rotation, Start},
    encode,
    enrolment::{Consent, Enrolment, Role, Welcome},
    epoch::{Epoch, Grant, Stratum},
};
use cranny_protocol::{
    agreement::Vote,
    letter::{Message, Records},
};

use super::*;

pub fn second_terms() -> Epoch {
    let stratum = Stratum { excluded: [].into(), ..epoch().stratum };
    Epoch { stratum, roots: vec![founder()], ..epoch() }
}

pub fn founding() -> Founding {
    let admit = vec![admission(&founder(), kit().id())];
    let rotation = Rotation { admit, ..beginning(&first_terms(), &BTreeSet::new()) };
    Founding { kit: kit().id(), settings: Hash::of(&encode(&epoch().settings)), rotation }
}

pub fn commit() -> Commit {
    commit_of(second_terms())
}

/// What the admin would sign to begin the second epoch on these terms.
pub fn commit_of(epoch: Epoch) -> Commit {
    let first = BTreeSet::from([first_stratum().id]);
    let roles = [(laptop().id(), Role::ReadOnly)].into();
    let changes = [
        Change::Admit(vec![admission(&enrolment(), admin().id())]),
        Change::Rotate(Rotation { roles, ..beginning(&epoch, &first_terms().lasting()) }),
        Change::Close(first),
    ];
    let start = Start::Founded(Signed::new(&founding(), space(), &kit()));
    Commit { epoch, history: history(start, founding().hash(), changes) }
}

/// A chain that begins from format 1, in which the laptop was revoked.
pub fn upgraded() -> History {
    let mut endorsed = former::endorsements(&second_terms(), &kit());
    let (settings, roots) = (endorsed.remove(0), endorsed);
    let past = Past { epochs: vec![first_stratum().id], held: [(laptop().id(), 1)].into(), roots };
    let rotation = Rotation {
        admit: vec![admission(&founder(), kit().id()), admission(&enrolment(), admin().id())],
        revoke: [(laptop().id(), [].into())].into(),
        ..beginning(&second_terms(), &BTreeSet::new())
    };
    let previous = Founding { rotation: Rotation::default(), ..founding() }.hash();
    history(Start::Upgraded(settings), previous, [Change::Upgrade(past, rotation)])
}

/// One of each kind of record.
pub fn records() -> Vec<Signed<Record>> {
    let reset = Reset {
        supersedes: [Hash::of(b"rival")].into(),
        epochs: [epoch_id()].into(),
        rotations: [(admin().id(), 2)].into(),
    };
    let reset = sign(founding().hash(), Change::Reset(reset, founding().rotation));
    [commit().history.records, vec![reset], upgraded().records].concat()
}

pub fn message() -> Message {
    let Commit { epoch, history: History { records, signers, .. } } = commit();
    let (after, papers) = (founding().hash(), vec![enrolment()]);
    let decided = Records { after, records, signers, epoch: Some(epoch), papers };
    Message { vote: Some((after, Vote { round: 3, value: Some(decided.clone()) })), decided }
}

pub fn grant() -> Grant {
    Grant { to: laptop().id(), number: 2, offer: offer(), format: cranny_format::Format::Two }
}

pub fn welcome() -> Welcome {
    let (Commit { epoch, history }, warden) = (commit(), Some(secret("warden")));
    let (to, member_key) = (laptop().id(), member_key());
    Welcome { to, epochs: vec![epoch], history, member_key, warden, seen: vector() }
}

fn founder() -> Enrolment {
    Enrolment {
        identity: admin().identity(),
        wrap_key: admin().wrap_key(),
        consent: Signed::new(&Consent(None), space(), &admin()),
        role: Role::Admin,
        ..enrolment()
    }
}

fn first_terms() -> Epoch {
    let stratum = Stratum { emptied: false, ..first_stratum() };
    Epoch { stratum, ancestors: Vec::new(), ..second_terms() }
}

fn admission(papers: &Enrolment, sponsor: DeviceId) -> Admission {
    let (device, member, role) = (papers.identity.id(), papers.member, papers.role);
    Admission { device, member, role, sponsors: [sponsor].into(), papers: papers.hash() }
}

fn beginning(terms: &Epoch, lasting: &BTreeSet<Hash>) -> Rotation {
    let mut rotation = Rotation { epoch: terms.id(), ..Rotation::default() };
    rotation.name(terms, lasting);
    rotation
}

fn history(founding: Start, mut head: Hash, changes: impl IntoIterator<Item = Change>) -> History {
    let link = |change| {
        let record = sign(head, change);
        head = record.hash();
        record
    };
    let signers = [kit().identity(), admin().identity()].into();
    History { founding, records: changes.into_iter().map(link).collect(), signers }
}

fn sign(previous: Hash, change: Change) -> Signed<Record> {
    Signed::new(&Record { previous, signer: admin().id(), change }, space(), &admin())
}
