//! An organisation's mail, its code, and its remarks in spaces and in the office.

use std::collections::BTreeSet;

use cranny_format::DeviceId;
use cranny_org::{
    Account, Admin, Answer, Ask, Attached, Badge, Calling, Charter, Code, Detached, Enrolment,
    Filed, Health, Inbox, Introduced, Listed, Order, Papers, Part, Person, PersonId, Report, Roll,
    Root, Why, Word, Worn, is_office,
};
use cranny_revocation::verdict::Stage;

use super::*;

const TIME: u64 = 1_800_000_000;

fn operator() -> DeviceKeys {
    DeviceKeys::new(secret("operator"))
}

fn code_keys() -> DeviceKeys {
    DeviceKeys::new(secret("code"))
}

fn person() -> PersonId {
    PersonId::of(&code_keys().identity())
}

fn charter() -> Charter {
    Charter { generation: 2, operator: operator().identity(), stores: vec![store()] }
}

fn badge() -> Badge {
    Badge { person: person(), name: "Zoë".into() }
}

fn papers() -> Papers {
    let badge = Signed::new(&badge(), space(), &operator());
    Papers { charter: Signed::new(&charter(), space(), &kit()), badge }
}

fn code() -> Code {
    Code { secret: secret("code"), kit: kit().identity(), papers: papers() }
}

fn root() -> Root {
    Root { org: space(), admin: admin().id(), salt: Hash::of(b"salt") }
}

fn calling() -> Calling {
    Calling { keys: laptop().identity(), tag: profile().tag, name: "laptop".into() }
}

fn listed() -> Listed {
    Listed { id: laptop().id(), tag: profile().tag, person: Some(person()), is_admitted: true }
}

fn roll() -> Roll {
    Roll { root: root(), admins: vec![Admin { entry: listed(), is_out: false }] }
}

fn order() -> Order {
    Order { person: person(), device: Some(profile().tag), since: TIME - 3600, at: TIME }
}

fn ask() -> Ask {
    let tags = [(profile().tag, BTreeSet::from([PersonId::of(&admin().identity())]))].into();
    Ask { order: order(), label: root().label(), tags, entries: [(laptop().id(), true)].into() }
}

/// Only a member makes one, so this spells out its fields.
fn worn() -> Worn {
    #[derive(Serialize, serde::Deserialize)]
    struct Entry(DeviceId);
    impl Signable for Entry {
        const KIND: &'static str = "a person's entry";
    }

    let entry = Signed::new(&Entry(laptop().id()), space(), &code_keys());
    decode(&encode(&(code_keys().identity(), entry))).unwrap()
}

#[test]
fn code_and_charter() {
    assert_eq!(frozen("4/org/code", &code().to_string()).parse(), Ok(code()));
    let enrolment = Enrolment { code: code(), secret: secret("laptop"), tag: profile().tag };
    check_plain("4/org/enrolment", enrolment);
    let place = code_keys().pair(&kit().identity()).charter();
    let papers = thaw("4/org/charter", &place, &papers());
    assert_eq!(papers.open(&kit().identity(), person()), Ok((charter(), badge())));
}

#[test]
fn hello() {
    check_sealed("4/org/hello", &code_keys().pair(&operator().identity()).hello(), vec![calling()]);
}

#[test]
fn report() {
    let answers = [
        Answer { stage: Stage::Done, why: None, has_exceptions: true, has_gone_back: false },
        Answer { stage: Stage::CutOff, has_gone_back: true, ..Answer::pending(Why::Working) },
    ];
    let whys = [Why::NoAnswer, Why::Detached, Why::NeedsWord, Why::NeedsKit, Why::Unvouched];
    let asks = (0..).map(|at| Ask { order: Order { at, ..order() }, ..ask() }.id());
    let answers = asks.zip(answers.into_iter().chain(whys.map(Answer::pending))).collect();
    let (label, detached_at) = (root().label(), Some(TIME));
    let account = Account { label, devices: 5, admins: 2, unnamed: 1, detached_at, answers };
    let word =
        Word { signer: admin().identity(), roll: signed(&roll()), account: signed(&account) };
    let health = Health {
        release: "0.4.0".into(),
        is_running: true,
        unsaved_since: Some(TIME - 1),
        failing_since: Some(TIME - 2),
        has_card: false,
        has_passphrase: true,
        outside: 3,
    };
    let parts = vec![Part { label, time: TIME - 3, entries: vec![listed()], word: Some(word) }];
    let report = Report { count: 7, time: TIME, health, parts };

    let place = laptop().pair(&operator().identity()).fleet_report();
    let thawed = thaw("4/org/report", &place, &report);
    assert_eq!(thawed, report);
    let word = thawed.parts[0].word.as_ref().unwrap();
    assert_eq!(word.roll.open(space(), &word.signer), Ok(roll()));
    assert_eq!(word.account.open(space(), &word.signer), Ok(account));
}

#[test]
fn inbox() {
    let place = laptop().pair(&operator().identity()).inbox();
    let inbox = Inbox { generation: 2, asks: vec![Signed::new(&ask(), space(), &operator())] };
    let thawed = thaw("4/org/inbox", &place, &inbox);
    assert_eq!(thawed, inbox);
    assert_eq!(thawed.asks[0].open(space(), &operator().identity()), Ok(ask()));
}

#[test]
fn joiners_badge() {
    let introduced = Introduced { worn: worn(), badge: papers().badge };
    let thawed = thaw("4/org/badge", &invite().badge(), &introduced);
    assert_eq!(thawed, introduced);
    assert_eq!(thawed.worn.person(space(), laptop().id()), Some(person()));
}

#[test]
fn remarks_in_a_space() {
    check_remark("4/org/attached", Attached(root()));
    check_remark("4/org/detached", Detached(root().label()));
    check_remark("4/org/worn", worn());
}

/// Only the office makes its records, so this spells out one of each kind after its number.
#[test]
fn the_offices_books() {
    let key = (0_u8, kit().identity(), papers().charter, secret("operator"));
    let named = (1_u8, Person { name: "Zoë".into(), code: code_keys().identity() });
    let device = (2_u8, person(), calling());
    let roll = (3_u8, admin().identity(), signed(&roll()), laptop().id(), TIME);
    let body = encode(&(Filed::KEYS, 5_u8, key, named, device, roll, (4_u8, order())));
    let fresh = RawRemark::of(&decode::<Filed>(&body).unwrap());
    assert_eq!(fresh.body, body);
    let thawed = thaw_plain("4/org/filed", &fresh);
    assert_eq!(thawed, fresh);
    assert!(is_office(space(), thawed.open::<Filed>()));

    let body = encode(&(Filed::KEYS, 1_u8, 5_u8, papers().charter.hash()));
    let handed_out = RawRemark::of(&decode::<Filed>(&body).unwrap());
    assert_eq!(handed_out.body, body);
    check_plain("4/org/handed-out", handed_out);
}
