//! Stand-ins for the storm's writers. They put what an engine would, with tiny blobs, and need no database.

use std::{collections::BTreeMap, time::Duration};

use anyhow::{Context, Result};
use bytes::Bytes;
use cranny_engine::{
    Space,
    tables::{self, Table},
};
use cranny_format::{
    DeviceId, DocId, DocPath, Format, Hash, Name, Signed, StoreId, VersionId,
    checkpoint::Head,
    document::{Attributes, Body, Chunk, Content, Node, Upload, UploadId, Version},
    epoch::{EpochId, Stratum},
    keys::DeviceKeys,
    layout::Layout,
    manifest::{Fact, LogEntry, Manifest},
    news::{Ring, group_of},
    parity::Piece,
    pickup::{Anchor, Share},
};
use cranny_sim::{SimStore, World};
use rand::{RngExt, SeedableRng, distr::Distribution, rngs::StdRng};

use crate::trace::{WRITERS_SKEW, zipf};

/// The storm's desks, and the documents that each starts with.
const DESKS: usize = 100;
const DESK_DOCUMENTS: u32 = 20;

/// The share of saves that make a new document.
const NEW_SHARE: f64 = 0.1;

/// How long a writer relies on the latest ring of the bell, and on its own latest entry.
const RING_LASTS: Duration = Duration::from_secs(5);
const ENTRY_LASTS: Duration = Duration::from_secs(80);

/// The size class of a small file's upload.
const SMALL_SHIFT: u8 = 20;

pub(super) struct Writers {
    pub saves: u64,
    world: World,
    founder: Space,
    stores: BTreeMap<StoreId, SimStore>,
    rng: StdRng,
    writers: Vec<Writer>,
    /// The live version of each path.
    documents: BTreeMap<DocPath, Version>,
    rang: Option<(EpochId, Duration)>,
}

struct Writer {
    keys: DeviceKeys,
    head: Head,
    /// The epoch of its latest entry, the length of that log, and when it was put.
    log: Option<(EpochId, u64, Duration)>,
    /// What that entry reserved for the next save.
    spare: Option<UploadId>,
}

impl Writers {
    /// Takes each device's keys from its pickup.
    pub fn new(world: &World, founder: &Space, anchors: &[Anchor]) -> Result<Self> {
        let stores = BTreeMap::from_iter(world.stores().into_iter().map(|it| (it.spec().id, it)));
        let writer = |Anchor { ticket, unwrap_key, .. }: &Anchor| {
            let share = |(at, home)| Piece::of_share(&stores[home].peek(ticket.share_name(at))?);
            let pieces = Vec::from_iter(ticket.homes.iter().enumerate().filter_map(share));
            let shares = ticket.open_shares(&pieces, unwrap_key);
            let keys = DeviceKeys::new(Share::combine(&shares, ticket.homes.len())?);
            Ok(Writer { keys, head: Head::default(), log: None, spare: None })
        };
        Ok(Self {
            saves: 0,
            world: world.clone(),
            founder: founder.clone(),
            rng: StdRng::from_seed(world.fork_rng().random()),
            writers: anchors.iter().map(writer).collect::<Result<_>>()?,
            stores,
            documents: BTreeMap::new(),
            rang: None,
        })
    }

    /// The writer at `rank`, from 0 for the busiest.
    pub fn id(&self, rank: usize) -> DeviceId {
        self.writers[rank].keys.id()
    }

    /// Saves at random times, in the founder's newest epoch.
    pub async fn save_for(&mut self, time: Duration, rate: f64) -> Result<()> {
        let (ranks, numbers) =
            (zipf(self.writers.len() as u32, WRITERS_SKEW), zipf(DESK_DOCUMENTS, 1.0));
        let (mut due, end) = (self.world.now(), self.world.now() + time);
        while due < end {
            due += Duration::from_secs_f64(-(1.0 - self.rng.random::<f64>()).ln() / rate);
            self.world.sleep(due.saturating_sub(self.world.now())).await;
            let strata = tables::values::<Stratum>(&self.founder.db(), Table::Stratum.key(()));
            let top = strata.last().context("a space has an epoch")??;
            let rank = ranks.sample(&mut self.rng);
            if self.founder.revocation(self.id(rank)).is_none() {
                let name = match self.rng.random_bool(NEW_SHARE) {
                    true => format!("new-{}", self.saves),
                    false => numbers.sample(&mut self.rng).to_string(),
                };
                self.save(rank, DocPath::new(&format!("desk/{}/{name}.doc", rank % DESKS))?, &top);
            }
            self.world.take_log();
        }
        Ok(())
    }

    fn save(&mut self, rank: usize, path: DocPath, top: &Stratum) {
        let (author, epoch, now) = (self.id(rank), top.id, self.world.now());
        let Writer { head, log, spare, .. } = self.writers[rank];
        let [fresh, next] = [(); 2].map(|()| UploadId::random(SMALL_SHIFT, &mut self.rng));
        let (id, next) = (spare.unwrap_or(fresh.owned_by(author)), next.owned_by(author));
        let (upload, content) = self.put_blob(id, top);
        let version = self.next_version(author, path, content);
        let reserve = Fact::Reserve { upload: next, blobs: 1, epoch };
        let manifest = Manifest {
            author,
            sequence: head.sequence + 1,
            previous: head.hash,
            epoch,
            position: log.filter(|it| it.0 == epoch).map_or(0, |it| it.1),
            time: self.world.wall(),
            carried: Vec::new(),
            facts: vec![Fact::Upload(upload), Fact::Version(version), reserve],
            closing: None,
        };
        let mut bells = Vec::new();
        if self.rang.is_none_or(|(rung, at)| rung != epoch || at + RING_LASTS < now) {
            self.rang = Some((epoch, now));
            bells.push(top.key.bell());
        }
        if log.is_none_or(|(.., at)| at + ENTRY_LASTS < now) {
            bells.push(top.key.group_bell(group_of(author)));
        }
        for bell in bells {
            let ring = Ring { nonce: Hash::random(&mut self.rng), writer: author };
            let sealed = bell.seal(&ring, &mut self.rng);
            self.put(&top.homes, bell.name, &sealed);
        }
        let writer = &mut self.writers[rank];
        let signed = Signed::new(&manifest, self.founder.id(), &writer.keys);
        writer.head = Head { sequence: manifest.sequence, hash: signed.hash() };
        (writer.log, writer.spare) = (Some((epoch, manifest.position + 1, now)), Some(next));
        let place = top.key.log(author, manifest.position);
        let sealed = place.seal(&LogEntry { manifest: signed, carried: Vec::new() }, &mut self.rng);
        self.put(&top.homes, place.name, &sealed);
        self.saves += 1;
    }

    fn put_blob(&mut self, id: UploadId, top: &Stratum) -> (Upload, Content) {
        let plain: [u8; 256] = self.rng.random();
        let (hash, size) = (self.founder.content_key().hash(&plain), plain.len() as u32);
        let layout = Layout::new(top, id.blob(0));
        let sealed = &layout.seal(&plain, &[0], &mut self.rng)[&0];
        self.put(&layout.stores[..layout.scheme.kept], layout.name().on_the_wire(), sealed);
        let chunks = vec![Chunk { id: hash, size, upload: id, offset: 0, stored: size }];
        let upload = Upload { id, epochs: vec![top.id], size: size.into(), blobs: vec![hash] };
        (upload, Content { hash, chunks })
    }

    fn next_version(&mut self, author: DeviceId, path: DocPath, content: Content) -> Version {
        let (doc, parents, generation) = match self.documents.get(&path) {
            Some(old) => (old.doc, vec![old.id], old.generation + 1),
            None => (DocId::random(&mut self.rng), Vec::new(), 0),
        };
        let modified_ns =
            self.world.wall() as i64 * 1_000_000_000 + self.rng.random_range(0..1 << 29);
        let body = Body::File(content, Attributes { modified_ns, mode: 0o644, bond: None });
        let node = Some(Node { path: path.clone(), body });
        let id = VersionId::drawn_in(Format::LATEST, author, &mut self.rng);
        let id = id.bound_to(doc, generation, &node, &parents);
        let version = Version { doc, id, parents, generation, node };
        self.documents.insert(path, version.clone());
        version
    }

    fn put(&self, stores: &[StoreId], name: Name, bytes: &Bytes) {
        stores.iter().for_each(|store| self.stores[store].poke(name, Some(bytes.clone())));
    }
}
