//! A card's stores may go back to a backup once its device is lost, and then look like a shorter log. So the
//! device leaves its place in the log on each space's homes too.

use cranny_format::{
    card::{Card, Sheet},
    encode,
};

use super::{CardLog, Doubt, Outside, outside::Homes};
use crate::{Result, Space, credentials::holders::RETRIAL_PATIENCE, tables::Table};

impl Space {
    /// Tells the homes how long the card's log is, unless they all keep that, and says whether they know.
    /// The next call repeats a put that fails.
    #[boxed]
    pub async fn leave_bookmark(&self) -> Result<bool> {
        let Some(stub) = self.stubs()?.standing() else { return Ok(true) };
        if stub.unsent.is_some() {
            return Ok(false);
        }
        let (homes, place) = (self.top().stratum.homes.clone(), stub.tie.bookmark());
        let (key, last) = (Table::Pleas.key(place.name).0, stub.next.position - 1);
        let note = encode(&(last, &homes));
        if homes.iter().all(|home| stub.stores.iter().any(|it| it.url == self.reach.url(*home)))
            || self.db.get(&key)?.is_some_and(|it| *it == *note)
        {
            return Ok(true);
        }
        let homes = Homes::new(&self.reach, &homes);
        let put = self.clock().timeout(RETRIAL_PATIENCE, homes.write(&place, &last)).await;
        if put == Some(Ok(())) {
            self.db.write([(key, Some(note))].into(), false)?;
        }
        Ok(put == Some(Ok(())))
    }
}

impl Outside {
    /// Fails if an entry's homes know of a record that the card's stores have lost.
    #[boxed]
    pub(super) async fn require_bookmarked(
        &self,
        card: &Card,
        log: &CardLog,
        entry: &Sheet,
    ) -> Result<(), Doubt> {
        if entry.stores.iter().all(|store| card.stores.iter().any(|it| it.url == store.url)) {
            return Ok(());
        }
        let homes = Homes::new(&self.reach(&entry.stores), &entry.homes);
        // The space may have left these stores, and the card may follow its trails elsewhere.
        let place = card.tie().bookmark();
        let read = self.runtime.timeout(RETRIAL_PATIENCE, homes.read::<u64>(&place)).await;
        let marks = read.and_then(Result::ok).unwrap_or_default();
        let is_whole = |log: &CardLog| marks.iter().all(|at| log.has_record(*at));
        if is_whole(log) {
            return Ok(());
        }
        // The record may be newer than that reading.
        let (own, mut log) = (self.homes(&card.stores), log.clone());
        own.settle().await;
        log.read_on(&own, card).await?;
        if is_whole(&log) { Ok(()) } else { Err(Doubt::Gap) }
    }
}
