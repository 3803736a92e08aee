//! One file for each command, and the table that lists them.
//!
//! A command's file has `Args`, whose doc comment is its help, and `run`.

use anyhow::Result;

use crate::{Globals, context::Context};

/// How a command that needs the home directory is run.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Manner {
    /// It must not be repeated unasked, so a host that is leaving finishes it first.
    Once,
    /// It may be long and is safe to repeat, so it starts over under the next host.
    Resumable,
    /// As [`Self::Resumable`], and it runs without asking for the passphrase.
    Keyless,
    /// As [`Self::Keyless`], and a signal is its normal end.
    Daemon,
}

impl Manner {
    /// Whether the command starts over when its host leaves.
    pub fn resumes(self) -> bool {
        self != Self::Once
    }
}

impl Hosted {
    /// Whether every moment that it waits is a thief's gain.
    pub fn is_urgent(&self) -> bool {
        matches!(self, Self::Revoke(_) | Self::Lock(_) | Self::Unshare(_))
    }
}

/// Every command.
#[derive(clap::Subcommand)]
pub enum Command {
    #[command(flatten)]
    Hosted(Hosted),
    #[command(flatten)]
    Standalone(Standalone),
}

macro_rules! commands {
    (
        hosted { $($hosted:ident => $module:ident, $manner:ident;)* }
        standalone { $($standalone:ident => $own_module:ident;)* }
    ) => {
        /// The commands that run in the process that holds the home directory.
        #[derive(clap::Subcommand)]
        pub enum Hosted { $($hosted($module::Args),)* }

        /// The commands that need no home directory.
        #[derive(clap::Subcommand)]
        pub enum Standalone { $($standalone($own_module::Args),)* }

        impl Hosted {
            /// How it is run.
            pub fn manner(&self) -> Manner {
                match self { $(Self::$hosted(_) => Manner::$manner,)* }
            }

            /// Runs it.
            pub async fn run(self, cx: &Context) -> Result<()> {
                match self { $(Self::$hosted(args) => Box::pin($module::run(args, cx)).await,)* }
            }
        }

        impl Standalone {
            /// Runs it.
            pub fn run(self, globals: &Globals) -> Result<()> {
                match self { $(Self::$standalone(args) => $own_module::run(args, globals),)* }
            }
        }
    };
}

mod attach;
mod check;
mod compact;
mod completions;
mod create;
mod deletions;
mod demo;
mod devices;
mod evict;
mod exposure;
mod follow;
mod forget;
mod get;
mod history;
mod init;
mod invite;
mod join;
mod lender;
mod limit;
mod lock;
mod ls;
mod manual;
mod open;
mod pair;
mod passphrase;
mod recover;
mod restore;
mod revoke;
mod role;
mod run;
mod serve;
mod service;
mod share;
mod signpost;
mod status;
mod store;
mod sync;
mod travel;
mod undo;
mod unlock;
mod unshare;

// The order here is the order in `--help`.
commands! {
    hosted {
        Init => init, Once;
        Create => create, Once;
        Invite => invite, Once;
        Join => join, Resumable;
        Pair => pair, Once;
        Sync => sync, Resumable;
        Run => run, Daemon;
        Status => status, Once;
        Ls => ls, Once;
        Get => get, Resumable;
        Follow => follow, Resumable;
        Evict => evict, Resumable;
        Deletions => deletions, Once;
        History => history, Resumable;
        Restore => restore, Once;
        Share => share, Resumable;
        Unshare => unshare, Resumable;
        Devices => devices, Once;
        Revoke => revoke, Resumable;
        Exposure => exposure, Resumable;
        Undo => undo, Once;
        Role => role, Resumable;
        Travel => travel, Once;
        Forget => forget, Once;
        Attach => attach, Once;
        Passphrase => passphrase, Once;
        Lock => lock, Keyless;
        Unlock => unlock, Keyless;
        Store => store, Resumable;
        Lender => lender, Resumable;
        Limit => limit, Once;
        Compact => compact, Resumable;
        Check => check, Resumable;
        Recover => recover, Once;
        Signpost => signpost, Resumable;
    }
    standalone {
        Demo => demo;
        Open => open;
        Serve => serve;
        Service => service;
        Completions => completions;
        Manual => manual;
    }
}
