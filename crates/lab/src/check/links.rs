//! A link shows its own document, follows it, and yields nothing once it is reported ended.

use std::collections::{BTreeMap, HashSet};

use super::{Breach, Report, SEEN_WITHIN, history::History, timeline::Timeline};
use crate::{
    record::{Entry, Fact, Id, Micros},
    trace::DeviceNo,
};

/// What the record has said about one link so far.
struct Link {
    sharer: DeviceNo,
    /// Every version of its document.
    versions: HashSet<Id>,
    /// Who asked for its end, and when that was claimed.
    ender: Option<DeviceNo>,
    ended: Option<Micros>,
}

pub(super) fn check(
    entries: &[Entry],
    timeline: &Timeline,
    history: &History,
    report: &mut Report,
) {
    let mut links = BTreeMap::new();
    for &Entry { t, ref fact } in entries {
        match *fact {
            Fact::Shared { by, link, version } => {
                let versions = history.family(version);
                links.entry(link).or_insert(Link {
                    sharer: by,
                    versions,
                    ender: None,
                    ended: None,
                });
            }
            Fact::Unsharing { by, link } => {
                _ = links.entry(link).and_modify(|it| it.ender = Some(by))
            }
            Fact::Unshared { link } => {
                links.entry(link).and_modify(|it| _ = it.ended.get_or_insert(t));
            }
            Fact::Visited { link: id, began, objects, content } => {
                let Some(link) = links.get(&id) else { continue };
                report.visits += 1;
                let is_ended = link.ended.is_some_and(|ended| ended <= began);
                let mut object = |breach, what: &str| {
                    report.breach(breach, || {
                        format!("at {:.1} s link {id:012x} {what}", timeline.seconds(began))
                    });
                };
                if is_ended
                    && (objects > 0 || content.is_some())
                    && !timeline.unswept.overlap(began, t)
                {
                    object(Breach::FalseDone, "had ended, and its holder was served");
                }
                if content.is_some()
                    && !link.contents(history, |_| true).any(|it| Some(it) == content)
                {
                    object(Breach::Diverged, "showed bytes that its document never had");
                }
                if link.is_due(began, timeline, history) && !link.is_current(content, history) {
                    object(Breach::Late, "did not show its document as it is");
                }
            }
            _ => {}
        }
    }
    let stores_up = !timeline.any_store_out.overlap(timeline.end - SEEN_WITHIN, timeline.end);
    for (id, link) in links.iter().filter(|(_, link)| link.ended.is_none() && stores_up) {
        let able = |device| timeline.in_service_at_end(device, SEEN_WITHIN);
        if link.ender.is_some_and(able) && able(link.sharer) {
            report.breach(Breach::Stuck, || format!("ending link {id:012x} never got done"));
        }
    }
}

impl Link {
    fn contents(&self, history: &History, keeps: impl Fn(Id) -> bool) -> impl Iterator<Item = Id> {
        let kept = self.versions.iter().filter(move |id| keeps(**id));
        kept.filter_map(|id| history.version(*id)?.1.content)
    }

    /// Whether `content` is what a live version of the document holds, if any holds something.
    fn is_current(&self, content: Option<Id>, history: &History) -> bool {
        let everything = history.whole_view();
        let live = Vec::from_iter(self.contents(history, |id| history.is_live(id, &everything)));
        content.map_or(live.is_empty(), |content| live.contains(&content))
    }

    /// Whether the sharer has had time to see the last edit and to put it, and nothing can have
    /// ended the link or lost its copy since.
    fn is_due(&self, t: Micros, timeline: &Timeline, history: &History) -> bool {
        let saves = self.versions.iter().filter_map(|id| history.version(*id));
        let last = saves.map(|(manifest, _)| manifest.saved.unwrap_or(Micros::MAX)).max();
        let (last, setup) = (last.unwrap_or(Micros::MAX), &timeline.setup);
        let siblings = setup.owners().into_iter().find(|devices| devices.contains(&self.sharer));
        let keeps =
            |no: &DeviceNo| setup.is_admin(*no) || siblings.iter().any(|all| all.contains(no));
        let from = t - SEEN_WITHIN;
        self.ender.is_none()
            && last < from
            && !timeline.revoked.keys().any(keeps)
            && !timeline.excused(self.sharer).overlap(from, t)
            && !timeline.any_store_out.overlap(from, t)
            && timeline.disk_lost.is_none_or(|lost| lost < last)
    }
}
