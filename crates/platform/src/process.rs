//! Signals, limits, and starting this program again.

use std::{
    env,
    fs::File,
    io::{self, Read},
    os::unix::process::CommandExt,
    path::PathBuf,
    process::Command,
};

use rustix::process::{Pid, Resource, Rlimit, Signal, getrlimit, kill_process, setrlimit};
use tokio::signal::unix::{SignalKind, signal};

/// Finishes when the user or the system asks the program to stop.
pub fn stop_requested() -> io::Result<impl Future<Output = ()>> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    })
}

/// Finishes when the program's terminal closes. From this call on, that no longer kills it.
pub fn terminal_closed() -> io::Result<impl Future<Output = ()>> {
    let mut hangup = signal(SignalKind::hangup())?;
    Ok(async move { _ = hangup.recv().await })
}

/// Keeps a child from getting the Ctrl-C that is typed at this program.
pub fn shield(command: &mut Command) -> &mut Command {
    command.process_group(0)
}

/// Replaces this process with a new run of the same command line, as `adjust` leaves it. Nothing of
/// this one's memory survives. It returns only if that fails.
pub fn restart(adjust: impl FnOnce(&mut Command) -> &mut Command) -> io::Error {
    let mut args = env::args_os();
    // After an upgrade, the running program's file is gone and the new one is the one to start.
    let name = args.next().map(PathBuf::from);
    let program = env::current_exe().ok().filter(|path| path.exists()).or(name).unwrap_or_default();
    adjust(Command::new(program).args(args)).exec()
}

/// The size of this program's file and its first page, where linkers put the id of a build.
pub fn program_head() -> io::Result<(u64, Vec<u8>)> {
    let file = File::open("/proc/self/exe").or_else(|_| File::open(env::current_exe()?))?;
    let mut head = Vec::new();
    (&file).take(4096).read_to_end(&mut head)?;
    Ok((file.metadata()?.len(), head))
}

/// Lets this process open as many files and sockets as the system allows.
pub fn raise_file_limit() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    // Where this fails, the usual limit still serves small spaces.
    let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
}

/// How many files and sockets this process may have open.
pub fn file_limit() -> u64 {
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX)
}

/// Whether an error's words say that [`file_limit`] was reached. Only they pass through every layer.
pub fn is_out_of_files(error: &impl ToString) -> bool {
    error.to_string().contains(&io::Error::from(rustix::io::Errno::MFILE).to_string())
}

/// Whether a process is stopped, as by Ctrl-Z. Where the system does not say, it is not.
pub fn is_suspended(process: i32) -> bool {
    let stat = std::fs::read_to_string(format!("/proc/{process}/stat")).unwrap_or_default();
    // The state follows the program's name, which may hold anything.
    stat.rsplit_once(") ").is_some_and(|(_, rest)| rest.starts_with(['T', 't']))
}

/// Lets a stopped process go on.
pub fn resume(process: i32) -> io::Result<()> {
    let process = Pid::from_raw(process.max(0)).ok_or(io::ErrorKind::InvalidInput)?;
    Ok(kill_process(process, Signal::CONT)?)
}

/// The user that this process acts as.
pub fn user_id() -> u32 {
    rustix::process::geteuid().as_raw()
}
