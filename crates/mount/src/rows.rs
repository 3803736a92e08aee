//! What the mount keeps in its space's database. It owns the keys that start with `0x90`.

use std::{collections::BTreeSet, ffi::OsString, time::Duration};

use cranny_engine::{Batch, Space, tables};
use cranny_format::{DocPath, encode, keys::Secret};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{error::Result, tree::Lane};

#[derive(Clone, Copy)]
pub enum Row {
    Settings,
    /// The changes that a manifest holds, until the spool has let go of them.
    Receipts(Lane),
    /// How far each log went when the space was first mounted.
    Outset,
    /// The spool's [birth](crate::spool::Spool::birth), as far as its drafts are known to be meant.
    Birth,
}

/// It is written at the first mount, and stays.
#[derive(Clone, Serialize, Deserialize)]
pub struct Settings {
    pub cache_key: Secret,
    pub spool_key: Secret,
    /// Where the space is shown whenever it runs.
    pub dir: Option<OsString>,
    pub cache_bytes: u64,
    pub offline_for: Duration,
    /// `None` is the whole space.
    pub pins: BTreeSet<Option<DocPath>>,
}

impl Row {
    fn key(self) -> Vec<u8> {
        match self {
            Self::Settings => vec![0x90, 0],
            Self::Receipts(lane) => vec![0x90, 1, lane as u8],
            Self::Outset => vec![0x90, 2],
            Self::Birth => vec![0x90, 3],
        }
    }

    pub fn get<T: DeserializeOwned>(self, space: &Space) -> Result<Option<T>> {
        Ok(tables::get(&*space.db(), &tables::Key(self.key()))?)
    }

    pub fn with(self, value: &impl Serialize) -> Batch {
        Batch::from([(self.key(), Some(encode(value)))])
    }

    pub fn set(self, space: &Space, value: &impl Serialize) -> Result<()> {
        Ok(space.db().write(self.with(value), true)?)
    }

    pub fn remove(self, space: &Space) -> Result<()> {
        Ok(space.db().write(Batch::from([(self.key(), None)]), true)?)
    }
}
