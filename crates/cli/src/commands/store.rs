use std::{path::PathBuf, time::Duration};

use cranny_api::{
    Request,
    stores::{self, Place},
};

use crate::when;

/// Try, list, add and remove stores, and manage their credentials
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    Check(Check),
    List(List),
    Add(Add),
    #[command(visible_alias = "drain")]
    Remove(Remove),
    Destroyed(Destroyed),
    Restored(Restored),
    Credential(Replace),
    Login(Login),
    Cancelled(Cancelled),
}

/// Try stores with a few small objects, and say what each can promise
///
/// Given a space, it tries all its stores, and updates the space if their powers have changed.
#[derive(clap::Args)]
struct Check {
    /// A store's URL, or a space's folder
    #[arg(value_name = "URL|FOLDER", required = true)]
    targets: Vec<String>,
    /// How old a store's answer may be. For a space, this changes the setting of the stores named beside it, or of all
    #[arg(long, value_name = "T", value_parser = when::staleness)]
    staleness: Option<Duration>,
}

/// List stores with their roles, settings and health
#[derive(clap::Args)]
struct List {
    /// The space [default: all]
    folder: Option<PathBuf>,
}

/// Try a store, and add it to a space
#[derive(clap::Args)]
struct Add {
    /// The space
    folder: PathBuf,
    /// The store. Its credential is read from the environment, as for `cranny create`
    url: String,
    /// How old its answers may be [default: found by trying it]
    #[arg(long, value_name = "T", value_parser = when::staleness)]
    staleness: Option<Duration>,
    /// Keep only large files there, as suits a consumer drive. It then slows neither news nor a cut-off
    #[arg(long)]
    content_only: bool,
}

/// Move everything off a store, and stop using it
///
/// If it held devices' keys, run `cranny store destroyed` once it is wiped or gone for good.
#[derive(clap::Args)]
struct Remove {
    /// The space
    folder: PathBuf,
    /// The store
    url: String,
}

/// Declare that nobody can ever read a store again, so that nothing waits for it
///
/// If that is untrue, a revoked device may still read what the store held. For a store that works,
/// use `cranny store remove`.
#[derive(clap::Args)]
struct Destroyed {
    /// The space
    folder: PathBuf,
    /// The store
    url: String,
}

/// Say that a store has gone back to a backup, so that it is swept and refilled
///
/// A backup brings back what revocations have deleted, and lacks what was saved since. Run this on an
/// admin's device after every restore, also of a store that was removed.
#[derive(clap::Args)]
struct Restored {
    /// The space
    folder: PathBuf,
    /// The store
    url: String,
}

/// Replace the credential that a space's devices share for a store
///
/// The new one is read from the environment, as for `cranny create`. Cancel the old one afterwards.
#[derive(clap::Args)]
struct Replace {
    /// The space
    folder: PathBuf,
    /// The store
    url: String,
    /// Share none: each device uses the one that it was given with `cranny store login`
    #[arg(long)]
    per_device: bool,
}

/// Give this device a credential of its own for a store
///
/// It is read from the environment, as for `cranny create`, and used in place of the shared one.
/// This also lets a device back in that missed a change of credential.
#[derive(clap::Args)]
struct Login {
    /// The store, exactly as `cranny store list` shows it
    url: String,
    /// Go back to the shared credential
    #[arg(long)]
    forget: bool,
}

/// Confirm that revoked devices' own access to a store is cancelled
///
/// Cranny cannot test a credential that only those devices knew, so it takes your word.
#[derive(clap::Args)]
struct Cancelled {
    /// The space
    folder: PathBuf,
    /// The store
    url: String,
    /// A revoked device, as `cranny devices` shows it
    #[arg(value_name = "DEVICE", required = true)]
    devices: Vec<String>,
}

impl Args {
    pub fn request(self) -> Request {
        let place = |folder: PathBuf, url| Place { folder: folder.into(), url };
        match self.action {
            Action::Check(Check { targets, staleness }) => {
                let is_url =
                    |target: &String| target.contains("://") || target.starts_with("rclone:");
                let (urls, folders): (_, Vec<_>) = targets.into_iter().partition(is_url);
                let folders = folders.into_iter().map(|it| PathBuf::from(it).into()).collect();
                Request::CheckStores(stores::CheckStores { urls, folders, staleness })
            }
            Action::List(List { folder }) => {
                Request::ListStores(stores::ListStores { folder: folder.map(Into::into) })
            }
            Action::Add(Add { folder, url, staleness, content_only }) => {
                Request::AddStore(stores::AddStore {
                    folder: folder.into(),
                    url,
                    staleness,
                    content_only,
                })
            }
            Action::Remove(Remove { folder, url }) => Request::RemoveStore(place(folder, url)),
            Action::Destroyed(Destroyed { folder, url }) => {
                Request::StoreDestroyed(place(folder, url))
            }
            Action::Restored(Restored { folder, url }) => {
                Request::StoreRestored(place(folder, url))
            }
            Action::Credential(Replace { folder, url, per_device }) => {
                Request::ReplaceCredential(stores::ReplaceCredential {
                    folder: folder.into(),
                    url,
                    per_device,
                })
            }
            Action::Login(Login { url, forget }) => Request::Login(stores::Login { url, forget }),
            Action::Cancelled(Cancelled { folder, url, devices }) => {
                Request::AccessCancelled(stores::AccessCancelled {
                    folder: folder.into(),
                    url,
                    devices,
                })
            }
        }
    }
}
