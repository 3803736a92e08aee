//! Sizes, times and names as people read them.

use std::{ffi::OsString, path::Path, time::Duration};

use cranny_api::people::Device;
pub use cranny_words::*;

/// A message without the logins of any URLs among these arguments. One that was typed in a folder's
/// place, or without its scheme, is known as a URL to nothing else.
pub fn without_logins(message: &str, arguments: impl Iterator<Item = OsString>) -> String {
    let typed = arguments.filter(|it| !Path::new(it).exists());
    typed.fold(message.to_owned(), |message, argument| {
        let argument = argument.to_string_lossy();
        let (rest, has_scheme) = match argument.split_once(":/") {
            Some((_, rest)) => (rest.trim_start_matches('/'), true),
            None => (&*argument, false),
        };
        match rest.split('/').next().and_then(|host| host.rsplit_once('@')) {
            Some((login, _)) if !login.is_empty() && (has_scheme || login.contains(':')) => {
                message.replace(&format!("{login}@"), "...@")
            }
            _ => message,
        }
    })
}

/// A past moment, given in seconds from 1970: `3 days ago`.
pub fn ago(moment: u64) -> String {
    match crate::when::now().saturating_sub(moment) {
        0..5 => "just now".to_owned(),
        seconds => format!("{} ago", span(Duration::from_secs(seconds))),
    }
}

/// When a device was let in. One that was off hears of that late, and then has only others' word.
pub fn enrolled(device: &Device) -> String {
    let seen = ago(device.enrolled_at);
    match device.claimed_enrolled_at {
        Some(claimed) if claimed.saturating_add(NEWS_SECONDS) >= device.enrolled_at => seen,
        Some(claimed) => format!("{} by its own account (first seen here {seen})", ago(claimed)),
        None => format!("at an unknown time (first seen here {seen})"),
    }
}

/// When a device last wrote a record. This one may have read that much later.
pub fn last_seen(device: &Device) -> String {
    let Some(seen_at) = device.active_at else { return enrolled(device) };
    let seen = ago(seen_at);
    match device.claimed_active_at.filter(|at| at.saturating_add(NEWS_SECONDS) < seen_at).map(ago) {
        Some(claimed) if claimed != seen => {
            format!("{claimed} by its own account (first seen here {seen})")
        }
        _ => seen,
    }
}

/// News takes this long in any case.
const NEWS_SECONDS: u64 = 10;

/// A moment, given in seconds from 1970, in local time and as `--at` takes it.
pub fn moment(moment: u64) -> String {
    moment_in(jiff::tz::TimeZone::system(), moment)
}
