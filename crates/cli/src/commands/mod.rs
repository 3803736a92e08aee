//! One file for each command, and the table that lists them.
//!
//! A command's file has `Args`, whose doc comment is its help. One that needs the home directory turns
//! them into a request, and any other has `run`.

use std::ffi::OsString;

use anyhow::Result;
use clap::Parser;
use cranny_api::{Manner, Request, untyped::CommandLine};
use futures::future::BoxFuture;

use crate::{Cli, Globals, context::Context};

impl Hosted {
    /// Whether it asks to see every name, even in a log or a long list.
    pub fn names_all(&self) -> bool {
        matches!(self, Self::Run(args) if args.show_names)
            || matches!(self, Self::Exposure(args) if args.list)
    }
}

/// Runs a command that has no typed request yet.
pub fn run_untyped(args: Vec<OsString>, cx: &Context) -> BoxFuture<'_, Result<()>> {
    Box::pin(crate::when::in_zone(cx.zone(), async move {
        match Cli::try_parse_from(args)?.command {
            Command::Hosted(command) => command.run(cx).await,
            Command::Standalone(_) => anyhow::bail!("that command needs no service"),
        }
    }))
}

macro_rules! request {
    ($args:ident, $is_urgent:ident) => {
        $args.request()
    };
    ($args:ident, $is_urgent:ident, $manner:ident) => {{
        let (_, args) = ($args, std::env::args_os().collect());
        let (manner, columns) = (Manner::$manner, crate::terminal::columns());
        Request::CommandLine(CommandLine { args, manner, is_urgent: $is_urgent, columns })
    }};
}

macro_rules! run {
    ($args:ident, $cx:ident, $module:ident) => {{
        let _ = $args;
        anyhow::bail!("that command has a request of its own")
    }};
    ($args:ident, $cx:ident, $module:ident, $manner:ident) => {
        Box::pin($module::run($args, $cx)).await
    };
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
        hosted { $($hosted:ident => $module:ident $(, $manner:ident)?;)* }
        standalone { $($standalone:ident => $own_module:ident;)* }
    ) => {
        /// The commands that run in the process that holds the home directory.
        #[derive(clap::Subcommand)]
        pub enum Hosted { $($hosted($module::Args),)* }

        /// The commands that need no home directory.
        #[derive(clap::Subcommand)]
        pub enum Standalone { $($standalone($own_module::Args),)* }

        impl Hosted {
            /// What it asks of the service.
            pub fn request(self) -> Request {
                let is_urgent = matches!(self, Self::Revoke(_) | Self::Unshare(_));
                match self { $(Self::$hosted(args) => request!(args, is_urgent $(, $manner)?),)* }
            }

            async fn run(self, cx: &Context) -> Result<()> {
                match self { $(Self::$hosted(args) => run!(args, cx, $module $(, $manner)?),)* }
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
mod upgrade;

// The order here is the order in `--help`. A command with a manner has no typed request yet.
commands! {
    hosted {
        Init => init;
        Create => create, Once;
        Invite => invite, Once;
        Join => join, Resumable;
        Pair => pair;
        Sync => sync, Resumable;
        Run => run;
        Status => status, Once;
        Ls => ls;
        Get => get;
        Follow => follow;
        Evict => evict;
        Deletions => deletions;
        History => history;
        Restore => restore;
        Share => share, Resumable;
        Unshare => unshare, Resumable;
        Devices => devices;
        Revoke => revoke, Resumable;
        Exposure => exposure;
        Undo => undo;
        Role => role;
        Travel => travel, Once;
        Forget => forget, Once;
        Attach => attach, Once;
        Passphrase => passphrase, Once;
        Lock => lock;
        Unlock => unlock;
        Store => store, Resumable;
        Lender => lender;
        Limit => limit;
        Compact => compact;
        Check => check;
        Upgrade => upgrade;
        Recover => recover, Once;
        Signpost => signpost;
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
