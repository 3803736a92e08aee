//! Picks the steps of revocations out of the engine's diagnostic log.

use std::fmt::{Debug, Write};

use serde::{Deserialize, Serialize};
use tracing::{Event, Subscriber, field::Field};
use tracing_subscriber::{Layer, layer::Context};

/// The fields that tell one step from another.
const TELLING: [&str; 4] = ["change", "stage", "awaits", "duty"];

/// One line of that log.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Step {
    /// The first digits of the device's id.
    pub by: String,
    /// What it did or learned.
    pub what: String,
    /// The depth of the epoch that it concerns, if it says.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub epoch: Option<u64>,
}

impl Step {
    /// Whether it tells of an uncommon path or a trouble.
    pub fn is_rare(&self) -> bool {
        self.what.starts_with("rare") || self.what.starts_with("trouble")
    }
}

/// Hands each step to a function.
pub(crate) struct StepLayer<F>(pub F);

impl<S: Subscriber, F: Fn(Step) + 'static> Layer<S> for StepLayer<F> {
    fn on_event(&self, event: &Event<'_>, _: Context<'_, S>) {
        let (mut step, mut details) = (Step::default(), String::new());
        event.record(&mut |field: &Field, value: &dyn Debug| match field.name() {
            "me" => step.by = format!("{value:?}"),
            "message" => step.what = format!("{value:?}"),
            "epoch" => step.epoch = format!("{value:?}").parse().ok(),
            name if TELLING.contains(&name) => _ = write!(details, " {value:?}"),
            _ => {}
        });
        if step.what != "trouble is over" {
            step.what += &details.replace('"', "");
            self.0(step);
        }
    }
}
