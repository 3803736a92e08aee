//! Telling what a power cut left of a file from a user's edit. Nothing here does I/O.
//!
//! Files are flushed before they are recorded, but some disks only say so. Such a file comes back
//! empty, short or full of zeros. No write made it so, and therefore its time is not new.

use crate::{disk::Stamp, plan::Facts};

/// Whether a file is a remnant.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Edited,
    Remnant,
    /// It is one if it holds only zeros.
    IfBlank,
    /// If it holds only zeros, it is one or has been wiped, and its user has to say which.
    Doubtful,
}

/// Judges a local file that is not as it was stamped. The power has not failed since `started_ns`.
pub fn judge(facts: &Facts, now: &Stamp, started_ns: u128) -> Verdict {
    if now.born_ns != 0 && u128::try_from(now.changed_ns).is_ok_and(|at| at > started_ns) {
        return Verdict::Edited;
    }
    let shown = facts.entry.as_ref().and_then(|entry| entry.file);
    let known = [facts.copy().map(|copy| copy.info), shown];
    if known.iter().flatten().any(|info| Some(info.hash) == facts.hash) {
        return Verdict::Edited;
    }
    // The power may have failed before the download was recorded.
    let has_shown_time =
        shown.is_some_and(|file| file.size > 0 && file.attributes.modified_ns == now.modified_ns);
    // A download has its version's time, or that of its own writing.
    let is_before_download = |synced: &Stamp| {
        facts.record.as_ref().is_some_and(|record| !record.mine)
            && now.modified_ns < synced.modified_ns
            && synced.modified_ns <= synced.changed_ns
    };
    match facts.copy() {
        Some(copy) if is_before_download(&copy.stamp) => Verdict::Edited,
        Some(copy) if copy.trusted && copy.stamp.size > 0 => match since(&copy.stamp, now) {
            Verdict::Edited if now.size == 0 && has_shown_time => match facts.has_news() {
                true => Verdict::Remnant,
                false => Verdict::Doubtful,
            },
            verdict => verdict,
        },
        None if now.size == 0 && has_shown_time => Verdict::Remnant,
        _ => Verdict::Edited,
    }
}

fn since(synced: &Stamp, now: &Stamp) -> Verdict {
    // A disk that keeps no time of birth may number its files afresh at each mount.
    let is_real_disk = now.born_ns != 0;
    let has_same_time = now.modified_ns == synced.modified_ns;
    // A program that gives a file another old time, as `cp -p` does, leaves a new time of change.
    let was_given_time = is_real_disk && now.changed_ns > synced.changed_ns;
    let has_old_time = has_same_time || now.modified_ns < synced.changed_ns && !was_given_time;
    // After the clock is put back, an edit has an old time too, though never the very same.
    let is_untouched = is_real_disk && has_same_time && now.changed_ns <= synced.changed_ns;
    if !has_old_time || is_real_disk && !now.is_same_file(synced) || now.size > synced.size {
        Verdict::Edited
    } else if is_untouched && now.size < synced.size {
        Verdict::Remnant
    } else if is_real_disk && !was_given_time {
        Verdict::IfBlank
    } else {
        Verdict::Doubtful
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_file_that_no_write_touched_is_a_remnant() {
        let synced =
            Stamp { inode: 1, born_ns: 40, size: 9, modified_ns: 10, changed_ns: 50, mode: 0 };
        let stamp =
            |size, modified_ns, changed_ns| Stamp { size, modified_ns, changed_ns, ..synced };
        for (now, verdict) in [
            (stamp(4, 10, 50), Verdict::Remnant),
            (stamp(4, 45, 45), Verdict::IfBlank),
            (stamp(0, 10, 90), Verdict::Doubtful),
            (stamp(9, 10, 90), Verdict::Doubtful),
            (Stamp { inode: 2, born_ns: 0, ..stamp(4, 10, 10) }, Verdict::Doubtful),
            (stamp(0, 5, 90), Verdict::Edited),
            (stamp(0, 50, 50), Verdict::Edited),
            (stamp(0, 90, 90), Verdict::Edited),
            (Stamp { inode: 2, ..stamp(0, 5, 90) }, Verdict::Edited),
        ] {
            assert_eq!(since(&synced, &now), verdict, "{now:?}");
        }
    }
}
