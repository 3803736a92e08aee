//! One step for a database and its logs, from those that each would take alone. Nothing here does I/O.
//!
//! If any of the files was changed here, all are saved. If not, and any is behind, all are replaced.
//! They pass for copies of a saved version only if each of them does.

use super::Log;
use crate::{
    SkipReason, WaitReason,
    disk::Local,
    examine::Case,
    plan::{self, Facts, Step, Wish},
};

/// How the files go on.
pub enum Verdict {
    /// In the main file's case.
    Together,
    /// Some records change first, and then all are looked at again.
    IndexFirst,
    /// Each by itself, since no database is here or coming.
    Apart,
    /// The user took the main file away, and the logs that are still here stay as they are.
    LeftBehind,
}

/// Sets the step of a database's case, and for what arrives or is removed also those of its logs.
pub fn plan(main: &mut Case, is_open: bool) -> Verdict {
    if !main.facts.ignored && main.database.as_ref().is_some_and(|it| it.is_in_use) {
        let reason = if main.facts.writable { WaitReason::DatabaseOpen } else { WaitReason::Open };
        main.step = Step::Wait(reason);
        return Verdict::Together;
    }
    recognise_all_or_none(main);
    if main.facts.record.is_none() && main.facts.entry.is_some() {
        // A change must not supersede a log whose database stays live.
        let is_new = is_own(&main.step);
        for log in main.logs.iter_mut().filter(|log| log.case.facts.record.is_some()) {
            if is_new || log.is_changed() {
                log.case.step = Step::Forget;
            }
        }
    }
    if main.with_logs().any(|case| case.step.is_of_index()) {
        return Verdict::IndexFirst;
    }
    let (is_here, is_shown) = (main.facts.stamp().is_some(), shows_file(&main.facts));
    if main.step == Step::Vanish {
        return Verdict::LeftBehind;
    } else if main.facts.ignored || !is_here && !is_shown {
        return Verdict::Apart;
    }
    let obstacle = obstacle(&main.step).or_else(|| main.logs.iter().find_map(Log::obstacle));
    main.step = match obstacle {
        Some(reason) => Step::Skip(reason),
        None if is_own(&main.step) || main.logs.iter().any(Log::is_changed) => plan_changed(main),
        None => plan_unchanged(main),
    };
    main.holder.take_if(|_| main.step != Step::Fetch);
    let has_rows = main.logs.iter().any(|log| log.is_filled);
    if is_open && main.step.displaces() {
        main.step = Step::Wait(WaitReason::Open);
    } else if is_open && has_rows && main.step == Step::Save {
        main.step = Step::Wait(WaitReason::DatabaseOpen);
    }
    Verdict::Together
}

/// Whether a saved log that is spent or absent has taken its rows along.
pub fn has_lost_log(main: &Case, log: &Case) -> bool {
    let is_unwritten = main.facts.copy().zip(main.facts.stamp()).is_some_and(|(copy, stamp)| {
        copy.stamp.modified_ns == stamp.modified_ns
            && (main.facts.is_as_stamped() || main.facts.hash == Some(copy.info.hash))
    });
    let Some(saved) = log.facts.copy().map(|copy| copy.info) else { return false };
    let is_edited = !log.facts.is_as_stamped() && log.facts.hash != Some(saved.hash);
    is_unwritten && saved.size > 0 && (log.step == Step::Vanish || is_own(&log.step) && is_edited)
}

/// New databases often have equal main files, and differ only in their logs.
fn recognise_all_or_none(main: &mut Case) {
    let is_new = is_own(&main.step) || main.logs.iter().any(Log::is_changed);
    if main.facts.record.is_some() || !is_new {
        return;
    }
    let take_as_new = |case: &mut Case| {
        if matches!(case.step, Step::Recognise(_)) {
            case.step = plan::plan(&case.facts);
        }
    };
    take_as_new(main);
    main.logs.iter_mut().for_each(|log| take_as_new(&mut log.case));
}

fn plan_changed(main: &Case) -> Step {
    let facts = &main.facts;
    let has_news = || shows_file(facts) && main.with_logs().any(|case| case.facts.has_news());
    if facts.stamp().is_none() || facts.remnant {
        // The log belongs to no database that is here.
        Step::SetAside
    } else if !facts.writable {
        if facts.followed && has_news() { Step::SetAside } else { Step::Skip(SkipReason::ReadOnly) }
    } else if main.logs.iter().any(|log| log.is_ruled_out && log.is_filled && log.is_changed()) {
        Step::Wait(WaitReason::DatabaseOpen)
    } else {
        Step::Save
    }
}

fn plan_unchanged(main: &mut Case) -> Step {
    let Case { facts, step, logs, .. } = main;
    let is_wished = |log: &Log, wish| log.case.facts.wish == Some(wish);
    let is_at_rest = matches!(step, Step::Rest | Step::Adopt | Step::Retouch);
    let is_left_alone = |log: &Log| log.is_here() && log.is_orphan && !log.case.facts.remnant;
    let step = match step.clone() {
        // A log that is recorded was left by a replacement that was cut short.
        Step::Rest if facts.stamp().is_none() => {
            let is_wanted =
                |log: &Log| log.case.facts.record.is_some() || is_wished(log, Wish::Get);
            if logs.iter().any(is_wanted) { Step::Fetch } else { Step::Rest }
        }
        Step::Evict if logs.iter().any(|log| log.is_here() && !is_wished(log, Wish::Evict)) => {
            Step::Rest
        }
        // An earlier release has parted them in the space, and this disk still has them together.
        _ if is_at_rest && logs.iter().any(is_left_alone) => match facts.writable {
            true => Step::Save,
            false => Step::Wait(WaitReason::DatabaseLog),
        },
        _ if is_at_rest && logs.iter().any(Log::is_behind) => Step::Fetch,
        step => step,
    };
    for log in logs {
        let Facts { entry, .. } = &log.case.facts;
        let has_file = log.case.facts.stamp().is_some();
        log.case.step = match &step {
            Step::Save | Step::Wait(_) => continue,
            Step::Fetch if log.is_shown => Step::Fetch,
            // Somebody deleted the database alone.
            Step::Remove if log.is_orphan && is_current(&log.case.facts) => Step::Rest,
            Step::Fetch | Step::Remove if has_file => Step::Remove,
            Step::Evict if has_file => Step::Evict,
            _ if step.displaces() || facts.stamp().is_none() => Step::Rest,
            _ if entry.is_some() && !log.is_shown && !log.is_here() => {
                Step::Wait(WaitReason::DatabaseLog)
            }
            _ if matches!(log.case.step, Step::Adopt | Step::Retouch) => continue,
            _ => Step::Rest,
        };
    }
    step
}

impl Log {
    /// Whether the disk has a file that counts.
    pub(super) fn is_here(&self) -> bool {
        self.case.facts.stamp().is_some() && (self.is_filled || !is_own(&self.case.step))
    }

    /// Whether a program has written, spent or removed it.
    pub(super) fn is_changed(&self) -> bool {
        let Case { facts, step, .. } = &self.case;
        *step == Step::Vanish || is_own(step) && (self.is_filled || facts.record.is_some())
    }

    /// Has a lost log count as behind, and not as changed.
    pub(super) fn take_back(&mut self) {
        let is_there = self.case.facts.stamp().is_some();
        (self.is_lost, self.case.facts.remnant) = (false, is_there);
        self.case.step = if self.is_shown || is_there { Step::Fetch } else { Step::Forget };
    }

    /// Whether the database that the space shows has another log than this disk, or none.
    fn is_behind(&self) -> bool {
        if self.is_shown { !is_current(&self.case.facts) } else { self.is_here() }
    }

    fn obstacle(&self) -> Option<SkipReason> {
        match self.case.facts.local {
            Local::Folder { .. } if self.is_shown => Some(SkipReason::InTheWay),
            _ => obstacle(&self.case.step),
        }
    }
}

/// Whether the local file has the bytes that the space shows at its path.
pub fn is_current(facts: &Facts) -> bool {
    let shown = facts.entry.as_ref().and_then(|entry| entry.file);
    shown.is_some_and(|shown| Some(shown.hash) == facts.known().and_then(|it| it.hash))
}

fn shows_file(facts: &Facts) -> bool {
    facts.entry.as_ref().is_some_and(|entry| entry.file.is_some())
}

/// Whether a step is that of a file which was changed here.
fn is_own(step: &Step) -> bool {
    matches!(step, Step::Save | Step::SetAside | Step::Skip(SkipReason::ReadOnly))
}

fn obstacle(step: &Step) -> Option<SkipReason> {
    match step {
        Step::Skip(reason) if !is_own(step) => Some(reason.clone()),
        _ => None,
    }
}
