//! One file for each command, and the table that lists them.
//!
//! A command's file has `Args`, whose doc comment is its help. One that needs the home directory turns
//! them into a request, and any other has `run`.

use std::net::SocketAddr;

use anyhow::Result;
use cranny_api::{Failure, Request};

use crate::Globals;

impl Hosted {
    /// Refuses what the parser lets pass only so that the refusal can say what to do.
    pub fn check(&self) -> Result<(), Failure> {
        if let Self::Share(args) = self { args.check() } else { Ok(()) }
    }

    /// Runs it, if in this form it needs no home.
    pub fn run_alone(&self, globals: &Globals) -> Option<Result<()>> {
        let Self::Page(args) = self else { return None };
        args.run_alone(globals)
    }

    /// Where it asks for metrics to be served.
    pub fn metrics(&self) -> Option<SocketAddr> {
        if let Self::Run(args) = self { args.metrics } else { None }
    }

    /// Whether it asks to see every name, even in a log or a long list.
    pub fn names_all(&self) -> bool {
        matches!(self, Self::Run(args) if args.show_names)
            || matches!(self, Self::Exposure(args) if args.list)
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
        hosted { $($hosted:ident => $module:ident;)* }
        standalone { $($standalone:ident => $own_module:ident;)* }
    ) => {
        /// The commands that the service carries out.
        #[derive(clap::Subcommand)]
        pub enum Hosted { $($hosted($module::Args),)* }

        /// The commands that need no home directory.
        #[derive(clap::Subcommand)]
        pub enum Standalone { $($standalone($own_module::Args),)* }

        impl Hosted {
            /// What it asks of the service.
            pub fn request(self) -> Request {
                match self { $(Self::$hosted(args) => args.request(),)* }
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
mod card;
mod check;
mod check_in;
mod compact;
mod completions;
mod create;
mod deletions;
mod demo;
mod devices;
mod evict;
mod exposure;
mod fleet;
mod follow;
mod forget;
mod get;
mod history;
mod init;
mod invite;
mod join;
mod keeper;
mod lender;
mod limit;
mod lock;
mod ls;
mod manual;
mod mount;
mod open;
mod org;
mod page;
mod pair;
mod passphrase;
mod pause;
mod pin;
mod recover;
mod restore;
mod resume;
mod revoke;
mod role;
mod run;
mod salvage;
mod serve;
mod service;
mod share;
mod signpost;
mod site;
mod status;
mod store;
mod sync;
mod travel;
mod ui;
mod undo;
mod unlock;
mod unmount;
mod unpin;
mod unshare;
mod upgrade;

// The order here is the order in `--help`.
commands! {
    hosted {
        Init => init;
        Create => create;
        Invite => invite;
        Join => join;
        Pair => pair;
        Sync => sync;
        Run => run;
        Status => status;
        Ls => ls;
        Get => get;
        Follow => follow;
        Evict => evict;
        Mount => mount;
        Unmount => unmount;
        Pin => pin;
        Unpin => unpin;
        Deletions => deletions;
        History => history;
        Restore => restore;
        Share => share;
        Unshare => unshare;
        Page => page;
        Devices => devices;
        Revoke => revoke;
        Card => card;
        CheckIn => check_in;
        Exposure => exposure;
        Undo => undo;
        Role => role;
        Org => org;
        Fleet => fleet;
        Travel => travel;
        Forget => forget;
        Attach => attach;
        Passphrase => passphrase;
        Lock => lock;
        Unlock => unlock;
        Store => store;
        Keeper => keeper;
        Lender => lender;
        Limit => limit;
        Pause => pause;
        Resume => resume;
        Compact => compact;
        Check => check;
        Upgrade => upgrade;
        Recover => recover;
        Salvage => salvage;
        Signpost => signpost;
    }
    standalone {
        Ui => ui;
        Demo => demo;
        Open => open;
        Serve => serve;
        Service => service;
        Completions => completions;
        Manual => manual;
    }
}
