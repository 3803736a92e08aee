//! Cards: what cuts one device off in all its spaces, and opens none of them.
//!
//! The device tells its card of each space in a log on the card's stores. It keeps only a [`Stub`],
//! which cannot name the records that are already there.

use std::{collections::BTreeMap, fmt, str::FromStr};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    DeviceId, FormatError, Hash, Name, Signable, SpaceId, StoreId,
    code::{read_code, write_code},
    encode,
    enrolment::Role,
    envelope::Place,
    epoch::StoreSpec,
    keys::{ContentKey, DeviceKeys, Identity, PairSecret, Secret},
    limits::{HOMES_MAX, WAIT_MAX},
    pickup::Ticket,
    remark::{Keep, Kind, Remark},
};

/// A position's bits above these tell the chains of one log apart.
const COUNT_BITS: u32 = 16;

/// What is printed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Card {
    /// Its keys and the names of its log derive from this.
    pub secret: Secret,
    /// Where its log is.
    pub stores: Vec<StoreSpec>,
}

/// What a device keeps of its card.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stub {
    /// The card's public keys.
    pub card: Identity,
    /// The card's stores.
    pub stores: Vec<StoreSpec>,
    /// What the two have in common.
    pub tie: Tie,
    /// Where the next record goes.
    pub next: Cursor,
    /// The record before that, sealed, until the stores have acknowledged it.
    pub unsent: Option<(Name, Bytes)>,
    /// The position of an earlier receipt that did not show when the last record was added.
    pub missed: Option<u64>,
    /// Each space's latest acknowledged [`Sheet`], and each [`Mark`] under an id that no space has.
    pub recorded: BTreeMap<SpaceId, Recorded>,
}

/// What a device notes of its card as a whole. An earlier release opens a [`Stub`] that has these.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Mark {
    /// It was told at its making of all that it cannot reach, which earlier releases did not do.
    Surveyed,
    /// It may have been told of a [`Record::Unreached`] with this trace, and not yet of its end.
    Unreached(u16),
    /// The stores have acknowledged that record.
    ToldUnreached(u16),
    /// It was cancelled, and this disk is from before that.
    Cancelled,
    /// Its stores have lost records.
    Broken,
    /// A copy of this disk must not read on, so the next record is a [`Record::Fork`].
    Copied,
    /// Its latest sheet of the space with this trace has no audience. A [`Record::Left`] with this mark's
    /// id says that the device has given that entry up.
    Entering(u16),
    /// It has been told a store's credential, of which this is the [`credential_hint`].
    Knows([u8; 2]),
    /// The stores have acknowledged a receipt for its first record, which earlier releases did not put.
    FirstReceipt,
}

/// What a device remembers of a [`Sheet`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recorded {
    /// Its hash, before any store was left out.
    pub hash: Hash,
    /// The stores that were, since their credentials had begun to list or undelete.
    pub withheld: Vec<StoreId>,
}

/// The secret that a card and its device both keep.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tie(Secret);

/// A position in a card's log. It names that record and all later ones, and no earlier one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cursor {
    /// Its chain, and [how many](Self::count) records come before it.
    pub position: u64,
    key: Secret,
}

/// An entry of a card's log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Record {
    /// The first: whose card this is.
    Owner {
        /// The person's name.
        member: String,
        /// The device's name.
        device: String,
    },
    /// How things stand with one entry of the device in a space. It replaces earlier ones of that entry.
    Sheet(Box<Sheet>),
    /// The device has destroyed its own pickups in this space.
    Left(SpaceId),
    /// The device tells this card nothing more.
    Cancelled,
    /// The device or a backup may have keys that no sheet names. To a program that knows none of the
    /// kinds from here on, each is a gap.
    Unreached {
        /// The [`trace_of`] their space.
        trace: u16,
        /// What to call it.
        folder: String,
    },
    /// That is no longer so.
    Reached(u16),
    /// The device goes on in [a new chain](Cursor::fork), and has thrown away the secret of these keys.
    /// A restored backup goes on in this one.
    Fork(Identity),
}

/// What it takes to cut a device off from one space, and to tell that space's admins.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sheet {
    /// The space.
    pub space: SpaceId,
    /// The name of its folder.
    pub folder: String,
    /// The device's public keys there.
    pub device: Identity,
    /// The pickup that the device's disk names.
    pub present: Ticket,
    /// The others that a cut-off must destroy.
    pub others: Vec<Ticket>,
    /// How many pickups it has announced. A [`Trail`] tells of each later one.
    pub announced: u32,
    /// Whether `present` is the last of those.
    pub is_latest: bool,
    /// The space's home stores.
    pub homes: Vec<StoreId>,
    /// Those and the tickets' stores, less any whose credential can list or undelete.
    pub stores: Vec<StoreSpec>,
    /// Whom to tell. A joiner does not know yet.
    pub audience: Option<Audience>,
    /// Why deleting these pickups would not amount to a cut-off.
    pub flaw: Option<Flaw>,
}

/// Who can finish a revocation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Audience {
    /// The admins, apart from the card's own device.
    pub admins: Vec<Identity>,
    /// The recovery kit.
    pub kit: Identity,
    /// Where all members look.
    pub alarm: Alarm,
    /// Whether they have been told of the card.
    pub knows_card: bool,
}

/// Why a card cannot vouch for a cut-off in a space.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Flaw {
    /// The space has no remarks, so its admins and the device's backups know nothing of the card.
    OldFormat,
    /// The stores can bring a pickup back.
    Undelete,
    /// Too many of a pickup's stores are left out of the sheet.
    Withheld,
    /// The admins would not heed the card, or the device's backups would not know of it.
    Unannounced,
}

/// Leads from a pickup to a later one. A cancelled card finds `None` in its place.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Trail {
    /// The later pickup.
    pub ticket: Ticket,
    /// Its stores, as in [`Sheet::stores`].
    pub stores: Vec<StoreSpec>,
}

/// Names the one copy of a [`Plea`] that every member of a space can find. That is only a hint.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Alarm(Secret);

/// A card's request to revoke its device.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Plea {
    /// The device.
    pub device: DeviceId,
    /// When it went missing, in seconds from 1970.
    pub since: Option<u64>,
}

/// A device's word that a card may have it revoked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Issued {
    /// The card.
    pub card: Identity,
    /// The [`credential_hint`] of each credential that is printed on it.
    pub credentials: Vec<[u8; 2]>,
    /// The admins at that time, none of whom a later thief has let in.
    pub admins: Vec<DeviceId>,
}

/// A device's word that it has given a card up.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Withdrawn(pub Identity);

/// From the `heir`: it may be a card's device, which has started anew, and has told the card so. From the
/// card's own entry: it has run since, so the heir is another machine.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Succession {
    /// The card.
    pub card: Identity,
    /// The later entry.
    pub heir: DeviceId,
}

/// An admin's word that it has stopped heeding a device's ended card.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lapsed(pub DeviceId, pub Identity);

/// An admin's word that its user has said who goes along with a device whose card was used.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Answered(pub DeviceId);

impl Card {
    /// The keys that sign its pleas.
    pub fn keys(&self) -> DeviceKeys {
        DeviceKeys::new(self.secret.derive("card keys", &()))
    }

    /// What it shares with its device.
    pub fn tie(&self) -> Tie {
        Tie(self.secret.derive("card tie", &()))
    }

    /// The start of its log.
    pub fn log(&self) -> Cursor {
        Cursor { position: 0, key: self.secret.derive("card log", &()) }
    }

    /// The stub of a card whose log is empty.
    pub fn stub(&self) -> Stub {
        let (card, stores) = (self.keys().identity(), self.stores.clone());
        Stub {
            card,
            stores,
            tie: self.tie(),
            next: self.log(),
            unsent: None,
            missed: None,
            recorded: [].into(),
        }
    }
}

impl Stub {
    /// All of its marks.
    pub fn marks(&self) -> impl Iterator<Item = Mark> {
        self.recorded.keys().filter_map(|id| Mark::of(*id))
    }

    /// Whether it has this one.
    pub fn has(&self, mark: Mark) -> bool {
        self.recorded.contains_key(&mark.id())
    }

    /// The mark that it has once it has been told this store's credential.
    pub fn mark_of(&self, store: &StoreSpec) -> Mark {
        Mark::Knows(credential_hint(&self.card, &format!("{} {}", store.url, store.credential)))
    }

    /// Gives it a mark, or takes that away.
    pub fn set(&mut self, mark: Mark, holds: bool) {
        let nothing = Recorded { hash: Hash::default(), withheld: Vec::new() };
        self.recorded.remove(&mark.id());
        self.recorded.extend(holds.then_some((mark.id(), nothing)));
    }
}

impl Mark {
    /// The one that an id stands for, if it is no space's.
    pub fn of(id: SpaceId) -> Option<Self> {
        postcard::from_bytes(&id.0).ok().filter(|mark: &Self| mark.id() == id)
    }

    /// Its encoding, and then zeros.
    pub fn id(self) -> SpaceId {
        let bytes = encode(&self);
        SpaceId(std::array::from_fn(|at| bytes.get(at).copied().unwrap_or_default()))
    }
}

impl Tie {
    /// Present once the card has been used.
    pub fn notice(&self) -> Place {
        Place::derive(&self.0, "card notice", &())
    }

    /// Is put with the record at `position`, so that the device can see a loss of what it cannot name.
    pub fn receipt(&self, position: u64) -> Place {
        Place::derive(&self.0, "card receipt", &position)
    }

    /// On a space's homes: the position of a record that the card's own stores have had.
    pub fn bookmark(&self) -> Place {
        Place::derive(&self.0, "card bookmark", &())
    }

    /// How often the traveller has checked in with the words that give `key`.
    pub fn check_ins(&self, key: &Secret) -> Place {
        Place::derive(&self.0, "card check-ins", key)
    }
}

impl Cursor {
    /// Returns the place of this record, and moves on to the next.
    pub fn advance(&mut self) -> Place {
        let place = Place::derive(&self.key, "card record", &());
        *self = Self { position: self.position + 1, key: self.key.derive("next card record", &()) };
        place
    }

    /// How many records lead up to it.
    pub fn count(&self) -> u64 {
        self.position % (1 << COUNT_BITS)
    }

    /// The start of the chain that a [`Record::Fork`] at `position` begins. `pair` is between its keys
    /// and the card's.
    pub fn fork(position: u64, pair: &PairSecret) -> Self {
        let [a, b, c, d, ..] = *pair.0.derive("card chain", &()).expose();
        let chain = u64::from(u32::from_be_bytes([a, b, c, d])) + 1;
        let count = position % (1 << COUNT_BITS) + 1;
        Self { position: (chain << COUNT_BITS) + count, key: pair.0.derive("card log", &()) }
    }
}

impl Sheet {
    /// Every pickup that it names.
    pub fn tickets(&self) -> impl Iterator<Item = &Ticket> {
        [&self.present].into_iter().chain(&self.others)
    }

    /// Whether it is within the format's limits. A thief can add any record.
    pub fn is_valid(&self) -> bool {
        (1..=HOMES_MAX).contains(&self.homes.len())
            && self.tickets().all(Ticket::is_valid)
            && have_bounded_waits(&self.stores)
    }
}

impl Trail {
    /// As [`Sheet::is_valid`].
    pub fn is_valid(&self) -> bool {
        self.ticket.is_valid() && have_bounded_waits(&self.stores)
    }
}

impl Alarm {
    /// That of a space.
    pub fn of(space: &ContentKey) -> Self {
        Self(space.0.derive("alarm", &()))
    }

    /// Where it is.
    pub fn place(&self) -> Place {
        Place::derive(&self.0, "alarm", &())
    }

    /// Where a copy is that no other device's card replaces.
    pub fn place_for(&self, device: DeviceId) -> Place {
        Place::derive(&self.0, "alarm", &device)
    }

    /// Present while a card's device may have entered again without it.
    pub fn succession(&self, card: &Identity) -> Place {
        Place::derive(&self.0, "succession", card)
    }

    /// Present in a place that was found empty at a store's URL, until an admin takes that for the store.
    pub fn caveat(&self, store: StoreId) -> Place {
        Place::derive(&self.0, "caveat", &store)
    }

    /// Present on a removed store, which has no marker left to be known by.
    pub fn keepsake(&self, store: StoreId) -> Place {
        Place::derive(&self.0, "keepsake", &store)
    }
}

impl PairSecret {
    /// Between a card and an admin or the kit: the card's [`Plea`] about one entry of its device.
    pub fn plea(&self, device: DeviceId) -> Place {
        Place::derive(&self.0, "plea", &device)
    }

    /// Between a card and its device: the [`Trail`] from a pickup to the one with this `number`.
    pub fn trail(&self, from: &Ticket, number: u32) -> Place {
        Place::derive(&self.0, "trail", &(&from.seed, number))
    }
}

/// Tells whoever has a credential that a card probably has it too. It is too short to confirm a guess.
pub fn credential_hint(card: &Identity, credential: &str) -> [u8; 2] {
    let hash = Hash::of(&encode(&(card, credential)));
    [hash.0[0], hash.0[1]]
}

/// Stands for a space that a device has left without destroying its keys. It is too short to show which.
pub fn trace_of(space: SpaceId) -> u16 {
    let Hash([high, low, ..]) = Hash::of(&encode(&("abandoned", space)));
    u16::from_be_bytes([high, low])
}

fn have_bounded_waits(stores: &[StoreSpec]) -> bool {
    stores.iter().all(|store| store.staleness <= WAIT_MAX)
}

impl Signable for Plea {
    const KIND: &'static str = "plea";
}

impl Remark for Issued {
    const KIND: Kind = Kind::new(110, Role::ReadOnly, Keep::Signed);
    type Subject = ();

    fn subject(&self) {}
}

impl Remark for Withdrawn {
    const KIND: Kind = Kind::new(111, Role::ReadOnly, Keep::Signed);
    type Subject = ();

    fn subject(&self) {}
}

impl Remark for Succession {
    const KIND: Kind = Kind::new(272, Role::ReadOnly, Keep::All);
    type Subject = Identity;

    fn subject(&self) -> Identity {
        self.card
    }
}

impl Remark for Lapsed {
    const KIND: Kind = Kind::new(240, Role::Admin, Keep::Signed);
    type Subject = (DeviceId, Identity);

    fn subject(&self) -> Self::Subject {
        (self.0, self.1)
    }
}

impl Remark for Answered {
    const KIND: Kind = Kind::new(112, Role::Admin, Keep::Signed);
    type Subject = DeviceId;

    fn subject(&self) -> DeviceId {
        self.0
    }
}

impl fmt::Display for Card {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&write_code("card", self))
    }
}

impl FromStr for Card {
    type Err = FormatError;

    fn from_str(text: &str) -> Result<Self, FormatError> {
        let card: Self = read_code("card", text)?;
        let is_valid =
            (1..=HOMES_MAX).contains(&card.stores.len()) && have_bounded_waits(&card.stores);
        is_valid.then_some(card).ok_or(FormatError::Malformed)
    }
}
