//! The raw ceiling: bare parallel requests for as many bytes, with no files, hashing or encryption.

use std::{
    fs::File,
    io::Read,
    os::unix::fs::{FileExt, OpenOptionsExt},
    path::PathBuf,
};

use anyhow::Result;
use rand::Rng;
use rustix::fs::{FallocateFlags, OFlags, fallocate};
use rusty_s3::{Bucket, Credentials, S3Action};

use super::{
    data, in_parallel,
    server::{self, SIGNED_FOR},
    tools::{Site, Step, Tool},
};

/// The object size and the number of connections that gave MinIO's best throughput.
const OBJECT_BYTES: usize = 4 << 20;
const CONNECTIONS: usize = 64;

/// What is fetched goes past the page cache, which is the fastest way to a disk. That takes buffers
/// aligned to this.
const BLOCK_BYTES: usize = 4 << 10;

/// Puts, gets and deletes numbered objects.
pub struct Raw {
    bucket: Bucket,
    key: Credentials,
    source: PathBuf,
    copy: PathBuf,
    object: Vec<u8>,
    objects: usize,
}

struct Connection {
    agent: ureq::Agent,
    buffer: Vec<u8>,
}

impl Default for Connection {
    fn default() -> Self {
        Self { agent: server::agent(), buffer: vec![0; OBJECT_BYTES + BLOCK_BYTES] }
    }
}

impl Raw {
    pub fn new(site: &Site) -> Result<Self> {
        let (bucket, key) = server::bucket(&site.endpoint)?;
        let mut object = vec![0; OBJECT_BYTES];
        rand::rng().fill_bytes(&mut object);
        Ok(Self { bucket, key, source: site.source(), copy: site.copy(), object, objects: 0 })
    }

    fn each(&self, work: impl Fn(&mut Connection, usize) -> Result<()> + Sync) -> Result<()> {
        in_parallel(CONNECTIONS, self.objects, work)
    }

    fn put(&self, agent: &ureq::Agent, name: &str, bytes: &[u8]) -> Result<()> {
        let url = self.bucket.put_object(Some(&self.key), name).sign(SIGNED_FOR);
        agent.put(url.as_str()).send(bytes)?;
        Ok(())
    }

    fn get<'a>(&self, via: &'a mut Connection, name: &str) -> Result<&'a [u8]> {
        let url = self.bucket.get_object(Some(&self.key), name).sign(SIGNED_FOR);
        let mut body = via.agent.get(url.as_str()).call()?.into_body().into_reader();
        let skip = via.buffer.as_ptr().addr().wrapping_neg() % BLOCK_BYTES;
        let object = &mut via.buffer[skip..skip + OBJECT_BYTES];
        body.read_exact(object)?;
        // Reading to the end frees the connection for the next request.
        body.read_to_end(&mut Vec::new())?;
        Ok(object)
    }
}

impl Tool for Raw {
    fn size_up(&mut self) -> Result<()> {
        let bytes: u64 = data::list(&self.source)?.iter().map(|(_, size)| size).sum();
        self.objects = (bytes as usize).div_ceil(OBJECT_BYTES);
        Ok(())
    }

    fn perform(&mut self, step: Step) -> Result<Option<u64>> {
        match step {
            Step::Up => self.each(|via, at| self.put(&via.agent, &format!("a{at}"), &self.object)),
            Step::Down => {
                let direct = OFlags::DIRECT.bits() as i32;
                let mut options = File::options();
                let file =
                    options.write(true).create(true).custom_flags(direct).open(&self.copy)?;
                fallocate(&file, FallocateFlags::empty(), 0, (self.objects * OBJECT_BYTES) as u64)?;
                self.each(|via, at| {
                    let object = self.get(via, &format!("a{at}"))?;
                    Ok(file.write_all_at(object, (at * OBJECT_BYTES) as u64)?)
                })
            }
            // The least that a move needs: a put from local bytes, then a delete.
            Step::Rekey => self.each(|via, at| {
                self.put(&via.agent, &format!("b{at}"), &self.object)?;
                let old = format!("a{at}");
                let url = self.bucket.delete_object(Some(&self.key), &old).sign(SIGNED_FOR);
                via.agent.delete(url.as_str()).call()?;
                Ok(())
            }),
            _ => return Ok(None),
        }?;
        Ok(Some(0))
    }

    fn keeps_files(&self) -> bool {
        false
    }
}
