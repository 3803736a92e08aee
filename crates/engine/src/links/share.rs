//! Making a link, and having one show another version.

use std::{collections::BTreeSet, time::Duration};

use cranny_format::{
    DocId, Format, StoreId,
    epoch::{Epoch, StoreSpec},
    keys::Secret,
    limits::HOMES_MAX,
    link::{Edition, Link, LinkId, Shared},
    manifest::Fact,
    pickup::{SealedTicket, Ticket},
    pin::{Pin, Rank},
};
use futures::TryFutureExt;

use super::{Kept, suits_links, turns::Turn, unpinned::hold_still};
use crate::{Error, LinkStage, LinkTerms, Result, Revision, Space, VersionRef, state::State};

/// How long a store may take to show that it can have a new link.
const ANSWER_TIME: Duration = Duration::from_secs(8);

const NO_STORE: Error = Error::Forbidden(
    "a link carries a store's shared credential, and every store of this space lets that list or \
     undelete, there or on another store of its server, or has none; add one whose credential only \
     puts, gets and deletes",
);

const OUTGROWN: Error = Error::Forbidden(
    "the link is updated, but is not printed again: its store's credential can now list or undelete, \
     or is refused; replace that with `cranny store credential FOLDER URL`, and cancel it",
);

const NOT_KEPT: Error = Error::Forbidden(
    "that link has ended, or only its sharer or an admin can update it; share the file for a new one",
);

impl Space {
    /// Returns a link to a file, once the link shows this version of it.
    ///
    /// If this device keeps a link to the file on these terms already, that one is updated and returned.
    #[boxed]
    pub async fn share(&self, version: VersionRef, terms: LinkTerms) -> Result<Link> {
        self.share_by(None, version, terms).await
    }

    /// The same. With `only`, it updates that link or fails.
    #[boxed]
    pub async fn share_by(
        &self,
        only: Option<LinkId>,
        version: VersionRef,
        terms: LinkTerms,
    ) -> Result<Link> {
        // Until the pin is in the chain, no view may release the version.
        let _reuse = self.claims.begin_reuse();
        self.catch_up_once().await?;
        let file = self.shareable(version, terms)?;
        let (mut alone, mut taken) = loop {
            let alone = self.keeper.choosing.lock().await;
            self.state_unshares().await?;
            if self.link_to_update(only, &file, terms).is_some() {
                // The pin must rank above that of every share which has finished.
                self.read_saved().await?;
            }
            let Some(ticket) = self.link_to_update(only, &file, terms) else {
                break only.map_or(Ok((Some(alone), None)), |_| Err(NOT_KEPT))?;
            };
            let id = ticket.link_signer().id();
            if let Some(turn) = self.keeper.turns.take_if_free(id) {
                break (Some(alone), Some((ticket, turn)));
            }
            drop(alone);
            self.keeper.turns.take(id).await;
        };
        let (is_update, mut full) = (taken.is_some(), BTreeSet::new());
        let ticket = loop {
            let format = self.format();
            let (chosen, turn) = match taken.take() {
                Some(taken) => self.pin_again(&taken.0, &file, terms).await.map(|()| taken)?,
                None => self.begin_link(&file, terms, &full).await?,
            };
            drop(alone.take());
            let put = self.put_edition(&chosen, version).await;
            self.require_still_wanted(&chosen)?;
            match put {
                // The upgrade may have pinned the edition before this one.
                Ok(()) if self.format() != format => taken = Some((chosen, turn)),
                Ok(()) => break chosen,
                Err(error) => self.leave_full_store(&chosen, error, &mut full).await?,
            }
        };
        // A later pin or save may have arrived meanwhile.
        self.reach.wake_duties();
        let mut stores = self.link_stores(&ticket);
        if is_update {
            let visible = self.now() + self.staleness();
            stores = self.fit_stores(&stores, HOMES_MAX, OUTGROWN).await?;
            // Whoever is sent the link now must not be served what it showed before.
            self.clock().sleep_until(visible).await;
        }
        let (key, signer) = (ticket.link_key(), ticket.link_signer().identity());
        Ok(Link { key, signer, stores })
    }

    pub(super) fn shareable(&self, version: VersionRef, terms: LinkTerms) -> Result<Revision> {
        self.with(|state| state.require_writer())?;
        if terms.follows {
            self.with(|state| state.require_format(Format::Three, "a link that follows its path"))?;
        }
        let Some(one @ Revision { file: Some(file), .. }) = self.revision(version)? else {
            return Err(Error::Invalid("only a file that exists can be shared".into()));
        };
        if file.size > Edition::FILE_BYTES_MAX {
            return Err(Error::Invalid("a link can hold at most 1 GiB; split the file".into()));
        }
        if self.needs_log(&one)? {
            return Err(Error::Invalid(
                "this database is not whole without its log, and a link holds one file; open and close it in \
                 its program, or share an export of it"
                    .into(),
            ));
        }
        Ok(one)
    }

    /// The ticket of an open link to a file on these terms. One that this person made comes first.
    fn link_to_update(
        &self,
        only: Option<LinkId>,
        file: &Revision,
        terms: LinkTerms,
    ) -> Option<Ticket> {
        // The shared side of a conflict may have left the document, to go on under another name.
        let has_left = |kept: &Kept| {
            let heirs = self.heirs_of_shared(kept).unwrap_or_default().files;
            !heirs.is_empty() && heirs.iter().all(|one| one.version.doc != kept.doc)
        };
        let is_to_file = |kept: &Kept| match kept.followed() {
            Some(path) => terms.follows && Some(path) == file.path.as_ref(),
            None => {
                !terms.follows
                    && kept.snapshot.is_none()
                    && kept.doc == file.version.doc
                    && !has_left(kept)
            }
        };
        let has_choice = self.top().stores.iter().filter(|store| suits_links(store)).count() > 1;
        let is_as_wide = |ticket: &Ticket| match ticket.homes.len() {
            1 => !terms.is_redundant || !has_choice,
            _ => terms.is_redundant,
        };
        let mut links = self.kept_links();
        links.retain(|kept| kept.stage == LinkStage::Open && is_to_file(kept));
        links.retain(|kept| only.is_none_or(|id| id == kept.id));
        self.with(|State { roster, .. }| {
            links.sort_by_key(|kept| roster.owner(kept.sharer) != roster.owner(self.me));
        });
        let mut tickets = links.iter().filter_map(|kept| self.link_ticket(kept));
        tickets.find(|it| (only.is_some() || is_as_wide(it)) && !self.link_stores(it).is_empty())
    }

    async fn pin_again(&self, ticket: &Ticket, file: &Revision, terms: LinkTerms) -> Result<()> {
        let id = ticket.link_signer().id();
        let last = self.pin_of(id);
        let stands = last.as_ref().is_some_and(|it| it.follows || it.version == file.version.id);
        if stands || self.format() < Format::Three {
            return Ok(());
        }
        self.publish(vec![pin(id, Rank::after(last.map(|it| it.rank)), file, terms)]).await
    }

    /// Gives up a new link whose store is full, if there is another to try. Otherwise returns `error`.
    async fn leave_full_store(
        &self,
        ticket: &Ticket,
        error: Error,
        full: &mut BTreeSet<StoreId>,
    ) -> Result<()> {
        let id = ticket.link_signer().id();
        let was_put = |state: &State| state.links.all.get(&id).is_some_and(|it| it.shown.is_some());
        // Nobody has been given a link that never had an edition.
        if !error.is_full() || self.read_head(ticket).await?.is_some() || self.with(was_put) {
            return Err(error);
        }
        let (top, known) = (self.top(), full.len());
        let is_full = |it: &&StoreSpec| {
            matches!(&error, Error::Unavailable { url, .. } if *url == it.url)
                && ticket.homes.contains(&it.id)
        };
        full.extend(top.stores.iter().filter(is_full).map(|it| it.id));
        let is_left = |it: &StoreSpec| suits_links(it) && !full.contains(&it.id);
        match full.len() > known && top.stores.iter().any(is_left) {
            true => self.give_link_up(id),
            false => Err(error),
        }
    }

    /// The stores that may hold a link, best first.
    pub fn stores_for_links(&self) -> Vec<StoreSpec> {
        let top = self.top();
        let mut stores =
            Vec::from_iter(top.stores.iter().filter(|store| suits_links(store)).cloned());
        // A holder who floods the link's stores should not slow the space's own work.
        stores.sort_by_key(|store| {
            (self.reach.is_shunned(store.id), top.stratum.homes.contains(&store.id))
        });
        stores
    }

    /// Chooses the stores of a new link, and records it.
    async fn begin_link(
        &self,
        file: &Revision,
        terms: LinkTerms,
        full: &BTreeSet<StoreId>,
    ) -> Result<(Ticket, Turn)> {
        self.settle().await?;
        let top = self.hold_clean_epoch().await?.epoch;
        let mut stores = self.stores_for_links();
        stores.retain(|store| !full.contains(&store.id));
        let count = if terms.is_redundant { HOMES_MAX } else { 1 };
        if stores.is_empty() {
            return Err(NO_STORE);
        }
        let homes =
            Vec::from_iter(self.fit_stores(&stores, count, NO_STORE).await?.iter().map(|it| it.id));
        let pin = |id| vec![pin(id, Rank::after(None), file, terms)];
        self.record_link(&top, file.version.doc, homes, &pin).await
    }

    /// Saves the record of a new link, with the facts that say what it shows. It comes before any put, so
    /// that others can end the link.
    #[boxed]
    pub(super) async fn record_link(
        &self,
        top: &Epoch,
        doc: DocId,
        homes: Vec<StoreId>,
        shows: &(dyn Fn(LinkId) -> Vec<Fact> + Sync),
    ) -> Result<(Ticket, Turn)> {
        let mut rng = self.rng();
        let ticket =
            Ticket { seed: Secret::random(&mut rng), homes, lease: self.reach.lease_length() };
        let id = ticket.link_signer().id();
        let turn = self.keeper.turns.take(id).await;
        let draft = |state: &State| {
            state.check_writable()?;
            let owner = &state.local.member_key;
            let ticket = SealedTicket::in_epoch(&ticket, id, top, owner, &mut rng)?;
            let mut shared = Shared { id, doc, ticket, postdates: state.revoked_confidants() };
            let mut facts = Vec::new();
            match state.format() < Format::Three {
                true => hold_still(&mut shared),
                false => facts.extend(shows(id)),
            }
            facts.push(Fact::Share(Box::new(shared)));
            Ok(facts.into())
        };
        self.publish_with(draft, |_, _| Ok(())).await?;
        Ok((ticket, turn))
    }

    /// The first of these stores that answer, and whose credential may be handed out. A link cannot leave
    /// its stores, and every keeper would wait for one that is out.
    async fn fit_stores(
        &self,
        stores: &[StoreSpec],
        count: usize,
        mut failure: Error,
    ) -> Result<Vec<StoreSpec>> {
        let mut found = Vec::new();
        for store in stores {
            // One failed request should not cost a link a store for good.
            let trial = self.may_hand_out(store).or_else(|_| self.may_hand_out(store));
            match self.clock().timeout(ANSWER_TIME, trial).await {
                Some(Ok(is_fit)) => found.extend(is_fit.then(|| store.clone())),
                Some(Err(error @ Error::Unavailable { .. })) => failure = error,
                Some(Err(error)) => return Err(error),
                None => failure = Error::Waiting("no store answers in time"),
            }
            if found.len() == count {
                break;
            }
        }
        if found.is_empty() { Err(failure) } else { Ok(found) }
    }
}

fn pin(link: LinkId, rank: Rank, file: &Revision, terms: LinkTerms) -> Fact {
    let (version, path) = (file.version.id, file.path.clone());
    Fact::remark(&Pin { link, rank, version, path, follows: terms.follows })
}
