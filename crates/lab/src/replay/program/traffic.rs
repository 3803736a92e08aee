//! Tells from a home store's log what the real program is doing, since it does not say.

use std::{
    collections::BTreeMap,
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

/// How much of the end of the log is read.
const TAIL_BYTES: u64 = 1 << 20;

/// A relay puts its board at least twice in this long.
const RECENT: Micros = 8 * SECOND;

/// No work but handing out keys puts this many records within a second.
const GRANTS_MIN: usize = 6;

/// The recent puts of records by each device: when, and under which name.
pub(super) struct Traffic(BTreeMap<DeviceNo, Vec<(Micros, String)>>);

impl Rig {
    pub(super) fn recent_traffic(&self) -> Result<Traffic> {
        let mut homes = self.stores.iter().take(HOMES as usize);
        let home = homes.find(|store| store.process().is_some()).context("no home store is up")?;
        let (mut log, mut tail) = (File::open(home.log())?, Vec::new());
        log.seek(SeekFrom::Start(log.metadata()?.len().saturating_sub(TAIL_BYTES)))?;
        log.read_to_end(&mut tail)?;
        let (since, mut puts) = (record::now() - RECENT, BTreeMap::<_, Vec<_>>::new());
        for line in tail.split(|byte| *byte == b'\n') {
            if let Ok(LogLine { op: Op::Put, body: Some(_), at_us, who, name, .. }) =
                serde_json::from_slice(line)
                && let Some(Who::Device(device)) = Who::from_label(&who)
                && at_us as Micros > since
            {
                puts.entry(device).or_default().push((at_us as Micros, name));
            }
        }
        Ok(Traffic(puts))
    }
}

impl Traffic {
    /// Only a relay keeps overwriting one name.
    pub fn is_relay(&self, device: DeviceNo) -> bool {
        let puts = self.0.get(&device).map_or(&[][..], Vec::as_slice);
        puts.iter().any(|(t, name)| puts.iter().any(|(at, it)| it == name && at - t > SECOND))
    }

    pub fn is_granting(&self, device: DeviceNo) -> bool {
        let (puts, since) = (self.0.get(&device).into_iter().flatten(), record::now() - SECOND);
        puts.filter(|(t, _)| *t > since).count() >= GRANTS_MIN
    }
}
