//! Durations and moments on the command line.

use std::time::Duration;

use jiff::{Timestamp, Zoned, civil};

/// No setting or wait makes sense past this, and sums of such durations cannot overflow.
const DURATION_MAX: Duration = Duration::from_secs(100 * 366 * 86_400);

/// A smaller bare number (this one is in 2001) is more likely a mistyped date, time or duration.
const BARE_SECONDS_MIN: i64 = 1_000_000_000;

/// A moment that the user named.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum When {
    /// The word `now`.
    Now,
    /// Seconds from 1970.
    At(u64),
}

impl When {
    /// The moment in seconds from 1970.
    pub fn seconds(self) -> u64 {
        match self {
            Self::Now => now(),
            Self::At(seconds) => seconds,
        }
    }
}

/// Seconds from 1970.
pub fn now() -> u64 {
    Timestamp::now().as_second().try_into().unwrap_or(0)
}

/// Parses `500ms`, `3s` or `30d`.
pub fn duration(text: &str) -> Result<Duration, String> {
    match humantime::parse_duration(text) {
        Ok(duration) if duration <= DURATION_MAX => Ok(duration),
        Ok(_) => Err("that is more than a hundred years".to_owned()),
        Err(_) => Err("give a number and a unit, such as 500ms, 3s or 30d".to_owned()),
    }
}

/// Parses `now`, `today`, `yesterday`, `3h` (ago), a local date or time, an RFC 3339 timestamp, or
/// the seconds from 1970 that `--json` prints.
pub fn moment(text: &str) -> Result<When, String> {
    moment_from(text, &Zoned::now())
}

fn moment_from(text: &str, now: &Zoned) -> Result<When, String> {
    let text = text.trim().to_lowercase();
    let local =
        |time: civil::DateTime| Some(time.to_zoned(now.time_zone().clone()).ok()?.timestamp());
    let moment = match &text[..] {
        "now" => return Ok(When::Now),
        "today" => local(now.date().into()),
        "yesterday" => now.date().yesterday().ok().and_then(|date| local(date.into())),
        text => (text.parse().ok().filter(|seconds| *seconds >= BARE_SECONDS_MIN))
            .and_then(|seconds| Timestamp::from_second(seconds).ok())
            .or_else(|| text.parse().ok())
            .or_else(|| local(text.parse().ok()?))
            .or_else(|| {
                local(now.date().to_datetime(text.parse().ok().filter(|_| text.contains(':'))?))
            })
            .or_else(|| {
                now.timestamp()
                    .checked_sub(duration(text.trim_end_matches("ago").trim()).ok()?)
                    .ok()
            }),
    };
    match moment {
        Some(moment) => Ok(When::At(moment.as_second().try_into().unwrap_or(0))),
        None => {
            Err("say now, yesterday, 3h (ago), 14:30, 2027-01-31 or \"2027-01-31 14:30\""
                .to_owned())
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn moments_are_local_unless_they_say_otherwise() {
        let now: Zoned = "1970-01-03T12:00+02:00[+02:00]".parse().unwrap();
        let hours = |text| match moment_from(text, &now) {
            Ok(When::At(seconds)) => Some(seconds / 3600),
            _ => None,
        };
        assert_eq!(hours("Yesterday"), Some(22));
        assert_eq!(hours("3h"), Some(55));
        assert_eq!(hours("2 days ago"), Some(10));
        assert_eq!(hours("09:00"), Some(55));
        assert_eq!(hours("1970-01-02"), Some(22));
        assert_eq!(hours("1970-01-02 05:00"), Some(27));
        assert_eq!(hours("1970-01-02T05:00:00Z"), Some(29));
        assert_eq!(hours("01/02/1970"), None);
        assert_eq!(hours("12"), None);
        assert_eq!(hours("1800000000"), Some(500_000));
    }
}
