//! Randomness that no simulation replays.

use rand::{CryptoRng, rand_core::UnwrapErr, rngs::SysRng};

/// Asks the kernel at each draw. A generator in this process would repeat its keys and salts in every
/// copy of a virtual machine that is resumed from one snapshot, while the kernel notices and reseeds.
pub(crate) fn system_rng() -> impl CryptoRng {
    UnwrapErr(SysRng)
}
