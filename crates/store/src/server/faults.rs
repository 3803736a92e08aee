//! The ways in which a stand-in store can misbehave.

use std::{f64::consts::TAU, net::IpAddr, time::Duration};

use clap::{Args, FromArgMatches, ValueEnum};
use humantime::{format_duration, parse_duration};
use rand::{Rng, RngExt};
use serde_json::json;

use super::{Limits, Manner, Trouble};

/// The 99th percentile of the standard normal distribution.
const NORMAL_P99: f64 = 2.326;

/// How a stand-in store misbehaves. The default is a faithful store.
#[derive(Clone, Debug, PartialEq, clap::Args)]
#[command(next_help_heading = "Faults")]
pub struct Faults {
    /// The median delay added to a request, half on each side of its effect
    #[arg(long, value_name = "T", default_value = "0s", value_parser = parse_duration)]
    pub latency: Duration,
    /// The 99th percentile of that delay, which is log-normal [default: the median]
    #[arg(long, value_name = "T", value_parser = parse_duration)]
    pub latency_p99: Option<Duration>,
    /// A further delay for the clients at one address, as if they were at another site; repeats
    #[arg(long = "distance", value_name = "IP=T", value_parser = parse_distance)]
    pub distances: Vec<(IpAddr, Duration)>,
    /// A get may answer with any state that the name had this recently
    #[arg(long, value_name = "T", default_value = "0s", value_parser = parse_duration)]
    pub stale: Duration,
    /// How often a get is stale when it can be. At 1 it always answers with the oldest state
    #[arg(long, value_name = "P", default_value_t = 0.5, value_parser = parse_chance)]
    pub stale_chance: f64,
    /// The kinds of stale answer
    #[arg(long, value_delimiter = ',', default_value = "old,absent,deleted")]
    pub stale_kinds: Vec<StaleKind>,
    /// Hang up on every request
    #[arg(long)]
    pub down: bool,
    /// End each period of this length with an outage
    #[arg(long, value_name = "T", value_parser = parse_duration)]
    pub outage_every: Option<Duration>,
    /// The length of those outages
    #[arg(long, value_name = "T", default_value = "1s", value_parser = parse_duration)]
    pub outage_for: Duration,
    /// Answer 429 past this many requests in a second
    #[arg(long, value_name = "N")]
    pub rate_limit: Option<u32>,
    /// The most that it serves.
    #[command(flatten)]
    pub limits: Limits,
    /// Answer this share of requests with 503
    #[arg(long, value_name = "P", default_value_t = 0.0, value_parser = parse_chance)]
    pub throttle_chance: f64,
    /// Hang up on this share of puts, and carry them out later
    #[arg(long, value_name = "P", default_value_t = 0.0, value_parser = parse_chance)]
    pub late_put_chance: f64,
    /// How much later
    #[arg(long, value_name = "T", default_value = "2s", value_parser = parse_duration)]
    pub late_put_delay: Duration,
    /// Answer 507 to puts that would add more than this many bytes in all
    #[arg(long, value_name = "BYTES")]
    pub capacity: Option<u64>,
    /// Answer 403 for a missing name, as S3 does to a key that cannot list
    #[arg(long)]
    pub forbid_absent: bool,
    /// Acknowledge but ignore a delete this soon after a put to its name, as B2 may
    #[arg(long, value_name = "T", default_value = "0s", value_parser = parse_duration)]
    pub ignore_deletes_within: Duration,
    /// Answer 429 to a put this soon after another to its name, as R2 and GCS do
    #[arg(long, value_name = "T", default_value = "0s", value_parser = parse_duration)]
    pub write_gap: Duration,
    /// List a prefix's names on `GET /PREFIX/`
    #[arg(long)]
    pub listing: bool,
    /// Keep deleted objects, and bring one back on `POST /PREFIX/NAME?undelete`
    #[arg(long)]
    pub undelete: bool,
    /// Turn requests away, as in '{"manner": "silent", "who": ["laptop"]}'; repeats. The manners
    /// are "hang_up", "silent", "full", {"busy": SECONDS}, {"busy_for_uploads": SECONDS} and
    /// {"rationed": REQUESTS}
    #[arg(long = "trouble", value_name = "JSON", value_parser = Trouble::parse)]
    pub troubles: Vec<Trouble>,
    /// Keep the encrypted bytes of each put in the log, unless it is labelled as content or a move
    #[arg(long)]
    pub log_records: bool,
    /// Read standard input, where each line is a JSON list of these options that replaces them all
    #[arg(long)]
    pub faults_on_stdin: bool,
    /// Seeds the random choices [default: random]
    #[arg(long, value_name = "N")]
    pub seed: Option<u64>,
}

/// A kind of stale answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum StaleKind {
    /// An overwritten value
    Old,
    /// Absence after a put
    Absent,
    /// A value after its deletion
    Deleted,
}

impl Default for Faults {
    fn default() -> Self {
        Self::from_args(Vec::new()).expect("every fault has a default")
    }
}

impl Faults {
    /// The command-line arguments that give another process these faults.
    pub fn to_args(&self) -> Vec<String> {
        let time = |duration: Duration| Some(format_duration(duration).to_string());
        let kinds = self.stale_kinds.iter().filter_map(ValueEnum::to_possible_value);
        let kinds: Vec<_> = kinds.map(|kind| kind.get_name().to_owned()).collect();
        let values = [
            ("latency", time(self.latency)),
            ("latency-p99", self.latency_p99.and_then(time)),
            ("stale", time(self.stale)),
            ("stale-chance", Some(self.stale_chance.to_string())),
            ("stale-kinds", Some(kinds.join(","))),
            ("outage-every", self.outage_every.and_then(time)),
            ("outage-for", time(self.outage_for)),
            ("rate-limit", self.rate_limit.map(|limit| limit.to_string())),
            ("throttle-chance", Some(self.throttle_chance.to_string())),
            ("late-put-chance", Some(self.late_put_chance.to_string())),
            ("late-put-delay", time(self.late_put_delay)),
            ("capacity", self.capacity.map(|bytes| bytes.to_string())),
            ("ignore-deletes-within", time(self.ignore_deletes_within)),
            ("write-gap", time(self.write_gap)),
            ("seed", self.seed.map(|seed| seed.to_string())),
        ];
        let switches = [
            ("down", self.down),
            ("forbid-absent", self.forbid_absent),
            ("listing", self.listing),
            ("undelete", self.undelete),
            ("log-records", self.log_records),
            ("faults-on-stdin", self.faults_on_stdin),
        ];
        let values = values
            .into_iter()
            .chain(self.limits.options())
            .filter_map(|(flag, value)| Some(format!("--{flag}={}", value?)));
        let switches = switches.into_iter().filter(|(_, on)| *on);
        let distance =
            |(ip, delay): &(_, _)| format!("--distance={ip}={}", format_duration(*delay));
        let distances = self.distances.iter().map(distance);
        let troubles = self.troubles.iter().map(|one| format!("--trouble={}", json!(one)));
        let switches = switches.map(|(flag, _)| format!("--{flag}"));
        values.chain(switches).chain(distances).chain(troubles).collect()
    }

    /// Reverses [`Self::to_args`].
    pub(super) fn from_args(args: Vec<String>) -> Result<Self, clap::Error> {
        let command = Self::augment_args(clap::Command::new("store").no_binary_name(true));
        Self::from_arg_matches(&command.try_get_matches_from(args)?)
    }

    /// The manners of the troubles that strike the client with this label.
    pub(super) fn manners(&self, who: &str) -> impl Iterator<Item = Manner> {
        self.troubles.iter().filter(move |one| one.strikes(who)).map(|one| one.manner)
    }

    /// The fixed delay of each request from `client`.
    pub(super) fn distance(&self, client: IpAddr) -> Duration {
        self.distances.iter().filter(|(ip, _)| *ip == client).map(|(_, delay)| *delay).sum()
    }

    /// Draws one request's delay.
    pub(super) fn delay(&self, rng: &mut impl Rng) -> Duration {
        let tail = self.latency_p99.filter(|p99| *p99 > self.latency && !self.latency.is_zero());
        let Some(p99) = tail else { return self.latency };
        let sigma = p99.div_duration_f64(self.latency).ln() / NORMAL_P99;
        let radius = (-2.0 * (1.0 - rng.random::<f64>()).ln()).sqrt();
        let normal = radius * (TAU * rng.random::<f64>()).cos();
        self.latency.mul_f64((sigma * normal).exp())
    }

    /// Whether the store is out, `uptime` after it started.
    pub(super) fn is_out(&self, uptime: Duration) -> bool {
        self.down
            || self.outage_every.is_some_and(|period| {
                let phase = uptime.as_nanos().checked_rem(period.as_nanos()).unwrap_or(0);
                phase + self.outage_for.as_nanos() >= period.as_nanos()
            })
    }

    /// How long a change to a name can affect later requests.
    pub(super) fn memory(&self) -> Duration {
        self.stale.max(self.write_gap).max(self.ignore_deletes_within)
    }
}

fn parse_chance(text: &str) -> Result<f64, &'static str> {
    let chance = text.parse().ok().filter(|chance| (0.0..=1.0).contains(chance));
    chance.ok_or("expected a number from 0 to 1")
}

fn parse_distance(text: &str) -> Result<(IpAddr, Duration), &'static str> {
    let parts = text.split_once('=');
    let distance = parts.and_then(|(ip, delay)| ip.parse().ok().zip(parse_duration(delay).ok()));
    distance.ok_or("expected an address and a time, as in 10.0.0.2=80ms")
}

#[cfg(test)]
mod tests {
    use rand::{SeedableRng, rngs::SmallRng};

    use super::*;

    fn slow() -> Faults {
        Faults {
            latency: Duration::from_millis(40),
            latency_p99: Some(Duration::from_millis(300)),
            ..Faults::default()
        }
    }

    #[test]
    fn delays_have_the_median_and_tail_asked_for() {
        let (faults, mut rng) = (slow(), SmallRng::seed_from_u64(1));
        let mut delays: Vec<_> = (0..100_000).map(|_| faults.delay(&mut rng).as_millis()).collect();
        delays.sort();
        assert!((38..=42).contains(&delays[50_000]), "{}", delays[50_000]);
        assert!((280..=320).contains(&delays[99_000]), "{}", delays[99_000]);
    }

    #[test]
    fn a_distance_delays_only_its_own_address() {
        let distances = vec![parse_distance("10.0.0.2=80ms").unwrap()];
        let faults = Faults { distances, ..Faults::default() };
        assert_eq!(faults.distance([10, 0, 0, 2].into()), Duration::from_millis(80));
        assert_eq!(faults.distance([10, 0, 0, 3].into()), Duration::ZERO);
        assert!(parse_distance("10.0.0.2").is_err() && parse_distance("east=80ms").is_err());
    }

    #[test]
    fn outages_end_each_period() {
        let faults = Faults { outage_every: Some(Duration::from_secs(3)), ..Faults::default() };
        let out = (0..6).map(|second| faults.is_out(Duration::from_secs(second)));
        assert_eq!(out.collect::<Vec<_>>(), [false, false, true, false, false, true]);
    }

    #[test]
    fn faults_survive_the_command_line() {
        let faults = Faults {
            stale: Duration::from_millis(1500),
            stale_kinds: vec![StaleKind::Deleted],
            rate_limit: Some(9),
            limits: Limits {
                get_limit: Some(1),
                write_limit: Some(2),
                byte_limit: Some(3),
                connection_limit: Some(4),
            },
            distances: vec![([10, 0, 0, 2].into(), Duration::from_millis(1080))],
            undelete: true,
            troubles: vec![Trouble { manner: Manner::Busy(9), who: ["d 1".into()].into() }],
            ..slow()
        };
        assert_eq!(Faults::from_args(faults.to_args()).unwrap(), faults);
    }
}
