//! Reading a link back: in a repair, and after a put or a deletion in it has failed.
//!
//! Such a request may land at any later time, on a part or the head of a newer edition.

use std::{io, time::Duration};

use cranny_format::link::{Link, LinkId};

use super::{Kept, open::Reader};
use crate::{Error, LinkStage, Result, Sink, Space, tasks::Next};

/// The pause before each reading. Each fetches the whole document, so there are few.
const PAUSES: [Duration; 4] = [
    Duration::from_secs(60),
    Duration::from_secs(3 * 60),
    Duration::from_secs(12 * 60),
    Duration::from_secs(48 * 60),
];

/// How far the readings of one link have come in this run.
#[derive(Clone, Copy)]
pub(super) struct Audit {
    since: Duration,
    readings: usize,
}

struct Discard;

impl Sink for Discard {
    fn write_at(&self, _: u64, _: &[u8]) -> io::Result<()> {
        Ok(())
    }
}

impl Space {
    /// Notes that a put or a deletion in a link failed or was cut short, which starts its readings afresh.
    pub(super) fn doubt_link(&self, id: LinkId) -> Result<()> {
        self.keeper.audits.lock().remove(&id);
        self.edit_link(id, |row| row.doubted = true)
    }

    /// Reads back the doubted links that are due, and has those that do not open put again.
    #[boxed]
    pub(crate) async fn audit_links(&self) -> Result<Next> {
        let mut waits = Vec::new();
        for kept in self.kept_where(|row| row.doubted && row.stage == LinkStage::Open) {
            let first = Audit { since: self.now(), readings: 0 };
            let audit = *self.keeper.audits.lock().entry(kept.id).or_insert(first);
            let wait = (audit.since + PAUSES[audit.readings]).saturating_sub(self.now());
            if !wait.is_zero() {
                waits.push(wait);
                continue;
            }
            let _alone = self.keeper.turns.take(kept.id).await;
            let is_spoiled = self.is_spoiled(&kept).await?;
            let next = Audit { since: self.now(), readings: audit.readings + 1 };
            let goes_on = next.readings < PAUSES.len();
            match goes_on {
                true => self.keeper.audits.lock().insert(kept.id, next),
                false => self.keeper.audits.lock().remove(&kept.id),
            };
            self.edit_link(kept.id, |row| {
                (row.doubted, row.unswept) = (goes_on, row.unswept || is_spoiled);
            })?;
            return Ok(Next::Again);
        }
        Ok(waits.into_iter().min().map_or(Next::Idle, Next::After))
    }

    /// Reads back every open link that this device keeps, and puts again those that do not open.
    /// What cannot be done now is left to the keeper's duty, which reports it.
    #[boxed]
    pub(crate) async fn mend_links(&self) -> Result<()> {
        for kept in self.kept_links() {
            let alone = self.keeper.turns.take(kept.id).await;
            let is_spoiled = match self.is_spoiled(&kept).await {
                Err(error) if error.is_transient() => self.doubt_link(kept.id).map(|()| false)?,
                answer => answer?,
            };
            if is_spoiled {
                self.edit_link(kept.id, |row| row.unswept = true)?;
                drop(alone);
                let _ = tokio::join!(biased; self.keep_links(), self.keep_large_links());
                // The duty may have come first.
                self.keeper.turns.take(kept.id).await;
            }
        }
        Ok(())
    }

    /// Whether a link needs putting again. A snapshot is ended instead, so a stale answer must not decide that.
    async fn is_spoiled(&self, kept: &Kept) -> Result<bool> {
        let fails = self.fails_to_open(kept).await?;
        if !fails || kept.snapshot.is_none() {
            return Ok(fails);
        }
        self.clock().sleep(self.staleness()).await;
        self.fails_to_open(kept).await
    }

    /// Whether a holder would get no edition, or one from before this device's last.
    async fn fails_to_open(&self, kept: &Kept) -> Result<bool> {
        let ticket = self.link_ticket(kept).filter(|_| kept.stage == LinkStage::Open);
        let Some(ticket) = ticket else { return Ok(false) };
        let (key, signer) = (ticket.link_key(), ticket.link_signer().identity());
        let link = Link { key, signer, stores: self.link_stores(&ticket) };
        let reader = Reader::new(self.runtime(), &*self.reach.env.connector, &link);
        let is_whole = match self.reach.under_lease(reader.read(&Discard)).await {
            Ok(_) | Err(Error::Invalid(_)) => true,
            Err(Error::Missing) => false,
            Err(error) => return Err(error),
        };
        let head = self.read_head(&ticket).await?;
        Ok(!is_whole || self.has_gone_back(kept, head)?)
    }
}
