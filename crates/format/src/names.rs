//! Every place in a store, and the secret that it derives from.

mod watcher;

use serde::{Deserialize, Serialize};

pub(crate) use self::watcher::labelled;
pub use self::watcher::watch;
use crate::{
    DeviceId, Hash, Name, StoreId,
    code::Invite,
    document::{BlobId, UploadId},
    envelope::Place,
    epoch::EpochId,
    keys::{DeviceKeys, MemberKey, PairSecret, Secret},
    pickup::Ticket,
};

/// The secret of one epoch. Every name and read key in the epoch derives from it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EpochKey(pub Secret);

impl EpochKey {
    /// The epoch's own record. Its presence commits the epoch.
    pub fn commit(&self) -> Place {
        Place::derive(&self.0, "commit", &())
    }

    /// The same record with all of its chain, if the commit is [abridged](crate::chain::Commit::abridged).
    pub fn full_commit(&self) -> Place {
        Place::derive(&self.0, "full commit", &())
    }

    /// Both of those.
    pub fn commits(&self) -> [Place; 2] {
        [self.commit(), self.full_commit()]
    }

    /// The entry at `position` in a device's log.
    pub fn log(&self, device: DeviceId, position: u64) -> Place {
        Place::derive(&self.0, "log", &(device, position))
    }

    /// The object that writers overwrite to wake readers.
    pub fn bell(&self) -> Place {
        Place::derive(&self.0, "bell", &())
    }

    /// The object that a group's writers overwrite, so that relays read its logs.
    pub fn group_bell(&self, group: u8) -> Place {
        Place::derive(&self.0, "group bell", &group)
    }

    /// Present if a device on a slow link holds long leases on this epoch.
    pub fn slow_flag(&self) -> Place {
        Place::derive(&self.0, "slow flag", &())
    }

    /// A second copy of the log entry with the latest closing that was written in this epoch.
    pub fn spare_closing(&self) -> Place {
        Place::derive(&self.0, "spare closing", &())
    }

    /// The object that says who relays in a lane, and how far they are.
    pub fn board(&self, lane: u8) -> Place {
        Place::derive(&self.0, "board", &lane)
    }

    /// One slot of a lane's ring of digests.
    pub fn digest(&self, lane: u8, slot: u32) -> Place {
        Place::derive(&self.0, "digest", &(lane, slot))
    }

    /// One slot of a lane's ring of round-ups.
    pub fn round_up(&self, lane: u8, slot: u32) -> Place {
        Place::derive(&self.0, "round-up", &(lane, slot))
    }

    /// One slot of the first lane's volumes.
    pub fn volume(&self, slot: u32) -> Place {
        Place::derive(&self.0, "volume", &slot)
    }

    /// The object that each store holds while the epoch has data. Its loss or return shows that a
    /// store was wiped or restored.
    pub fn marker(&self) -> Place {
        Place::derive(&self.0, "marker", &())
    }

    /// Seals the ticket in a waymark. Nothing is stored there.
    pub fn waymarked_ticket(&self) -> Place {
        Place::derive(&self.0, "waymarked ticket", &())
    }

    /// The key that names the blobs of one upload: a large document, or a pack of small ones.
    pub fn name_key(&self, upload: UploadId) -> NameKey {
        NameKey(self.0.derive("upload name key", &upload))
    }

    /// The key that opens the blobs of one upload.
    pub fn read_key(&self, upload: UploadId) -> ReadKey {
        ReadKey(self.0.derive("upload read key", &upload))
    }

    /// A blob of content.
    pub fn blob(&self, blob: BlobId) -> Place {
        let name = self.name_key(blob.upload).0.name("blob", &blob.index);
        Place::new(name, self.read_key(blob.upload).0)
    }
}

/// Names one upload's blobs in one epoch, and opens none.
pub struct NameKey(Secret);

/// Opens one upload's blobs in one epoch, and names none.
pub struct ReadKey(Secret);

impl PairSecret {
    /// The grant for the issuer's rotation `number`, counted from 1.
    pub fn grant(&self, issuer: DeviceId, to: DeviceId, number: u32) -> Name {
        self.0.name("grant to", &(issuer, to, number))
    }

    /// One position of an admin's mailbox to another. Each set of home stores has its own.
    pub fn letter(&self, from: DeviceId, to: DeviceId, homes: &[StoreId], position: u64) -> Place {
        Place::derive(&self.0, "letter", &(from, to, homes, position))
    }

    /// The secret of a further tag in the blank place that has the tag `told`.
    pub fn tag(&self, told: Name) -> Name {
        self.0.name("tag", &told)
    }

    /// Where a device tells an admin which epoch it saves in.
    pub fn report(&self, from: DeviceId, to: DeviceId) -> Place {
        Place::derive(&self.0, "report", &(from, to))
    }

    /// Where a device leaves a former admin the commit that shows its demotion.
    pub fn demotion(&self, from: DeviceId, to: DeviceId) -> Name {
        self.0.name("demotion", &(from, to))
    }

    /// The way from a pickup of one of the two, for the other.
    pub fn way(&self, from: &Ticket) -> Way {
        Way::of(&self.0, from)
    }

    /// Where a writer tells an admin how far it has saved.
    pub fn tally(&self, from: DeviceId, to: DeviceId) -> Place {
        Place::derive(&self.0, "tally", &(from, to))
    }

    /// Where an admin tells another that it cannot read a `closing`, or else whose papers it lacks.
    pub fn lacks(&self, from: DeviceId, to: DeviceId, closing: Option<crate::Hash>) -> Place {
        Place::derive(&self.0, "lacks", &(from, to, closing))
    }

    /// Where a person's devices make themselves known to an organisation's operator.
    pub fn hello(&self) -> Place {
        Place::derive(&self.0, "hello", &())
    }

    /// Where a device tells that operator of its health and its spaces.
    pub fn fleet_report(&self) -> Place {
        Place::derive(&self.0, "fleet report", &())
    }

    /// Where that operator leaves orders for a device.
    pub fn inbox(&self) -> Place {
        Place::derive(&self.0, "inbox", &())
    }

    /// Where an organisation's kit leaves its latest charter for a device or a person.
    pub fn charter(&self) -> Place {
        Place::derive(&self.0, "charter", &())
    }
}

impl DeviceKeys {
    /// The mark of whichever copy of this device's disk has last taken over.
    pub fn seat(&self) -> Place {
        Place::derive(self.root(), "seat", &())
    }

    /// Seals a file in which a mover keeps a blob on its own disk. Nothing is stored there.
    pub fn deposit(&self, file: Name) -> Place {
        Place::derive(self.root(), "deposit", &file)
    }

    /// Where each copy of this device bids for a turn to move from a pickup.
    pub fn bid(&self, from: &Ticket, turn: u32) -> Place {
        Place::derive(self.root(), "bid", &(&from.seed, turn))
    }

    /// Present once that turn takes no more bids.
    pub fn taken_turn(&self, from: &Ticket, turn: u32) -> Place {
        Place::derive(self.root(), "taken turn", &(&from.seed, turn))
    }

    /// For the recovery kit, the start of the founder's chain of guideposts.
    pub fn first_guidepost(&self) -> Guidepost {
        Guidepost(self.root().derive("first guidepost", &()))
    }

    /// A count that an admin raises on each store, and that shows one which has gone back.
    pub fn store_count(&self) -> Place {
        Place::derive(self.root(), "store count", &())
    }

    /// The place that takes turns with that one.
    pub fn second_store_count(&self) -> Place {
        Place::derive(self.root(), "second store count", &())
    }

    /// A meaningless object, whose download shows that a store's answers arrive whole, or that it has not gone back.
    pub fn trial(&self, subject: Name) -> Place {
        Place::derive(self.root(), "download trial", &subject)
    }

    /// What lies on a store while this device sweeps it of an epoch, and is gone if it goes back meanwhile.
    pub fn sweep_token(&self, epoch: EpochId) -> Place {
        Place::derive(self.root(), "sweep token", &epoch)
    }
}

impl MemberKey {
    /// The way from a pickup of one of this member's devices, for the others.
    pub fn way(&self, from: &Ticket) -> Way {
        Way::of(&self.0, from)
    }
}

/// Names the waymarks from one pickup to later ones, for one kind of reader.
pub struct Way(Secret);

impl Way {
    fn of(reader: &Secret, from: &Ticket) -> Self {
        Self(reader.derive("way", &from.seed))
    }

    /// The waymark of whichever copy of the device took this turn.
    pub fn mark(&self, turn: u32) -> Place {
        Place::derive(&self.0, "waymark", &turn)
    }

    /// That of this turn or any later one, so that a reader goes past a turn that nobody took.
    pub fn stile(&self, turn: u32) -> Place {
        Place::derive(&self.0, "stile", &turn)
    }
}

impl Ticket {
    /// Tells this pickup from others, and names nothing.
    pub fn digest(&self) -> Hash {
        Hash::from_digest(&self.seed.digest("ticket digest", &()))
    }

    /// The way from this pickup, for all that have its ticket.
    pub fn way(&self) -> Way {
        Way::of(&self.seed, self)
    }

    /// The pickup share on the home store at `index` in this ticket.
    pub fn share_name(&self, index: usize) -> Name {
        self.seed.name("share", &index)
    }

    /// The same share, with the key that the device file's `unwrap_key` gives for it.
    pub fn share(&self, index: usize, unwrap_key: &Secret) -> Place {
        Place::new(self.share_name(index), unwrap_key.derive("share key", &()))
    }

    /// The name of [`Self::forward`].
    pub fn forward_name(&self) -> Name {
        self.seed.name("forward", &())
    }

    /// The anchor that took this one's place.
    pub fn forward(&self, unwrap_key: &Secret) -> Place {
        Place::new(self.forward_name(), unwrap_key.derive("forward key", &()))
    }

    /// The key to the [parity](crate::parity) that a home store holds in place of a lost share.
    pub fn parity_key(&self) -> Place {
        Place::derive(&self.seed, "parity key", &())
    }

    /// Present if the device has taken the long read lease with this pickup.
    pub fn slow_flag(&self) -> Place {
        Place::derive(&self.seed, "slow flag", &())
    }

    /// Present while the device is about to leave, and once it has.
    pub fn departure(&self) -> Place {
        Place::derive(&self.seed, "departure", &())
    }

    /// The device's [testimony](crate::testimony), if the stores have lost its later pickups.
    pub fn testimony(&self) -> Place {
        Place::derive(&self.seed, "testimony", &())
    }

    /// The notice that tells the device that it is revoked.
    pub fn notice(&self) -> Place {
        Place::derive(&self.seed, "notice", &())
    }
}

/// One link of the chain of names under which an admin tells another of its invites.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counterfoil(pub Secret);

impl Counterfoil {
    /// Where this one lies.
    pub fn place(&self) -> Place {
        Place::derive(&self.0, "counterfoil", &())
    }

    /// The next link, from which this one cannot be found.
    pub fn next(&self) -> Self {
        Self(self.0.derive("next counterfoil", &()))
    }
}

/// One link of the chain of names under which the founder tells the recovery kit of later admins.
#[derive(Serialize, Deserialize)]
pub struct Guidepost(Secret);

impl Guidepost {
    /// Where this one lies.
    pub fn place(&self) -> Place {
        Place::derive(&self.0, "guidepost", &())
    }

    /// The next link, from which this one cannot be found.
    pub fn next(&self) -> Self {
        Self(self.0.derive("next guidepost", &()))
    }
}

impl Invite {
    /// The joiner's request.
    pub fn request(&self) -> Place {
        Place::derive(&self.secret, "request", &())
    }

    /// The joiner's [own logins](crate::enrolment::OwnLogin).
    pub fn logins(&self) -> Place {
        Place::derive(&self.secret, "logins", &())
    }

    /// The joiner's proof of who it is, if the invite [is personal](Self::is_personal).
    pub fn badge(&self) -> Place {
        Place::derive(&self.secret, "badge", &())
    }

    /// What those logins call a store, which tells the sponsor nothing of one that it does not know.
    pub fn hint_of(&self, url: &str) -> Hash {
        Hash::from_digest(&self.secret.digest("store of a login", &url))
    }

    /// The same, where the joiner tells of what it could not find out.
    pub fn hint_of_untried(&self, url: &str) -> Hash {
        Hash::from_digest(&self.secret.digest("store of an untried login", &url))
    }

    /// The sponsor's answer.
    pub fn answer(&self) -> Place {
        Place::derive(&self.secret, "answer", &())
    }
}
