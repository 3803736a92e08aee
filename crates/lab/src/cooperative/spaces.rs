//! The cooperative's spaces: their sizes, their stores and what happens in them.

use std::time::Duration;

use anyhow::Result;
use rand::{RngExt, SeedableRng, rngs::ChaCha8Rng, seq::IndexedRandom};

use crate::{
    served::{self, SpaceNo},
    trace::{Name, Scale, Trace},
};

/// The smallest space is one member's devices.
const DEVICES_PER_MEMBER: u32 = 4;

/// The largest space. A machine must hold it beside hundreds of others.
const DEVICES_MAX: u32 = 300;

/// Sizes follow Pareto's law with this exponent: most spaces are small, most devices are not in them.
const SIZE_EXPONENT: f64 = 1.0;

pub(super) const DOCUMENTS_PER_DEVICE: u32 = 20;
const STORES_PER_SPACE: usize = 9;

/// Each device's user saves once in two hours.
const SAVES_PER_DEVICE_S: f64 = 1.0 / 7200.0;

/// The smallest space that may lose two devices.
const REVOKING_DEVICES_MIN: u32 = 6;

/// One space, ready to replay.
pub(super) struct Space {
    pub number: SpaceNo,
    pub trace: Trace,
    /// Its stores' URLs, under a prefix that tells its requests apart in their logs.
    pub stores: Vec<String>,
    /// When its set-up begins.
    pub offset: Duration,
}

/// The number of devices in each space, largest first.
pub(super) fn sizes(mut devices: u32, seed: u64) -> Vec<u32> {
    let (mut rng, mut sizes) = (ChaCha8Rng::seed_from_u64(seed), Vec::new());
    while devices > 0 {
        let drawn =
            f64::from(DEVICES_PER_MEMBER) / (1.0 - rng.random::<f64>()).powf(1.0 / SIZE_EXPONENT);
        let size = (drawn as u32).min(DEVICES_MAX).min(devices);
        sizes.push(size);
        devices -= size;
    }
    sizes.sort_unstable_by(|a, b| b.cmp(a));
    sizes
}

/// Draws this machine's share of the spaces, over the stores in `pool`.
pub(super) fn draw(args: &super::Args, pool: &[String]) -> Result<Vec<Space>> {
    let mine = args.share.deal(sizes(args.devices, args.seed).into_iter().zip(0..));
    let (total, mut earlier) = (mine.iter().map(|(devices, _)| devices).sum::<u32>(), 0);
    let space = |(devices, number): (u32, SpaceNo)| {
        let offset = args.ramp.mul_f64(f64::from(earlier) / f64::from(total));
        earlier += devices;
        let seed = args.seed.wrapping_add(number.into());
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let stores = pool.sample(&mut rng, STORES_PER_SPACE);
        let stores: Vec<_> = stores.map(|url| served::url_for(url, number)).collect();
        let scale = Scale {
            devices: Some(devices),
            stores: Some(stores.len() as u32),
            documents: Some(devices * DOCUMENTS_PER_DEVICE),
            megabytes: Some(0),
            writers: Some(devices),
            rate: Some(f64::from(devices) * SAVES_PER_DEVICE_S),
            seconds: Some(args.together.as_secs_f64()),
            ..Scale::default()
        };
        let revokes = devices >= REVOKING_DEVICES_MIN && rng.random::<f64>() < args.revoking;
        let name = if revokes { Name::RevokeUnderLoad } else { Name::Calm };
        let mut trace = name.trace(seed, &scale)?;
        let everyone: Vec<_> = (0..devices).collect();
        trace.setup.members = everyone.chunks(DEVICES_PER_MEMBER as usize).map(Vec::from).collect();
        Ok(Space { number, trace, stores, offset })
    };
    mine.into_iter().map(space).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sizes_are_uneven_and_add_up() {
        let sizes = sizes(150_000, 1);
        assert_eq!(sizes.iter().sum::<u32>(), 150_000);
        assert!(sizes[0] == DEVICES_MAX && sizes[sizes.len() / 2] < 10);
        let members: u32 = sizes.iter().map(|size| size.div_ceil(DEVICES_PER_MEMBER)).sum();
        assert!((39_000..41_000).contains(&members), "{members}");
    }
}
