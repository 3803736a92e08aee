//! The modes of the user's terminal.

use std::{fs::File, io};

use rustix::termios::{OptionalActions, Termios, tcgetattr, tcsetattr};

/// The terminal's modes as they were, such as whether it shows what is typed. Dropping this puts
/// them back.
pub struct SavedModes {
    terminal: File,
    modes: Termios,
}

impl SavedModes {
    /// Notes the modes of the terminal that this process is in.
    pub fn save() -> io::Result<Self> {
        let terminal = File::open("/dev/tty")?;
        Ok(Self { modes: tcgetattr(&terminal)?, terminal })
    }
}

impl Drop for SavedModes {
    fn drop(&mut self) {
        // A terminal that has closed needs no mending.
        let _ = tcsetattr(&self.terminal, OptionalActions::Now, &self.modes);
    }
}
