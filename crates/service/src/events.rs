//! The latest events, numbered, for clients that follow them.
//!
//! They name files, so they are kept in memory only.

use std::collections::VecDeque;

use cranny_api::events::{Cursor, Event};
use tokio::sync::watch;

/// A client that is further behind than this is quicker to ask for the status anew.
const KEPT_MAX: usize = 4096;

pub struct EventLog {
    series: u32,
    kept: watch::Sender<Kept>,
}

#[derive(Default)]
struct Kept {
    /// The number of the latest.
    last: u64,
    events: VecDeque<Event>,
}

impl EventLog {
    pub fn new() -> Self {
        Self { series: rand::random(), kept: watch::Sender::default() }
    }

    /// The place after the latest event.
    pub fn end(&self) -> Cursor {
        Cursor { series: self.series, number: self.kept.borrow().last }
    }

    pub fn add(&self, event: Event) -> Cursor {
        let mut number = 0;
        self.kept.send_modify(|kept| {
            if kept.events.len() == KEPT_MAX {
                kept.events.pop_front();
            }
            kept.events.push_back(event);
            kept.last += 1;
            number = kept.last;
        });
        Cursor { series: self.series, number }
    }

    /// Drops the events, and goes on counting.
    pub fn forget(&self) {
        self.kept.send_modify(|kept| kept.events.clear());
    }

    /// Every event after `cursor`, or `None` if some are not known.
    pub fn after(&self, cursor: Cursor) -> Option<Vec<(Cursor, Event)>> {
        let kept = self.kept.borrow();
        let behind =
            kept.last.checked_sub(cursor.number).filter(|_| cursor.series == self.series)?;
        let first = kept.events.len().checked_sub(behind.try_into().ok()?)?;
        let cursors = (cursor.number + 1..).map(|number| Cursor { number, ..cursor });
        Some(cursors.zip(kept.events.range(first..).cloned()).collect())
    }

    /// Finishes once there is an event after `cursor`.
    pub async fn passed(&self, cursor: Cursor) {
        // The sender is in `self`, so it outlives the wait.
        let _ = self.kept.subscribe().wait_for(|kept| kept.last > cursor.number).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cursor_gets_all_later_events_or_none() {
        let log = EventLog::new();
        let (start, first) = (log.end(), log.add(Event::Locked));
        assert_eq!(log.after(start), Some(vec![(first, Event::Locked)]));
        assert_eq!(log.after(Cursor { number: 2, ..first }), None);
        assert_eq!(log.after(Cursor { series: !first.series, ..first }), None);
        (0..KEPT_MAX).for_each(|_| _ = log.add(Event::Awake));
        assert_eq!(log.after(start), None);
        assert_eq!(log.after(first).map(|events| events.len()), Some(KEPT_MAX));
        log.forget();
        assert_eq!((log.after(first), log.after(log.end())), (None, Some(Vec::new())));
    }
}
