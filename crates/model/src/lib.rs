//! Exhaustive models of Cranny's cut-off, rotation and drain, and of the agreed chain.
//!
//! The simulator samples schedules of the real engine. These models visit every schedule of a small
//! case, and any actor may pause for any time between two steps. [`cut_off`], [`card`], [`rotation`]
//! and [`hold`] count time in ticks. [`agreement`], [`waits`] and [`chain`] run the code of `cranny-protocol`.
//! Each model can leave out one step of the protocol, and a test shows which promise then breaks.
//!
//! `cargo test -p cranny-model -- --nocapture` prints how many states each check visited.

pub mod agreement;
pub mod card;
pub mod chain;
pub mod cut_off;
pub mod hold;
pub mod rotation;
pub mod waits;

fn count_down(timer: &mut u8) {
    *timer = timer.saturating_sub(1);
}

#[cfg(test)]
mod check {
    use std::{fmt::Debug, hash::Hash};

    use stateright::{Checker, HasDiscoveries, Model};

    pub trait Value: Clone + Debug + PartialEq + Send + Sync + 'static {}
    impl<T: Clone + Debug + PartialEq + Send + Sync + 'static> Value for T {}

    /// Visits every state, and asserts every property.
    pub fn holds(model: impl Model<State: Value + Hash, Action: Value> + Send + Sync + 'static) {
        let checker = model.checker().threads(2).spawn_dfs().join();
        println!("{} states", checker.unique_state_count());
        checker.assert_properties();
    }

    /// Asserts that some schedule breaks `promise`, and prints a shortest one.
    pub fn breaks(
        model: impl Model<State: Value + Hash, Action: Value> + Send + Sync + 'static,
        promise: &'static str,
    ) {
        let checker = model.checker().finish_when(HasDiscoveries::AnyOf([promise].into()));
        let schedule = checker.spawn_bfs().join().assert_any_discovery(promise);
        println!("\"{promise}\" breaks after {:?}", schedule.into_actions());
    }
}
