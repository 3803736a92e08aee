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
        let hint = "Mount its drive. If the disk is new, make the directory.";
        return Err(Failure::unfinished(why).hint(hint).into());
    }
    files::create_private_dir_if_absent(dir)?;
    // A service's user may have no home, and then only its manager can wait for the drive.
    let _ = note.map(|note| remember(&note));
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
