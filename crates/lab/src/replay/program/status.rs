//! A user who keeps asking `cranny status`, and records what it says.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use anyhow::Result;
use cranny_device::DeviceFile;
use futures::future::join_all;
use serde_json::{Value, json};
use tokio::time::{sleep, timeout};

use super::{Daemon, Rig, commands::FOLDER, path_in};
use crate::{
    check::SEEN_WITHIN,
    holds::disown,
    host::{
        pickup_names,
        protocol::{Note, device_number},
    },
    record::{self, Fact, Fault, Stage, Status},
    trace::DeviceNo,
};

/// How often a user asks who has changed nothing.
const ASK_EVERY: Duration = Duration::from_secs(4);

/// A user asks at some moment within this long of a change, when it is least likely to be saved.
const ASK_WITHIN: Duration = Duration::from_millis(1500);

/// One time in this many the user reads the text, which must be as true as the JSON.
const TEXT_EVERY: u32 = 3;

const LIMIT: &str = "--timeout=20s";

impl Rig {
    /// Asks again and again, for as long as this `cranny run` lasts.
    pub(super) async fn keep_asking(self: Arc<Self>, daemon: Arc<Daemon>) {
        for turn in (0..).take_while(|_| !*daemon.has_ended.borrow()) {
            _ = timeout(ASK_EVERY, daemon.edited.notified()).await;
            sleep(ASK_WITHIN.mul_f64(rand::random())).await;
            self.note_pickup(daemon.device);
            if self.has(Fault::Paused(daemon.device)) {
                continue;
            }
            // A command that fails has told its user nothing.
            match turn % TEXT_EVERY {
                0 => _ = self.read_status(&daemon).await,
                _ => _ = self.ask_status(&daemon).await,
            }
            _ = self.ask_devices(&daemon).await;
        }
    }

    /// Why these devices have not settled, if they run the real program and have not.
    pub(in crate::replay) async fn programs_obstacle(
        &self,
        devices: &[DeviceNo],
    ) -> Option<String> {
        let daemons: Vec<_> = devices.iter().filter_map(|device| self.daemon(*device)).collect();
        if daemons.is_empty() {
            return None;
        }
        // The program does not tell what it has read of the files that it does not follow.
        let is_partial = devices.iter().any(|device| self.trace.setup.followed(*device).is_some());
        let is_recent = |daemon: &Arc<Daemon>| {
            daemon.saved_at.lock().elapsed().as_micros() <= SEEN_WITHIN as u128
        };
        let has_stopped = self.notes.borrow().has_stopped;
        if has_stopped && is_partial && self.daemons.lock().values().any(is_recent) {
            return Some("the last save has not had its 30 s".into());
        }
        if let Some(difference) = self.folders_differ(devices).await {
            return Some(difference);
        }
        let ask = async |daemon: &Arc<Daemon>| match self.ask_status(daemon).await {
            Ok(line) if line["compacting"] == true => {
                Some(format!("device {}'s compaction is unfinished", daemon.device))
            }
            Ok(line) if line["state"] == "in-sync" => None,
            Ok(line) => {
                let said =
                    ["state", "trouble", "warnings", "skipped"].map(|key| line[key].to_string());
                Some(format!("device {} says {}", daemon.device, said.join(" ")))
            }
            Err(error) => Some(format!("device {}: {error:#}", daemon.device)),
        };
        join_all(daemons.iter().map(ask)).await.into_iter().flatten().next()
    }

    /// Records that a device has said how far a revocation has come.
    pub(super) fn told(&self, by: DeviceNo, device: DeviceNo, line: &Value) {
        let stage = match line["state"].as_str() {
            Some("cut-off") => Stage::CutOff,
            Some("done" | "moved" | "revoked") => Stage::Done,
            _ => return,
        };
        if self.notes.borrow().stages.get(&device) < Some(&stage) {
            self.record.add(Fact::Told { by, device, stage });
            self.notes.send_if_modified(|notes| notes.add(Note::Told { device, stage }));
        }
        let is_moved = line["state"] == "moved" || line["moved"] == true;
        if is_moved && self.notes.send_if_modified(|notes| notes.add(Note::Moved { device })) {
            self.record.add(Fact::Moved { by, device });
        }
    }

    /// Names a file that one folder has, and that another should have the same and has not.
    async fn folders_differ(&self, devices: &[DeviceNo]) -> Option<String> {
        let mut all = BTreeMap::new();
        for device in devices {
            let sight = self.sights[device].lock().await;
            all.extend(sight.files().map(|(path, content)| (path.clone(), content)));
        }
        for &device in devices {
            let sight = self.sights[&device].lock().await;
            let differs = |(path, content): &(&_, &_)| match sight.content(path) {
                Some(held) => held != **content,
                None => self.trace.setup.follows(device, path),
            };
            if let Some((path, _)) = all.iter().find(differs) {
                return Some(format!("device {device} differs from another at {path}"));
            }
        }
        None
    }

    /// Records the names of the pickups of a device that the trace revokes.
    fn note_pickup(&self, device: DeviceNo) {
        if self.trace.targets().contains(&device)
            && let Ok(file) = DeviceFile::read(&self.disk(device).home(), None)
        {
            self.record.add(Fact::Pickup { device, names: pickup_names(&file) });
        }
    }

    async fn read_status(&self, daemon: &Daemon) -> Result<()> {
        let status = self.begin_status(daemon.device).await;
        let answer = self.beside(daemon, &["status", LIMIT], |_| {}).await?.succeeded()?;
        let verdict = answer.lines.first().and_then(Value::as_str).unwrap_or_default();
        let all_saved = verdict.contains(": SAFE");
        self.record.add(Fact::Status(Box::new(Status { all_saved, ..status })));
        Ok(())
    }

    async fn ask_status(&self, daemon: &Daemon) -> Result<Value> {
        let (by, status) = (daemon.device, self.begin_status(daemon.device).await);
        let answer = self.for_script(daemon, &["status", LIMIT]).await?.succeeded()?;
        let line = answer.lines.into_iter().find(|line| line.get("folder").is_some());
        let line = line.unwrap_or_default();
        self.record.add(Fact::Status(Box::new(understand(&line, status))));
        for revocation in line["revocations"].as_array().into_iter().flatten() {
            let name = revocation["device"].as_str().and_then(|name| name.rsplit('/').next());
            if let Some(device) = name.and_then(device_number) {
                self.told(by, device, revocation);
            }
            if let Some(url) = wiped_store(revocation).filter(|_| self.trace.setup.is_admin(by)) {
                self.for_script(daemon, &["store", "restored", FOLDER, url, LIMIT]).await?;
            }
        }
        if ["held_deletions", "held_overwrites"].iter().any(|it| line[it].as_u64() > Some(0)) {
            self.answer_holds(daemon).await?;
        }
        Ok(line)
    }

    /// Confirms what `cranny deletions` lists, if the user made all of it.
    async fn answer_holds(&self, daemon: &Daemon) -> Result<()> {
        let listed = self.for_script(daemon, &["deletions", FOLDER, LIMIT]).await?;
        let holds = listed.field("holds")?.as_array().into_iter().flatten();
        let holds = holds.map(|it| serde_json::from_value(json!([it["path"], it["change"]])));
        let holds: Vec<_> = holds.collect::<Result<_, _>>()?;
        let disowned = disown(daemon.device, &self.disk(daemon.device), holds.clone());
        if disowned.is_empty() && !holds.is_empty() {
            self.for_script(daemon, &["deletions", FOLDER, "--confirm", LIMIT]).await?;
        }
        disowned.into_iter().for_each(|fact| self.record.add(fact));
        Ok(())
    }

    /// `status` drops another device's revocation once it is done, so an admin looks it up.
    async fn ask_devices(&self, daemon: &Daemon) -> Result<()> {
        let mut open: Vec<_> = self.revoked.lock().keys().copied().collect();
        open.retain(|device| !self.notes.borrow().moved.contains(device));
        if self.trace.setup.is_admin(daemon.device) && !open.is_empty() {
            for line in self.for_script(daemon, &["devices", LIMIT]).await?.lines {
                let device = line["device"].as_str().and_then(device_number);
                if let Some(device) = device.filter(|device| open.contains(device)) {
                    self.told(daemon.device, device, &line);
                }
            }
        }
        Ok(())
    }

    async fn begin_status(&self, device: DeviceNo) -> Status {
        let _no_change_is_under_way = self.sights[&device].lock().await;
        Status { device, began: record::now(), ..Status::default() }
    }
}

/// The store for which a revocation asks its user to run `cranny store restored`.
fn wiped_store(revocation: &Value) -> Option<&str> {
    let (_, rest) = revocation["waiting_for"].as_str()?.split_once("store restored FOLDER ")?;
    rest.split('`').next()
}

/// What a line of `status --json` tells its reader.
fn understand(line: &Value, asked: Status) -> Status {
    let items = |list: &str| line[list].as_array().into_iter().flatten();
    let path = |item: &Value| path_in(&item["path"]);
    let all_saved = match line["state"].as_str() {
        Some("in-sync" | "fetching") => true,
        Some("needs-attention" | "offline") => line["queued"] == 0,
        _ => false,
    };
    let is_excused = |item: &&Value| Status::may_withhold_for(&item["cause"]);
    let withheld = items("waiting").filter(is_excused).filter_map(path).collect();
    Status { all_saved, skipped: items("skipped").filter_map(path).collect(), withheld, ..asked }
}
