//! One copy of a long chain for all who are let in together. A copy in each welcome would cost the
//! sponsor the square of their number.

use std::collections::BTreeSet;

use cranny_format::{
    Format, Hash,
    enrolment::{Preface, Request},
};

use super::Offered;
use crate::{
    Result, Space,
    leased::litter::{Litter, When},
    reach::Cover,
};

/// A preface costs each joiner another read, which may be stale, so it must spare the sponsor this much.
const SPARED_BYTES_MIN: usize = 64 << 10;

impl Space {
    /// Puts the chain for these joiners if that pays, and gives it with the hash of its last record.
    pub(super) async fn put_preface(
        &self,
        joiners: &[(Offered, Request)],
    ) -> Result<Option<(Preface, Hash)>> {
        let (chain, format) =
            self.with(|state| (state.authority.own.chain.clone(), state.format()));
        let records = &chain.history().records;
        let bytes: usize = records.iter().map(|record| record.size()).sum();
        if format < Format::Three || bytes * joiners.len().saturating_sub(1) < SPARED_BYTES_MIN {
            return Ok(None);
        }
        let (preface, sealed) = Preface::seal(records, &mut self.rng());
        let (name, invites) = (preface.place.name, joiners.iter().map(|(offered, _)| offered));
        let homes = BTreeSet::from_iter(invites.clone().map(Offered::homes));
        let when = When::After(invites.map(Offered::kept_until).max().unwrap_or_default());
        self.update(|_, update| {
            let stores = BTreeSet::from_iter(homes.iter().flatten().copied()).into_iter().collect();
            Litter { name, stores, when }.record(update);
            Ok(())
        })?;
        for homes in &homes {
            self.reach.put_quorum(&Cover::READ_LEASE, homes, name, sealed.clone()).await?;
        }
        Ok(Some((preface, chain.chain().head())))
    }
}
