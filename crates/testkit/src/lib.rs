//! Third-party servers, proxies and slow links, for tests and benchmarks.
//!
//! Everything listens on loopback, sends no telemetry, and stops when dropped.

pub mod link;
pub mod minio;
pub mod proxy;
pub mod servers;

mod process;

use std::{env, io::Write};

/// A store's URL, and the environment that gives its credential.
#[derive(Clone, Debug)]
pub struct Access {
    /// The URL.
    pub url: String,
    /// The variables.
    pub vars: Vec<(&'static str, String)>,
}

impl Access {
    /// The value of one variable.
    pub fn var(&self, name: &str) -> Option<String> {
        self.vars.iter().find(|(key, _)| *key == name).map(|(_, value)| value.clone())
    }
}

/// Whether all these programs are on the `PATH`. If not, it says that the running test is skipped.
///
/// # Panics
///
/// If one is missing and `CRANNY_TEST_SERVERS` is `required`, as it is in CI.
pub fn has(programs: &[&str]) -> bool {
    programs.iter().all(|program| find(program).is_some())
}

/// Where a program is. If it is missing, the outcome is as for [`has`].
pub fn find(program: &str) -> Option<std::path::PathBuf> {
    let path = env::var_os("PATH").unwrap_or_default();
    if let Some(found) =
        env::split_paths(&path).map(|dir| dir.join(program)).find(|it| it.is_file())
    {
        return Some(found);
    }
    let is_required = env::var("CRANNY_TEST_SERVERS").is_ok_and(|value| value == "required");
    assert!(!is_required, "{program} is not on the PATH");
    let test = std::thread::current().name().unwrap_or("a test").to_owned();
    // The test harness would hide `eprintln!`.
    let _ = writeln!(std::io::stderr(), "SKIPPED {test}: {program} is not on the PATH");
    None
}
