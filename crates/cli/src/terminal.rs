//! The user's terminal: results on standard output, and everything else on standard error.

use std::{
    fs::File,
    io::{self, BufRead, BufReader, BufWriter, IsTerminal, Read, Stdout, Write},
    os::fd::AsFd,
    path::Path,
    time::{Duration, Instant},
};

use cranny_format::limits::CODE_BYTES_MAX;
use cranny_platform::terminal::{SavedModes, controlling, discard_typed};
use tokio::task::spawn_blocking;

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

/// Shows a question, and returns what is typed from then on. Nothing that came earlier answers it:
/// the terminal's queue is emptied, and no buffer outlives one answer.
fn ask(question: &str) -> io::Result<BufReader<File>> {
    let keyboard = File::from(io::stdin().as_fd().try_clone_to_owned()?);
    discard_typed(&keyboard, io::stderr())?;
    io::stderr().write_all(question.as_bytes())?;
    Ok(BufReader::new(keyboard))
}

/// Asks for a line of text.
pub fn read_line(prompt: &str) -> io::Result<Vec<u8>> {
    let mut line = Vec::new();
    ask(prompt)?.read_until(b'\n', &mut line)?;
    Ok(line)
}

/// The bytes of a file that holds a code. `-` is standard input.
pub fn read_code_file(path: &Path) -> io::Result<Vec<u8>> {
    let file: Box<dyn Read> = match path == Path::new("-") {
        true if io::stdin().is_terminal() => {
            Box::new(ask("Paste the code, then press Enter and Ctrl-D.\n")?)
        }
        true => Box::new(io::stdin()),
        false => Box::new(File::open(path)?),
    };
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
///
/// A failure to print is noted and does not stop the command, whose work may matter more.
pub struct Terminal {
    out: BufWriter<Stdout>,
    first_failure: Option<io::Error>,
    /// Set while a passphrase is being typed. Its reader turns echo off, and may never return.
    modes: Option<SavedModes>,
    progress_shown: bool,
    progress_logged: Instant,
}

impl Terminal {
    /// Takes over standard output.
    pub fn new() -> Self {
        Self {
            out: BufWriter::new(io::stdout()),
            first_failure: None,
            modes: None,
            progress_shown: false,
            progress_logged: Instant::now(),
        }
    }

    /// Prints a result. It appears at the next [`Self::flush`].
    pub fn line(&mut self, text: &str) {
        self.clear_progress();
        let written = writeln!(self.out, "{text}");
        self.note(written);
    }

    /// Shows the results so far, and makes way for whatever comes on standard error.
    pub fn flush(&mut self) {
        let flushed = self.out.flush();
        self.note(flushed);
    }

    /// Why some result was not printed.
    pub fn failure(&self) -> Option<&io::Error> {
        self.first_failure.as_ref()
    }

    /// Whether the reader has seen enough and gone, as `head` does.
    pub fn is_unread(&self) -> bool {
        self.failure().is_some_and(|error| error.kind() == io::ErrorKind::BrokenPipe)
    }

    /// Reads a line that is not shown. Echo comes back even if the command ends meanwhile.
    pub async fn read_secret(&mut self, prompt: &'static str) -> io::Result<String> {
        self.modes = Some(SavedModes::save()?);
        let typed = spawn_blocking(move || {
            let terminal = controlling()?;
            discard_typed(&terminal, &terminal)?;
            rpassword::prompt_password(prompt)
        });
        let typed = typed.await;
        self.modes = None;
        typed?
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

    fn note(&mut self, printed: io::Result<()>) {
        self.first_failure = self.first_failure.take().or(printed.err());
    }
}

impl Drop for Terminal {
    fn drop(&mut self) {
        self.clear_progress();
    }
}
