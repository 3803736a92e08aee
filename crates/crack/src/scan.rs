//! Searches disks and stores for what should never be on them in the clear.

use std::{
    collections::BTreeSet,
    fs, io,
    path::{Path, PathBuf},
};

use aho_corasick::AhoCorasick;
use data_encoding::{BASE64_NOPAD, HEXLOWER, HEXUPPER};

use crate::{Kind, Loot};

/// Shorter needles would turn up in ciphertext by chance.
const NEEDLE_BYTES_MIN: usize = 8;
/// A longer needle is cut to this, which identifies it just as well.
const NEEDLE_BYTES_MAX: usize = 48;

/// Byte strings to look for: as they are, in hex and in base64.
#[derive(Clone, Default)]
pub struct Needles {
    labels: Vec<String>,
    patterns: Vec<Vec<u8>>,
}

/// A needle that was found.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Finding {
    /// The file that holds it, in its name or its bytes.
    pub path: PathBuf,
    /// The needle's label.
    pub label: String,
}

impl Needles {
    /// Adds a needle. One of under 8 bytes is left out.
    pub fn add(&mut self, label: &str, bytes: &[u8]) -> &mut Self {
        if bytes.len() >= NEEDLE_BYTES_MIN {
            let bytes = &bytes[..bytes.len().min(NEEDLE_BYTES_MAX)];
            // The last base64 character of a partial group depends on the bytes that follow.
            let base64 = BASE64_NOPAD.encode(&bytes[..bytes.len() / 3 * 3]);
            let texts = [HEXLOWER.encode(bytes), HEXUPPER.encode(bytes), base64];
            self.patterns.push(bytes.to_vec());
            self.patterns.extend(texts.map(String::into_bytes));
            self.labels.resize(self.patterns.len(), label.to_owned());
        }
        self
    }

    /// Adds every secret that the loot holds beyond the anchor.
    pub fn keys(&mut self, loot: &Loot) -> &mut Self {
        let device = loot.device_keys().map(|keys| keys.database_key());
        let secrets = [
            ("pickup secret", loot.root.as_ref()),
            ("database key", device.as_ref()),
            ("warden secret", loot.warden.as_ref()),
            ("member key", loot.member_key.as_ref().map(|key| &key.0)),
            ("content key", loot.content_key.as_ref()),
        ];
        let epochs = loot.epoch_keys().map(|key| ("epoch key", Some(&key.0)));
        for (label, secret) in secrets.into_iter().chain(epochs) {
            if let Some(secret) = secret {
                self.add(label, secret.expose());
            }
        }
        self
    }

    /// Adds every store name that the loot yields, apart from those of pickups and invites.
    pub fn names(&mut self, loot: &Loot) -> &mut Self {
        for target in loot.control_targets().into_iter().chain(loot.blob_targets(loot.all_blobs()))
        {
            if !matches!(target.kind(), Kind::Share | Kind::Notice | Kind::Entry) {
                self.add(&format!("{:?} name", target.kind()), &target.name().0);
            }
        }
        self
    }

    /// Adds the file name of every document that the loot knows.
    pub fn titles(&mut self, loot: &Loot) -> &mut Self {
        for path in &loot.titles {
            self.add(&format!("title {path}"), path.file_name().as_bytes());
        }
        self
    }

    /// Whether there is nothing to look for, so that a scan would prove nothing.
    pub fn is_empty(&self) -> bool {
        self.patterns.is_empty()
    }

    /// The labels of the needles in `bytes`.
    pub fn scan(&self, bytes: &[u8]) -> BTreeSet<String> {
        self.matches(&self.searcher(), bytes)
    }

    /// The needles in the names and bytes of the files below `dir`.
    pub fn scan_dir(&self, dir: &Path) -> io::Result<Vec<Finding>> {
        let searcher = self.searcher();
        let mut findings = Vec::new();
        let mut pending = vec![dir.to_owned()];
        while let Some(dir) = pending.pop() {
            for entry in fs::read_dir(dir)? {
                let entry = entry?;
                let mut labels = self.matches(&searcher, entry.file_name().as_encoded_bytes());
                if entry.file_type()?.is_dir() {
                    pending.push(entry.path());
                } else if entry.file_type()?.is_file() {
                    match fs::read(entry.path()) {
                        Ok(bytes) => labels.extend(self.matches(&searcher, &bytes)),
                        // Its owner may be running.
                        Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                        Err(error) => return Err(error),
                    }
                }
                findings
                    .extend(labels.into_iter().map(|label| Finding { path: entry.path(), label }));
            }
        }
        findings.sort();
        Ok(findings)
    }

    fn searcher(&self) -> AhoCorasick {
        AhoCorasick::new(&self.patterns).expect("needles are short, and far fewer than 2^31")
    }

    fn matches(&self, searcher: &AhoCorasick, bytes: &[u8]) -> BTreeSet<String> {
        let matches = searcher.find_overlapping_iter(bytes);
        matches.map(|found| self.labels[found.pattern().as_usize()].clone()).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn finds_needles_in_bytes_hex_base64_and_file_names() {
        let dir = tempfile::tempdir().unwrap();
        let deep = dir.path().join("a/b");
        fs::create_dir_all(&deep).unwrap();
        fs::write(deep.join("raw"), b"...the source's name...").unwrap();
        fs::write(deep.join("hex"), format!("x{}x", HEXLOWER.encode(&[0xab; 32]))).unwrap();
        fs::write(deep.join("base64"), data_encoding::BASE64.encode(&[0xab; 32])).unwrap();
        fs::write(deep.join("the source's name.txt"), b"").unwrap();
        fs::write(deep.join("clean"), b"the source's nam").unwrap();

        let mut needles = Needles::default();
        needles.add("title", b"the source's name").add("key", &[0xab; 32]).add("short", b"the");
        let findings = needles.scan_dir(dir.path()).unwrap();
        let found: Vec<_> = findings
            .iter()
            .map(|found| (found.path.file_name().unwrap().to_str().unwrap(), &found.label[..]))
            .collect();
        let title = "the source's name.txt";
        assert_eq!(found, [("base64", "key"), ("hex", "key"), ("raw", "title"), (title, "title")]);
    }
}
