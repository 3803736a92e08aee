//! Saving stored versions again with no disk to hold their bytes meanwhile.

use std::{io, sync::Arc};

use cranny_engine::{Fetch, Sink, Source, Space, VersionRef};
use parking_lot::Mutex;

use crate::{Error, Result};

/// The most that is held at once. A phone ends a tab that takes much more.
const BYTES_MAX: u64 = 512 << 20;

struct Held(Mutex<Vec<u8>>);

/// The bytes of each of these file versions, or `None` where a copy needs none.
#[boxed]
pub async fn sources(
    space: &Space,
    versions: Vec<VersionRef>,
) -> Result<Vec<Result<Option<Arc<dyn Source>>>>> {
    let (mut sources, mut fetches, mut positions) = (Vec::new(), Vec::new(), Vec::new());
    let mut room = BYTES_MAX;
    for version in versions {
        let size = space.revision(version)?.and_then(|it| it.file).map_or(0, |it| it.size);
        sources.push(if space.can_copy(version)? {
            Ok(None)
        } else if size > room {
            Err(Error::Invalid("it is too large; do that on a device that keeps folders".into()))
        } else {
            room -= size;
            let held = Arc::new(Held(vec![0; size as usize].into()));
            fetches.push(Fetch { version, have: None, sink: held.clone() });
            positions.push(sources.len());
            Ok(Some(held as Arc<dyn Source>))
        });
    }
    if !fetches.is_empty() {
        for (position, fetched) in positions.into_iter().zip(space.fetch(fetches).await) {
            if let Err(error) = fetched {
                sources[position] = Err(error.into());
            }
        }
    }
    Ok(sources)
}

impl Sink for Held {
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let mut held = self.0.lock();
        let place = held.get_mut(offset as usize..offset as usize + bytes.len());
        place.ok_or(io::ErrorKind::WriteZero)?.copy_from_slice(bytes);
        Ok(())
    }
}

impl Source for Held {
    fn size(&self) -> u64 {
        self.0.lock().size()
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.0.lock().read_at(offset, buffer)
    }
}
