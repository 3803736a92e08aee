//! A card's request to a space's admins.

use std::{collections::BTreeSet, time::Duration};

use cranny_format::{
    Signed,
    card::{Plea, Sheet},
    envelope::Place,
    keys::DeviceKeys,
};
use futures::future::join_all;

use super::outside::{Homes, Outside};
use crate::{Error, Result, tasks::concurrently};

const PLEAS_AT_ONCE: usize = 32;
/// How long the homes of earlier sheets are given. They may be off for good.
const FORMER_HOMES_TIME: Duration = Duration::from_secs(10);

/// Whom a card has left its request for. That does not say that anyone has read it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Told {
    /// This many other admins, and the recovery kit.
    Admins(usize),
    /// Nobody would heed it: the device was still joining, or had not announced the card.
    Nobody,
    /// The stores did not take it.
    Failed(Error),
}

/// The request about one entry, for everyone whom any of its sheets names. A thief can add a sheet.
pub(super) struct Pleas<'a> {
    outside: &'a Outside,
    sheets: Vec<&'a Sheet>,
    keys: &'a DeviceKeys,
    since: Option<u64>,
}

impl<'a> Pleas<'a> {
    /// `sheets` are the entry's, oldest first.
    pub fn new(
        outside: &'a Outside,
        keys: &'a DeviceKeys,
        sheets: Vec<&'a Sheet>,
        since: Option<u64>,
    ) -> Self {
        Self { outside, sheets, keys, since }
    }

    /// Leaves it on the homes of the latest sheet.
    pub async fn leave(&self, latest: &Sheet) -> Told {
        let left = self.leave_at(latest).await;
        match (left, latest.audience.as_ref().filter(|it| it.knows_card)) {
            (_, None) => Told::Nobody,
            (Ok(()), Some(audience)) => Told::Admins(audience.admins.len()),
            (Err(error), _) => Told::Failed(error),
        }
    }

    /// Tries to leave it wherever else an earlier sheet points.
    pub async fn leave_elsewhere(&self, latest: &Sheet) {
        let mut distinct = vec![latest];
        for sheet in &self.sheets {
            let is_alike = |it: &&Sheet| {
                (it.space, &it.homes, &it.stores) == (sheet.space, &sheet.homes, &sheet.stores)
            };
            if !distinct.iter().any(is_alike) {
                distinct.push(sheet);
            }
        }
        let puts = Vec::from_iter(distinct[1..].iter().map(|sheet| self.leave_at(sheet)));
        self.outside.runtime.timeout(FORMER_HOMES_TIME, join_all(puts)).await;
    }

    #[boxed]
    async fn leave_at(&self, sheet: &Sheet) -> Result<()> {
        let (homes, device) =
            (Homes::new(&self.outside.reach(&sheet.stores), &sheet.homes), sheet.device.id());
        let plea = Signed::new(&Plea { device, since: self.since }, sheet.space, self.keys);
        let (mut readers, mut alarms) = (BTreeSet::new(), Vec::new());
        for audience in self.sheets.iter().filter_map(|sheet| sheet.audience.as_ref()) {
            readers.extend(audience.admins.iter().chain([&audience.kit]));
            if !alarms.contains(&&audience.alarm) {
                alarms.push(&audience.alarm);
            }
        }
        let put = async |places: Vec<Place>| {
            let puts = Vec::from_iter(places.iter().map(|place| homes.write(place, &plea)));
            Result::<()>::from_iter(concurrently(PLEAS_AT_ONCE, puts).await)
        };
        let pleas = readers.into_iter().map(|it| self.keys.pair(it).plea(device));
        let pleas = Vec::from_iter(pleas.chain(alarms.iter().map(|it| it.place_for(device))));
        let alarms = Vec::from_iter(alarms.into_iter().map(|alarm| alarm.place()));
        // Whoever sees an alarm looks for the pleas of cards whose alarms it has replaced.
        let left = put(pleas).await;
        put(alarms).await.and(left)
    }
}
