//! Looks into a device, through the same calls as any program, and records what is there.

use std::{io, sync::Arc};

use anyhow::Result;
use cranny_device::DeviceFile;
use cranny_engine::{Error, Fetch, Sink, Space, VersionRef};
use cranny_format::keys::ContentKey;
use parking_lot::Mutex;

use super::Host;
use crate::{
    record::{self, Audit, Fact, Id, Listing},
    trace::DeviceNo,
};

/// The most content that an audit holds in memory at once.
const AUDIT_BYTES: u64 = 256 << 20;

/// The most files that an audit asks for at once.
const AUDIT_FILES: usize = 20_000;

/// How often an audit tries a version for which stores did not answer.
const AUDIT_ATTEMPTS: usize = 4;

/// Gathers a file in memory.
#[derive(Default)]
pub struct Buffer(Mutex<Vec<u8>>);

/// The names of the notices and pickup shares in a device file.
pub(crate) fn pickup_names(file: &DeviceFile) -> Vec<Id> {
    let tickets = file.slots.values().filter_map(|slot| Some(&slot.anchor()?.ticket));
    let names = tickets.flat_map(|ticket| {
        let shares = (0..ticket.homes.len()).map(|index| ticket.share_name(index));
        shares.chain([ticket.notice().name])
    });
    names.map(|name| record::id(&name.0)).collect()
}

/// Records a digest of the catalogue. It gives false, and records nothing, if news came meanwhile.
pub(super) fn show(host: &Host, device: DeviceNo, space: &Space, last: bool) -> Result<bool> {
    let (began, heads) = (record::now(), space.heads());
    let mut digest = blake3::Hasher::new();
    for entry in space.entries(None) {
        serde_json::to_writer(&mut digest, &entry?)?;
    }
    let unchanged = space.heads() == heads;
    if unchanged {
        let (heads, catalogue) =
            (host.numbered(space, heads), record::id(digest.finalize().as_bytes()));
        host.record.add_at(began, Fact::Showed { device, heads, catalogue, last });
    }
    Ok(unchanged)
}

/// Records every file in the catalogue. It gives false, and records nothing, if news came meanwhile.
pub(super) fn list(host: &Host, device: DeviceNo, space: &Space) -> Result<bool> {
    let (heads, mut entries) = (space.heads(), Vec::new());
    for entry in space.entries(None) {
        let entry = entry?;
        let versions = entry.twins.iter().chain([&entry.version]);
        entries.extend(entry.file.map(|file| Listing {
            versions: versions.map(|version| record::id(&version.id.0)).collect(),
            content: record::id(&file.hash.0),
            path: entry.path.clone(),
        }));
    }
    let unchanged = space.heads() == heads;
    if unchanged {
        host.record.add(Fact::Listed { device, heads: Some(host.numbered(space, heads)), entries });
    }
    Ok(unchanged)
}

/// Fetches from the stores every version that the device keeps, and records what arrived.
pub(super) async fn audit(host: &Host, device: DeviceNo, space: &Space) -> Result<()> {
    let mut audit =
        Audit { device, heads: host.numbered(space, space.heads()), ..Audit::default() };
    let mut wanted = Vec::new();
    for revision in space.revisions() {
        let revision = revision?;
        let order = (revision.author, revision.sequence, revision.path);
        wanted.extend(revision.file.map(|file| (order, revision.version, file.size)));
    }
    // Files that were saved together share blobs, so they are fetched together.
    wanted.sort();
    let mut wanted: Vec<_> = wanted.into_iter().map(|(_, version, size)| (version, size)).collect();
    for _ in 0..AUDIT_ATTEMPTS {
        let (mut rest, mut again) = (&wanted[..], Vec::new());
        while !rest.is_empty() {
            let mut bytes = 0;
            let fits = rest.iter().take(AUDIT_FILES).take_while(|(_, size)| {
                bytes += size;
                bytes <= AUDIT_BYTES
            });
            let (batch, later) = rest.split_at(fits.count().max(1));
            again.extend(fetch(space, batch, &mut audit).await?);
            rest = later;
        }
        wanted = again;
    }
    audit.unreachable = wanted.iter().map(|(version, _)| record::id(&version.id.0)).collect();
    host.record.add(Fact::Audited(Box::new(audit)));
    Ok(())
}

/// Fetches a batch, and gives the versions that are worth another try.
async fn fetch(
    space: &Space,
    batch: &[(VersionRef, u64)],
    audit: &mut Audit,
) -> Result<Vec<(VersionRef, u64)>> {
    let buffer = |_| Arc::new(Buffer::default());
    let buffers: Vec<_> = batch.iter().map(buffer).collect();
    let fetches = batch.iter().zip(&buffers);
    let fetches =
        fetches.map(|(&(version, _), sink)| Fetch { version, have: None, sink: sink.clone() });
    let results = space.fetch(fetches.collect()).await;
    let (key, mut again) = (space.content_key(), Vec::new());
    for ((&(version, size), buffer), result) in batch.iter().zip(buffers).zip(results) {
        let id = record::id(&version.id.0);
        match result {
            Ok(()) => audit.read.push((id, buffer.id(size, &key))),
            Err(error) if error.is_transient() => again.push((version, size)),
            Err(Error::Missing | Error::Invalid(_)) if space.revision(version)?.is_none() => {}
            Err(Error::Missing) => audit.missing.push(id),
            Err(error) => return Err(error.into()),
        }
    }
    Ok(again)
}

impl Buffer {
    /// What the record calls the file, which is `size` bytes long.
    pub fn id(&self, size: u64, key: &ContentKey) -> Id {
        let mut bytes = self.0.lock();
        bytes.resize(size as usize, 0);
        record::id(&key.hash(&bytes).0)
    }
}

impl Sink for Buffer {
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let mut buffer = self.0.lock();
        let place = offset as usize..offset as usize + bytes.len();
        let size = buffer.len().max(place.end);
        buffer.resize(size, 0);
        buffer[place].copy_from_slice(bytes);
        Ok(())
    }
}
