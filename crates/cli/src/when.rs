//! Durations and moments on the command line.

use std::time::Duration;

use cranny_api::{When, spaces::LEASE_MIN};
use cranny_format::limits::{LEASE_MAX, WAIT_MAX};
use humantime::format_duration;
use jiff::{
    Timestamp, Zoned,
    civil::{Date, DateTime, Time},
    fmt::temporal::DateTimePrinter,
    tz::TimeZone,
};

/// No setting or wait makes sense past this, and sums of such durations cannot overflow.
const DURATION_MAX: Duration = Duration::from_secs(100 * 366 * 86_400);

/// A smaller bare number (this one is in 2001) is more likely a mistyped date, time or duration.
const BARE_SECONDS_MIN: i64 = 1_000_000_000;

/// Seconds from 1970.
pub fn now() -> u64 {
    Timestamp::now().as_second().try_into().unwrap_or(0)
}

/// The name of the user's time zone, if it has one.
pub fn zone_name() -> Option<String> {
    DateTimePrinter::new().time_zone_to_string(&TimeZone::system()).ok()
}

/// Parses `500ms`, `3s` or `30d`.
pub fn duration(text: &str) -> Result<Duration, String> {
    match humantime::parse_duration(text) {
        Ok(duration) if duration <= DURATION_MAX => Ok(duration),
        Ok(_) => Err("that is more than a hundred years".to_owned()),
        Err(_) => Err("give a number and a unit, such as 500ms, 3s or 30d".to_owned()),
    }
}

/// Parses a read lease.
pub fn lease(text: &str) -> Result<Duration, String> {
    within(text, LEASE_MIN, LEASE_MAX)
}

/// Parses a store's staleness bound.
pub fn staleness(text: &str) -> Result<Duration, String> {
    within(text, Duration::ZERO, WAIT_MAX)
}

fn within(text: &str, least: Duration, most: Duration) -> Result<Duration, String> {
    let range = || format!("give {} to {}", format_duration(least), format_duration(most));
    Some(duration(text)?).filter(|given| (least..=most).contains(given)).ok_or_else(range)
}

/// Parses a past moment: `now`, `3h` (ago), a day, a time of day or both, an RFC 3339 timestamp, or
/// the seconds from 1970 that `--json` prints.
pub fn moment(text: &str) -> Result<When, String> {
    moment_from(text, &Timestamp::now().to_zoned(TimeZone::system()))
}

fn moment_from(text: &str, now: &Zoned) -> Result<When, String> {
    let text = text.trim();
    if text.eq_ignore_ascii_case("now") {
        return Ok(When::Now);
    }
    let fixed = (text.parse().ok().filter(|seconds| *seconds >= BARE_SECONDS_MIN))
        .and_then(|seconds| Timestamp::from_second(seconds).ok())
        .or_else(|| text.parse().ok())
        .or_else(|| local_moment(&text.to_lowercase(), now));
    let moment = fixed
        .or_else(|| now.timestamp().checked_sub(time_ago(text)?).ok())
        .ok_or("say now, 3h (ago), 14:30, \"yesterday 2pm\" or \"2027-01-31 14:30\"")?;
    // Nothing has happened since then, so a report would wrongly come out clean.
    if moment > now.timestamp() {
        return Err(format!("that is in the future: here it is {}", now.strftime("%F %R")));
    }
    let seconds = moment.as_second().try_into().unwrap_or(0);
    Ok(if fixed.is_some() { When::At(seconds) } else { When::Ago(seconds) })
}

/// A day means its start, and a time of day alone means the last time that it came round.
fn local_moment(text: &str, now: &Zoned) -> Option<Timestamp> {
    let at = |date: Date, time| {
        Some(date.to_datetime(time).to_zoned(now.time_zone().clone()).ok()?.timestamp())
    };
    let (today, yesterday) = (now.date(), now.date().yesterday().ok()?);
    if let Some(time) = time_of_day(text) {
        return at(today, time).filter(|moment| *moment <= now.timestamp()).or(at(yesterday, time));
    }
    if let Ok(both) = text.parse::<DateTime>() {
        return at(both.date(), both.time());
    }
    let (day, time) = text.split_once(' ').unwrap_or((text, "0:00"));
    let date = match day {
        "today" => today,
        "yesterday" => yesterday,
        date => date.parse().ok()?,
    };
    at(date, time_of_day(time.trim_start_matches("at "))?)
}

fn time_of_day(text: &str) -> Option<Time> {
    let text = text.replace(' ', "");
    let forms = ["%H:%M", "%H:%M:%S", "%I%p", "%I:%M%p"];
    forms.into_iter().find_map(|form| Time::strptime(form, &text).ok())
}

/// `1M` is a month and `1m` a minute, so the letters are first taken as they were typed.
fn time_ago(text: &str) -> Option<Duration> {
    let parse = |text: &str| duration(text.trim_end_matches("ago").trim()).ok();
    parse(text).or_else(|| parse(&text.to_lowercase()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn moments_are_local_unless_they_say_otherwise() {
        let now: Zoned = "1970-01-03T12:00+02:00[+02:00]".parse().unwrap();
        let hours = |text| match moment_from(text, &now) {
            Ok(When::At(seconds) | When::Ago(seconds)) => Some(seconds / 3600),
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
        assert_eq!(hours("9:00"), Some(55));
        assert_eq!(hours("9 AM"), Some(55));
        assert_eq!(hours("yesterday at 2:30pm"), Some(36));
        assert_eq!(hours("1970-01-02 5pm"), Some(39));
        assert_eq!(hours("3H"), Some(55));
    }

    #[test]
    fn a_moment_is_never_later_than_was_meant() {
        let now: Zoned = "2027-01-15T08:00Z[UTC]".parse().unwrap();
        let ago =
            |text| Ok::<_, String>(1_800_000_000 - moment_from(text, &now)?.seconds(1_800_000_000));
        assert_eq!(ago("1800000000"), Ok(0));
        assert_eq!(ago("23:00"), Ok(9 * 3600));
        assert_eq!(ago("1M").map(|seconds| seconds / 86_400), Ok(30));
        assert_eq!(ago("08:01"), Ok(86_400 - 60));
        assert!(ago("today 08:01").unwrap_err().contains("future"));
        assert!(ago("today 23:00").unwrap_err().contains("future"));
        assert!(ago("2072-01-15").unwrap_err().contains("future"));
    }
}
