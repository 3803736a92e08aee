//! What release 0.4.0 added to a space, with format 4 and late in format 3.

use cranny_format::{
    Format,
    abridged::AbridgedEntry,
    card::{self, Alarm, Card, Cursor, Lapsed, Succession},
    chain::Commit,
    enrolment::Welcome,
    epoch::{Epoch, Grant},
    manifest::{LogEntry, Manifest},
    names::Counterfoil,
    snapshot::{Inventory, Mark},
};

use super::*;

fn commit_of_format_4() -> Commit {
    chain::commit_of(Epoch { format: Format::Four, ..chain::second_terms() })
}

fn card() -> Card {
    Card { secret: [7; 32].into(), stores: vec![store()] }
}

#[test]
fn grant() {
    let name = admin().pair(&laptop().identity()).grant(admin().id(), laptop().id(), 2);
    let grant = Grant { format: Format::Four, ..chain::grant() };
    let fresh = wrap(&laptop().wrap_key(), name, &signed(&grant), &mut rng()).unwrap();
    let bytes = frozen_object("4/grant", name, &fresh);
    let opened: Signed<Grant> = open_intact(bytes, |bytes| unwrap(&laptop(), name, &bytes));
    assert_eq!(opened.open(space(), &admin().identity()), Ok(grant));
}

#[test]
fn commit_and_welcome() {
    let commit = thaw("4/commit", &epoch_key().commit(), &commit_of_format_4());
    assert_eq!(commit, commit_of_format_4());
    let Commit { epoch, history } = commit;
    assert!(Proven::new(space(), history.clone(), None).unwrap().vouches_for(&epoch));
    check_answer("4/answer", Welcome { epochs: vec![epoch], history, ..chain::welcome() });
    check_plain("4/format-marks", [Format::Three, Format::Four].map(Epoch::mark_of));
}

#[test]
fn invites() {
    assert_eq!(frozen("4/invite", &invite().code_for(Format::Four)).parse(), Ok(invite()));
    let personal = Invite { secret: Invite::personal(&secret("invite")), ..invite() };
    let thawed: Invite =
        frozen("4/personal-invite", &personal.code_for(Format::Four)).parse().unwrap();
    assert!(thawed == personal && thawed.is_personal() && !invite().is_personal());
}

#[test]
fn abridged_closing_and_volume() {
    let base = *manifest().closing.unwrap();
    let mut closing = base.clone();
    closing.layers.push(base.layers[0].clone());
    closing.logs.insert(epoch_id(), vector());
    let later = Manifest { closing: Some(closing.into()), ..manifest() };
    let entry = LogEntry { manifest: signed(&later), carried: Vec::new() };
    let abridged = AbridgedEntry::new(&entry, (Hash::of(b"closing"), &base)).unwrap();

    let logs = vec![(epoch_id(), vector())];
    let digest = Digest { number: 3, entries: vec![log_entry()], logs, ..Digest::default() };
    let time = Duration::from_millis(9_250);
    let volume = Bulletin { time, next_in: None, lag: None, rang_ago: None, digest };
    check_sealed("4/volume", &epoch_key().volume(3), volume.clone());

    let digest = Digest { term: Hash::of(b"term"), closings: vec![abridged], ..volume.digest };
    let bulletin = Bulletin { digest, ..volume };
    let thawed = thaw("4/bulletin", &epoch_key().digest(1, 6), &bulletin);
    assert_eq!(thawed, bulletin);
    assert_eq!(thawed.digest.closings[0].restore(&base), Some(entry));
}

#[test]
fn a_versions_id_is_bound_to_the_same_bytes() {
    let Fact::Version(version) = facts().remove(0) else { unreachable!() };
    let (node, parents) = (&version.node, &version.parents);
    let bound = VERSION.bound_to(DOC, 1, node, parents);
    assert!(thaw_plain("4/bound-version", &bound).proves(DOC, 1, node, parents));
}

#[test]
fn remarks() {
    let (card, device) = (card().keys().identity(), laptop().id());
    check_remark("4/succession", Succession { card, heir: device });
    check_remark("4/lapsed", Lapsed(device, card));
    let marks = vec![Mark::of_doc(DOC), Mark::of_content(Hash::of(TEXT))];
    let link = ticket().link_signer().id();
    check_remark(
        "4/inventory",
        Inventory { link, version: Some(VERSION), is_presigned: true, marks },
    );
}

#[test]
fn card_records() {
    use card::{Mark, Record};

    let trace = card::trace_of(space());
    let records = vec![
        Record::Unreached { trace, folder: "newsroom".into() },
        Record::Reached(trace),
        Record::Fork(laptop().identity()),
    ];
    check_plain("4/card-records", records);
    let marks = [
        Mark::Surveyed,
        Mark::Unreached(trace),
        Mark::ToldUnreached(trace),
        Mark::Cancelled,
        Mark::Broken,
        Mark::Copied,
        Mark::Entering(trace),
        Mark::Knows([1, 2]),
    ];
    assert_eq!(thaw_plain("4/card-marks", &marks.map(Mark::id)).map(Mark::of), marks.map(Some));
}

/// A name that changes leaves what lies under it behind, with no error.
#[test]
fn places() {
    let (card, device, ticket) = (card(), admin(), ticket());
    let (pair, alarm) = (device.pair(&laptop().identity()), Alarm::of(&content_key()));
    let counterfoil = Counterfoil(secret("counterfoil"));
    let places = [
        ("bid", device.bid(&ticket, 1)),
        ("taken-turn", device.taken_turn(&ticket, 1)),
        ("waymark", ticket.way().mark(1)),
        ("stile", ticket.way().stile(1)),
        ("admins-waymark", pair.way(&ticket).mark(1)),
        ("members-waymark", member_key().way(&ticket).mark(1)),
        ("waymarked-ticket", epoch_key().waymarked_ticket()),
        ("second-store-count", device.second_store_count()),
        ("trial", device.trial(ticket.forward_name())),
        ("sweep-token", device.sweep_token(epoch_id())),
        ("counterfoil", counterfoil.next().place()),
        ("guidepost", kit().first_guidepost().next().place()),
        ("bookmark", card.tie().bookmark()),
        ("forked-card-log", Cursor::fork(2, &card.keys().pair(&device.identity())).advance()),
        ("alarm", alarm.place_for(device.id())),
        ("succession", alarm.succession(&card.keys().identity())),
        ("caveat", alarm.caveat(STORE)),
        ("keepsake", alarm.keepsake(STORE)),
    ];
    for (name, place) in places {
        check_sealed(&format!("4/places/{name}"), &place, ());
    }
    check_plain("4/places/tag", pair.tag(ticket.forward_name()));
    check_plain("4/ticket-digest", ticket.digest());
}
