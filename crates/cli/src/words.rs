//! Sizes, times and names as people read them.

use std::{ffi::OsString, fmt::Display, path::Path, time::Duration};

use bytesize::ByteSize;
use cranny_engine::{DeviceInfo, MoveProgress, Stage};
use cranny_format::{DeviceId, enrolment::Role};

/// Text from another person, with nothing in it that could steer a terminal, forge a line, or make
/// two names look the same without showing. Joiners stay: many scripts need them.
pub fn safe(text: impl Display) -> String {
    let reorders = |c| matches!(c, '\u{61c}' | '\u{200e}'..='\u{200f}' | '\u{2028}'..='\u{202e}');
    let hides = |c| matches!(c, '\u{ad}' | '\u{200b}' | '\u{2060}'..='\u{206f}' | '\u{feff}');
    let mut safe = String::new();
    for c in text.to_string().chars() {
        if c.is_control() || reorders(c) || hides(c) {
            safe.extend(c.escape_default())
        } else {
            safe.push(c)
        }
    }
    safe
}

/// A local path, made [`safe`].
pub fn path(path: &Path) -> String {
    safe(path.display())
}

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

/// A clause as a sentence. A path that begins it keeps its spelling.
pub fn sentence(clause: &str) -> String {
    let clause = clause.trim_end_matches('.');
    if clause.split(' ').next().is_some_and(|word| word.contains(['/', '.'])) {
        return format!("{clause}.");
    }
    let mut letters = clause.chars();
    let first = letters.next().into_iter().flat_map(char::to_uppercase);
    first.chain(letters).chain(['.']).collect()
}

/// `1 file`, `2 files`.
pub fn count(count: impl TryInto<u64>, noun: &str) -> String {
    match count.try_into().unwrap_or(u64::MAX) {
        1 => format!("1 {noun}"),
        count => format!("{count} {noun}s"),
    }
}

/// `980 B`, `1.2 MB`.
pub fn size(bytes: u64) -> String {
    ByteSize(bytes).display().si().to_string()
}

/// A length of time in its largest unit: `40 seconds`, `3 days`.
pub fn span(duration: Duration) -> String {
    let seconds = duration.as_secs();
    let units = [(86_400, "day"), (3600, "hour"), (60, "minute")];
    let (unit, name) =
        units.into_iter().find(|(unit, _)| seconds >= 2 * unit).unwrap_or((1, "second"));
    count(seconds / unit, name)
}

/// A past moment, given in seconds from 1970: `3 days ago`.
pub fn ago(moment: u64) -> String {
    match crate::when::now().saturating_sub(moment) {
        0..5 => "just now".to_owned(),
        seconds => format!("{} ago", span(Duration::from_secs(seconds))),
    }
}

/// When a device was let in. One that was off hears of that late, and then has only others' word.
pub fn enrolled(device: &DeviceInfo) -> String {
    const NEWS_SECONDS: u64 = 10;
    let seen = ago(device.enrolled_at);
    match device.claimed_enrolled_at {
        Some(claimed) if claimed.saturating_add(NEWS_SECONDS) >= device.enrolled_at => seen,
        Some(claimed) => format!("{} by its own account (first seen here {seen})", ago(claimed)),
        None => format!("at an unknown time (first seen here {seen})"),
    }
}

/// A moment, given in seconds from 1970, in local time and as `--at` takes it.
pub fn moment(moment: u64) -> String {
    let time =
        moment.try_into().ok().and_then(|seconds| jiff::Timestamp::from_second(seconds).ok());
    let local = time.unwrap_or(jiff::Timestamp::MAX).to_zoned(crate::when::zone());
    local.strftime("%F %T").to_string()
}

/// `ana/laptop`, which is also how to name it on the command line.
pub fn device(device: &DeviceInfo) -> String {
    safe(format_args!("{}/{}", device.profile.member, device.profile.device))
}

/// The name of a device in `roster`, or else its id.
pub fn device_in(roster: &[DeviceInfo], id: DeviceId) -> String {
    roster.iter().find(|info| info.id == id).map_or_else(|| format!("{id:.8}"), device)
}

/// A role, as the command line spells it.
pub fn role(role: Role) -> &'static str {
    match role {
        Role::ReadOnly => "read-only",
        Role::Writer => "writer",
        Role::Admin => "admin",
    }
}

/// A revocation's state, as JSON spells it.
pub fn stage(stage: Stage) -> &'static str {
    match stage {
        Stage::Pending => "pending",
        Stage::CutOff => "cut-off",
        Stage::Done => "done",
    }
}

/// `1.2 GB left to re-encrypt, about 3 minutes, 4 devices helping`.
pub fn moving(moving: &MoveProgress) -> String {
    let time = moving.time_left.map(|left| format!(", about {}", span(left))).unwrap_or_default();
    let (left, helpers) = (size(moving.bytes_left), count(moving.helpers, "device"));
    format!("{left} left to re-encrypt{time}, {helpers} helping")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sentence_keeps_the_spelling_of_a_path() {
        assert_eq!(sentence("desk/a.txt has to wait"), "desk/a.txt has to wait.");
        assert_eq!(sentence("it has to wait."), "It has to wait.");
    }

    #[test]
    fn names_cannot_steer_a_terminal() {
        assert_eq!(safe("a\x1b[2J\nb\u{202e}é"), r"a\u{1b}[2J\nb\u{202e}é");
        assert_eq!(safe("lap\u{200b}top\u{2066}"), r"lap\u{200b}top\u{2066}");
    }
}
