//! The lasting tie between two paired devices, which carries invites to later spaces.
//!
//! A tie is a secret, so it lives in the encrypted database of a space that both devices are in,
//! and is used only under that space's read lease.

use std::{collections::BTreeMap, time::Duration};

use cranny_format::{
    DeviceTag, Hash, SpaceId, enrolment::Role, envelope::Place, epoch::StoreSpec, keys::Secret,
};
use serde::{Deserialize, Serialize};

use super::{Landing, Offer, Offers, mailbox::Mailbox};
use crate::{Device, Error, Result, Session, Slot, SlotId, entry::fingerprint, session::Note};

/// The other device may be off for a holiday. An offer that expires is made again.
const OFFER_VALID_FOR: Duration = Duration::from_secs(30 * 86_400);

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Tie {
    secret: Secret,
    side: Side,
    peer: DeviceTag,
    landing: Landing,
    /// What this device offers.
    offers: Offers,
    /// How many letters it has begun to post, and whether the last one got through.
    letters: u64,
    posted: bool,
    /// The peer's invites that it has taken up. A stale letter must not bring one back.
    taken: Vec<Hash>,
}

/// Which of the two devices showed the code. Each writes to its own place.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Side {
    Old,
    New,
}

/// A device's offers. The one with the highest number is the latest.
type Letter = (u64, Offers);

impl Tie {
    pub(super) fn new(
        secret: Secret,
        side: Side,
        peer: DeviceTag,
        landing: Landing,
        offers: Offers,
    ) -> Self {
        Self { secret, side, peer, landing, offers, letters: 0, posted: true, taken: Vec::new() }
    }

    /// What the peer offers in its latest letter.
    async fn read_offers(&self, carrier: &Session, mailbox: &Mailbox) -> Result<Offers> {
        let letters = carrier.space.under_lease(mailbox.get::<Letter>(&self.inbox())).await?;
        Ok(letters.into_iter().max_by_key(|(number, _)| *number).unwrap_or_default().1)
    }

    /// Whether the homes have this device's latest letter, if that offers anything. They may have changed.
    async fn is_served(&self, carrier: &Session, mailbox: &Mailbox) -> Result<bool> {
        if self.letters == 0 || self.offers.is_empty() {
            return Ok(true);
        }
        let letters = carrier.space.under_lease(mailbox.get::<Letter>(&self.outbox())).await?;
        Ok(letters.iter().any(|(number, _)| *number >= self.letters))
    }

    fn outbox(&self) -> Place {
        Place::derive(&self.secret, "pairing letter", &(self.side == Side::Old))
    }

    fn inbox(&self) -> Place {
        Place::derive(&self.secret, "pairing letter", &(self.side != Side::Old))
    }
}

impl Device {
    /// Offers paired devices the spaces that they lack, and ends ties to revoked ones. With
    /// `collect`, it also asks to enter the spaces that they offer.
    ///
    /// Only spaces that are open take part. With nothing new to offer, only `collect` costs requests.
    /// It returns the name of each offered space that it could not ask to enter, and why.
    #[boxed]
    pub async fn tend_ties(&self, collect: bool) -> Result<Vec<(String, Error)>> {
        let _turn = self.ties_turn().lock().await;
        let (sessions, mut failed) = (self.open_sessions(), Vec::new());
        self.drop_lapsed_ties(&sessions).await?;
        for carrier in &sessions {
            for tie in ties(carrier)? {
                let mailbox = self.mailbox_of(carrier)?;
                if self.is_revoked(tie.peer, &sessions)? {
                    self.end_tie(carrier, &tie, &mailbox).await?;
                    continue;
                }
                let is_lost = collect && tie.posted && !tie.is_served(carrier, &mailbox).await?;
                let tie = Tie { posted: tie.posted && !is_lost, ..tie };
                let tie = self.post_offers(carrier, tie, &mailbox).await?;
                if collect {
                    failed.extend(self.collect_offers(carrier, tie, &mailbox).await?);
                }
            }
        }
        Ok(failed)
    }

    /// Keeps a tie, in place of any earlier one to the same device. It offers spaces only with a `role`.
    #[boxed]
    pub(super) async fn add_tie(
        &self,
        carrier: &Session,
        tie: Tie,
        role: Option<Role>,
    ) -> Result<()> {
        let _turn = self.ties_turn().lock().await;
        for session in self.open_sessions() {
            replace(&session, tie.peer, None)?;
        }
        self.drop_lapsed_ties(std::slice::from_ref(carrier)).await?;
        set_gift(carrier, tie.peer, role)?;
        replace(carrier, tie.peer, Some(&tie))
    }

    pub(super) fn homes(&self, session: &Session) -> Result<Vec<StoreSpec>> {
        let slot = self.slot(session.slot)?;
        Ok(slot.anchor().ok_or(cranny_engine::Error::Revoked)?.homes.clone())
    }

    fn mailbox_of(&self, carrier: &Session) -> Result<Mailbox> {
        Ok(Mailbox::new(self, &self.homes(carrier)?, Some(carrier.slot)))
    }

    /// Drops the ties from before this device last lost a space. Their letters stay, since those tell a
    /// peer that revokes this device which spaces it has.
    ///
    /// The caller holds the ties' turn.
    #[boxed]
    pub(super) async fn drop_lapsed_ties(&self, carriers: &[Session]) -> Result<()> {
        for carrier in carriers {
            let Some(lost) = carrier.unheeded_losses()? else { continue };
            for peer in peers(carrier)? {
                for session in self.open_sessions() {
                    session.space.withdraw_invites(peer).await?;
                }
                replace(carrier, peer, None)?;
            }
            carrier.set_note(Note::SpacesLost, &lost, true)?;
        }
        Ok(())
    }

    async fn post_offers(&self, carrier: &Session, mut tie: Tie, mailbox: &Mailbox) -> Result<Tie> {
        let now = self.options().runtime.wall().as_secs();
        let mut offers = tie.offers.clone();
        offers.retain(|_, offer| offer.invite.expires > now);
        let (role, sessions, peer) = (gift(carrier, &tie)?, self.open_sessions(), tie.peer);
        // An offer names a space and holds its credentials, and any space may have revoked the peer.
        let may_offer = || -> Result<bool> {
            Ok(self.has_all_news(&sessions)? && self.paired(&sessions)?.contains(&peer))
        };
        for session in sessions.iter().filter(|session| session.space.is_caught_up()) {
            let id = session.space.id();
            let is_in = session.space.devices().iter().any(|device| device.profile.tag == tie.peer);
            let is_current = |it: &Offer| are_same(&it.invite.homes, &session.space.home_stores());
            if is_in {
                offers.remove(&id);
            } else if let Some(role) = role.filter(|_| !offers.get(&id).is_some_and(is_current))
                && may_offer()?
            {
                offers.insert(id, Offer::new(session, tie.peer, role, OFFER_VALID_FOR)?);
            }
        }
        if offers != tie.offers {
            tie = Tie { offers, letters: tie.letters + 1, posted: false, ..tie };
            replace(carrier, tie.peer, Some(&tie))?;
        }
        // An earlier put of these offers may have failed long ago.
        if !tie.posted && (tie.offers.is_empty() || may_offer()?) {
            let letter = (tie.letters, &tie.offers);
            carrier.space.under_lease(mailbox.put(&tie.outbox(), &letter)).await?;
            tie.posted = true;
            replace(carrier, tie.peer, Some(&tie))?;
        }
        Ok(tie)
    }

    async fn collect_offers(
        &self,
        carrier: &Session,
        mut tie: Tie,
        mailbox: &Mailbox,
    ) -> Result<Vec<(String, Error)>> {
        let (offers, mut failed) = (tie.read_offers(carrier, mailbox).await?, Vec::new());
        let now = self.options().runtime.wall().as_secs();
        for (space, offer) in offers {
            let slots = self.slots()?;
            let mut anchors = slots.iter().filter_map(|slot| slot.anchor());
            let has_it = anchors.any(|anchor| {
                anchor.space == space
                    && anchor.joining.as_ref().is_none_or(|asked| {
                        asked.expires > now
                            && (asked.sponsor != offer.invite.sponsor
                                || are_same(&asked.homes, &offer.invite.homes))
                    })
            });
            if offer.invite.expires <= now || tie.taken.contains(&fingerprint(&offer.invite)) {
                continue;
            }
            // An offer of a space that came another way must not bring it back after a journey.
            if !has_it {
                if !self.takes_new_spaces() {
                    continue;
                }
                if let Err(error) = self.accept(&offer, &tie.landing).await {
                    failed.push((offer.name, error));
                    continue;
                }
            }
            tie.taken.push(fingerprint(&offer.invite));
            replace(carrier, tie.peer, Some(&tie))?;
        }
        self.drop_refused(&tie).await.map(|()| failed)
    }

    /// Removes what taking up an offer has made, if the offer turns out to have ended.
    async fn drop_refused(&self, tie: &Tie) -> Result<()> {
        let is_offered = |slot: &Slot| slot.invite.is_some_and(|it| tie.taken.contains(&it));
        for slot in self.slots()?.iter().filter(|slot| slot.is_joining() && is_offered(slot)) {
            if let Err(Error::Engine(cranny_engine::Error::Invalid(_))) =
                self.session(slot.id).await
            {
                self.forget(slot.id).await?;
                if self.home().has_directory(slot) {
                    // It stays if the user has put anything there.
                    let _ = std::fs::remove_dir(slot.folder());
                }
            }
        }
        Ok(())
    }

    async fn end_tie(&self, carrier: &Session, tie: &Tie, mailbox: &Mailbox) -> Result<()> {
        for session in self.open_sessions() {
            session.space.withdraw_invites(tie.peer).await?;
        }
        self.give_up_offers(carrier, tie, mailbox).await?;
        mailbox.delete(&tie.outbox()).await?;
        mailbox.delete(&tie.inbox()).await?;
        // A space that is not open may still hold an invite, so the tie waits to withdraw that too.
        let unopened =
            self.slots()?.into_iter().filter(|slot| self.open_session(slot.id).is_none());
        if unopened.filter_map(|slot| slot.space()).any(|space| tie.offers.contains_key(&space)) {
            return Ok(());
        }
        replace(carrier, tie.peer, None)
    }

    /// Notes each space that a revoked peer offered and will now never let this device into.
    async fn give_up_offers(&self, carrier: &Session, tie: &Tie, mailbox: &Mailbox) -> Result<()> {
        let mut known =
            self.open_sessions().into_iter().flat_map(|session| session.space.devices());
        let Some(peer) = known.find(|device| device.profile.tag == tie.peer) else {
            return Ok(());
        };
        for (space, offer) in tie.read_offers(carrier, mailbox).await? {
            let slot = self.slots()?.into_iter().find(|slot| slot.space() == Some(space));
            if let Some(slot) = &slot {
                let is_by_this_offer = slot.invite == Some(fingerprint(&offer.invite));
                if !slot.is_joining() || !is_by_this_offer {
                    continue;
                }
                match self.session(slot.id).await {
                    Err(Error::Engine(error)) if error.is_waiting() => {}
                    opened => {
                        opened?;
                        continue;
                    }
                }
            }
            self.remember_out_of_reach(&peer.profile.device, &offer.name)?;
            if let Some(slot) = slot {
                self.forget(slot.id).await?;
            }
        }
        Ok(())
    }

    /// Turns down the offers of a space that are waiting, as far as the other spaces can be reached.
    /// The offering device refuses any that this misses. It also ends the ties to those whom the space has
    /// revoked, since that will be forgotten with it.
    #[boxed]
    pub(crate) async fn decline_offers(&self, slot: SlotId, space: SpaceId) -> Result<()> {
        let (carriers, unread) = self.read_spaces(Some(slot)).await;
        let _turn = self.ties_turn().lock().await;
        self.home().update(|file| {
            // A tie to one of them may lie in a space that is out of reach.
            if !unread.is_empty() && file.memos.get(&slot).is_some_and(|it| !it.revoked.is_empty())
            {
                file.lose_sight_of(slot);
            }
        })?;
        for carrier in &carriers {
            for mut tie in ties(carrier)? {
                if self.is_revoked(tie.peer, &[])? {
                    replace(carrier, tie.peer, None)?;
                    continue;
                }
                let mailbox = self.mailbox_of(carrier)?;
                let offers = tie.read_offers(carrier, &mailbox).await.unwrap_or_default();
                tie.taken.extend(offers.get(&space).map(|offer| fingerprint(&offer.invite)));
                replace(carrier, tie.peer, Some(&tie))?;
            }
        }
        Ok(())
    }

    /// Takes a space's name and invite out of what this device keeps for its peers.
    #[boxed]
    pub(crate) async fn withdraw_offers(&self, space: SpaceId) -> Result<()> {
        let _turn = self.ties_turn().lock().await;
        for carrier in self.open_sessions() {
            for mut tie in ties(&carrier)? {
                if tie.offers.remove(&space).is_some() {
                    (tie.letters, tie.posted) = (tie.letters + 1, false);
                    replace(&carrier, tie.peer, Some(&tie))?;
                }
            }
        }
        Ok(())
    }
}

/// Whether two lists name the same stores, with the same credentials.
fn are_same(some: &[StoreSpec], others: &[StoreSpec]) -> bool {
    let way_to = |store: &'_ StoreSpec| (store.url.clone(), store.credential.clone());
    some.iter().map(way_to).eq(others.iter().map(way_to))
}

/// The highest role in which the user has agreed to give spaces to a tie's peer.
fn gift(carrier: &Session, tie: &Tie) -> Result<Option<Role>> {
    // Showing a code has always ended with a question, even where no answer is on record.
    let implied = (tie.side == Side::Old).then_some(Role::Writer);
    Ok(gifts(carrier)?.get(&tie.peer).copied().or(implied))
}

pub(super) fn set_gift(carrier: &Session, peer: DeviceTag, role: Option<Role>) -> Result<()> {
    let mut gifts = gifts(carrier)?;
    let before = match role {
        Some(role) => gifts.insert(peer, role),
        None => gifts.remove(&peer),
    };
    if before == role { Ok(()) } else { carrier.set_note(Note::Gifts, &gifts, true) }
}

fn gifts(carrier: &Session) -> Result<BTreeMap<DeviceTag, Role>> {
    Ok(carrier.note(Note::Gifts)?.unwrap_or_default())
}

/// The paired devices whose ties a space carries.
pub(super) fn peers(session: &Session) -> Result<Vec<DeviceTag>> {
    Ok(ties(session)?.iter().map(|tie| tie.peer).collect())
}

fn ties(session: &Session) -> Result<Vec<Tie>> {
    Ok(session.note(Note::Ties)?.unwrap_or_default())
}

fn replace(session: &Session, peer: DeviceTag, tie: Option<&Tie>) -> Result<()> {
    let before = ties(session)?;
    let after: Vec<_> =
        before.iter().filter(|kept| kept.peer != peer).chain(tie).cloned().collect();
    if after == before { Ok(()) } else { session.set_note(Note::Ties, &after, true) }
}
