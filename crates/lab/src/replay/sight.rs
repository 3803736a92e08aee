//! Looks at the devices' folders from outside, and records the bytes that appear there.

use std::{
    collections::BTreeMap, fs::Metadata, mem, os::unix::fs::MetadataExt, sync::Arc, time::Duration,
};

use anyhow::Result;
use cranny_format::DocPath;
use tokio::{task::spawn_blocking, time::sleep};

use super::{play::Player, user::User};
use crate::{
    record::{Fact, Id},
    trace::DeviceNo,
};

/// How often the real program's folders are looked at. A file is dated this much late at most.
const LOOK_EVERY: Duration = Duration::from_millis(400);

/// What one look at a folder found.
#[derive(Default)]
pub(super) struct Sight(BTreeMap<DocPath, (Stamp, Id)>);

/// What changes whenever a file's bytes do: its inode, size and time of change.
type Stamp = (u64, u64, i64, i64);

impl Player {
    /// Keeps looking at a device's folder until the replay ends.
    pub(super) fn watch(self: &Arc<Self>, device: DeviceNo) {
        let player = self.clone();
        self.onlookers.lock().spawn(async move {
            while player.rig.notes.borrow().ended.is_none() {
                player.look(device).await?;
                sleep(LOOK_EVERY).await;
            }
            Ok(())
        });
    }

    /// Records each file that is new since the last look.
    pub(super) async fn look(&self, device: DeviceNo) -> Result<()> {
        let (user, mut sight) = (self.user(device), self.rig.sights[&device].lock().await);
        let before = mem::take(&mut *sight);
        let (now, before) = spawn_blocking(move || (before.again(&user), before)).await?;
        *sight = now?;
        for (path, content) in sight.files() {
            if before.content(path) != Some(content) {
                self.rig.record.add(Fact::Placed { device, path: path.clone(), content });
            }
        }
        Ok(())
    }
}

impl Sight {
    pub fn files(&self) -> impl Iterator<Item = (&DocPath, Id)> {
        self.0.iter().map(|(path, (_, content))| (path, *content))
    }

    pub fn content(&self, path: &DocPath) -> Option<Id> {
        self.0.get(path).map(|(_, content)| *content)
    }

    /// Looks again, and reads only the files that may have changed.
    fn again(&self, user: &User) -> Result<Self> {
        let mut files = BTreeMap::new();
        for (path, metadata) in user.list()? {
            let stamp = stamp(&metadata);
            let content = match self.0.get(&path) {
                Some((was, content)) if *was == stamp => Some(*content),
                _ => user.read(&path)?,
            };
            files.extend(content.map(|content| (path, (stamp, content))));
        }
        Ok(Self(files))
    }
}

fn stamp(metadata: &Metadata) -> Stamp {
    (metadata.ino(), metadata.size(), metadata.ctime(), metadata.ctime_nsec())
}
