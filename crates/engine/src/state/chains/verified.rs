//! The checks of a log entry that need no knowledge of the space.

use cranny_format::{
    Signed, SpaceId,
    keys::Identity,
    manifest::{LogEntry, Manifest},
};
use rand::rngs::StdRng;

/// A log entry whose signature and contents have been checked.
#[derive(Clone)]
pub(crate) struct Verified {
    pub entry: LogEntry,
    pub manifest: Manifest,
}

impl Verified {
    /// Checks all that can be checked without knowing the state of the space.
    pub fn new(entry: LogEntry, space: SpaceId, author: &Identity) -> Option<Self> {
        entry.manifest.verify(space, author).ok()?;
        Self::of_signed(entry, author)
    }

    /// Keeps those of `entries` that [`Self::new`] would, checking their signatures together.
    pub fn all(entries: Vec<(LogEntry, Identity)>, space: SpaceId, rng: &mut StdRng) -> Vec<Self> {
        let signed = entries.iter().map(|(entry, author)| (&entry.manifest, author));
        let none_forged = Signed::verify_all(signed, space, rng);
        let check = |(entry, author)| match none_forged {
            true => Self::of_signed(entry, &author),
            false => Self::new(entry, space, &author),
        };
        entries.into_iter().filter_map(check).collect()
    }

    /// Checks the contents of an entry whose signature is known to be `author`'s.
    fn of_signed(entry: LogEntry, author: &Identity) -> Option<Self> {
        let manifest = entry.manifest.unverified().ok()?;
        let carried = entry.carried.iter().map(Signed::hash);
        let sound = manifest.author == author.id()
            && manifest.is_valid()
            && carried.eq(manifest.carried.iter().copied());
        sound.then_some(Self { entry, manifest })
    }
}

impl PartialEq for Verified {
    fn eq(&self, other: &Self) -> bool {
        self.entry == other.entry
    }
}
