//! The service's messages as lines: words for people, and JSON for scripts.
//!
//! Each area of [`cranny_api`] has a file of the same name here.

mod browse;
mod cards;
mod desktop;
mod details;
mod device;
mod events;
mod exposure;
mod files;
mod invites;
mod links;
mod mount;
mod org;
mod pairing;
mod past;
mod people;
mod printer;
mod progress;
mod question;
mod revoke;
mod spaces;
mod status;
mod stores;
mod travel;
mod upkeep;
mod vault;

use std::env;

use cranny_api::{Failure, Kind, Reply};

pub use self::printer::Printer;
use crate::{terminal, words};

/// How many files or devices of one kind are named for people. JSON names them all.
const NAMED_MAX: usize = 10;

impl Printer {
    /// Prints a reply.
    pub fn reply(&mut self, reply: Reply) {
        match reply {
            Reply::Browse(reply) => browse::show(reply, self),
            Reply::Cards(reply) => cards::show(reply, self),
            Reply::Desktop(reply) => desktop::show(reply, self),
            Reply::Device(reply) => device::show(reply, self),
            // No command asks for these.
            Reply::Edits(_) => {}
            Reply::Events(reply) => events::show(reply, self),
            Reply::Files(reply) => files::show(reply, self),
            Reply::Past(reply) => past::show(reply, self),
            Reply::People(reply) => people::show(reply, self),
            Reply::Spaces(reply) => spaces::show(reply, self),
            Reply::Pairing(reply) => pairing::show(reply, self),
            Reply::Invites(reply) => invites::show(reply, self),
            Reply::Links(reply) => links::show(reply, self),
            Reply::Mount(reply) => mount::show(reply, self),
            Reply::Org(reply) => org::show(reply, self),
            Reply::Stores(reply) => stores::show(reply, self),
            Reply::Revoke(reply) => revoke::show(reply, self),
            Reply::Travel(reply) => travel::show(reply, self),
            Reply::Status(reply) => status::show(reply, self),
            Reply::Upkeep(reply) => upkeep::show(reply, self),
        }
    }
}

/// Prints a failure, and gives its exit status.
pub fn failure(failure: &Failure) -> u8 {
    let lead = if failure.kind == Kind::Unfinished { "Not finished" } else { "Error" };
    let shown = |text| words::without_logins(text, env::args_os());
    terminal::tell(&format!("{lead}: {}", words::sentence(&words::safe(shown(&failure.message)))));
    if let Some(hint) = &failure.hint {
        terminal::tell(&format!("Hint: {}", shown(hint)));
    }
    failure.kind as u8
}

/// The first of these lines, and word of any more.
fn few(mut lines: impl Iterator<Item = String>) -> Vec<String> {
    let mut few: Vec<_> = lines.by_ref().take(NAMED_MAX).collect();
    few.extend(lines.next().map(|_| "...and more like that, which --json lists.".to_owned()));
    few
}

/// Names or paths, each as it displays.
fn shown(all: &[impl ToString]) -> Vec<String> {
    all.iter().map(ToString::to_string).collect()
}

/// An indented line for each.
fn listed(all: &[impl std::fmt::Display]) -> String {
    all.iter().map(|one| format!("  {one}\n")).collect()
}
