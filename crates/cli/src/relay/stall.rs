//! A host that has stopped answering, most often because its user pressed Ctrl-Z.
//!
//! It still holds the home, so no other process can take its place.

use std::time::Duration;

use cranny_api::Failure;
use cranny_platform::process;
use tokio::{sync::Notify, time::sleep};

use crate::terminal;

const LOOK_EVERY: Duration = Duration::from_millis(500);

/// A host must be seen suspended this often in a row. A whole session may be stopped and resumed.
const LOOKS_SUSPENDED: u32 = 2;

/// With no `--timeout`, for how many looks a host may be suspended, or may take to begin a command.
/// They are counted, since this process may itself have been stopped in between.
const LOOKS_PATIENCE: u32 = 40;

/// What a command does about a host that does not answer.
#[derive(Clone, Copy)]
pub struct Vigil {
    /// Whether the command cannot wait, and resumes a suspended host.
    pub is_urgent: bool,
    /// Whether `--timeout` says how long to wait.
    pub has_deadline: bool,
}

impl Vigil {
    /// Watches the process `host`, and returns only to give up on it. `started` rings when it has
    /// begun the command.
    pub async fn watch(self, host: Option<i32>, started: &Notify) -> Failure {
        let (mut has_started, mut looks, mut in_vain) = (false, 0, 0);
        loop {
            tokio::select! {
                biased;
                () = started.notified() => has_started = true,
                () = sleep(LOOK_EVERY) => {}
            }
            let suspended = host.filter(|host| process::is_suspended(*host));
            looks = suspended.map_or(0, |_| looks + 1);
            if let Some(host) = suspended.filter(|_| looks == LOOKS_SUSPENDED) {
                let next = match self.is_urgent && process::resume(host).is_ok() {
                    true => "This cannot wait, so it has been resumed.".to_owned(),
                    false => format!("This waits for it: run `fg` there, or `kill -CONT {host}`."),
                };
                terminal::tell(&format!("Cranny is suspended on this device. {next}"));
            }
            in_vain = if has_started && suspended.is_none() { 0 } else { in_vain + 1 };
            if !self.has_deadline && in_vain > LOOKS_PATIENCE {
                return self.no_answer(host);
            }
        }
    }

    /// Tells of a host that could not be reached for this long, and fails once that is too long.
    pub fn bear(self, unreached: Duration) -> Result<(), Failure> {
        if unreached == LOOK_EVERY * LOOKS_SUSPENDED {
            terminal::tell("Another Cranny process holds this device, and cannot be reached yet.");
        }
        match !self.has_deadline && unreached > LOOK_EVERY * LOOKS_PATIENCE {
            true => Err(self.no_answer(None)),
            false => Ok(()),
        }
    }

    /// How a command ends whose host did not answer.
    pub fn no_answer(self, host: Option<i32>) -> Failure {
        let which = host.map(|host| format!(" ({host})")).unwrap_or_default();
        let why = format!("the Cranny process{which} that holds this device did not answer");
        let next = "Resume or end that process, and run this again.";
        match self.is_urgent {
            true => Failure::error(why).hint(format!("The request may NOT BE KEPT. {next}")),
            false => Failure::unfinished(why).hint(next),
        }
    }
}
