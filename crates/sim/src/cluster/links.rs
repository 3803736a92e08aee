//! What sharers and holders do with links.

use std::{io, time::Duration};

use cranny_engine::{Error, LinkTerms, Result, Sink, VersionRef, open_link};
use cranny_format::{
    DocPath,
    link::{Link, LinkId},
};
use parking_lot::Mutex;

use super::{Cluster, Node};
use crate::promises;

/// One request to share. If it fails, it may still take effect at any later time.
#[derive(Clone, Debug)]
pub(crate) struct Sharing {
    pub version: VersionRef,
    /// The path that the link is to follow.
    pub followed: Option<DocPath>,
    pub began_at: Duration,
    /// The link that it gave, and when.
    pub answer: Option<(LinkId, Duration)>,
}

impl Node {
    /// Shares the version that the device shows at `path`. Like `cranny share`, it refuses a conflict copy.
    pub async fn share(&self, path: &str) -> Result<Link> {
        self.share_on(path, LinkTerms { follows: false, is_redundant: true }).await
    }

    /// Makes a link to whatever is saved at `path`.
    pub async fn share_following(&self, path: &str) -> Result<Link> {
        self.share_on(path, LinkTerms { follows: true, is_redundant: true }).await
    }

    async fn share_on(&self, path: &str, terms: LinkTerms) -> Result<Link> {
        let entry = self.entry(path).filter(|entry| entry.conflict_of.is_none());
        let entry = entry.ok_or(Error::Missing)?;
        let (version, followed) = (entry.version, terms.follows.then_some(entry.path));
        let sharing = Sharing { version, followed, began_at: self.world().now(), answer: None };
        let index = self.history().sharings.len();
        self.history().sharings.push(sharing.clone());
        let link = self.call(async |space| space.share(version, terms).await).await?;
        let (id, mut history) = (link.signer.id(), self.history());
        history.sharings[index].answer = Some((id, self.world().now()));
        history.links.insert(id, (sharing, link.clone()));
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
