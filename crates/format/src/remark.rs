//! Remarks: the facts that a program can keep without knowing what they mean.
//!
//! A remark's [`Kind`] says who may make it and which ones are kept. So every reader accepts the same
//! manifests and archives the same remarks, and a new kind needs no new format. Anything that older
//! programs must *obey* still needs one.

use bytes::Bytes;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{decode, encode, enrolment::Role, limits::REMARK_BYTES_MAX, manifest::Fact};

/// Something that devices tell each other in their logs. Once released, its encoding never changes.
pub trait Remark: Serialize + DeserializeOwned {
    /// No two types have the same number.
    const KIND: Kind;

    /// What remarks of this kind are looked up by.
    type Subject: Serialize;

    /// What this one is about.
    fn subject(&self) -> Self::Subject;
}

/// What a reader must know of a remark in order to keep it. Each part belongs to the kind's name, so a
/// remark that claims a lesser role is of another kind, which nothing reads.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Kind {
    /// Tells it from the others.
    pub number: u16,
    /// The least role that may make it.
    pub role: Role,
    /// Which are kept.
    pub keep: Keep,
}

/// Which of an author's remarks on one subject are kept.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Keep {
    /// The one in its latest manifest. Of several there, the one with the greatest bytes.
    Latest,
    /// All, so that a thief can take none back.
    All,
    /// All, and archives keep the author's signature, so that a stolen admin can forge none.
    Signed,
}

/// A remark as it is stored.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RawRemark {
    /// Its kind.
    pub kind: Kind,
    /// Its encoded subject.
    pub subject: Bytes,
    /// All of it, encoded.
    pub body: Bytes,
}

impl Kind {
    /// The kind with these parts.
    pub const fn new(number: u16, role: Role, keep: Keep) -> Self {
        Self { number, role, keep }
    }
}

impl RawRemark {
    /// Encodes a remark.
    pub fn of<T: Remark>(remark: &T) -> Self {
        let (subject, body) = (encode(&remark.subject()).into(), encode(remark).into());
        Self { kind: T::KIND, subject, body }
    }

    /// Parses it, if it is a sound one of that type.
    pub fn open<T: Remark>(&self) -> Option<T> {
        let remark: T = (self.kind == T::KIND).then(|| decode(&self.body).ok())??;
        (encode(&remark.subject()) == self.subject).then_some(remark)
    }

    /// Whether it is within the format's limits.
    pub fn is_valid(&self) -> bool {
        self.subject.len() + self.body.len() <= REMARK_BYTES_MAX
    }
}

impl Fact {
    /// The fact that makes a remark.
    pub fn remark(remark: &impl Remark) -> Self {
        Self::Remark(RawRemark::of(remark))
    }
}
