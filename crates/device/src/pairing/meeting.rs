//! The first contact between two devices.
//!
//! The old device shows a code. The new one leaves a hello with a fresh public key at the place
//! that the code names, and both show words that cover it. Only once the owner has compared them
//! does the old device leave its reply, wrapped to that key. So someone who sees the code gains a
//! store's credential and no way into any space.

use std::{collections::BTreeSet, fmt, str::FromStr, time::Duration};

use bytes::Bytes;
use cranny_format::{
    DeviceId, Format, FormatError, Signable, Signed, SpaceId,
    code::{read_code, write_code, write_code_for},
    enrolment::{Profile, Role},
    envelope::{Place, unwrap, wrap},
    epoch::StoreSpec,
    keys::{DeviceKeys, Identity, Secret, WrapKey},
};
use cranny_org::Code;
use serde::{Deserialize, Serialize};
use tokio::sync::OnceCell;

use super::{
    Landing, Offer, Offers,
    mailbox::Mailbox,
    tie::{Side, Tie, set_gift},
};
use crate::{Device, Error, Result, Session, Slot, SlotId};

/// Six words hold 66 bits, too many to match by trying keys while someone waits at a prompt.
const WORDS: usize = 6;

/// The English list of BIP 39, from the `bip39` crate (CC0). Both devices must have the same.
pub(crate) const WORD_LIST: &str = include_str!("words.txt");

/// Both devices are on the desk, so the first invites are used within moments.
const INVITES_VALID_FOR: Duration = Duration::from_secs(3600);

/// What the old device shows. It names one store, which keeps its QR code small.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PairCode {
    secret: Secret,
    /// The one-time key that must sign the reply.
    signer: DeviceId,
    store: StoreSpec,
}

/// A device that has answered a code.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Caller {
    /// What it calls itself.
    pub profile: Profile,
    key: WrapKey,
    /// The spaces that it says it is in.
    pub spaces: BTreeSet<SpaceId>,
}

/// What the old device hands over.
#[derive(Serialize, Deserialize)]
struct Reply {
    profile: Profile,
    tie: Secret,
    /// The space in whose database both devices keep the tie.
    carrier: SpaceId,
    offers: Offers,
}

impl Signable for Reply {
    const KIND: &'static str = "pairing reply";
}

/// The same with its owner's code, from a device that is in an organisation.
#[derive(Serialize, Deserialize)]
struct EnrollingReply(Reply, Code);

impl Signable for EnrollingReply {
    const KIND: &'static str = "pairing reply with a code";
}

/// The old device's side.
pub struct Meeting {
    device: Device,
    code: PairCode,
    keys: DeviceKeys,
    mailbox: Mailbox,
    /// Made once, since the caller may have read a reply that seemed to fail.
    offers: OnceCell<Offers>,
}

/// The new device's side.
pub struct Greeting {
    device: Device,
    code: PairCode,
    keys: DeviceKeys,
    me: Caller,
    mailbox: Mailbox,
}

/// What the new device has once it is welcome. It gives the other device nothing so far.
pub struct Paired {
    /// What the other device calls itself.
    pub peer: Profile,
    /// The spaces that this one has entered.
    pub entered: Vec<Session>,
    carrier: Session,
}

impl Paired {
    /// Has this device offer the other all its spaces, later ones too, in at most `role`.
    pub fn give(&self, role: Role) -> Result<()> {
        set_gift(&self.carrier, self.peer.tag, Some(role))
    }
}

impl Meeting {
    /// Makes a code that names the first of `session`'s home stores to answer.
    #[boxed]
    pub async fn new(device: &Device, session: &Session) -> Result<Self> {
        let trials = device.homes(session)?.into_iter().map(|store| {
            let keys = DeviceKeys::new(Secret::random(&mut device.rng()));
            let code =
                PairCode { secret: Secret::random(&mut device.rng()), signer: keys.id(), store };
            let (mailbox, offers) = (code.mailbox(device, Some(session.slot)), OnceCell::new());
            let meeting = Self { device: device.clone(), mailbox, code, keys, offers };
            Box::pin(async { meeting.caller().await.map(|_| meeting) })
        });
        Ok(futures::future::select_ok(trials).await?.0)
    }

    /// The code to show.
    pub fn code(&self) -> &PairCode {
        &self.code
    }

    /// That code as text, which a program refuses if it could not read all of this device's open spaces.
    pub fn written_code(&self) -> String {
        let newest = self.device.open_sessions().iter().map(|it| it.space.format()).max();
        let is_enrolled = self.device.enrolment().is_ok_and(|it| it.is_some());
        let newest = newest.max(is_enrolled.then_some(Format::Five));
        write_code_for(newest.unwrap_or(Format::Two), "pair", &self.code)
    }

    /// The device that has answered, if one has.
    #[boxed]
    pub async fn caller(&self) -> Result<Option<Caller>> {
        Ok(self.mailbox.get(&self.code.hello()).await?.pop())
    }

    /// Ties the two devices, and invites the caller to those of `sessions` that it lacks, in at
    /// most `role`. Returns those. Call it only once the owner has compared the [words](PairCode::words).
    #[boxed]
    pub async fn welcome(
        &self,
        caller: &Caller,
        sessions: &[Session],
        landing: Landing,
        role: Role,
    ) -> Result<Vec<Session>> {
        let tag = caller.profile.tag;
        if tag == self.device.profile()?.tag {
            return Err(Error::Invalid("that is this device, or a copy of its disk".to_owned()));
        }
        // One with no space left starts afresh. Any other was taken out of some on purpose.
        let revoked_from = sessions.iter().find(|session| session.has_revoked(tag));
        if let Some(session) = revoked_from.filter(|_| !caller.spaces.is_empty()) {
            return Err(Error::Invalid(format!(
                "that device was revoked from {:?}",
                session.root()
            )));
        }
        let (shared, lacking): (Vec<_>, Vec<_>) = sessions
            .iter()
            .cloned()
            .partition(|session| caller.spaces.contains(&session.space.id()));
        let carrier = shared.iter().chain(&lacking).next().ok_or(cranny_engine::Error::Closed)?;
        // That would end the new invites too, if it came after them.
        let turn = self.device.ties_turn().lock().await;
        self.device.drop_lapsed_ties(sessions).await?;
        drop(turn);
        let offers = self.offers.get_or_try_init(async || {
            let mut offers = Offers::new();
            for session in &lacking {
                // An earlier tie's offer would stay open, and be waited for.
                session.space.withdraw_invites(tag).await?;
                let offer = Offer::new(session, tag, role, INVITES_VALID_FOR)?;
                offers.insert(session.space.id(), offer);
            }
            Ok::<_, Error>(offers)
        });
        let offers = offers.await?;
        let announcements = lacking.iter().filter_map(|Session { space, .. }| {
            Some(space.announce_invite(&offers.get(&space.id())?.invite))
        });
        futures::future::try_join_all(Vec::from_iter(announcements)).await?;
        let reply = Reply {
            profile: self.device.profile()?,
            tie: Secret::random(&mut self.device.rng()),
            carrier: carrier.space.id(),
            offers: offers.clone(),
        };
        let place = self.code.reply();
        let tie = Tie::new(reply.tie.clone(), Side::Old, tag, landing, reply.offers.clone());
        let (none, rng) = (SpaceId::default(), &mut self.device.rng());
        let wrapped = match self.device.enrolment()? {
            None => wrap(&caller.key, place.name, &Signed::new(&reply, none, &self.keys), rng),
            Some(it) => {
                let signed = Signed::new(&EnrollingReply(reply, it.code), none, &self.keys);
                wrap(&caller.key, place.name, &signed, rng)
            }
        };
        let wrapped = wrapped.map_err(garbled)?;
        // A caller that asks to enter before the tie is kept would be refused.
        self.device.add_tie(carrier, tie, Some(role)).await?;
        self.mailbox.put(&place, &(self.keys.identity(), wrapped)).await?;
        Ok(lacking)
    }

    /// Tells the caller that it is not welcome.
    #[boxed]
    pub async fn turn_away(&self) -> Result<()> {
        Ok(self.mailbox.put(&self.code.reply(), &(self.keys.identity(), Bytes::new())).await?)
    }

    /// Removes what the meeting left in the store.
    #[boxed]
    pub async fn clean_up(&self) -> Result<()> {
        self.mailbox.delete(&self.code.hello()).await?;
        Ok(self.mailbox.delete(&self.code.reply()).await?)
    }
}

impl Greeting {
    /// Answers a code.
    #[boxed]
    pub async fn send(device: &Device, code: PairCode) -> Result<Self> {
        device.renew_tag_if_out()?;
        let keys = DeviceKeys::new(Secret::random(&mut device.rng()));
        let slots = device.slots()?;
        let spaces =
            slots.iter().filter(|slot| !slot.is_joining()).filter_map(Slot::space).collect();
        let me = Caller { profile: device.profile()?, key: keys.wrap_key(), spaces };
        let mailbox = code.mailbox(device, None);
        mailbox.put(&code.hello(), &me).await?;
        Ok(Self { device: device.clone(), code, keys, me, mailbox })
    }

    /// The words that the old device must show too.
    pub fn words(&self) -> String {
        self.code.words(&self.me)
    }

    /// If the old device has replied, enters every space that it offered.
    #[boxed]
    pub async fn enter(&self, landing: &Landing) -> Result<Option<Paired>> {
        let place = self.code.reply();
        let Some((signer, wrapped)) = self.mailbox.get::<(Identity, Bytes)>(&place).await?.pop()
        else {
            return Ok(None);
        };
        if signer.id() != self.code.signer || wrapped.is_empty() {
            return Err(Error::Invalid("the other device did not accept the words".to_owned()));
        }
        let signed: Signed<Reply> = unwrap(&self.keys, place.name, &wrapped).map_err(garbled)?;
        let reply = match signed.open(SpaceId::default(), &signer) {
            Ok(reply) => reply,
            Err(_) => {
                let signed: Signed<EnrollingReply> =
                    unwrap(&self.keys, place.name, &wrapped).map_err(garbled)?;
                let EnrollingReply(reply, code) =
                    signed.open(SpaceId::default(), &signer).map_err(garbled)?;
                // One that has a code keeps it.
                if self.device.enrolment()?.is_none() {
                    self.device.enrol(code)?;
                }
                reply
            }
        };
        let mut slots = Vec::new();
        for offer in reply.offers.values() {
            slots.push(self.device.accept(offer, landing).await?);
        }
        let admitted =
            futures::future::try_join_all(slots.iter().map(|slot| self.device.admitted(slot)))
                .await?;
        let slots = self.device.slots()?;
        let carrier = slots.iter().find(|slot| slot.space() == Some(reply.carrier));
        let carrier =
            self.device.session(carrier.ok_or(garbled(FormatError::Malformed))?.id).await?;
        let tie = Tie::new(reply.tie, Side::New, reply.profile.tag, landing.clone(), Offers::new());
        self.device.add_tie(&carrier, tie, None).await?;
        Ok(Some(Paired { peer: reply.profile, entered: admitted, carrier }))
    }
}

fn garbled(_: FormatError) -> Error {
    Error::Invalid("another device used this code too: start again with a new one".to_owned())
}

impl PairCode {
    /// The words for a caller. They cover its key and its names.
    pub fn words(&self, caller: &Caller) -> String {
        let digest = self.secret.derive("pairing words", caller);
        let list = Vec::from_iter(WORD_LIST.lines());
        let word =
            |pair: &[u8]| list[usize::from(u16::from_le_bytes([pair[0], pair[1]])) % list.len()];
        digest.expose().chunks(2).take(WORDS).map(word).collect::<Vec<_>>().join(" ")
    }

    fn hello(&self) -> Place {
        Place::derive(&self.secret, "pairing hello", &())
    }

    fn reply(&self) -> Place {
        Place::derive(&self.secret, "pairing reply", &())
    }

    fn mailbox(&self, device: &Device, slot: Option<SlotId>) -> Mailbox {
        Mailbox::new(device, std::slice::from_ref(&self.store), slot)
    }
}

impl fmt::Display for PairCode {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&write_code("pair", self))
    }
}

impl FromStr for PairCode {
    type Err = FormatError;

    fn from_str(text: &str) -> Result<Self, FormatError> {
        read_code("pair", text)
    }
}
