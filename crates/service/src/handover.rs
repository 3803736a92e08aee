//! Keeping `cranny run` unlocked while it starts afresh.
//!
//! The passphrase's key goes to the next process as an [heirloom]. A lock may come in between, from any process. So
//! the key counts only while an empty file in the home says so, which every lock removes.

use std::{
    fs, io,
    path::Path,
    time::{Duration, SystemTime},
};

use anyhow::Result;
use cranny_device::Home;
use cranny_format::keys::Secret;
use cranny_platform::{files, heirloom};
use zeroize::Zeroizing;

use crate::latch::Latch;

const PERMIT: &str = "restarting";

/// How long `cranny run` may take to start afresh, before it counts as gone.
pub const RESTART_PATIENCE: Duration = Duration::from_secs(10);

/// Has the process that replaces this one start unlocked.
pub fn prepare(home: &Home) -> Result<()> {
    if let Some(key) = home.passphrase_key()? {
        heirloom::leave(key.expose())?;
        files::private_file().open(home.dir().join(PERMIT))?.set_modified(SystemTime::now())?;
    }
    Ok(())
}

/// Whether a home that nobody holds is about to be taken by a process that has its key.
pub fn is_under_way(home: &Path) -> bool {
    let prepared = home.join(PERMIT).metadata().and_then(|it| it.modified());
    // A file's time can be a little ahead of the clock.
    prepared.is_ok_and(|at| at.elapsed().unwrap_or_else(|it| it.duration()) < RESTART_PATIENCE)
}

/// Undoes that, whichever process has prepared it.
pub fn call_off(home: &Path) -> io::Result<()> {
    drop(heirloom::take());
    let permit = home.join(PERMIT);
    if permit.exists() { fs::remove_file(permit) } else { Ok(()) }
}

/// Drops an inherited key, unread, if it no longer counts.
pub fn drop_if_called_off(home: &Path) {
    if !home.join(PERMIT).exists() {
        drop(heirloom::take());
    }
}

/// Unlocks a home with the inherited key, if that counts. Otherwise it stays locked, as `run` then says.
pub fn take_over(home: &Home) {
    let counts = fs::remove_file(home.dir().join(PERMIT)).is_ok() && !Latch::any_is_set(home.dir());
    let mut key = Zeroizing::new([0; 32]);
    if let Some(mut pipe) = heirloom::take().filter(|_| counts)
        && io::Read::read_exact(&mut pipe, &mut key[..]).is_ok()
    {
        let _ = home.unlock_with_key(Secret::from_bytes(*key));
    }
}
