//! How many requests an account has shown that it serves.
//!
//! A refusal does not say whether the limit is ten requests a second or five thousand. What was served does.

use std::time::Duration;

use tokio::time::Instant;

const PERIOD: Duration = Duration::from_secs(1);
/// An account that has served one device so many in a period is large.
const LARGE_FROM: u32 = 400;
/// For how long that is remembered.
const PEAK_LASTS: Duration = Duration::from_secs(600);
/// A period with at least so many refusals, and so many for each answer, shows that the limit has fallen.
const FALLEN: (u32, u32) = (20, 3);

#[derive(Default)]
pub(super) struct Served {
    /// When the present period began, with its answers and refusals.
    period: Option<(Instant, u32, u32)>,
    /// The most answers in one period, and when that was.
    peak: Option<(u32, Instant)>,
}

impl Served {
    pub fn note(&mut self, is_refusal: bool, now: Instant) {
        if let Some((_, answers, refusals)) = self.period.take_if(|it| now >= it.0 + PERIOD)
            && refusals >= FALLEN.0.max(FALLEN.1 * answers)
        {
            self.peak.iter_mut().for_each(|(peak, _)| *peak /= 4);
        }
        let (_, answers, refusals) = self.period.get_or_insert((now, 0, 0));
        *if is_refusal { refusals } else { &mut *answers } += 1;
        if self.peak.is_none_or(|(peak, at)| *answers >= peak || now >= at + PEAK_LASTS) {
            self.peak = Some((*answers, now));
        }
    }

    /// The time that each request took at the peak, if the account is large.
    pub fn spacing_if_large(&self) -> Option<Duration> {
        self.peak.filter(|(peak, _)| *peak >= LARGE_FROM).map(|(peak, _)| PERIOD / peak)
    }
}
