//! What sharers and holders do with links.

use std::io;

use cranny_engine::{Error, Result, Sink, open_link};
use cranny_format::link::Link;
use parking_lot::Mutex;

use super::{Cluster, Node};
use crate::promises;

impl Node {
    /// Makes a link to what the device shows at `path`. Like `cranny share`, it refuses a conflict copy.
    pub async fn share(&self, path: &str) -> Result<Link> {
        let entry = self.entry(path).filter(|entry| entry.conflict_of.is_none());
        let shared = entry.ok_or(Error::Missing)?.version;
        let link = self.call(async |space| space.share(shared.doc).await).await?;
        let (id, mut history) = (link.signer.id(), self.history());
        history.links.insert(id, (shared, link.clone()));
        history.link_names.extend(link.key.places().map(|place| (place.name, id)));
        Ok(link)
    }

    /// Asks for the end of every link to what the device shows at `path`.
    pub async fn unshare(&self, path: &str) -> Result<()> {
        let doc = self.entry(path).ok_or(Error::Missing)?.version.doc;
        self.call(async |space| space.unshare(doc)).await
    }
}

impl Cluster {
    /// Opens a link from a machine outside the space, and checks its bytes.
    pub async fn open_link(&self, link: &Link) -> Result<Vec<u8>> {
        let (env, file) = (self.world().add_machine().boot().env(), File::default());
        let opened = open_link(env.runtime, &*env.connector, link, &file).await;
        let answer = opened.map(|size| file.0.lock()[..size as usize].to_vec());
        promises::links::check_opened(self, link, &answer);
        answer
    }
}

/// Takes bytes in order, and starts over when they do.
#[derive(Default)]
struct File(Mutex<Vec<u8>>);

impl Sink for File {
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.0.lock().splice(offset as usize.., bytes.iter().copied());
        Ok(())
    }
}
