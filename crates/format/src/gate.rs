//! The stored formats, and how an epoch of a later one keeps older programs out.
//!
//! An older program takes a grant that it cannot parse for absent, and would go on saving in an epoch
//! that nobody reads. So such a grant keeps its shape, and names as its only home a store that does not
//! exist. That program cannot tell whether the keys have changed, gets no lease, and queues its writes.

use std::{fmt, time::Duration};

use data_encoding::BASE64_NOPAD;
use serde::{Deserialize, Serialize, Serializer};

use crate::{
    DeviceId, StoreId, decode, encode,
    enrolment::Enrolment,
    epoch::{Epoch, Grant, Offer, Settings, StoreSpec, StoreState, Stratum, StrongCredential},
    keys::Identity,
    vault::Lending,
    warden::Warden,
};

/// An older program quotes this as the address of a store that it cannot reach.
const STOP_URL: &str = "upgrade-cranny:this-space-needs-a-newer-version";

/// What a space's devices may store, and so which programs can work in it. It only rises.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Format {
    /// Has no chain.
    One = 1,
    /// Has no [remarks](crate::remark).
    Two,
    /// The last that an admin had to ask for.
    Three,
    /// Has no mirrors or volumes of the news, and no organisation.
    Four,
    /// That of every new space. An admin raises an older one to it unasked.
    Five,
}

impl Format {
    /// The newest that this program knows.
    pub const LATEST: Self = Self::Five;
}

impl fmt::Display for Format {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        (*self as u8).fmt(f)
    }
}

impl Offer {
    /// Whether it stops this program.
    pub fn is_stop(&self) -> bool {
        self.homes.iter().any(|home| home.url == STOP_URL)
    }
}

/// The store that does not exist. Its credential is for the programs that may pass.
pub(crate) fn nowhere(credential: String) -> StoreSpec {
    StoreSpec {
        id: StoreId(*b"stop"),
        url: STOP_URL.into(),
        credential,
        staleness: Duration::ZERO,
        can_list: false,
        content_only: false,
        can_undelete: false,
        state: StoreState::Active,
    }
}

/// A [`Grant`] in the shape that every program since format 2 parses.
#[derive(Serialize, Deserialize)]
pub(crate) struct StoredGrant {
    to: DeviceId,
    number: u32,
    offer: Offer,
}

impl From<Grant> for StoredGrant {
    fn from(Grant { to, number, mut offer, format }: Grant) -> Self {
        if format > Format::Two {
            offer.homes = vec![nowhere(BASE64_NOPAD.encode(&encode(&(format, &offer.homes))))];
        }
        Self { to, number, offer }
    }
}

impl From<StoredGrant> for Grant {
    /// One of a format that this program does not know stays a [stop](Offer::is_stop).
    fn from(StoredGrant { to, number, mut offer }: StoredGrant) -> Self {
        let stop = offer.homes.first().filter(|_| offer.is_stop());
        let bytes = stop.and_then(|it| BASE64_NOPAD.decode(it.credential.as_bytes()).ok());
        let format;
        (format, offer.homes) =
            bytes.and_then(|it| decode(&it).ok()).unwrap_or((Format::Two, offer.homes));
        Self { to, number, offer, format }
    }
}

/// An [`Epoch`] as it is stored. Those of format 2 keep their bytes, since records name them by hash.
#[derive(Deserialize)]
pub(crate) struct StoredEpoch {
    stratum: Stratum,
    ancestors: Vec<Stratum>,
    issuer: DeviceId,
    admins: Vec<Identity>,
    roots: Vec<Enrolment>,
    stores: Vec<StoreSpec>,
    strong_credentials: Vec<StrongCredential>,
    settings: Settings,
    by_format: ByFormat,
    lending: Lending,
}

/// The terms that differ between formats. Format 2 has an `Option` here, so its programs parse no later terms.
#[derive(Serialize, Deserialize)]
pub enum ByFormat<W = Warden> {
    /// Format 2, with the warden key of the settings.
    Two,
    /// Format 2, with a later one.
    TwoWithWarden(W),
    /// Format 3.
    Three {
        /// As in [`Epoch::warden`].
        warden: Option<W>,
    },
    /// Format 4.
    Four {
        /// As in [`Epoch::warden`].
        warden: Option<W>,
    },
    /// Format 5.
    Five {
        /// As in [`Epoch::warden`].
        warden: Option<W>,
    },
}

impl From<StoredEpoch> for Epoch {
    fn from(stored: StoredEpoch) -> Self {
        let (format, warden) = match stored.by_format {
            ByFormat::Two => (Format::Two, None),
            ByFormat::TwoWithWarden(warden) => (Format::Two, Some(warden)),
            ByFormat::Three { warden } => (Format::Three, warden),
            ByFormat::Four { warden } => (Format::Four, warden),
            ByFormat::Five { warden } => (Format::Five, warden),
        };
        Self {
            stratum: stored.stratum,
            ancestors: stored.ancestors,
            issuer: stored.issuer,
            admins: stored.admins,
            roots: stored.roots,
            stores: stored.stores,
            strong_credentials: stored.strong_credentials,
            settings: stored.settings,
            lending: stored.lending,
            warden,
            format,
        }
    }
}

impl Serialize for Epoch {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self {
            stratum,
            ancestors,
            issuer,
            admins,
            roots,
            stores,
            strong_credentials,
            settings,
            warden,
            lending,
            format,
        } = self;
        let by_format = match (format, warden.as_ref()) {
            (Format::Five, warden) => ByFormat::Five { warden },
            (Format::Four, warden) => ByFormat::Four { warden },
            (Format::Three, warden) => ByFormat::Three { warden },
            (Format::One | Format::Two, Some(warden)) => ByFormat::TwoWithWarden(warden),
            (Format::One | Format::Two, None) => ByFormat::Two,
        };
        let strong = strong_credentials;
        (stratum, ancestors, issuer, admins, roots, stores, strong, settings, by_format, lending)
            .serialize(serializer)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{keys::Secret, names::EpochKey};

    fn grant(format: Format) -> Grant {
        let homes =
            vec![StoreSpec { url: "https://example.org".into(), ..nowhere("token".into()) }];
        let (key, (admins, rotations)) =
            (EpochKey(Secret::from_bytes([1; 32])), Default::default());
        let offer = Offer { key, admins, rotations, homes, warden: None };
        Grant { to: DeviceId([2; _]), number: 1, offer, format }
    }

    #[test]
    fn a_grant_stops_just_the_programs_that_do_not_know_its_format() {
        for (format, stops_format_2) in [
            (Format::Two, false),
            (Format::Three, true),
            (Format::Four, true),
            (Format::Five, true),
        ] {
            let bytes = encode(&grant(format));
            assert_eq!(decode(&bytes), Ok(grant(format)));
            assert_eq!(decode::<StoredGrant>(&bytes).unwrap().offer.is_stop(), stops_format_2);
        }
        let mut later = StoredGrant::from(grant(Format::Two));
        let next_variant = Format::LATEST as u8;
        let hidden = BASE64_NOPAD.encode(&encode(&(next_variant, &later.offer.homes)));
        later.offer.homes = vec![nowhere(hidden)];
        assert!(decode::<Grant>(&encode(&later)).unwrap().offer.is_stop());
    }
}
