//! Changes that have to be made together, and packing them into jobs. Nothing here does I/O.

use std::collections::HashMap;

use cranny_format::DocPath;

use crate::limits::{
    JOB_BYTES_MAX, NOTE_BYTES_MAX, NOTES_MAX, PROMPT_FILE_BYTES_MAX, ROUND_PATHS_MAX,
    SMALL_FILE_BYTES_MAX,
};

/// Sorts items into knots: those that name a common path, directly or by way of others.
pub fn tie<T>(items: Vec<T>, paths: impl Fn(&T) -> Vec<DocPath>) -> Vec<Vec<T>> {
    let mut leaders = Vec::from_iter(0..items.len());
    let mut first_to_name = HashMap::new();
    for (at, item) in items.iter().enumerate() {
        for path in paths(item) {
            let other = *first_to_name.entry(path).or_insert(at);
            let [one, other] = [at, other].map(|at| leader(&mut leaders, at));
            leaders[one.max(other)] = one.min(other);
        }
    }
    let mut knots = Vec::from_iter(items.iter().map(|_| Vec::new()));
    for (at, item) in items.into_iter().enumerate() {
        knots[leader(&mut leaders, at)].push(item);
    }
    knots.retain(|knot| !knot.is_empty());
    knots
}

fn leader(leaders: &mut [usize], mut at: usize) -> usize {
    while leaders[at] != at {
        leaders[at] = leaders[leaders[at]];
        at = leaders[at];
    }
    at
}

/// Packs whole knots into jobs, with each job's bytes. Small ones stay apart from large ones.
pub fn pack<T>(knots: Vec<Vec<T>>, size: impl Fn(&T) -> u64) -> Vec<(Vec<T>, u64)> {
    let sized = knots.into_iter().map(|knot| (knot.iter().map(&size).sum(), knot));
    let (mut rest, mut classes): (Vec<(u64, _)>, _) = (sized.collect(), Vec::new());
    // A job ends with its last byte, so the largest are taken out for as long as it would be long.
    let larger = [16, 4].map(|factor| factor * SMALL_FILE_BYTES_MAX).into_iter();
    for limit in larger.chain([SMALL_FILE_BYTES_MAX, PROMPT_FILE_BYTES_MAX, NOTE_BYTES_MAX]) {
        // A file that is promised soon waits for no larger one at all.
        let long = if limit == PROMPT_FILE_BYTES_MAX { limit } else { SMALL_FILE_BYTES_MAX };
        let is_long = rest.iter().map(|(bytes, _)| bytes).sum::<u64>() > long;
        let staying = rest.iter().filter(|(bytes, _)| *bytes <= limit).count();
        if is_long && (limit > NOTE_BYTES_MAX || staying <= NOTES_MAX) {
            classes.push(Vec::from_iter(rest.extract_if(.., |(bytes, _)| *bytes > limit)));
        }
    }
    classes.push(rest);
    let mut jobs: Vec<(Vec<T>, u64)> = Vec::new();
    for knots in classes.into_iter().rev() {
        let first = jobs.len();
        for (bytes, mut knot) in knots {
            let fits = |(job, total): &&mut (Vec<T>, u64)| {
                total + bytes <= JOB_BYTES_MAX && job.len() + knot.len() <= ROUND_PATHS_MAX
            };
            match jobs[first..].last_mut().filter(fits) {
                Some((job, total)) => {
                    job.append(&mut knot);
                    *total += bytes;
                }
                None => jobs.push((knot, bytes)),
            }
        }
    }
    jobs
}
