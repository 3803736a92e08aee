//! What a store's requests would cost.

use std::{collections::BTreeMap, time::Duration};

use cranny_api::status::{Minute, Report, Usage};

use crate::context::Context;

/// The usual prices of an S3 bucket. Deletes are free there.
const DOLLARS_A_GET: f64 = 0.40e-6;
const DOLLARS_A_PUT: f64 = 5e-6;

const MONTH: Duration = Duration::from_secs(30 * 86_400);

/// A device's first minutes are busy, and say little about a month.
const FORECAST_SPAN_MIN: Duration = Duration::from_secs(600);

/// Gives each store in these reports its usage, and returns the sum. A store that several spaces use counts
/// once. Only `cranny run` counts requests.
pub fn fill_in<'a>(reports: impl Iterator<Item = &'a mut Report>, cx: &Context) -> Option<Usage> {
    let mut by_url = BTreeMap::new();
    let open = reports.filter(|_| cx.is_running()).flat_map(|report| &mut report.open);
    for store in open.flat_map(|open| &mut open.stores) {
        let count = || of(cx.shared().connector.usage(&store.url.0));
        store.usage = Some(by_url.entry(store.url.0.clone()).or_insert_with(count).clone());
    }
    (!by_url.is_empty()).then(|| Usage {
        minutes: Vec::new(),
        requests_a_second: by_url.values().map(|it| it.requests_a_second).sum(),
        dollars_a_month: by_url.values().map(|it| it.dollars_a_month).sum(),
    })
}

fn of(usage: cranny_store::Usage) -> Usage {
    let minutes = Vec::from_iter(usage.minutes.iter().map(|(minute, it)| Minute {
        at: minute * 60,
        gets: it.gets,
        puts: it.puts,
        deletes: it.deletes,
        dollars: it.gets as f64 * DOLLARS_A_GET + it.puts as f64 * DOLLARS_A_PUT,
    }));
    let requests: u64 = minutes.iter().map(|it| it.gets + it.puts + it.deletes).sum();
    let dollars: f64 = minutes.iter().map(|it| it.dollars).sum();
    Usage {
        minutes,
        requests_a_second: requests as f64 / usage.span.as_secs_f64().max(1.0),
        dollars_a_month: (usage.span >= FORECAST_SPAN_MIN)
            .then(|| dollars * MONTH.div_duration_f64(usage.span)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_get_a_second_and_a_put_a_minute_cost_a_dollar_and_a_quarter_a_month() {
        let after = |minutes: u64| {
            let counts = cranny_store::Counts { gets: 60, puts: 1, deletes: 59 };
            let span = Duration::from_secs(60 * minutes);
            of(cranny_store::Usage { span, minutes: (0..minutes).map(|at| (at, counts)).collect() })
        };
        assert_eq!((after(9).requests_a_second, after(9).dollars_a_month), (2.0, None));
        assert_eq!(format!("{:.2}", after(30).dollars_a_month.unwrap()), "1.25");
    }
}
