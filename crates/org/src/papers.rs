//! Who the operator is, and whom he has enrolled.

use std::{fmt, str::FromStr};

use cranny_format::{
    Format, FormatError, Hash, Signable, Signed, SpaceId,
    code::{read_code, write_code_for},
    epoch::StoreSpec,
    keys::{Identity, Secret},
    limits::HOMES_MAX,
};
use serde::{Deserialize, Serialize};

/// The most bytes in a person's or a device's name.
pub const NAME_BYTES_MAX: usize = 256;

/// A person: the hash of her code's public keys. So her code proves it, whoever the operator is by then.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PersonId([u8; 16]);

/// Who the operator is. The office's recovery kit signs it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Charter {
    /// Counted from 1.
    pub generation: u32,
    /// His public keys.
    pub operator: Identity,
    /// Where the mail lies.
    pub stores: Vec<StoreSpec>,
}

/// The operator's word for a person's name. It grants nothing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Badge {
    /// The person.
    pub person: PersonId,
    /// Her name.
    pub name: String,
}

/// A charter, and a badge by its operator.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Papers {
    /// The charter.
    pub charter: Signed<Charter>,
    /// The badge.
    pub badge: Signed<Badge>,
}

/// Enrols all of one person's devices. The office keeps only its public keys.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Code {
    /// The root of its keys.
    pub secret: Secret,
    /// The office's kit, which a device pins.
    pub kit: Identity,
    /// The latest papers that its holder knows.
    pub papers: Papers,
}

impl PersonId {
    /// The person whose code has these keys.
    pub fn of(code: &Identity) -> Self {
        Self(code.id().0)
    }
}

impl Charter {
    /// Checks the kit's signature and the format's limits.
    pub fn open(signed: &Signed<Self>, kit: &Identity) -> Result<Self, FormatError> {
        let charter = signed.open(kit.space(), kit)?;
        let is_valid = (1..=HOMES_MAX).contains(&charter.stores.len());
        is_valid.then_some(charter).ok_or(FormatError::Malformed)
    }

    /// The highest charter stands. Two operators may each have made one of the same generation.
    pub fn rank(&self) -> (u32, Hash) {
        (self.generation, Hash::of(&self.operator.signing))
    }
}

impl Papers {
    /// Checks both signatures, and that the badge is this person's.
    pub fn open(&self, kit: &Identity, person: PersonId) -> Result<(Charter, Badge), FormatError> {
        let charter = Charter::open(&self.charter, kit)?;
        let badge = self.badge.open(kit.space(), &charter.operator)?;
        (badge.person == person).then_some((charter, badge)).ok_or(FormatError::Forged)
    }
}

impl Code {
    /// The organisation's id, which is that of its office.
    pub fn org(&self) -> SpaceId {
        self.kit.space()
    }
}

impl Signable for Charter {
    const KIND: &'static str = "charter";
}

impl Signable for Badge {
    const KIND: &'static str = "badge";
}

impl fmt::Display for Code {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&write_code_for(Format::Four, "org", self))
    }
}

impl FromStr for Code {
    type Err = FormatError;

    fn from_str(text: &str) -> Result<Self, FormatError> {
        read_code("org", text)
    }
}
