//! The commands that a user types for each of a replay's requests.

use std::{fs, sync::Arc, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use cranny_format::{DocPath, VersionId, enrolment::Role, epoch::StoreState, link::Link};
use humantime::format_duration;
use serde_json::{Value, json};
use tokio::sync::oneshot;

use super::{Answer, Daemon, Rig, path_in};
use crate::{
    host::protocol::{Request, Shared, device_name},
    record::{self, Fact},
    trace::{DeviceNo, HOMES, Setup},
};

/// A device's folder, from where its commands run.
pub(super) const FOLDER: &str = "folder";

/// The `--timeout` of a command that its user waits out. The replay has limits of its own.
const PATIENT: &str = "--timeout=1h";

/// The `--timeout` of one that its user would rather run again.
const BRIEF: &str = "--timeout=30s";

impl Rig {
    /// Carries out a request with the real program, and answers as a host would.
    pub(in crate::replay) async fn command(
        self: &Arc<Self>,
        daemon: &Arc<Daemon>,
        request: Request,
    ) -> Result<Value> {
        let device = daemon.device;
        let run = async |args: &[&str]| self.for_script(daemon, args).await?.succeeded();
        match request {
            Request::Create { stores, setup } => return self.found(daemon, &stores, &setup).await,
            Request::Invite { role, mine } => {
                let flags = [(role == Role::Admin, "--admin"), (mine, "--mine")];
                let flags = flags.into_iter().filter(|(on, _)| *on).map(|(_, flag)| flag);
                let args: Vec<_> = ["invite", FOLDER, PATIENT].into_iter().chain(flags).collect();
                return run(&args).await?.field("invite").cloned();
            }
            Request::Join { invite, follow, .. } => {
                let mut args = vec!["join", &invite, FOLDER, PATIENT];
                args.extend(follow.iter().flatten().flat_map(|path| ["--only", path.as_str()]));
                args.extend(follow.as_ref().filter(|all| all.is_empty()).map(|_| "--names-only"));
                run(&args).await?;
            }
            Request::Recover { kit } => {
                fs::write(self.disk(device).0.join("kit"), kit)?;
                run(&["recover", FOLDER, "--kit-file=kit", "--yes", PATIENT]).await?;
            }
            Request::SetStore { url, state } => {
                let staleness = time("staleness", self.trace.setup.stale_s);
                let verb: &[&str] = match state {
                    StoreState::Active => &["add", &staleness],
                    StoreState::Retired => &["remove"],
                    StoreState::Destroyed => &["destroyed", "--yes"],
                };
                run(&[&["store"], verb, &[FOLDER, &url, PATIENT]].concat()).await?;
            }
            Request::Lend { kit, after } => {
                fs::write(self.disk(device).0.join("kit"), kit)?;
                let after = time("after", after.as_secs_f64());
                run(&["lender", "on", FOLDER, "--kit-file=kit", &after, PATIENT]).await?;
            }
            Request::Resign => _ = run(&["lender", "off", FOLDER, PATIENT]).await?,
            Request::TendVault => _ = run(&["sync", PATIENT]).await?,
            // A followed file has to come by itself.
            Request::Get(path) if self.trace.setup.follows(device, &path) => {}
            Request::Get(path) => _ = run(&["get", &place(&path), BRIEF]).await?,
            Request::Revoke(target) => self.revoke(daemon, target).await?,
            Request::Compact => {
                let done = run(&["compact", FOLDER, BRIEF]).await?;
                let count = |key| done.field(key)?.as_u64().context("a count is not a number");
                let (versions, bytes) = (count("versions_dropped")?, count("bytes_freed")?);
                self.record.add(Fact::Compacted { by: device, versions, bytes });
            }
            // Only an admin frees anything.
            Request::Audit if !self.trace.setup.is_admin(device) => {}
            Request::Audit => _ = self.check(daemon, &[]).await?,
            Request::Repair => {
                let began = record::now();
                self.check(daemon, &["--repair"]).await?.succeeded()?;
                self.record.add(Fact::Repaired { by: device, began });
            }
            Request::Share(path) => {
                let (shared, history) =
                    (["share", &place(&path), "--follow", BRIEF], ["history", &place(&path)]);
                let link: Link = text(&run(&shared).await?, "link")?.parse()?;
                let version: VersionId = text(&run(&history).await?, "version")?.parse()?;
                return Ok(json!((Shared { path, doc: None }, record::id(&version.0), link)));
            }
            Request::Unshare(Shared { path, .. }) => {
                let args = ["unshare", &place(&path), "--timeout=500ms"];
                self.for_script(daemon, &args).await?.field("state")?;
            }
            Request::IsUnshared(Shared { path, .. }) => {
                return Ok(json!(run(&["unshare", &place(&path), BRIEF]).await.is_ok()));
            }
            Request::IsRelaying => return Ok(json!(self.is_relaying(device)?)),
            Request::IsRotating => return Ok(json!(self.is_granting(device)?)),
            Request::CatchUp => {}
            request => bail!("the real program has no command for {request:?}"),
        }
        Ok(Value::Null)
    }

    /// Runs a command with `--json`.
    pub(super) async fn for_script(&self, daemon: &Daemon, args: &[&str]) -> Result<Answer> {
        self.beside(daemon, &[&["--json"], args].concat(), |_| {}).await
    }

    /// Makes the space, and gives its recovery kit.
    async fn found(&self, daemon: &Daemon, stores: &[String], setup: &Setup) -> Result<Value> {
        let times = [
            time("staleness", setup.stale_s),
            time("lease", setup.lease().as_secs_f64()),
            time("history", setup.history_s),
        ];
        let mut args = vec!["create", FOLDER, PATIENT];
        args.extend(times.iter().map(String::as_str));
        args.extend(stores.iter().flat_map(|url| ["--store", url]));
        let created = self.for_script(daemon, &args).await?.succeeded()?;
        let status = self.for_script(daemon, &["status"]).await?;
        let listed = status.field("stores")?.as_array().into_iter().flatten();
        let mut homes = listed.filter(|store| store["home"] == true).map(|store| &store["url"]);
        let is_meant = |url: &Value| stores.iter().take(HOMES as usize).any(|it| url == it);
        ensure!(homes.all(is_meant), "the program chose other home stores than the first");
        created.field("recovery_kit").cloned()
    }

    /// Starts `cranny revoke`, and waits until it has taken the request. It runs on to `done`.
    async fn revoke(self: &Arc<Self>, daemon: &Arc<Daemon>, device: DeviceNo) -> Result<()> {
        let (rig, daemon, (taken, is_taken)) = (self.clone(), daemon.clone(), oneshot::channel());
        let command = tokio::spawn(async move {
            let (by, asked, mut taken) = (daemon.device, record::now(), Some(taken));
            let each_line = |line: &Value| {
                if let Some(taken) = taken.take_if(|_| line["state"].is_string()) {
                    rig.record.add_at(asked, Fact::Revoking { by, device });
                    _ = taken.send(());
                }
                rig.told(by, device, line);
            };
            let until =
                if rig.trace.lenders().is_empty() { "--until=done" } else { "--until=moved" };
            let args = ["--json", "revoke", &device_name(device), "--since=now", until, PATIENT];
            rig.beside(&daemon, &args, each_line).await
        });
        if is_taken.await.is_err() {
            command.await??.succeeded()?;
            bail!("`cranny revoke` printed no state");
        }
        Ok(())
    }

    /// Runs `cranny check`, and records the files that it calls damaged.
    async fn check(&self, daemon: &Daemon, flags: &[&str]) -> Result<Answer> {
        let args = [&["check", FOLDER, "--timeout=3m"], flags].concat();
        let answer = self.for_script(daemon, &args).await?;
        for path in answer.field("damaged")?.as_array().into_iter().flatten().filter_map(path_in) {
            self.record.add(Fact::Damaged { device: daemon.device, path });
        }
        Ok(answer)
    }
}

fn place(path: &DocPath) -> String {
    format!("{FOLDER}/{path}")
}

fn time(option: &str, seconds: f64) -> String {
    format!("--{option}={}", format_duration(Duration::from_secs_f64(seconds)))
}

fn text<'a>(answer: &'a Answer, key: &str) -> Result<&'a str> {
    answer.field(key)?.as_str().with_context(|| format!("the command's {key} is not text"))
}
