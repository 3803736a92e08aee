//! The raw ceiling: bare parallel requests for as many bytes, with no files, hashing or encryption.

use std::{fs::File, io::Read, os::unix::fs::FileExt, path::PathBuf};

use anyhow::Result;
use rand::Rng;
use rusty_s3::{Bucket, Credentials, S3Action};

use super::{
    data, in_parallel,
    server::{self, SIGNED_FOR},
    tools::{Site, Step, Tool},
};

/// The object size and the number of connections that gave MinIO's best throughput.
const OBJECT_BYTES: usize = 4 << 20;
const CONNECTIONS: usize = 64;

/// The connections spread what they get over this many files, since a file takes one writer.
const FILES: usize = 4;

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
        Self { agent: server::agent(), buffer: vec![0; OBJECT_BYTES] }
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

    fn get(&self, via: &mut Connection, name: &str) -> Result<()> {
        let url = self.bucket.get_object(Some(&self.key), name).sign(SIGNED_FOR);
        let mut body = via.agent.get(url.as_str()).call()?.into_body().into_reader();
        body.read_exact(&mut via.buffer)?;
        // Reading to the end frees the connection for the next request.
        body.read_to_end(&mut Vec::new())?;
        Ok(())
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
                let create = |at: usize| File::create(self.copy.with_extension(at.to_string()));
                let files = (0..FILES).map(create).collect::<Result<Vec<_>, _>>()?;
                self.each(|via, at| {
                    self.get(via, &format!("a{at}"))?;
                    let offset = (at / FILES * OBJECT_BYTES) as u64;
                    Ok(files[at % FILES].write_all_at(&via.buffer, offset)?)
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
