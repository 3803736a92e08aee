//! Large files whose uploads have failed halfway, and what has to happen before the next try.
//! Nothing here does I/O.

use std::{collections::HashMap, time::Duration};

use cranny_format::DocPath;

use crate::disk::{Stamp, Trouble};

/// The least and the most that a file which changed under an upload must hold still.
const STILL_MIN: Duration = Duration::from_secs(1);
const STILL_MAX: Duration = Duration::from_secs(600);
/// The most that the length of one upload counts for. It may have sat out an outage or a suspend, and
/// one edit says little of the next.
const TOOK_MAX: Duration = Duration::from_secs(16);

#[derive(Default)]
pub struct Setbacks(HashMap<DocPath, Setback>);

#[derive(Default)]
struct Setback {
    /// How long it must hold still. That doubles with each failure, so tries soon end.
    still: Duration,
    /// The file as it was last seen, and when it will have held still.
    seen: Option<(Stamp, Duration)>,
    is_excused: bool,
    is_unreadable: bool,
}

/// What comes before an upload.
#[derive(Debug, PartialEq, Eq)]
pub enum Trial {
    HoldStill,
    /// Reading it through, which finds a bad block at no cost to the stores.
    Read,
}

impl Setbacks {
    /// Notes that a file has spoiled an upload which `took` this long.
    pub fn add(&mut self, path: &DocPath, trouble: &Trouble, took: Duration) {
        let before = self.0.remove(path).unwrap_or_default();
        let setback = match trouble {
            Trouble::Changed => {
                let still = took.min(TOOK_MAX).max(2 * before.still).clamp(STILL_MIN, STILL_MAX);
                Setback { still, ..Setback::default() }
            }
            _ => Setback { is_unreadable: true, ..Setback::default() },
        };
        self.0.insert(path.clone(), setback);
    }

    pub fn end(&mut self, path: &DocPath) {
        self.0.remove(path);
    }

    /// Gives each file one try without a wait, because the user has asked.
    pub fn excuse(&mut self) {
        self.0.values_mut().for_each(|setback| setback.is_excused = true);
    }

    /// What a file that is to be saved must pass first.
    pub fn trial(&mut self, path: &DocPath, stamp: Stamp, now: Duration) -> Option<Trial> {
        let Setback { still, seen, is_excused, is_unreadable } = self.0.get_mut(path)?;
        seen.take_if(|(before, _)| *before != stamp);
        let (_, due) = *seen.get_or_insert((stamp, now + *still));
        match *is_unreadable {
            true => Some(Trial::Read),
            false => (now < due && !*is_excused).then_some(Trial::HoldStill),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_edit_late_in_a_long_upload_does_not_hold_the_file_for_as_long_again() {
        let (mut setbacks, path) = (Setbacks::default(), "a".parse().unwrap());
        setbacks.add(&path, &Trouble::Changed, STILL_MAX);
        let mut trial = |at| setbacks.trial(&path, Stamp::default(), Duration::from_secs(at));
        assert_eq!([trial(0), trial(20)], [Some(Trial::HoldStill), None]);
    }

    #[test]
    fn a_file_that_changes_more_often_than_it_can_be_sent_is_tried_only_a_few_times() {
        let (mut setbacks, path, mut tries) = (Setbacks::default(), "a".parse().unwrap(), 0);
        let stamp = |second: u64| Stamp { size: second.min(3600) / 20, ..Stamp::default() };
        for second in 0..3600 {
            if setbacks.trial(&path, stamp(second), Duration::from_secs(second)).is_none() {
                setbacks.add(&path, &Trouble::Changed, Duration::from_secs(1));
                tries += 1;
            }
        }
        assert_eq!(tries, 6);
        let mut trial = |second| setbacks.trial(&path, stamp(second), Duration::from_secs(second));
        assert_eq!([trial(3600), trial(3632)], [Some(Trial::HoldStill), None]);
    }
}
