//! The mailboxes between admins, the kit and this admin itself among them.
//!
//! A letter is wrapped to its reader, and then sealed under the pair's secret. So its sender can tell
//! it from a corrupt copy, and send it again.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use bytes::Bytes;
use cranny_format::{
    DeviceId, Hash, StoreId,
    chain::{Change, History},
    encode,
    enrolment::{Enrolment, Role},
    envelope::{Place, unwrap, wrap},
    epoch::Epoch,
    keys::Identity,
};
use cranny_protocol::{
    agreement::{Tally, Vote},
    letter::{Message, Records, Votes},
    mailbox::{Letter, Sender},
    proven::Proven,
};
use futures::future::join_all;
use serde::{Deserialize, Serialize};

use crate::{
    Result, Space, Traffic,
    reach::{Cover, Found, Need, Rest},
    state::{State, Update, authority::Branch},
    tables::{self, Key, Table},
    tasks::{concurrently, try_concurrently},
};

const PEERS_AT_ONCE: usize = 32;
/// The most positions of one mailbox that are asked for together.
const READ_AHEAD_MAX: u64 = 16;
/// The most letters of one mailbox in one reading. A thief must not keep an admin reading.
const LETTERS_MAX: u64 = 100_000;
/// For how long a store's acknowledgement of a letter saves a drain from asking for it.
const ACKNOWLEDGEMENT_LASTS: Duration = Duration::from_secs(60);

/// Another admin, and the stores that the two write to each other on.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Peer {
    pub identity: Identity,
    pub homes: Vec<StoreId>,
}

/// The mailboxes that this run has sent to.
pub(super) type Outboxes = BTreeMap<Peer, Outbox>;

pub(super) struct Outbox {
    sender: Sender<Bytes>,
    /// The chain that the peer has been told in this run.
    told: Option<Hash>,
    /// Whether the last letter had a vote.
    has_voted: bool,
    /// The latest letters by their positions, each with when it was sent and its last copies.
    latest: BTreeMap<u64, (Duration, Rest)>,
}

/// What has been read of one mailbox.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Inbox {
    length: u64,
    /// The sender's chain, while this admin's own does not contain it.
    rival: Option<(History, Option<Epoch>)>,
    pub votes: Votes,
}

/// A chain with its terms, and the papers that came with it.
type SetAside = (History, Option<Epoch>, Vec<Enrolment>);

/// Which chains a reading of the mailboxes takes in.
#[derive(Clone, Copy, PartialEq)]
enum Heed {
    /// Also those that go on by keys that are cut off.
    All,
    /// Not those. They are kept for a reading that heeds all.
    Trusted,
}

impl State {
    /// The admins of every side of the chain, on each side's home stores.
    pub(super) fn peers(&self) -> BTreeSet<Peer> {
        let sides = self.authority.sides();
        let homes =
            BTreeSet::from_iter(sides.iter().flat_map(|it| &it.epoch).map(|it| &it.stratum.homes));
        let on = |identity| homes.iter().map(move |homes| Peer { identity, homes: homes.to_vec() });
        sides.iter().flat_map(Branch::signers).flat_map(on).collect()
    }

    /// The chain that some records lead to, if they are sound and this admin can act on it.
    pub(super) fn branch_with(
        &self,
        records: &Records,
        senders: Option<&Branch>,
    ) -> Option<Branch> {
        let sides = self.authority.sides();
        let mut known = senders.into_iter().chain(&sides);
        let (base, from) = known.find_map(|it| Some((it.chain.up_to(records.after)?, it)))?;
        let mut history = base.history().clone();
        history.records.extend(records.records.iter().cloned());
        history.signers.extend(&records.signers);
        let chain = Proven::new(self.space, history, Some(&from.chain)).ok()?;
        let newest = chain.roster().epoch();
        let terms = records.epoch.clone().map(Into::into).into_iter();
        let mut terms = terms.chain(from.epoch.clone()).chain(self.terms_of(newest));
        let epoch = terms.find(|it| chain.vouches_for(it));
        (epoch.is_some() || !chain.roster().is_in(self.me))
            .then(|| Branch { chain: chain.into(), epoch })
    }

    pub(super) fn hear_with_papers(
        &mut self,
        update: &mut Update,
        branch: Branch,
        papers: &[Enrolment],
    ) -> Result<()> {
        for papers in papers {
            let admitted = branch.roster().devices().get(&papers.identity.id());
            if admitted.is_some_and(|it| it.papers == papers.hash()) {
                self.note_loose_papers(update, papers, false)?;
            }
        }
        self.hear_of(update, branch)
    }
}

impl Space {
    /// Tells every peer the chain, with a vote on what follows it, and returns once a quorum has each letter.
    #[boxed]
    pub(super) async fn send_vote(
        &self,
        outboxes: &mut Outboxes,
        vote: (Hash, Vote<Records>),
    ) -> Result<()> {
        let (peers, own) = self.with(|state| (state.peers(), state.authority.own.clone()));
        outboxes.retain(|peer, _| peers.contains(peer));
        self.tell(outboxes, peers, (&own, Some(vote))).await
    }

    /// Tells the chain to those that had the last vote, perhaps with a `waiver`. So those that a record has
    /// just removed are told too, and so are the homes that it left.
    #[boxed]
    pub(super) async fn announce_chain(
        &self,
        outboxes: &mut Outboxes,
        waiver: Option<(Hash, Vote<Records>)>,
    ) -> Result<()> {
        let (peers, own) = (outboxes.keys().cloned(), self.with(|it| it.authority.own.clone()));
        let peers = peers.collect();
        self.tell(outboxes, peers, (&own, waiver)).await
    }

    /// Tells some peers a chain, which need not be this admin's own, and perhaps a vote.
    #[boxed]
    pub(super) async fn tell(
        &self,
        outboxes: &mut Outboxes,
        peers: BTreeSet<Peer>,
        (chain, vote): (&Branch, Option<(Hash, Vote<Records>)>),
    ) -> Result<()> {
        self.post(outboxes, peers, Some(chain), vote).await
    }

    /// Does all that this run must do before it can tell these peers anything.
    #[boxed]
    pub(super) async fn open_outboxes(
        &self,
        outboxes: &mut Outboxes,
        peers: BTreeSet<Peer>,
    ) -> Result<()> {
        self.post(outboxes, peers, None, None).await
    }

    async fn post(
        &self,
        outboxes: &mut Outboxes,
        mut peers: BTreeSet<Peer>,
        chain: Option<&Branch>,
        vote: Option<(Hash, Vote<Records>)>,
    ) -> Result<()> {
        self.meet_every_sides_stores();
        // Its letters are being withdrawn, and it can cast no vote.
        self.with(|state| {
            peers.retain(|it| !state.cut_reaches(it.identity.id(), |cut| cut.quorum))
        });
        let sends = peers.into_iter().map(|peer| {
            let (outbox, vote) = (outboxes.remove(&peer), &vote);
            async move {
                let mut outbox = match outbox {
                    Some(outbox) => outbox,
                    None => self.resume_outbox(&peer).await?,
                };
                if let Some(chain) = chain {
                    self.write_to(&peer, &mut outbox, chain, vote)?;
                }
                // After a failure the mailbox is read again, as after a crash.
                while let Some((position, letter)) = outbox.sender.poll_put() {
                    let (sent, rest) =
                        (self.now(), self.put_letter(&peer, position, letter).await?);
                    outbox.latest.retain(|_, (at, _)| sent < *at + ACKNOWLEDGEMENT_LASTS);
                    outbox.latest.insert(position, (sent, rest));
                    outbox.sender.handle_ack();
                }
                Ok((peer, outbox))
            }
        });
        let sent: Vec<Result<_>> = concurrently(PEERS_AT_ONCE, Vec::from_iter(sends)).await;
        let failure = sent.iter().find_map(|result| result.as_ref().err().cloned());
        outboxes.extend(sent.into_iter().flatten());
        failure.map_or(Ok(()), Err)
    }

    fn write_to(
        &self,
        peer: &Peer,
        outbox: &mut Outbox,
        chain: &Branch,
        vote: &Option<(Hash, Vote<Records>)>,
    ) -> Result<()> {
        let to = peer.identity.id();
        if vote.is_none() && !outbox.has_voted && outbox.told == Some(chain.head()) {
            return Ok(());
        }
        let Some(key) = self.wrap_key_of(to)? else { return Ok(()) };
        let decided = self.records_after(chain, outbox.told)?.shown_to(to);
        let vote = vote.as_ref().map(|(place, Vote { round, value })| {
            (*place, Vote { round: *round, value: value.as_ref().map(|it| it.shown_to(to)) })
        });
        (outbox.told, outbox.has_voted) =
            (Some(chain.head()), vote.as_ref().is_some_and(|(_, it)| !it.is_waiver()));
        // An admin whose key does not work has only itself to blame, and must not stop the rest.
        let name = self.letter(peer, true, 0).name;
        let Ok(wrapped) = wrap(&key, name, &Message { decided, vote }, &mut self.rng()) else {
            return Ok(());
        };
        outbox.sender.send(wrapped);
        Ok(())
    }

    /// A chain that only a letter has shown may have home stores that no grant has described.
    fn meet_every_sides_stores(&self) {
        for epoch in self.with(|state| state.authority.sides()).into_iter().flat_map(|it| it.epoch)
        {
            self.reach.introduce(&epoch.stores);
        }
    }

    /// The records of a chain after the one that a peer knows, or all of them.
    fn records_after(&self, own: &Branch, told: Option<Hash>) -> Result<Records> {
        let (chain, history) = (own.chain.chain(), own.chain.history());
        let known = told.and_then(|head| Some((head, chain.length_at(head)?)));
        let (after, length) = known.unwrap_or((chain.founding().hash(), 0));
        let (mut papers, mut rotates) = (Vec::new(), false);
        for record in chain.records().skip(length) {
            let admitted = match &record.change {
                Change::Admit(admitted) => &admitted[..],
                // Their papers are in the logs of format 1.
                Change::Upgrade(..) => &[],
                other => other.rotation().map_or(&[][..], |rotation| &rotation.admit),
            };
            rotates |= record.change.rotation().is_some();
            // The papers of earlier records went with the letter that first told of them.
            for admission in admitted.iter().filter(|_| known.is_some()) {
                papers.extend(State::papers(&*self.db, admission.device, admission.papers)?);
            }
        }
        // If a thief has erased this admin's enrolment, the kit has no other way to grant it keys.
        if let Some(me) = own.roster().devices().get(&self.me).filter(|_| known.is_none()) {
            papers.extend(State::papers(&*self.db, self.me, me.papers)?);
        }
        let epoch = own.epoch.as_deref().filter(|_| rotates).cloned();
        let (records, signers) = (history.records[length..].to_vec(), history.signers.clone());
        Ok(Records { after, records, signers, epoch, papers })
    }

    /// Finds the end of this admin's mailbox to a peer, once all that it has put there must show.
    async fn resume_outbox(&self, peer: &Peer) -> Result<Outbox> {
        let sent_at = *self.admin.sent_at.lock();
        let visible = sent_at.map(|at| at + self.staleness());
        self.clock().sleep_until(self.writer.quiet_at().max(visible.unwrap_or_default())).await;
        let spread = self.spread_length(peer)?;
        let mut from = spread.saturating_sub(1);
        let mut letters = self.letters((peer, true), from, Need::Wary).await?;
        if letters.is_empty() && spread > 0 {
            self.blank_lost_letters(peer, spread).await?;
            (from, letters) = (spread, self.letters((peer, true), spread, Need::Wary).await?);
        }
        let length = from + letters.len() as u64;
        let last = letters.pop().and_then(|mut found| found.values.pop());
        let sender = Sender::resume(length, last);
        Ok(Outbox { sender, told: None, has_voted: false, latest: BTreeMap::new() })
    }

    /// Puts blanks where the stores have lost the last of the first `length` letters. A peer that has
    /// not read them would stop at the gap, and one that has would miss any letter that was put there.
    async fn blank_lost_letters(&self, peer: &Peer, length: u64) -> Result<()> {
        let mut first_gone = length - 1;
        while first_gone > 0
            && self.letters((peer, true), first_gone - 1, Need::Wary).await?.is_empty()
        {
            first_gone -= 1;
        }
        for position in first_gone..length {
            self.put_letter(peer, position, &None).await?;
        }
        Ok(())
    }

    async fn put_letter(&self, peer: &Peer, position: u64, letter: &Letter<Bytes>) -> Result<Rest> {
        let place = self.letter(peer, true, position);
        let sealed = place.seal(letter, &mut self.rng());
        let _sending = Sending(self);
        self.reach.put_quorum(&cover(), &peer.homes, place.name, sealed).await
    }

    /// [`Self::spread_mail`], which asks for no letters that every home has just acknowledged.
    #[boxed]
    pub(super) async fn spread_mail_after_ballot(
        &self,
        outboxes: &mut Outboxes,
        peers: BTreeSet<Peer>,
    ) -> Result<()> {
        let spreads = peers.into_iter().map(|peer| {
            let latest = outboxes.get_mut(&peer).map(|it| std::mem::take(&mut it.latest));
            async move {
                match self.acknowledged_length(&peer, latest.unwrap_or_default()).await? {
                    Some(length) => self.note_spread(&peer, length),
                    None => self.spread_mail(&[peer].into()).await,
                }
            }
        });
        try_concurrently(PEERS_AT_ONCE, Vec::from_iter(spreads)).await.map(drop)
    }

    /// The length of a mailbox, if all that is not spread yet is among its `latest` letters, and has landed.
    async fn acknowledged_length(
        &self,
        peer: &Peer,
        mut latest: BTreeMap<u64, (Duration, Rest)>,
    ) -> Result<Option<u64>> {
        let from = self.spread_length(peer)?;
        let unspread = latest.split_off(&from);
        let Some(&(sent, _)) = unspread.get(&from) else { return Ok(None) };
        let landings = join_all(unspread.values().map(|(_, rest)| rest.is_everywhere()));
        let landings = self.clock().timeout(self.reach.lease_length(), landings).await;
        let has_landed = landings.is_some_and(|it| !it.contains(&false))
            && self.now() < sent + ACKNOWLEDGEMENT_LASTS
            && !self.reach.was_any_out_since(&peer.homes, sent);
        Ok(has_landed.then_some(from + unspread.len() as u64))
    }

    fn note_spread(&self, peer: &Peer, length: u64) -> Result<()> {
        self.update(|_, update| {
            update.tx.put(self.row(Table::Sent, peer), &length);
            Ok(())
        })
    }

    /// Puts on every home store the letters of this admin's that only some have.
    #[boxed]
    pub(super) async fn spread_mail(&self, peers: &BTreeSet<Peer>) -> Result<()> {
        let spreads = peers.iter().map(|peer| async move {
            let from = self.spread_length(peer)?;
            let letters = self.letters((peer, true), from, Need::All).await?;
            let scarce = (from..).zip(&letters).filter(|(_, it)| !it.lacking.is_empty());
            let puts = scarce.map(|(position, found)| async move {
                let (name, bytes) = (self.letter(peer, true, position).name, found.bytes.clone());
                let stores = (&peer.homes[..], &found.lacking[..]);
                self.reach.put_everywhere(&cover(), stores, name, bytes).await
            });
            try_concurrently(READ_AHEAD_MAX as usize, puts).await?;
            self.note_spread(peer, from + letters.len() as u64)
        });
        try_concurrently(PEERS_AT_ONCE, spreads).await.map(drop)
    }

    /// Deletes this admin's letters to one that it has cut off. Nobody else who stays can name them.
    #[boxed]
    pub(crate) async fn withdraw_letters(&self, device: DeviceId) -> Result<()> {
        let peers = self.with(|state| {
            let identity = state.identity(device).filter(|_| state.ever_was(device, Role::Admin));
            let homes = state.epochs.strata.values().map(|stratum| stratum.homes.clone());
            BTreeSet::from_iter(homes.filter_map(|homes| Some(Peer { identity: identity?, homes })))
        });
        for peer in &peers {
            let _alone = self.admin.outboxes.lock().await;
            let from = self.spread_length(peer)?;
            // The last two may not show yet.
            let end = from + self.letters((peer, true), from, Need::All).await?.len() as u64 + 2;
            self.note_spread(peer, end)?;
            let names = (0..end).map(|position| self.letter(peer, true, position).name);
            let deletions =
                names.map(|name| self.reach.delete_all(&peer.homes, name, Traffic::Control));
            try_concurrently(PEERS_AT_ONCE, deletions).await?;
        }
        Ok(())
    }

    /// Reads the peers' mailboxes to their ends, and takes in the chains that they tell of.
    #[boxed]
    pub(super) async fn read_mail(&self, peers: &BTreeSet<Peer>, need: Need) -> Result<()> {
        self.read_mail_heeding(peers, need, Heed::Trusted).await
    }

    /// The same, and also takes in the chains that go on by keys that are cut off.
    #[boxed]
    pub(super) async fn read_all_mail(&self, peers: &BTreeSet<Peer>, need: Need) -> Result<()> {
        self.read_mail_heeding(peers, need, Heed::All).await
    }

    async fn read_mail_heeding(
        &self,
        peers: &BTreeSet<Peer>,
        need: Need,
        heed: Heed,
    ) -> Result<()> {
        self.meet_every_sides_stores();
        let is_ignored =
            |state: &State, branch: &Branch| heed == Heed::Trusted && state.is_a_thiefs(branch);
        let reads = peers.iter().map(|peer| async move {
            let mut inbox = self.inbox(peer)?;
            let letters = self.letters((peer, false), inbox.length, need).await?;
            let name = self.letter(peer, false, 0).name;
            self.update(|state, update| {
                let aside = self.row(Table::SetAside, peer);
                if heed == Heed::All {
                    state.hear_set_aside(update, aside.clone())?;
                }
                let mut theirs = inbox.rival.take().and_then(|it| state.proven(it));
                let (mut papers, mut left) = (Vec::new(), Vec::new());
                for found in &letters {
                    // Where a blank and a late letter share a position, neither was relied on.
                    let wrapped = found.values.iter().flatten().next();
                    let message =
                        wrapped.and_then(|it| unwrap::<Message>(&self.keys, name, it).ok());
                    inbox.votes.read(message.as_ref());
                    let Some(Message { decided, .. }) = message else { continue };
                    let next = state.branch_with(&decided, theirs.as_ref());
                    papers.extend(decided.papers);
                    let Some(next) = next else { continue };
                    // Its sender passes on a rival's chain after its own.
                    let is_other = |it: &Branch| !next.chain.chain().covers(it.chain.chain());
                    match theirs {
                        Some(earlier) if !is_other(&earlier) => {
                            let is_left = next.chain.chain().length_at(earlier.head()).is_none();
                            left.extend(is_left.then_some(earlier));
                        }
                        Some(other) if is_ignored(state, &other) => {
                            let key = Key([&aside.0[..], &other.head().0].concat());
                            update.tx.put(key, &(other.chain.history(), &other.epoch, &papers));
                        }
                        Some(other) => state.hear_with_papers(update, other, &papers)?,
                        None => {}
                    }
                    theirs = Some(next);
                }
                if let Some(theirs) = theirs {
                    if !is_ignored(state, &theirs) {
                        state.hear_with_papers(update, theirs.clone(), &papers)?;
                    }
                    let is_rival =
                        state.authority.own.chain.chain().length_at(theirs.head()).is_none();
                    inbox.rival = is_rival.then(|| {
                        (theirs.chain.history().clone(), theirs.epoch.as_deref().cloned())
                    });
                }
                left.iter().for_each(|branch| state.note_void(update, branch));
                if !letters.is_empty() {
                    inbox.length += letters.len() as u64;
                    update.tx.put(self.row(Table::Inbox, peer), &inbox);
                }
                Ok(())
            })
        });
        try_concurrently(PEERS_AT_ONCE, reads).await.map(drop)
    }

    /// The votes on one place. Those of an admin that is to be revoked do not count, or a thief could
    /// outbid every ballot. Nor do those for a record that nobody could act on.
    pub(super) fn tally(&self, peers: &BTreeSet<Peer>, place: Hash) -> Result<Tally<Records>> {
        let mut tally = Tally::default();
        for peer in peers {
            let (sender, inbox) = (peer.identity.id(), self.inbox(peer)?);
            let by_hold = self.vote_by_hold(sender, place);
            self.with(|state| {
                let is_sound = |vote: &&Vote<Records>| {
                    vote.value.iter().all(|it| it.records.len() == 1 && state.follows_a_side(it))
                };
                if !state.standing.revoked.contains(&sender) {
                    tally.add(
                        sender,
                        inbox.votes.on(place).iter().filter(is_sound).cloned().chain(by_hold),
                    );
                }
            });
        }
        Ok(tally)
    }

    pub(super) fn inbox(&self, peer: &Peer) -> Result<Inbox> {
        Ok(tables::get(&*self.db, &self.row(Table::Inbox, peer))?.unwrap_or_default())
    }

    /// The letters of one mailbox from a position to the first gap.
    async fn letters(
        &self,
        (peer, is_own): (&Peer, bool),
        from: u64,
        need: Need,
    ) -> Result<Vec<Found<Letter<Bytes>>>> {
        // Only a drain asks every store, and a whole ballot's letters may then be new.
        let (mut letters, least) = (Vec::new(), if need == Need::All { 6 } else { 2 });
        while (letters.len() as u64) < LETTERS_MAX && !self.reach.existing(&peer.homes).is_empty() {
            let next = from + letters.len() as u64;
            let ahead = (2 * letters.len() as u64).clamp(least, READ_AHEAD_MAX);
            let window = next..next + if self.reach.are_homes_at_ease() { ahead } else { 1 };
            let reads = window.map(|position| async move {
                let place = self.letter(peer, is_own, position);
                let open = |bytes| place.open(bytes).ok();
                self.reach.find(&peer.homes, place.name, need, Traffic::Control, open).await
            });
            for found in futures::future::try_join_all(reads).await? {
                if found.values.is_empty() {
                    return Ok(letters);
                }
                letters.push(found);
            }
        }
        Ok(letters)
    }

    fn letter(&self, peer: &Peer, is_own: bool, position: u64) -> Place {
        let other = peer.identity.id();
        let (from, to): (DeviceId, _) = if is_own { (self.me, other) } else { (other, self.me) };
        self.reach.pair(&self.keys, &peer.identity).letter(from, to, &peer.homes, position)
    }

    /// How many of this admin's letters to a peer every home store has had.
    fn spread_length(&self, peer: &Peer) -> Result<u64> {
        Ok(tables::get(&*self.db, &self.row(Table::Sent, peer))?.unwrap_or(0))
    }

    /// The kit and the device that it lets in share a database.
    pub(super) fn row(&self, table: Table, peer: &Peer) -> Key {
        table.key(Hash::of(&encode(&(self.me, peer.identity, &peer.homes))))
    }
}

impl State {
    fn proven(&self, (history, epoch): (History, Option<Epoch>)) -> Option<Branch> {
        let chain = Proven::new(self.space, history, Some(&self.authority.own.chain)).ok()?;
        Some(Branch { chain: chain.into(), epoch: epoch.map(Into::into) })
    }

    /// Takes in the chains that earlier readings of a mailbox have set aside.
    fn hear_set_aside(&mut self, update: &mut Update, mailbox: Key) -> Result<()> {
        for row in tables::rows(&update.tx.db, mailbox) {
            let (key, row) = row?;
            let (history, epoch, papers): SetAside = tables::parse(&row)?;
            if let Some(branch) = self.proven((history, epoch)) {
                self.hear_with_papers(update, branch, &papers)?;
            }
            update.tx.remove(Key(key));
        }
        Ok(())
    }

    fn follows_a_side(&self, records: &Records) -> bool {
        self.authority.sides().iter().any(|side| side.head() == records.after)
            && self.branch_with(records, None).is_some()
    }
}

/// A position is only ever given one letter, so a slow put of it may be sent again.
fn cover() -> Cover {
    Cover::READ_LEASE.repeatable()
}

/// Notes when a letter's put ended, however it did.
struct Sending<'a>(&'a Space);

impl Drop for Sending<'_> {
    fn drop(&mut self) {
        *self.0.admin.sent_at.lock() = Some(self.0.now());
    }
}
