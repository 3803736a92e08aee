//! Tells from a home store's log what the real program is doing, since it does not say.

use std::{
    fs::File,
    io::{Read, Seek, SeekFrom},
};

use anyhow::{Context, Result};
use cranny_store::server::{LogLine, Op};

use super::Rig;
use crate::{
    record::{self, Micros, SECOND, Who},
    trace::{DeviceNo, HOMES},
};

/// More than a home store logs in a second, even while a cracker runs.
const BYTES_A_SECOND: u64 = 2 << 20;

/// A relay puts its board at least twice in this many seconds, though the keys change meanwhile.
const RELAY_SECONDS: u64 = 10;

/// No work but handing out keys puts this many records within a second.
const GRANTS_MIN: usize = 6;

impl Rig {
    /// Only a relay keeps overwriting one name.
    pub(super) fn is_relaying(&self, device: DeviceNo) -> Result<bool> {
        let puts = self.recent_puts(device, RELAY_SECONDS)?;
        let repeats = |(t, name): &(Micros, String)| {
            puts.iter().any(|(later, same)| same == name && later - t > SECOND)
        };
        Ok(puts.iter().any(repeats))
    }

    pub(super) fn is_granting(&self, device: DeviceNo) -> Result<bool> {
        Ok(self.recent_puts(device, 1)?.len() >= GRANTS_MIN)
    }

    /// When a device has lately put records on one home store, and under which names.
    fn recent_puts(&self, device: DeviceNo, seconds: u64) -> Result<Vec<(Micros, String)>> {
        let mut homes = self.stores.iter().take(HOMES as usize);
        let home = homes.find(|store| store.process().is_some()).context("no home store is up")?;
        let (mut log, mut tail) = (File::open(home.log())?, Vec::new());
        log.seek(SeekFrom::Start(log.metadata()?.len().saturating_sub(seconds * BYTES_A_SECOND)))?;
        log.read_to_end(&mut tail)?;
        let (since, label) =
            (record::now() - seconds as Micros * SECOND, Who::Device(device).label());
        let tail = String::from_utf8_lossy(&tail);
        let lines =
            tail.lines().rev().filter_map(|line| serde_json::from_str::<LogLine>(line).ok());
        let recent = lines.take_while(|line| line.done_us as Micros > since);
        let puts =
            recent.filter(|line| line.op == Op::Put && line.body.is_some() && line.who == label);
        Ok(puts.map(|line| (line.at_us as Micros, line.name)).collect())
    }
}
