//! Telling the operator how this device and its attached spaces stand.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use cranny_engine::{DeviceInfo, Joiner, Stage};
use cranny_format::{DeviceId, DeviceTag, enrolment::Role, keys::Identity};
use cranny_org::{Account, Admin, Health, Listed, Member, Part, Report, Roll, Why, Word};
use parking_lot::Mutex;

use super::not_enrolled;
use crate::{Device, Result, Session, SlotId};

/// How often a running device reports if nothing changes.
const HOURLY: Duration = Duration::from_secs(3600);
/// How often it looks for a new charter and at its owner's hello, if nothing calls for that.
const CHECK_EVERY: Duration = Duration::from_secs(4 * 3600);
/// The least time between two reports, unless an admin's word has changed.
const REST: Duration = Duration::from_secs(60);
/// A running device tells of trouble only once it has lasted this long.
const TROUBLE_SECONDS: u64 = 300;
/// For this long a report repeats what was last said of a space that is not open.
const CARRIED_SECONDS: u64 = 30 * 86_400;

/// Why a report is considered.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Occasion {
    /// It is put if it is due.
    Routine,
    /// It is put where the present operator will find it.
    Command,
}

/// What one run keeps about its reports.
#[derive(Default)]
pub(crate) struct Reporter {
    /// Held from composing a report until it is put, so that none overtakes a later one.
    turn: tokio::sync::Mutex<Sent>,
    /// The joiners at each space's gate. No roster has them yet.
    expected: Mutex<BTreeMap<(SlotId, DeviceId), DeviceTag>>,
    /// Has another owner while the device runs.
    runs: Arc<()>,
    is_working: AtomicBool,
}

#[derive(Default)]
struct Sent {
    /// The latest that this run has read, or tried to put.
    last: Option<Report>,
    /// When that was put, and for which operator.
    put: Option<(Duration, Identity)>,
    /// When the charter and the hello were last looked at.
    checked_at: Option<Duration>,
    unsaved_since: Option<u64>,
    failing_since: Option<u64>,
}

impl Reporter {
    /// Has reports say that the device runs, until the result is dropped.
    pub(super) fn running(&self) -> Arc<()> {
        self.runs.clone()
    }

    /// Whether the latest report has an order that waits for nothing but time.
    pub(super) fn is_working(&self) -> bool {
        self.is_working.load(Relaxed)
    }

    pub(super) fn expect(&self, slot: SlotId, joiner: &Joiner) {
        self.expected.lock().insert((slot, joiner.id), joiner.tag);
    }
}

impl Device {
    #[boxed]
    pub(super) async fn report(&self, occasion: Occasion) -> Result<()> {
        let (reporter, runtime) = (self.reporter(), &self.options().runtime);
        let mut sent = reporter.turn.lock().await;
        let mut member = self.member()?.ok_or_else(not_enrolled)?;
        let is_thorough = occasion == Occasion::Command
            || sent.checked_at.is_none_or(|at| runtime.now() >= at + CHECK_EVERY)
            || sent.put.is_some_and(|(_, to)| to != member.charter.operator);
        if is_thorough {
            member = self.follow_charter().await?;
            member.say_hello(&self.profile()?.device).await?;
            (sent.checked_at, sent.put) = (Some(runtime.now()), None);
        }
        if sent.last.is_none() {
            if self.readable_sessions().len() < self.slots()?.len() {
                // The run before this one may have only just told of a joiner there.
                member.mail.settle().await;
            }
            let last = member.last_report().await?.unwrap_or_default();
            (sent.unsaved_since, sent.failing_since) =
                (last.health.unsaved_since, last.health.failing_since);
            sent.last = Some(last);
        }
        let report = self.compose(&member, &mut sent)?;
        let (last, put) = (sent.last.as_ref().expect("it was just read"), sent.put);
        let words = |it: &Report| Vec::from_iter(it.parts.iter().filter_map(|it| it.word.clone()));
        let entries = |it: &Report| Vec::from_iter(it.parts.iter().map(|it| it.entries.clone()));
        let is_news = || report.health != last.health || entries(&report) != entries(last);
        let is_due = |(at, _): (Duration, _)| {
            let rest = if is_news() { REST } else { HOURLY };
            words(&report) != words(last) || runtime.now() >= at + rest
        };
        if put.is_none_or(is_due) {
            // A put that fails may have landed.
            (sent.last, sent.put) = (Some(report.clone()), None);
            member.report(&report).await?;
            sent.put = Some((runtime.now(), member.charter.operator));
        }
        Ok(())
    }

    fn readable_sessions(&self) -> Vec<Session> {
        self.open_sessions().into_iter().filter(|it| it.space.is_caught_up()).collect()
    }

    fn compose(&self, member: &Member, sent: &mut Sent) -> Result<Report> {
        let (wall, sessions) = (self.options().runtime.wall(), self.readable_sessions());
        let (time, mut parts, mut inside) = (wall.as_secs(), Vec::new(), 0);
        for session in &sessions {
            parts.extend(self.parts_of(session, member)?);
            let is_attached = session.attached_to().iter().any(|it| it.org == member.org());
            // The operator sees for himself who is in the office.
            inside += usize::from(is_attached || session.space.id() == member.org());
        }
        let accounts = parts.iter().filter_map(|it| it.word.as_ref()?.account.unverified().ok());
        let is_working =
            accounts.flat_map(|it| it.answers).any(|(_, it)| it.why == Some(Why::Working));
        self.reporter().is_working.store(is_working, Relaxed);

        // The operator may not have read the last report yet.
        let last = sent.last.as_ref().expect("the caller has read it");
        let is_carried = |it: &&Part| {
            time < it.time.saturating_add(CARRIED_SECONDS)
                && parts.iter().all(|new| new.label != it.label)
        };
        let carried = Vec::from_iter(last.parts.iter().filter(is_carried).cloned());
        let in_use = self.slots()?.iter().filter(|it| it.is_in_use()).count();
        let unread = in_use.saturating_sub(sessions.len());
        let outside = sessions.len() - inside + unread.saturating_sub(carried.len());
        parts.extend(carried);
        parts.sort_by_key(|it| it.label);

        let count = last.count.saturating_add(1).max(wall.as_millis() as u64);
        let is_running = Arc::strong_count(&self.reporter().runs) > 1;
        // What was last said may be of a space that this command has not opened.
        let open = self.open_sessions();
        let may_last = |since: Option<u64>| open.len() < in_use && since.is_some();
        let mut is_unsaved = may_last(sent.unsaved_since);
        let mut is_failing = may_last(sent.failing_since) || is_running && unread > 0;
        for session in &open {
            let (files, space) =
                (session.with_unsaved(session.folder.status()), session.space.status());
            is_unsaved |= files.queued + files.held_deletions > 0 || space.saved < space.written;
            is_failing |=
                files.paused.is_some() || space.stores.iter().any(|it| it.trouble.is_some());
        }
        let lasting = |since: &mut Option<u64>, holds: bool| {
            *since = holds.then(|| since.unwrap_or(time));
            since.filter(|it| !is_running || time >= it.saturating_add(TROUBLE_SECONDS))
        };
        let health = Health {
            release: env!("CARGO_PKG_VERSION").into(),
            is_running,
            unsaved_since: lasting(&mut sent.unsaved_since, is_unsaved),
            failing_since: lasting(&mut sent.failing_since, is_failing),
            has_card: self.wallet().stubs()?.live.is_some(),
            has_passphrase: self.home().passphrase_key()?.is_some(),
            outside: outside as u32,
        };
        Ok(Report { count, time, health, parts })
    }

    fn parts_of(&self, session: &Session, member: &Member) -> Result<Vec<Part>> {
        let (org, space, mut attachments) = (member.org(), &session.space, session.attachments());
        attachments.retain(|it| it.root.org == org);
        if attachments.is_empty() {
            return Ok(Vec::new());
        }
        let (roster, me, is_admin) =
            (session.roster(org)?, space.device(), space.role() == Role::Admin);
        let was_admin = |it: &DeviceInfo| it.role == Role::Admin || space.was_ever_admin(it.id);
        let admins = roster.list(was_admin);
        let mut entries = roster
            .list(|it| is_admin || it.id == me || it.sponsor == Some(me) || it.role == Role::Admin);
        let mut expected = self.reporter().expected.lock();
        expected
            .retain(|(slot, id), _| *slot != session.slot || entries.iter().all(|it| it.id != *id));
        let at_gate = expected.iter().filter(|((slot, _), _)| *slot == session.slot);
        entries.extend(at_gate.map(|(&(_, id), &tag)| Listed {
            id,
            tag,
            person: None,
            is_admitted: false,
        }));
        drop(expected);

        let is_out = |id| space.revocation(id).is_some_and(|it| it.stage >= Stage::CutOff);
        let roll = Vec::from_iter(
            admins
                .iter()
                .filter(|it| is_admin && it.is_admitted)
                .map(|&entry| Admin { entry, is_out: is_out(entry.id) }),
        );
        let unnamed =
            roster.staying().map(|it| it.member).filter(|it| roster.badges(*it).is_empty());
        let unnamed = BTreeSet::from_iter(unnamed).len() as u32;
        let mut parts = Vec::new();
        for attachment in &attachments {
            let (root, label) = (attachment.root, attachment.root.label());
            let word = || {
                let account = Account {
                    label,
                    devices: roster.staying().count() as u32,
                    admins: roster.staying().filter(|it| it.role == Role::Admin).count() as u32,
                    unnamed,
                    detached_at: attachment.ended_at,
                    answers: session.answers(member, &roster, label)?,
                };
                Ok::<_, crate::Error>(Word {
                    signer: space.identity(),
                    roll: space.sign_for(org, &Roll { root, admins: roll.clone() }),
                    account: space.sign_for(org, &account),
                })
            };
            let entries =
                if attachment.ended_at.is_some() { admins.clone() } else { entries.clone() };
            parts.push(Part {
                label,
                time: session.wall(),
                entries,
                word: is_admin.then(word).transpose()?,
            });
        }
        Ok(parts)
    }
}
