//! rclone with a crypt remote, with the flags that made it fastest.

use std::process::Command;

use anyhow::Result;

use super::{Site, Step, Tool, finish};
use crate::bench::server::{BUCKET, REGION, ROOT_KEY, ROOT_SECRET};

const ALWAYS: &str = "--s3-no-check-bucket --s3-no-head --retries=1";
const FOR_SMALL_FILES: &str = "--transfers=256 --checkers=256 --fast-list";
const FOR_LARGE_FILES: &str = "--s3-upload-concurrency=16 --s3-chunk-size=16M \
    --multi-thread-streams=16 --multi-thread-chunk-size=32M";

/// Two crypt remotes with different keys. The files start in the old one.
pub struct Rclone {
    site: Site,
    current: &'static str,
}

impl Rclone {
    pub fn new(site: &Site) -> Result<Self> {
        let mut config = format!(
            "[s3]\ntype = s3\nprovider = Minio\nenv_auth = false\nregion = {REGION}\n\
             endpoint = {}\naccess_key_id = {ROOT_KEY}\nsecret_access_key = {ROOT_SECRET}\n",
            site.endpoint
        );
        for remote in ["old", "new"] {
            let password = finish(site.command("rclone").args(["obscure", remote]))?.output;
            config += &format!(
                "[{remote}]\ntype = crypt\nremote = s3:{BUCKET}/{remote}\npassword = {password}"
            );
        }
        std::fs::write(site.root.join("rclone.conf"), config)?;
        Ok(Self { site: site.clone(), current: "old:" })
    }

    fn command(&self, verb: &str) -> Command {
        let tuning = if self.site.case.is_small() { FOR_SMALL_FILES } else { FOR_LARGE_FILES };
        let mut command = self.site.command("rclone");
        command.env("RCLONE_CONFIG", self.site.root.join("rclone.conf")).arg(verb);
        command.args(ALWAYS.split_whitespace().chain(tuning.split_whitespace()));
        command
    }

    fn upload(&self) -> Command {
        let mut command = self.command("sync");
        command.arg(self.site.source()).arg(self.current);
        command
    }
}

impl Tool for Rclone {
    fn perform(&mut self, step: Step) -> Result<Option<u64>> {
        let (remote, site) = (self.current, &self.site);
        let finished = match step {
            Step::Up | Step::Insert => finish(&mut self.upload()),
            Step::Unchanged => finish(self.upload().args(["--update", "--use-server-modtime"])),
            Step::Rename => {
                finish(self.upload().args(["--track-renames", "--track-renames-strategy=modtime"]))
            }
            Step::Down => finish(self.command("copy").arg(remote).arg(site.copy())),
            Step::Audit => finish(self.command("copy").arg(remote).arg(site.audit())),
            Step::One(path) => {
                let from = format!("{remote}{}", path.display());
                finish(self.command("copyto").arg(from).arg(site.single().join(path)))
            }
            Step::Rekey => {
                self.current = "new:";
                finish(self.command("copy").args(["old:", "new:"]))
            }
            Step::RekeyNothing => return Ok(None),
        };
        Ok(Some(finished?.peak_bytes))
    }
}
