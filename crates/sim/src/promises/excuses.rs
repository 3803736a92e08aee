//! The few things that a checker may forgive, and which runs may plead each.

use std::{collections::BTreeMap, fmt, str::FromStr};

use parking_lot::Mutex;

/// What a drawn run is up against. Each has the honest faults too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Threat {
    /// Devices and stores that fail, are wiped, or come back from a backup.
    Faults,
    /// A thief with a device's live keys, who erases and signs.
    Thief,
    /// Two running copies of one device.
    Clones,
    /// A thief and copies in one run. A seed meets this only when it is asked for.
    Both,
}

/// Why a promise could not be kept. Each is granted for one object or write, on the stores' evidence.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Excuse {
    /// The put was already on its way when its name was deleted or last asked for, or its epoch closed or forgotten.
    PutOnItsWay,
    /// A store's backup brought the object back, and it is not swept yet.
    BackupBroughtBack,
    /// A thief erased, overwrote or put this very name.
    ThiefTouched,
    /// Only a record that a thief erased named it.
    ErasedRecord,
    /// News was late while a thief who had touched the hints was not yet revoked.
    ThiefAtWork,
    /// A thief signed this very edit, drop, revocation or report, and the stolen device's role allowed it.
    SignedInRole,
    /// A copy of the device overwrote or deleted the only record of it.
    TwinOverwrote,
    /// A copy of the device freed, or left behind, what only its twin knew of.
    TwinUnaware,
    /// The device entered while a home store was out, and has lost one of its two shares.
    TwoShares,
    /// The device put it after its own revocation had begun.
    PutByTheRevoked,
}

impl Threat {
    /// Those that seeds meet in turn.
    const IN_TURN: [Self; 3] = [Self::Faults, Self::Thief, Self::Clones];

    /// The one that a seed meets unless another is asked for.
    pub fn of_seed(seed: u64) -> Self {
        Self::IN_TURN[(seed % Self::IN_TURN.len() as u64) as usize]
    }

    /// Whether its runs may plead an excuse. Some are only for the scripts that pin a stated limit.
    pub fn allows(self, excuse: Excuse) -> bool {
        use Excuse::*;
        match excuse {
            PutOnItsWay | BackupBroughtBack => true,
            ThiefTouched | ErasedRecord | ThiefAtWork | SignedInRole => {
                matches!(self, Self::Thief | Self::Both)
            }
            TwinOverwrote | TwinUnaware => matches!(self, Self::Clones | Self::Both),
            TwoShares | PutByTheRevoked => false,
        }
    }
}

impl fmt::Display for Threat {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Self::Faults => "faults",
            Self::Thief => "thief",
            Self::Clones => "clones",
            Self::Both => "both",
        })
    }
}

impl FromStr for Threat {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let found =
            Self::IN_TURN.into_iter().chain([Self::Both]).find(|threat| threat.to_string() == text);
        found.ok_or("choose faults, thief, clones or both")
    }
}

/// Grants the excuses of one run, and counts them.
pub(crate) struct Excuses {
    /// `None` for a script, which may meet any stated limit.
    threat: Option<Threat>,
    used: Mutex<BTreeMap<Excuse, u64>>,
}

impl Excuses {
    pub fn new(threat: Option<Threat>) -> Self {
        Self { threat, used: Mutex::default() }
    }

    pub fn allows(&self, excuse: Excuse) -> bool {
        self.threat.is_none_or(|threat| threat.allows(excuse))
    }

    /// Counts an excuse, or says what to add to the report of the broken promise.
    pub fn plead(&self, excuse: Option<Excuse>) -> Result<(), String> {
        match excuse {
            Some(excuse) if self.allows(excuse) => {
                *self.used.lock().entry(excuse).or_default() += 1;
                Ok(())
            }
            Some(excuse) => Err(format!(" (this run may not plead {excuse:?})")),
            None => Err(String::new()),
        }
    }

    pub fn used(&self) -> BTreeMap<Excuse, u64> {
        self.used.lock().clone()
    }
}
