//! Keeping the brakes in the index, so that another process neither counts from nothing nor lets
//! anything go.

use cranny_format::DocPath;

use crate::{Result, folder::Shared, policy::Brake, state::State};

impl State {
    /// Takes up what earlier runs left. A survey must have queued all that differs.
    pub fn load_brakes(&mut self, stored: [Brake; 2]) {
        self.stored_brakes = stored.clone();
        [self.vanished.brake, self.overwrites.brake] = stored.map(|mut brake| {
            brake.held.retain(|path| self.queued.contains_key(path));
            brake.alone.retain(|path| brake.held.contains(path));
            brake.copied.retain(|path, _| self.queued.contains_key(path));
            brake
        });
    }
}

impl Shared {
    /// Holds the deletion of each of these, even before the brakes are loaded. Only a round calls it.
    pub fn hold_deletions<'a>(
        &self,
        paths: impl ExactSizeIterator<Item = &'a DocPath>,
    ) -> Result<()> {
        if paths.len() == 0 {
            Ok(())
        } else if self.state.lock().loaded {
            paths.for_each(|path| self.state.lock().vanished.brake.hold_alone(path));
            self.store_brakes()
        } else {
            let mut brakes = self.index.brakes()?;
            paths.for_each(|path| brakes[0].hold_alone(path));
            self.index.set_brakes(&brakes)
        }
    }

    /// Makes the brakes durable, if they have changed. Only a round calls it.
    pub fn store_brakes(&self) -> Result<()> {
        self.store_hindsight()?;
        let mut state = self.state.lock();
        if state.queued.is_empty() {
            state.overwrites.brake.marks.clear();
        }
        let now = [&state.vanished.brake, &state.overwrites.brake];
        if now == state.stored_brakes.each_ref() {
            return Ok(());
        }
        let now = now.map(Brake::clone);
        drop(state);
        self.index.set_brakes(&now)?;
        self.state.lock().stored_brakes = now;
        Ok(())
    }
}
