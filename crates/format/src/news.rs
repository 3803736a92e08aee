//! Hints that tell readers where to look. Losing or forging one costs time, never correctness.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use rand::CryptoRng;
use serde::{Deserialize, Deserializer, Serialize};

use crate::{
    DeviceId, FORMAT_VERSION, Hash, StoreId,
    abridged::AbridgedEntry,
    encode,
    encoding::at_most,
    envelope::after_version,
    epoch::EpochId,
    manifest::{LogEntry, Vector},
};

/// The number of relays that a large, active space keeps.
pub const LANES: u8 = 2;

/// The number of names through which a lane's digests cycle.
pub const DIGEST_SLOTS: u32 = 128;

/// A round-up is a [`Bulletin`] that holds this many. It has the number of the last, which is a multiple of this.
pub const ROUND_UP_BULLETINS: u32 = 4;

/// The number of names through which a lane's round-ups cycle.
pub const ROUND_UP_SLOTS: u32 = 16;

/// The number of an epoch's names for volumes, which only format 5 has. A volume is a [`Bulletin`] of no
/// term. Its number counts the closed volumes before it, and its logs say how far those go.
pub const VOLUME_SLOTS: u32 = 16;

/// In format 3, a device whose chain names this many devices also rings its [group's](group_of) bell.
pub const GROUP_BELLS_FROM: usize = 500;

/// The most abridged closings in a digest. Each can cost its reader far more memory than it takes bytes.
pub const ABRIDGED_MAX: usize = 16;

/// A device's group.
pub fn group_of(device: DeviceId) -> u8 {
    device.0[0]
}

/// What a writer puts at the bell before its manifest.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ring {
    /// Never used before, so that a reader sees a change.
    pub nonce: Hash,
    /// Whose log to look at first.
    pub writer: DeviceId,
}

impl Ring {
    /// What is put at the bell once a later epoch exists, so that readers look for grants.
    ///
    /// No lease covers that put, so it can land after the epoch is emptied. It is therefore only a
    /// nonce, in which a thief with the epoch's key finds nothing to open.
    pub fn superseded(rng: &mut impl CryptoRng) -> Bytes {
        encode(&(FORMAT_VERSION, Hash::random(rng))).into()
    }

    /// Whether a bell's bytes come from [`Self::superseded`]. A sealed ring is much longer.
    pub fn is_superseded(bell: &[u8]) -> bool {
        after_version(bell).is_ok_and(|nonce| nonce.len() == size_of::<Hash>())
    }
}

/// The hash of the bell's bytes on each home store, or `None` where it is absent.
pub type Bells = BTreeMap<StoreId, Option<Hash>>;

/// A relay's heartbeat.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Board {
    /// The relay.
    pub relay: DeviceId,
    /// The number of its term's first digest.
    pub first: u32,
    /// Its wall time in seconds, as a hint of whether it is still there.
    pub time: u64,
    /// How long ago its latest complete sweep of the logs began.
    pub lag: Option<Duration>,
    /// How long ago the bell was rung, which spares writers from ringing it.
    pub rang_ago: Option<Duration>,
    /// If the relay is stopping because the space is quiet, the rings that it has covered.
    pub finished: Option<Bells>,
    /// The number of its latest digest, and the length of every log. A relay of format 1 puts that
    /// digest's entries here too.
    pub digest: Digest,
}

impl Board {
    /// Whether it comes from one shared sweep, and from no relay.
    pub fn is_shared(&self) -> bool {
        self.digest.number == 0 && self.digest.term.0[0] == u8::MAX
    }

    /// Whether its numbers leave room for arithmetic.
    pub fn is_valid(&self) -> bool {
        self.first <= self.digest.number && self.digest.number < u32::MAX / 2
    }
}

/// What a relay puts in its lane's next slot: a digest, and when to expect another.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Bulletin {
    /// Its relay's wall time.
    pub time: Duration,
    /// How long until the next is put, unless this is the last.
    pub next_in: Option<Duration>,
    /// As on a [`Board`].
    pub lag: Option<Duration>,
    /// As on a [`Board`].
    pub rang_ago: Option<Duration>,
    /// The news. Format 1 put this alone in the slot.
    pub digest: Digest,
}

/// What a relay found since its previous digest.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Digest {
    /// The relay's term.
    pub term: Hash,
    /// This digest's number.
    pub number: u32,
    /// The log entries.
    pub entries: Vec<LogEntry>,
    /// Lengths of logs, for entries that are not included.
    pub logs: Vec<(EpochId, Vector)>,
    /// Whether `logs` gives every log, so that a reader needs no earlier digest.
    pub complete: bool,
    /// Closings that `logs` lists. Only format 5 has any, and without them nothing is stored for the list.
    #[serde(skip_serializing_if = "Vec::is_empty", deserialize_with = "if_stored")]
    pub closings: Vec<AbridgedEntry>,
}

/// Parses a list that is left out if it is empty. It must be the last field of its object.
fn if_stored<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<AbridgedEntry>, D::Error> {
    Ok(at_most::<ABRIDGED_MAX, _, _>(deserializer).unwrap_or_default())
}
