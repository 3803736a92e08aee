//! Going on past the manifests of a revoked device that nobody has.

use cranny_format::DeviceId;

use crate::{
    Result,
    state::{State, Update},
};

/// Logs are archived long before they are this long, so only a thief would leave a wider gap.
const GAP_MAX: u64 = 100_000;

impl State {
    /// Applies what waits behind the gaps in a chain, once its user has stopped waiting for them to fill.
    ///
    /// That is a fork, so this device carries those manifests, and the missing ones still count if they
    /// turn up. Other devices pass the gap by the next closing, which this one asks for.
    pub fn pass_gaps(&mut self, update: &mut Update, device: DeviceId) -> Result<()> {
        while let Some(&id) = self.chains.waiting.iter().find(|id| id.0 == device)
            && id.1.saturating_sub(self.chains.get(device).head.sequence) <= GAP_MAX
            && self.roster.devices.contains_key(&device)
        {
            update.rare.push("an admin went on past a gap in a lost device's log");
            self.release(update, id)?;
            self.chains.unchecked = true;
            self.doubts.edit(update, |doubts| doubts.found_omissions = true);
        }
        self.release_waiting(update)
    }
}
