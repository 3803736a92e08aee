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
    let path = env::var_os("PATH").unwrap_or_default();
    let is_missing = |name: &&&str| !env::split_paths(&path).any(|dir| dir.join(name).is_file());
    let Some(missing) = programs.iter().find(is_missing) else { return true };
    let is_required = env::var("CRANNY_TEST_SERVERS").is_ok_and(|value| value == "required");
    assert!(!is_required, "{missing} is not on the PATH");
    let test = std::thread::current().name().unwrap_or("a test").to_owned();
    // The test harness would hide `eprintln!`.
    let _ = writeln!(std::io::stderr(), "SKIPPED {test}: {missing} is not on the PATH");
    false
}
