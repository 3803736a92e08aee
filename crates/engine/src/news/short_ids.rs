//! A crowd's board names most devices by the first bytes of their ids, which makes it a third of the size.

use std::collections::BTreeMap;

use cranny_format::{DeviceId, epoch::EpochId, manifest::Vector, news::Digest};

use crate::state::State;

/// The other bytes are stored as zeros, and compress to nothing. Nobody can make a key with such an id.
const KEPT_BYTES: usize = 4;

fn padded(mut device: DeviceId, with: u8) -> DeviceId {
    device.0[KEPT_BYTES..].fill(with);
    device
}

impl State {
    /// The devices in the chain whose ids begin as this one does.
    fn namesakes(&self, device: DeviceId) -> impl Iterator<Item = DeviceId> {
        let devices = self.authority.roster().devices();
        devices.range(padded(device, 0)..=padded(device, u8::MAX)).map(|(id, _)| *id)
    }

    /// The logs' lengths for a board in `epoch`. In a crowd it shortens each id that every reader can tell:
    /// the chain up to there has it, and no other like it.
    pub(super) fn list_for_board(
        &self,
        epoch: EpochId,
        logs: BTreeMap<EpochId, Vector>,
    ) -> Vec<(EpochId, Vector)> {
        let shorten = |(device, length)| {
            let enrolled = self.roster.devices.get(&device).filter(|_| self.has_quick_lane());
            let is_plain = enrolled.is_some_and(|it| it.epoch.depth < epoch.depth)
                && self.namesakes(device).eq([device]);
            (if is_plain { padded(device, 0) } else { device }, length)
        };
        logs.into_iter().map(|(id, it)| (id, it.into_iter().map(shorten).collect())).collect()
    }

    /// Reverses that. A board with an id that this device cannot tell proves nothing.
    pub(super) fn lengthen_ids(&self, digest: &mut Digest) {
        for (_, lengths) in &mut digest.logs {
            let short = Vec::from_iter(lengths.extract_if(.., |id, _| *id == padded(*id, 0)));
            for (id, length) in short {
                digest.complete &= self.namesakes(id).next().is_some();
                self.namesakes(id).for_each(|id| _ = lengths.entry(id).or_insert(length));
            }
        }
    }
}
