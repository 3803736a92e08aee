//! What each device says that it keeps on its disk, so that its loss can be assessed.
//!
//! The statements only accumulate, so a thief cannot take one back. Each travels with the device's
//! next manifest, and costs no request of its own.

use cranny_format::{DeviceId, DocPath, encode, manifest::Fact};

use crate::{
    Batch, Result, Space,
    state::Update,
    tables::{self, Key, Table},
};

/// The most paths stated in one manifest, which keeps an ordinary save small.
pub(crate) const STATED_PATHS_MAX: usize = 1000;

impl Space {
    /// Notes that this device keeps copies of these files or folders. `None` is the whole space.
    pub fn note_holding(&self, paths: impl IntoIterator<Item = Option<DocPath>>) -> Result<()> {
        let mut batch = Batch::new();
        for path in paths {
            let above = std::iter::successors(path.clone(), DocPath::parent).map(Some);
            let mut known = false;
            for path in above.chain([None]) {
                known |= self.db.get(&stated(self.me, &path).0)?.is_some()
                    || self.db.get(&unstated(&path).0)?.is_some();
            }
            if !known {
                batch.insert(unstated(&path).0, Some(encode(&path)));
            }
        }
        if batch.is_empty() { Ok(()) } else { Ok(self.db.write(batch, false)?) }
    }

    /// Every file or folder that a device has said it keeps or once kept. `None` is the whole space.
    pub fn held_by(&self, device: DeviceId) -> Result<Vec<Option<DocPath>>> {
        tables::values(&self.db, Table::Holding.key(device)).collect()
    }

    /// States what this device has noted, with no wait for its next manifest.
    pub async fn publish_holdings(&self) -> Result<()> {
        if self.has_unstated_holdings()? { self.publish_view().await } else { Ok(()) }
    }

    /// Whether this device has noted something that it has not stated yet.
    pub(crate) fn has_unstated_holdings(&self) -> Result<bool> {
        tables::any(&*self.db, &Table::UnstatedHolding.key(()))
    }

    /// Takes the statement for the manifest that `update` writes, if there is one to make.
    pub(crate) fn state_holdings(&self, update: &mut Update) -> Result<Option<Fact>> {
        let noted = tables::values(&self.db, Table::UnstatedHolding.key(()));
        let paths: Vec<_> = noted.take(STATED_PATHS_MAX).collect::<Result<_>>()?;
        paths.iter().for_each(|path| update.tx.remove(unstated(path)));
        Ok((!paths.is_empty()).then_some(Fact::Holds(paths)))
    }
}

/// Records one device's statement.
pub(crate) fn apply(update: &mut Update, device: DeviceId, paths: &[Option<DocPath>]) {
    paths.iter().for_each(|path| update.tx.put(stated(device, path), path));
}

fn stated(device: DeviceId, path: &Option<DocPath>) -> Key {
    Table::Holding.key((device, path.as_ref().map_or("", DocPath::as_str)))
}

fn unstated(path: &Option<DocPath>) -> Key {
    Table::UnstatedHolding.key(path.as_ref().map_or("", DocPath::as_str))
}
