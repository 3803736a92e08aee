use std::{collections::BTreeMap, time::Duration};

use cranny_format::{
    FormatError,
    keys::{ContentKey, Secret},
};
use futures::{executor::block_on, future::BoxFuture};
use parking_lot::Mutex;
use rand::{Rng, SeedableRng, rngs::StdRng};

use super::*;

const MIB: usize = 1 << 20;

/// Content needs nothing of a runtime but `offload`.
struct Inline;

impl Runtime for Inline {
    fn now(&self) -> Duration {
        Duration::ZERO
    }
    fn wall(&self) -> Duration {
        Duration::ZERO
    }
    fn sleep(&self, _: Duration) -> BoxFuture<'static, ()> {
        unreachable!("content never sleeps")
    }
    fn seed(&self) -> [u8; 32] {
        unreachable!("content draws no randomness")
    }
    fn spawn(&self, _: BoxFuture<'static, ()>) {
        unreachable!("content spawns nothing")
    }
    fn offload(&self, work: Box<dyn FnOnce() + Send>) {
        work();
    }
}

#[derive(Default)]
struct Shelf {
    reserved: Mutex<BTreeMap<UploadId, u32>>,
    blobs: Mutex<BTreeMap<BlobId, Bytes>>,
    gets: Mutex<Vec<BlobId>>,
    budget: Budget,
}

#[async_trait]
impl Blobs for Shelf {
    async fn reserve(&self, wanted: Vec<Reservation>) -> Result<Vec<UploadId>> {
        let mut reserved = self.reserved.lock();
        let ids = wanted.into_iter().map(|Reservation { shift, blobs, .. }| {
            let id = UploadId { nonce: [reserved.len() as u8; 12], shift };
            reserved.insert(id, blobs);
            id
        });
        Ok(ids.collect())
    }

    async fn put(&self, blob: BlobId, plain: Bytes, _: Hash) -> Result<EpochId> {
        assert!(blob.index < self.reserved.lock()[&blob.upload]);
        assert!(self.blobs.lock().insert(blob, plain).is_none());
        Ok(EpochId::default())
    }

    async fn get(&self, blob: BlobId) -> Result<Bytes> {
        self.gets.lock().push(blob);
        self.blobs.lock().get(&blob).cloned().ok_or(Error::Missing)
    }

    fn large_shift(&self) -> u8 {
        22
    }

    fn budget(&self) -> &Budget {
        &self.budget
    }
}

impl Shelf {
    fn store(&self, sources: Vec<Arc<dyn Source>>, reusable: &[Chunk]) -> Stored {
        let item = |source| Item { doc: DocId::default(), source, reusable: reusable.to_vec() };
        block_on(store(&runtime(), &key(), self, sources.into_iter().map(item).collect())).unwrap()
    }

    fn store_one(&self, bytes: &[u8], reusable: &[Chunk]) -> (Content, u64) {
        let mut stored = self.store(vec![Arc::new(bytes.to_vec())], reusable);
        (stored.contents.remove(0).unwrap(), stored.uploads.iter().map(|it| it.size).sum())
    }

    fn load(&self, contents: &[Content], old: Option<(&Content, &[u8])>) -> Vec<Result<Vec<u8>>> {
        let (have, old) = old.unzip();
        let buffer = || Buffer { old: old.unwrap_or_default().to_vec(), ..Buffer::default() };
        let sinks: Vec<_> = contents.iter().map(|_| Arc::new(buffer())).collect();
        let wanted = contents.iter().zip(&sinks).map(|(content, sink)| Wanted {
            content: content.clone(),
            have: have.cloned(),
            sink: sink.clone(),
        });
        let outcomes = block_on(load(&runtime(), &key(), self, wanted.collect()));
        let checked = outcomes.into_iter().zip(sinks).map(|(outcome, sink)| {
            assert_eq!(*sink.finishes.lock(), u32::from(outcome.is_ok()));
            outcome.map(|()| sink.bytes.lock().clone())
        });
        checked.collect()
    }
}

#[derive(Default)]
struct Buffer {
    old: Vec<u8>,
    bytes: Mutex<Vec<u8>>,
    finishes: Mutex<u32>,
}

impl Sink for Buffer {
    fn write_at(&self, offset: u64, part: &[u8]) -> io::Result<()> {
        let mut bytes = self.bytes.lock();
        let end = offset as usize + part.len();
        let size = bytes.len().max(end);
        bytes.resize(size, 0);
        bytes[offset as usize..end].copy_from_slice(part);
        Ok(())
    }

    fn read_old_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.old.read_at(offset, buffer)
    }

    fn resume(&self) -> bool {
        !self.bytes.lock().is_empty()
    }

    fn read_left_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.bytes.lock().read_at(offset, buffer)
    }

    fn finish(&self) -> io::Result<()> {
        *self.finishes.lock() += 1;
        Ok(())
    }
}

/// A file that cannot be read at one offset.
struct Scratched(Vec<u8>, u64);

impl Source for Scratched {
    fn size(&self) -> u64 {
        self.0.size()
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        if (offset..offset + buffer.len() as u64).contains(&self.1) {
            return Err(io::Error::other("bad sector"));
        }
        self.0.read_at(offset, buffer)
    }
}

fn runtime() -> Arc<dyn Runtime> {
    Arc::new(Inline)
}

fn key() -> ContentKey {
    ContentKey(Secret::from_bytes([7; 32]))
}

fn noise(size: usize) -> Vec<u8> {
    let mut bytes = vec![0; size];
    StdRng::seed_from_u64(size as u64).fill_bytes(&mut bytes);
    bytes
}

#[test]
fn files_of_every_shape_come_back_with_each_blob_fetched_once() {
    let sizes = [0, 1, 5000, MIB, 4 * MIB, 4 * MIB + 1, 12 * MIB, 16 * MIB, 21 * MIB + 3];
    let mut files: Vec<_> = sizes.into_iter().map(noise).collect();
    files.extend([vec![0; 17 * MIB], b"all the news ".repeat(400_000), noise(5000)]);
    let shelf = Shelf::default();
    let stored = shelf.store(files.iter().map(|it| Arc::new(it.clone()) as _).collect(), &[]);

    let contents: Vec<_> = stored.contents.into_iter().map(Result::unwrap).collect();
    for (content, file) in contents.iter().zip(&files) {
        assert!(content.is_valid());
        assert_eq!(content.hash, key().hash(file));
    }
    for upload in &stored.uploads {
        assert!(upload.is_valid());
        for (index, hash) in (0..).zip(&upload.blobs) {
            assert_eq!(key().hash(&shelf.blobs.lock()[&upload.id.blob(index)]), *hash);
        }
    }
    assert!(shelf.load(&contents, None).into_iter().map(Result::unwrap).eq(files));
    assert!(shelf.gets.lock().iter().eq(shelf.blobs.lock().keys()));
}

#[test]
fn unchanged_file_reserves_nothing() {
    let (shelf, file) = (Shelf::default(), noise(9 * MIB));
    let (first, _) = shelf.store_one(&file, &[]);
    assert_eq!(shelf.store_one(&file, &first.chunks), (first, 0));
    assert_eq!(shelf.reserved.lock().len(), 1);
}

#[test]
fn insertion_moves_few_bytes_either_way() {
    let (shelf, old) = (Shelf::default(), noise(40 * MIB));
    let new = [&old[..5 * MIB], &noise(1024), &old[5 * MIB..]].concat();
    let (first, _) = shelf.store_one(&old, &[]);
    let (second, sent) = shelf.store_one(&new, &first.chunks);
    assert!(sent <= 2 * MIB as u64, "{sent}");
    assert!(shelf.load(&[second], Some((&first, &old))) == [Ok(new)]);
    assert_eq!(shelf.gets.lock().len(), 1);
}

#[test]
fn altered_local_copy_is_not_trusted() {
    let (shelf, file) = (Shelf::default(), noise(3 * MIB));
    let (content, _) = shelf.store_one(&file, &[]);
    let mut altered = file.clone();
    altered[MIB] ^= 1;
    assert!(shelf.load(std::slice::from_ref(&content), Some((&content, &altered))) == [Ok(file)]);
}

#[test]
fn files_of_nearby_sizes_look_alike() {
    for (one, other) in [(10, 4000), (100_000, 106_000), (32 * MIB + 10, 35 * MIB)] {
        let sent = |size| Shelf::default().store_one(&noise(size), &[]).1;
        assert_eq!(sent(one), sent(other));
    }
}

#[test]
fn documents_are_cut_in_different_places() {
    let cuts = |doc| cut::Cutter::new(&key(), DocId([doc; 12])).push(noise(4 * MIB).into(), true);
    assert_ne!(cuts(1)[0].len(), cuts(2)[0].len());
}

#[test]
fn unreadable_file_fails_alone() {
    for bad in [0, 5 * MIB, 9 * MIB - 1] {
        let shelf = Shelf::default();
        let scratched = Arc::new(Scratched(noise(9 * MIB), bad as u64));
        let stored = shelf.store(vec![scratched, Arc::new(noise(5 * MIB))], &[]);
        assert_eq!(stored.contents[0], Err(DiskError("bad sector".into()).into()));
        let good = stored.contents[1].clone().unwrap();
        assert!(shelf.load(&[good], None) == [Ok(noise(5 * MIB))]);
    }
}

#[test]
fn bad_references_fail_only_their_own_files() {
    let shelf = Shelf::default();
    let (good, _) = shelf.store_one(&noise(3000), &[]);
    let with = |change: fn(&mut Chunk)| {
        let mut content = good.clone();
        change(&mut content.chunks[0]);
        content
    };
    let contents = [
        with(|chunk| chunk.offset += 1),
        with(|chunk| chunk.offset += 100_000),
        with(|chunk| chunk.size += 1),
        with(|chunk| chunk.upload.nonce = [9; 12]),
        good.clone(),
    ];
    let malformed = || Err(FormatError::Malformed.into());
    let expected = [malformed(), malformed(), malformed(), Err(Error::Missing), Ok(noise(3000))];
    assert_eq!(shelf.load(&contents, None), expected);
}

#[test]
fn a_load_that_is_resumed_fetches_only_what_is_missing_or_wrong() {
    let (shelf, bytes) = (Shelf::default(), noise(32 * MIB));
    let (content, _) = shelf.store_one(&bytes, &[]);
    let mut left = bytes[..26 * MIB].to_vec();
    left[6 * MIB] ^= 1;
    let sink = Arc::new(Buffer { bytes: left.into(), ..Buffer::default() });
    let wanted = Wanted { content, have: None, sink: sink.clone() };
    assert_eq!(block_on(load(&runtime(), &key(), &shelf, vec![wanted])), [Ok(())]);
    assert!(*sink.bytes.lock() == bytes);
    let fetched = Vec::from_iter(shelf.gets.lock().iter().map(|blob| blob.index));
    assert!(fetched.contains(&1) && fetched.contains(&7) && !fetched.contains(&3), "{fetched:?}");
}
