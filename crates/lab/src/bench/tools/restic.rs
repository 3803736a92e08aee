//! restic, with the flags that made it fastest.

use std::{path::Path, process::Command};

use anyhow::Result;

use super::{Site, Step, Tool, finish};
use crate::bench::{
    data::Case,
    server::{BUCKET, REGION, ROOT_KEY, ROOT_SECRET},
};

/// Two repositories with different keys. The files start in the old one.
pub struct Restic {
    site: Site,
    current: &'static str,
}

impl Restic {
    pub fn new(site: &Site) -> Result<Self> {
        let restic = Self { site: site.clone(), current: "old" };
        finish(restic.command("old", "writer").arg("init"))?;
        let from = ["--from-repo", &restic.url("old")];
        finish(restic.command("new", "writer").args(["init", "--copy-chunker-params"]).args(from))?;
        Ok(restic)
    }

    fn url(&self, repository: &str) -> String {
        format!("s3:{}/{BUCKET}/{repository}", self.site.endpoint)
    }

    /// A command on a repository, with one device's cache.
    fn command(&self, repository: &str, device: &str) -> Command {
        let compression = if self.site.case == Case::Text { "auto" } else { "off" };
        let mut command = self.site.command("restic");
        command
            .envs([("AWS_ACCESS_KEY_ID", ROOT_KEY), ("AWS_SECRET_ACCESS_KEY", ROOT_SECRET)])
            .envs([("RESTIC_PASSWORD", "bench"), ("RESTIC_FROM_PASSWORD", "bench")])
            .env("AWS_DEFAULT_REGION", REGION)
            .env("RESTIC_CACHE_DIR", self.site.root.join(format!("cache-{device}")))
            .args(["--quiet", "--repo", &self.url(repository), "--compression", compression])
            .args(["-o", "s3.connections=32"])
            .current_dir(self.site.source());
        command
    }

    fn restore(&self, device: &str, target: &Path) -> Command {
        let mut command = self.command(self.current, device);
        command.args(["restore", "latest", "--target"]).arg(target);
        command
    }
}

impl Tool for Restic {
    fn perform(&mut self, step: Step) -> Result<Option<u64>> {
        let finished = match step {
            Step::Up | Step::Unchanged | Step::Insert | Step::Rename => {
                finish(self.command(self.current, "writer").args([
                    "backup",
                    "--read-concurrency=16",
                    ".",
                ]))
            }
            Step::Down => finish(&mut self.restore("reader", &self.site.copy())),
            Step::Audit => finish(&mut self.restore("auditor", &self.site.audit())),
            Step::One(path) => {
                let mut restore = self.restore("visitor", &self.site.single());
                finish(restore.arg("--include").arg(Path::new("/").join(path)))
            }
            Step::Rekey => {
                self.current = "new";
                finish(self.command("new", "writer").args([
                    "copy",
                    "--from-repo",
                    &self.url("old"),
                ]))
            }
            Step::RekeyNothing => return Ok(None),
        };
        Ok(Some(finished?.peak_bytes))
    }
}
