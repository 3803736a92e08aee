//! Hints that tell readers where to look. Losing or forging one costs time, never correctness.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{
    DeviceId, Hash,
    epoch::EpochId,
    manifest::{LogEntry, Vector},
};

/// The number of relays that a large, active space keeps.
pub const LANES: u8 = 2;

/// The number of names through which a lane's digests cycle.
pub const DIGEST_SLOTS: u32 = 64;

/// What a writer puts at the bell before its manifest.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ring {
    /// Never used before, so that a reader sees a change.
    pub nonce: Hash,
    /// Whose log to look at first.
    pub writer: DeviceId,
}

/// A relay's heartbeat.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Board {
    /// The relay.
    pub relay: DeviceId,
    /// Its present term, drawn at random.
    pub term: Hash,
    /// The number of the term's first digest.
    pub first: u32,
    /// The number of its latest digest.
    pub latest: u32,
    /// How long ago the oldest log was last looked at.
    pub lag: Duration,
    /// Whether the relay is stopping because the space has gone quiet.
    pub finished: bool,
}

/// What a relay found since its previous digest.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Digest {
    /// The relay's term.
    pub term: Hash,
    /// This digest's number.
    pub number: u32,
    /// The log entries.
    pub entries: Vec<LogEntry>,
    /// Lengths of logs, for entries that are not included. Some digests give all, so that a reader
    /// can start there.
    pub logs: Vec<(EpochId, Vector)>,
}
