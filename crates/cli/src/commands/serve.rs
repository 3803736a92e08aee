use std::{
    fs,
    os::unix::ffi::OsStrExt,
    path::{self, Path},
    process, thread,
};

use anyhow::Result;
use cranny_api::{Failure, Kind};
use cranny_format::Hash;
use cranny_platform::files;
use cranny_store::server::{self, Faults, Options};

use crate::{Globals, words};

const MOUNT_OR_MAKE: &str = "Mount its drive. If the disk is new, make the directory.";

/// Host a plain store: put, get and delete over HTTP, kept in a directory
///
/// The directory is made the first time. If it is missing later, its drive may be away, so it is not.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    options: Options,
}

pub fn run(args: Args, globals: &Globals) -> Result<()> {
    let dir = &args.options.dir;
    let name = Hash::of(path::absolute(dir)?.components().as_path().as_os_str().as_bytes());
    let note = globals.home().map(|home| home.join("served").join(name.to_string()));
    if !dir.exists() && note.as_ref().is_ok_and(|note| note.exists()) {
        let why = format!("{} was served before, and is missing", words::path(dir));
        return Err(Failure::unfinished(why).hint(MOUNT_OR_MAKE).into());
    }
    let is_new = !dir.exists();
    files::create_private_dir_if_absent(dir)?;
    // A service's user may have no home. Every start would then pass for the first.
    if !note.is_ok_and(|note| remember(&note).is_ok()) && is_new {
        fs::remove_dir(dir)?;
        let why = format!(
            "{} is missing, and with no home to write in, Cranny cannot tell whether it was served before",
            words::path(dir)
        );
        return Err(Failure::unfinished(why).hint(MOUNT_OR_MAKE).into());
    }
    if let Some(timeout) = globals.timeout {
        // The store is safe against a stop at any point.
        thread::spawn(move || {
            thread::sleep(timeout);
            crate::render::failure(&Failure::timed_out());
            process::exit(Kind::Unfinished as i32);
        });
    }
    Ok(server::run(args.options, Faults::default())?)
}

fn remember(note: &Path) -> std::io::Result<()> {
    let folder = note.parent().unwrap_or(note);
    files::create_private_dir(folder)?;
    fs::File::create(note)?;
    files::sync_dir(folder)
}
