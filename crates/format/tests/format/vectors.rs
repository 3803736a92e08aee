//! Frozen objects that every later release must open.
//!
//! Each file in `tests/vectors` holds an object's store name and then its bytes, in hex. None that
//! has been released may change. `CRANNY_WRITE_VECTORS=1 cargo test -p cranny-format vectors` writes
//! those that are missing. Those in `2/` came with format 2, and those in `4/` with release 0.4.0.

mod fourth;
mod organisation;

use std::{fmt::Debug, fs, path::Path, time::Duration};

use bytes::Bytes;
use cranny_format::{
    FormatError, Hash, Name, Signable, Signed, StoreId,
    code::{Invite, Kit},
    decode,
    document::UploadId,
    encode,
    enrolment::{Answer, OwnLogin, Request},
    envelope::{Place, unwrap, wrap},
    epoch::{Report, Stratum},
    keys::DeviceKeys,
    layout::{Layout, SHARDED_SHIFT_MIN},
    link::{Edition, Link},
    manifest::Fact,
    news::{Board, Bulletin, Digest, Ring},
    parity::{Parity, Piece},
    pickup::{Anchor, Notice, SealedTicket, Share},
    remark::{RawRemark, Remark},
    warden::Warden,
};
use cranny_protocol::{letter::Message, mailbox::Letter, proven::Proven};
use data_encoding::HEXLOWER;
use serde::{Serialize, de::DeserializeOwned};

use crate::samples::*;

/// The frozen text of a vector. `fresh` is what this build would write.
fn frozen(vector: &str, fresh: &str) -> String {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/vectors/{vector}.txt"));
    if std::env::var_os("CRANNY_WRITE_VECTORS").is_some() && !path.exists() {
        fs::write(&path, format!("{fresh}\n")).unwrap();
    }
    fs::read_to_string(&path).unwrap().trim_end().to_owned()
}

/// The frozen bytes of an object, which must still have the same name.
fn frozen_object(vector: &str, name: Name, fresh: &[u8]) -> Bytes {
    let text = frozen(vector, &format!("{name}\n{}", HEXLOWER.encode(fresh)));
    let (frozen_name, hex) = text.split_once('\n').unwrap();
    assert_eq!(frozen_name, name.to_string(), "the name of {vector} changed");
    HEXLOWER.decode(hex.as_bytes()).unwrap().into()
}

/// Checks that a frozen object opens, and that no damaged form of it does.
fn open_intact<T>(bytes: Bytes, open: impl Fn(Bytes) -> Result<T, FormatError>) -> T {
    for at in (0..bytes.len()).step_by(bytes.len() / 100 + 1).chain([bytes.len() - 1]) {
        let mut flipped = bytes.to_vec();
        flipped[at] ^= 1;
        let expected = if at == 0 { FormatError::Version(0) } else { FormatError::Forged };
        assert_eq!(open(flipped.into()).err(), Some(expected), "byte {at} flipped");
        assert_eq!(open(bytes.slice(..at)).err(), Some(FormatError::Forged), "cut at {at}");
    }
    assert_eq!(open([&bytes[..], &[0]].concat().into()).err(), Some(FormatError::Forged));
    open(bytes).unwrap()
}

fn thaw<T: Serialize + DeserializeOwned>(vector: &str, place: &Place, record: &T) -> T {
    let bytes = frozen_object(vector, place.name, &place.seal(record, &mut rng()));
    open_intact(bytes, |bytes| place.open(bytes))
}

fn check_sealed<T>(vector: &str, place: &Place, record: T)
where
    T: Serialize + DeserializeOwned + PartialEq + Debug,
{
    assert_eq!(thaw(vector, place, &record), record, "{vector}");
}

fn check_bytes(vector: &str, place: &Place) {
    let bytes = frozen_object(vector, place.name, &place.seal_bytes(TEXT, &mut rng()));
    assert_eq!(open_intact(bytes, |bytes| place.open_bytes(bytes)), TEXT);
}

fn check_wrapped<T>(vector: &str, name: Name, to: &DeviceKeys, record: T)
where
    T: Serialize + DeserializeOwned + PartialEq + Debug,
{
    let fresh = wrap(&to.wrap_key(), name, &record, &mut rng()).unwrap();
    let bytes = frozen_object(vector, name, &fresh);
    assert_eq!(open_intact::<T>(bytes, |bytes| unwrap(to, name, &bytes)), record, "{vector}");
}

fn check_answer<T: Signable + PartialEq + Debug>(vector: &str, welcome: T) {
    let (place, sponsor, admitted) = (invite().answer(), admin().identity(), laptop().id());
    let wrapped = wrap(&laptop().wrap_key(), place.name, &signed(&welcome), &mut rng()).unwrap();
    let answer = thaw(vector, &place, &Answer { sponsor, admitted, welcome: wrapped });
    let opened: Signed<T> = unwrap(&laptop(), place.name, &answer.welcome).unwrap();
    assert_eq!(opened.open(space(), &answer.sponsor), Ok(welcome));
}

/// The frozen form of a record that is stored inside something else.
fn thaw_plain<T: Serialize + DeserializeOwned>(vector: &str, record: &T) -> T {
    let hex = frozen(vector, &HEXLOWER.encode(&encode(record)));
    decode(&HEXLOWER.decode(hex.as_bytes()).unwrap()).unwrap()
}

fn check_plain<T: Serialize + DeserializeOwned + PartialEq + Debug>(vector: &str, record: T) {
    assert_eq!(thaw_plain(vector, &record), record, "{vector}");
}

fn check_remark<T: Remark + PartialEq + Debug>(vector: &str, remark: T) {
    assert_eq!(thaw_plain(vector, &RawRemark::of(&remark)).open(), Some(remark), "{vector}");
}

fn signed<T: Signable>(record: &T) -> Signed<T> {
    Signed::new(record, space(), &admin())
}

fn invite() -> Invite {
    let (secret, sponsor) = (secret("invite"), admin().id());
    Invite { space: space(), secret, sponsor, homes: vec![store()], lease: LEASE, expires: 1 << 31 }
}

#[test]
fn pickup() {
    let root = secret("laptop");
    let fresh = Share::split(&root, 3, &mut rng()).into_iter().enumerate();
    let place = |index| ticket().share(index, &secret("unwrap"));
    let mut shares: Vec<_> = fresh
        .map(|(index, share)| thaw(&format!("share-{index}"), &place(index), &share))
        .collect();
    for _ in 0..3 {
        assert_eq!(Share::combine(&shares, 3), Ok(root.clone()));
        assert_eq!(Share::combine(&shares[..1], 3), Err(FormatError::Malformed));
        shares.rotate_left(1);
    }
    check_sealed("notice", &ticket().notice(), Notice);
}

#[test]
fn parity() {
    let (mut ticket, unwrap_key) = (ticket(), secret("unwrap"));
    ticket.homes.resize(3, store().id);
    let fresh = Share::split(&secret("laptop"), 3, &mut rng());
    let shares = [1, 2].map(|index| {
        let place = ticket.share(index, &unwrap_key);
        let sealed = place.seal(&fresh[index], &mut rng());
        Piece::of_share(&frozen_object(&format!("share-{index}"), place.name, &sealed)).unwrap()
    });
    let Parity { sealed, key } = Piece::sum(&shares).unwrap().seal(&ticket, 0, &mut rng());
    let sealed = frozen_object("parity", ticket.share_name(0), &sealed);
    let key = frozen_object("parity-key", ticket.parity_key().name, &key);
    let pieces = [Parity { sealed, key }.open(&ticket, 0).unwrap(), shares[0].clone()];
    assert_eq!(Share::combine(&ticket.open_shares(&pieces, &unwrap_key), 3), Ok(secret("laptop")));
}

#[test]
fn anchor_and_ticket() {
    let (unwrap_key, homes, joining) = (secret("unwrap"), vec![store()], Some(invite()));
    let unsent = Some(profile());
    let anchor = Anchor { space: space(), unwrap_key, ticket: ticket(), homes, joining, unsent };
    assert_eq!(thaw_plain("anchor", &anchor), anchor);
    check_sealed("2/forward", &ticket().forward(&secret("unwrap")), anchor);

    let sealed: SealedTicket = thaw_plain("sealed-ticket", &sealed_ticket());
    assert_eq!(sealed.open_as_admin(laptop().id(), &secret("warden")), Ok(ticket()));
    assert_eq!(sealed.open_as_owner(laptop().id(), &member_key()), Ok(ticket()));
}

#[test]
fn later_warden_and_its_ticket() {
    let (mut epoch, secrets) = (chain::commit().epoch, [secret("second warden")]);
    let keys = DeviceKeys::new(secrets[0].clone());
    epoch.warden = Some(Warden::new(keys.identity(), &secrets, &epoch, &mut rng()));
    let warden: Warden = thaw_plain("2/warden", epoch.warden.as_ref().unwrap());
    assert_eq!([&admin(), &kit()].map(|it| warden.open(it).unwrap()), [&secrets, &secrets]);
    assert_eq!(warden.open(&laptop()), Err(FormatError::Forged));

    let device = laptop().id();
    let sealed = SealedTicket::in_epoch(&ticket(), device, &epoch, &member_key(), &mut rng());
    let sealed: SealedTicket = thaw_plain("2/sealed-ticket", &sealed.unwrap());
    for reader in [admin(), kit(), keys] {
        assert_eq!(sealed.open_as_reader(device, &reader), Ok(ticket()));
        assert_eq!(sealed.open_as_reader(admin().id(), &reader), Err(FormatError::Forged));
    }
    assert_eq!(sealed.open_as_owner(device, &member_key()), Ok(ticket()));
    assert!(sealed.open_as_admin(device, &secret("warden")).is_err());
}

#[test]
fn grant() {
    let (from, to) = (admin().id(), laptop().id());
    let name = admin().pair(&laptop().identity()).grant(from, to, 2);
    assert_eq!(name, laptop().pair(&admin().identity()).grant(from, to, 2));
    check_wrapped("2/grant", name, &laptop(), signed(&chain::grant()));
}

#[test]
fn former_grant() {
    let name = admin().pair(&laptop().identity()).former_grant(space(), admin().id(), 2);
    assert_eq!(name, laptop().pair(&admin().identity()).former_grant(space(), admin().id(), 2));
    check_wrapped("grant", name, &laptop(), signed(&former::grant()));
    let stop = cranny_format::former::Grant::stop(laptop().id(), 2, epoch_key());
    assert!(stop.is_stop() && !former::grant().is_stop());
    check_wrapped("2/stop", name, &laptop(), signed(&stop));
}

#[test]
fn commit() {
    let commit = thaw("2/commit", &epoch_key().commit(), &chain::commit());
    assert_eq!(commit, chain::commit());
    assert!(Proven::new(space(), commit.history, None).unwrap().vouches_for(&commit.epoch));
}

#[test]
fn former_commit() {
    let commit = thaw("commit", &epoch_key().commit(), &signed(&former::epoch()));
    let opened = commit.open(space(), &admin().identity()).unwrap();
    assert_eq!(opened, former::epoch());
    assert_eq!(opened.terms(), epoch());
    assert!(opened.endorsed_settings(space()).is_some());
}

#[test]
fn records() {
    let decided = Fact::Decided(chain::records());
    assert_eq!(thaw_plain("2/decided", &decided), decided);
    let papers = Fact::Papers(enrolment().into());
    assert_eq!(thaw_plain("2/papers", &papers), papers);
    let upgraded = thaw_plain("2/upgraded", &chain::upgraded());
    assert_eq!(upgraded, chain::upgraded());
    assert!(Proven::new(space(), upgraded, None).unwrap().roster().may_sign(admin().id()));
}

#[test]
fn letter() {
    let (from, to) = (admin().id(), kit().id());
    let place = admin().pair(&kit().identity()).letter(from, to, &[STORE], 5);
    let wrapped = wrap(&kit().wrap_key(), place.name, &chain::message(), &mut rng()).unwrap();
    let letter: Letter<Bytes> = thaw("2/letter", &place, &Some(wrapped));
    assert_eq!(unwrap::<Message>(&kit(), place.name, &letter.unwrap()), Ok(chain::message()));
    let theirs = kit().pair(&admin().identity()).letter(from, to, &[STORE], 5);
    assert_eq!(theirs.name, place.name);
    check_sealed::<Letter<Bytes>>("2/blank-letter", &theirs, None);
}

#[test]
fn seat() {
    check_sealed("2/seat", &laptop().seat(), 1_800_000_000_000_000_u64);
}

#[test]
fn report() {
    let place = laptop().pair(&admin().identity()).report(laptop().id(), admin().id());
    let wrapped = wrap(&admin().wrap_key(), place.name, &offer(), &mut rng()).unwrap();
    let report = thaw("2/report", &place, &Report { epoch: epoch_id(), offer: Some(wrapped) });
    assert_eq!(report.epoch, epoch_id());
    assert_eq!(unwrap(&admin(), place.name, &report.offer.unwrap()), Ok(offer()));
}

#[test]
fn log_and_archive() {
    let entry = thaw("log-entry", &epoch_key().log(admin().id(), 0), &log_entry());
    assert_eq!(entry, log_entry());
    assert_eq!(entry.manifest.open(space(), &admin().identity()), Ok(manifest()));
    assert!(manifest().is_valid());
    assert_eq!(thaw_plain("archive-page", &archive_page()), archive_page());
}

#[test]
fn blob_and_marker() {
    check_bytes("blob", &epoch_key().blob(UPLOAD.blob(0)));
    check_sealed("marker", &epoch_key().marker(), ());
}

#[test]
fn shards() {
    let stores = (0..8).map(|index| StoreId([index; 4])).collect();
    let upload = UploadId { shift: SHARDED_SHIFT_MIN, ..UPLOAD };
    let layout = Layout::new(&Stratum { stores, ..epoch().stratum }, upload.blob(0));
    let order = format!("{:?}", layout.stores);
    assert_eq!(frozen("shard-stores", &order), order, "blobs would be looked for elsewhere");

    // Parity alone, so that a change to the erasure code shows.
    let plain = &TEXT[..32];
    let fresh = layout.seal(plain, &[4, 5, 6, 7], &mut rng());
    let thaw = |(rank, fresh): (usize, Bytes)| {
        let bytes = frozen_object(&format!("shard-{rank}"), layout.name().on_the_wire(), &fresh);
        (rank, open_intact(bytes, |bytes| layout.open(rank, bytes)))
    };
    let pieces = fresh.into_iter().map(thaw).collect();
    assert_eq!(layout.scheme.join(&pieces, |_| true).unwrap(), plain);
}

#[test]
fn former_introduction() {
    let name = ticket().former_introduction();
    check_wrapped("introduction", name, &laptop(), vec![former::appointment()]);
}

#[test]
fn news() {
    let (term, relay, lag) = (Hash::of(b"term"), admin().id(), Duration::from_secs(4));
    let bell = epoch_key().bell();
    let ring = Ring { nonce: term, writer: relay };
    assert!(!Ring::is_superseded(&bell.seal(&ring, &mut rng())));
    check_sealed("bell", &bell, ring);
    let superseded = frozen_object("bell-superseded", bell.name, &Ring::superseded(&mut rng()));
    assert!(Ring::is_superseded(&superseded));
    let (entries, logs) = (vec![log_entry()], vec![(epoch_id(), vector())]);
    let digest = Digest { term, number: 70, entries, logs, complete: true, closings: Vec::new() };
    check_sealed("digest", &epoch_key().digest(1, 6), digest.clone());
    let (time, next_in) = (Duration::from_millis(9_250), Some(Duration::from_millis(1_500)));
    let bulletin =
        Bulletin { time, next_in, lag: Some(lag), rang_ago: None, digest: digest.clone() };
    check_sealed("2/bulletin", &epoch_key().digest(1, 6), bulletin);
    let finished = Some([(cranny_format::StoreId([1; 4]), Some(term))].into());
    let board =
        Board { relay, first: 64, time: 9, lag: Some(lag), rang_ago: None, finished, digest };
    check_sealed("board", &epoch_key().board(1), board);
}

#[test]
fn request_and_answer() {
    let (identity, wrap_key) = (laptop().identity(), laptop().wrap_key());
    let request =
        Request { identity, wrap_key, profile: profile(), consent: consent(), ticket: ticket() };
    check_sealed("request", &invite().request(), request);
    let (id, store) = (Hash::of(TEXT), invite().hint_of("https://example.org/space"));
    let login = OwnLogin { id, store, can_list: true, can_undelete: false };
    check_sealed("2/logins", &invite().logins(), vec![login]);
    check_answer("answer", former::welcome());
    check_answer("2/answer", chain::welcome());
}

#[test]
fn link() {
    let (key, signer) = (ticket().link_key(), ticket().link_signer().identity());
    let edition = Edition { number: 3, version: VERSION, parts: Some(vec![Hash::of(TEXT)]) };
    let head = thaw("link-head", &key.head(), &edition.sign(&ticket()));
    assert_eq!(Edition::open(&head, &signer), Ok(edition));
    check_bytes("link-part", &key.part(3, 0));

    let link = Link { key, signer, stores: vec![store()] };
    assert_eq!(frozen("link", &link.to_string()).parse(), Ok(link));
}

#[test]
fn vault() {
    use cranny_format::vault::*;

    let (id, borrower, lender) = (cranny_format::VaultId([7; 8]), laptop().id(), admin().id());
    let (key, blob, epoch) = (VaultKey::of(&secret("kit"), id), UPLOAD.blob(1), epoch_id());
    let receipt = self::epoch().settings.content_key.receipt(id, TEXT);
    let acts = [Act::Appoint(admin().identity()), Act::Resign(lender), Act::Close];
    let deeds = acts.map(|act| signed(&Deed { vault: id, epoch, act })).into();
    let lending = Lending { deeds, sweep_below: Some(epoch) };
    assert_eq!(thaw_plain("2/lending", &lending), lending);
    let statements = [
        Statement::Shelving(vec![(UPLOAD, 1..3)]),
        Statement::Vaulted(vec![(UPLOAD, vec![receipt.check()])]),
        Statement::Recalled(epoch, Recall::Moved),
    ];
    let facts = statements.map(|it| Fact::Vault(id, it));
    assert_eq!(thaw_plain("2/vault-facts", &facts), facts);
    check_bytes("2/vaulted-blob", &key.blob(epoch, blob));
    check_sealed("2/vault-marker", &admin().vault_marker(id), 3_u64);

    let pair = laptop().pair(&admin().identity());
    check_sealed("2/knock", &epoch_key().knock(), Knock(vec![Call { borrower, lender, nonce: 5 }]));
    let ask = Ask { nonce: 6, blobs: vec![blob], receipts: vec![(blob, receipt)] };
    check_sealed("2/ask", &pair.ask(borrower, lender), ask);
    let (place, lent) = (pair.answer(borrower, lender), vec![(epoch, key.blob(epoch, blob))]);
    let answer = Answer { nonce: 6, lent: vec![(blob, id, lent)], later: vec![UPLOAD.blob(2)] };
    let fresh = answer.seal(&place, &laptop().wrap_key(), &mut rng()).unwrap();
    let frozen = frozen_object("2/loan", place.name, &fresh);
    assert_eq!(open_intact(frozen, |bytes| Answer::open(&place, &laptop(), bytes)), answer);
    let loan =
        Loan { id: 8, borrower, blob, places: vec![epoch], epoch, answer: place.name, time: 9 };
    check_sealed("2/ledger", &key.ledger(lender, 4), vec![(loan, LoanState::Fetched)]);
}

#[test]
fn codes() {
    assert_eq!(frozen("invite", &invite().to_string()).parse(), Ok(invite()));
    let (secret, founder) = (secret("kit"), admin().identity());
    let kit = Kit {
        secret,
        signpost: cranny_format::code::Signpost {
            space: space(),
            issuer: founder,
            number: 1,
            homes: vec![store()],
        },
    };
    assert_eq!(frozen("kit", &kit.to_string()).parse(), Ok(kit.clone()));

    let shouted = kit.to_string().to_uppercase().replace('O', "0").into_bytes();
    let lines: Vec<_> = shouted.chunks(40).map(String::from_utf8_lossy).collect();
    let mail = format!("Here is the cranny kit:\r\n> {}\r\n-- Zoë", lines.join("\r\n> "));
    assert_eq!(mail.parse(), Ok(kit.clone()));
    assert!(matches!(kit.to_string().parse::<Invite>(), Err(FormatError::Code(_))));
}

/// A card on paper outlives the program that printed it.
#[test]
fn a_card_names_the_same_places() {
    let card = cranny_format::card::Card { secret: [7; 32].into(), stores: vec![store()] };
    assert_eq!(frozen("card", &card.to_string()).parse(), Ok(card.clone()));
    let (mut log, tie, keys) = (card.log(), card.tie(), card.keys());
    let pair = keys.pair(&keys.identity());
    let places = [
        log.advance(),
        log.advance(),
        tie.notice(),
        tie.receipt(1),
        pair.plea(keys.id()),
        pair.trail(&ticket(), 1),
    ];
    let names = places.map(|place| place.name.to_string()).join("\n");
    assert_eq!(frozen("card-places", &names), names);
}
