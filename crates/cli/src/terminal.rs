//! The user's terminal: results on standard output, and everything else on standard error.

use std::{
    fs::File,
    io::{self, BufWriter, IsTerminal, Read, Stdout, Write},
    path::Path,
    time::{Duration, Instant},
};

use cranny_format::limits::CODE_BYTES_MAX;

/// How often progress is printed where it cannot be redrawn, as in a log.
const LOGGED_PROGRESS_EVERY: Duration = Duration::from_secs(10);

/// A redrawn line must not wrap on the narrowest common terminal.
const PROGRESS_CHARS_MAX: usize = 78;

/// Prints a line on standard error. With nobody left to read it, there is nobody to tell.
pub fn tell(text: &str) {
    let _ = writeln!(io::stderr(), "{text}");
}

/// Prints a line on standard output. A reader that has gone away is no reason to stop.
pub fn print(text: &str) {
    let _ = writeln!(io::stdout(), "{text}");
}

/// The bytes of a file that holds a code. `-` is standard input.
pub fn read_code_file(path: &Path) -> io::Result<Vec<u8>> {
    let is_input = path == Path::new("-");
    if is_input && io::stdin().is_terminal() {
        tell("Paste the code, then press Enter and Ctrl-D.");
    }
    let file: Box<dyn Read> =
        if is_input { Box::new(io::stdin()) } else { Box::new(File::open(path)?) };
    let mut bytes = Vec::new();
    // One byte past the limit lets the parser say that the file is too long.
    file.take(CODE_BYTES_MAX as u64 + 1).read_to_end(&mut bytes)?;
    Ok(bytes)
}

/// The width of standard output, if that is a terminal.
pub fn columns() -> Option<usize> {
    let size = || terminal_size::terminal_size_of(io::stdout()).map(|(width, _)| width.0.into());
    io::stdout().is_terminal().then(|| size().unwrap_or(80))
}

/// Standard output, with a line of progress below it.
pub struct Terminal {
    out: BufWriter<Stdout>,
    progress_shown: bool,
    progress_logged: Instant,
}

impl Terminal {
    /// Takes over standard output.
    pub fn new() -> Self {
        Self {
            out: BufWriter::new(io::stdout()),
            progress_shown: false,
            progress_logged: Instant::now(),
        }
    }

    /// Prints a result. It appears at the next [`Self::flush`].
    pub fn line(&mut self, text: &str) -> io::Result<()> {
        self.clear_progress();
        writeln!(self.out, "{text}")
    }

    /// Shows the results so far, and makes way for whatever comes on standard error.
    pub fn flush(&mut self) -> io::Result<()> {
        self.out.flush()
    }

    /// Replaces the line of progress.
    pub fn progress(&mut self, text: &str) {
        if io::stderr().is_terminal() {
            let text: String = text.chars().take(PROGRESS_CHARS_MAX).collect();
            self.progress_shown = write!(io::stderr(), "\r{text}\x1b[K").is_ok();
        } else if self.progress_logged.elapsed() >= LOGGED_PROGRESS_EVERY {
            self.progress_logged = Instant::now();
            tell(text);
        }
    }

    /// Removes the line of progress.
    pub fn clear_progress(&mut self) {
        if std::mem::take(&mut self.progress_shown) {
            let _ = write!(io::stderr(), "\r\x1b[K");
        }
    }
}

impl Drop for Terminal {
    fn drop(&mut self) {
        self.clear_progress();
    }
}
