//! The modes of the user's terminal, and what has been typed into it.

use std::{fs::File, io, os::fd::AsFd};

use rustix::{
    event::{PollFd, PollFlags, poll},
    io::retry_on_intr,
    termios::{OptionalActions, QueueSelector, Termios, tcflush, tcgetattr, tcsetattr},
};

/// The terminal that this process is in, whatever its standard streams are.
pub fn controlling() -> io::Result<File> {
    File::options().read(true).write(true).open("/dev/tty")
}

/// Throws away all that was typed and not read, once `screen` can show a question. It cannot
/// while Ctrl-S has stopped it.
pub fn discard_typed(keyboard: impl AsFd, screen: impl AsFd) -> io::Result<()> {
    retry_on_intr(|| poll(&mut [PollFd::new(&screen, PollFlags::OUT)], None))?;
    Ok(retry_on_intr(|| tcflush(&keyboard, QueueSelector::IFlush))?)
}

/// The terminal's modes as they were, such as whether it shows what is typed. Dropping this puts
/// them back.
pub struct SavedModes {
    terminal: File,
    modes: Termios,
}

impl SavedModes {
    /// Notes the modes of the terminal that this process is in.
    pub fn save() -> io::Result<Self> {
        let terminal = controlling()?;
        Ok(Self { modes: tcgetattr(&terminal)?, terminal })
    }
}

impl Drop for SavedModes {
    fn drop(&mut self) {
        // A terminal that has closed needs no mending.
        let _ = tcsetattr(&self.terminal, OptionalActions::Now, &self.modes);
    }
}
