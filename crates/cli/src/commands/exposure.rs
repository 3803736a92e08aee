use std::{collections::BTreeSet, path::PathBuf};

use anyhow::Result;
use cranny_device::{Session, Target};
use cranny_engine::{DeviceInfo, Lent};
use cranny_folder::{Exposure, Fate, Suspects, Tampered};
use futures::future::join_all;
use serde_json::json;

use crate::{
    context::Context,
    failure::Failure,
    when::{self, When},
    words,
};

/// How many followed places, and how many deletions, are named without --list.
const NAMED_MAX: usize = 10;

const LIMITS: &str = "A device states what it fetches before it does. Whoever used it before its \
    revocation was done could have fetched more.";

/// Report what a lost device could have held, and what it changed
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    lost: Lost,
    /// When it went missing: 3h (ago), yesterday, 14:30 or 2027-01-31
    #[arg(long, value_name = "WHEN", value_parser = when::moment)]
    since: Option<When>,
    /// Name every file that it could have held or has deleted
    #[arg(long)]
    list: bool,
}

/// The options that `exposure` and `undo` share.
#[derive(clap::Args)]
pub struct Lost {
    /// The device, as `cranny devices` names it
    device: String,
    /// Only in this space; may be repeated
    #[arg(long = "space", value_name = "FOLDER")]
    spaces: Vec<PathBuf>,
    /// Date its changes by its own clock, not by when others first saw them. A thief can backdate
    #[arg(long)]
    trust_its_clock: bool,
}

impl Lost {
    /// Each of the device's enrolments, with its space. Spaces that cannot be read do not hold up the
    /// others: they are named, and the worst of their failures comes second.
    pub async fn find(&self, cx: &Context) -> Result<(Vec<(Session, DeviceInfo)>, Result<()>)> {
        let slots = cx.chosen_slots(&self.spaces)?;
        // Statements of what a device holds ring no bell, so even `cranny run` may not have read them.
        let opened = join_all(slots.iter().map(|slot| async {
            let session = cx.open(slot).await?;
            cx.showing(|| "Catching up".to_owned(), cx.retry(|| session.catch_up())).await?;
            Ok(session)
        }));
        let opened: Vec<Result<_, Failure>> = opened.await;
        let (mut sessions, mut failures) = (Vec::new(), Vec::new());
        for (slot, opened) in slots.iter().zip(opened) {
            match opened {
                Ok(session) => sessions.push(session),
                Err(failure) => {
                    cx.warn(format!("NOT COVERED: {}.", words::path(slot.folder())));
                    failures.push(failure);
                }
            }
        }
        let unread = Failure::worst(failures);
        let rosters: Vec<_> = sessions.iter().flat_map(|session| session.space.devices()).collect();
        let target = Target::find(&self.device, &rosters)?.ok_or_else(|| {
            unread.clone().unwrap_or_else(|| Failure::nobody_called(&self.device))
        })?;
        let mut found = Vec::new();
        for session in sessions {
            let enrolments = target.entries(&session.space.devices());
            found.extend(enrolments.into_iter().map(|device| (session.clone(), device)));
        }
        Ok((found, unread.map_or(Ok(()), |failure| Err(failure.into()))))
    }

    /// Whose changes are in doubt. With no time given, none are.
    pub fn suspects(&self, device: &DeviceInfo, since: Option<When>) -> Suspects {
        let since = since.map_or(u64::MAX, When::seconds);
        Suspects { device: device.id, since, trust_its_clock: self.trust_its_clock }
    }

    /// Speaks up if `since` leaves out changes that stand, and that the device made after the moment
    /// which its revocation named. That fails if `since` has moved on by itself, as `2h` does.
    pub async fn check_since(
        &self,
        session: &Session,
        device: &DeviceInfo,
        since: When,
        cx: &Context,
    ) -> Result<()> {
        let lost = session.space.lost_since(device.id).filter(|lost| *lost < since.seconds());
        let Some(lost) = lost else { return Ok(()) };
        let standing = async |since| {
            let all = session.folder.exposure(self.suspects(device, Some(since))).await?.changed;
            let all = all.into_iter().filter(|one| one.fate == Fate::Standing);
            anyhow::Ok(BTreeSet::from_iter(all.map(|one| (one.before, one.after))))
        };
        let missed = standing(When::At(lost)).await?.difference(&standing(since).await?).count();
        if missed == 0 {
            return Ok(());
        }
        let message = format!(
            "{} was revoked as lost since {}, and this later --since leaves out {} that it made",
            words::device(device),
            words::moment(lost),
            words::count(missed, "change")
        );
        let hint = format!("Run this again with `--since {lost}`, which is that moment.");
        if matches!(since, When::Ago(_)) {
            return Err(Failure::error(message).hint(hint).into());
        }
        cx.warn(format!("{message}. {hint}"));
        Ok(())
    }
}

pub async fn run(args: Args, cx: &Context) -> Result<()> {
    let (found, coverage) = args.lost.find(cx).await?;
    let mut outcomes = vec![coverage];
    for (session, device) in found {
        let exposure = session.folder.exposure(args.lost.suspects(&device, args.since));
        let exposure = cx.showing(|| "Reading the history".to_owned(), exposure).await?;
        let roster = session.space.devices();
        let enrolled: Vec<_> =
            exposure.enrolled.iter().map(|id| words::device_in(&roster, *id)).collect();
        let mut loans = Some(Vec::new());
        for id in exposure.enrolled.iter().chain([&device.id]) {
            let more = cx.retry(|| session.space.lent_to(*id)).await?;
            loans = loans.zip(more).map(|(all, more)| all.into_iter().chain(more).collect());
        }
        let loan = |it: &Lent| json!({"path": it.path, "at": it.at, "fetched": it.is_fetched});
        let changes = exposure.changed.iter().map(|one| {
            let Tampered { before, after, claimed_at, seen_at, fate } = one;
            json!({"before": before, "after": after, "claimed_at": claimed_at, "seen_at": seen_at, "fate": fate_words(*fate).0})
        });
        let json = json!({
            "folder": session.root().to_string_lossy(),
            "device": words::device(&device),
            "followed": Vec::from_iter(exposure.followed.iter().map(|path| path.as_ref().map_or("", |path| path.as_str()))),
            "could_hold": Vec::from_iter(exposure.could_hold.iter().map(|(path, _)| path)),
            "could_hold_unnamed": exposure.could_hold_unnamed,
            "within_reach": exposure.within_reach,
            "lent": loans.as_ref().map(|all| Vec::from_iter(all.iter().map(loan))),
            "limits": LIMITS,
            "enrolled": enrolled,
            "changed": Vec::from_iter(changes),
        });
        let mut lines =
            vec![format!("{} in {}", words::device(&device), words::path(session.root()))];
        lines.extend(held(&exposure, args.list));
        match &loans {
            Some(loans) => lines.extend(lent(loans, args.list)),
            None if session.space.status().vault.lenders.is_empty() => {}
            None => {
                lines.push("  Run this on a lender to see which older files it was lent.".into())
            }
        }
        lines.extend(
            enrolled.iter().map(|name| format!("  It enrolled {name}, which counts here too.")),
        );
        match args.since {
            Some(since) => lines.extend(changed(&exposure.changed, since, args.list)),
            None => lines
                .push("  Add --since WHEN to see what it changed after it went missing.".into()),
        }
        cx.say(json, lines.join("\n"));
        if let Some(since) = args.since {
            outcomes.push(args.lost.check_since(&session, &device, since, cx).await);
        }
    }
    cx.explain(LIMITS);
    Ok(Failure::unless_all(outcomes)?)
}

/// One change in words.
pub fn change(one: &Tampered) -> String {
    let what = match (&one.before, &one.after) {
        (Some(old), Some(new)) if old != new => format!("moved {old} to {new}"),
        (Some(old), None) => format!("deleted {old}"),
        (Some(_), Some(new)) => format!("edited {new}"),
        (None, Some(new)) => format!("wrote {new}"),
        (None, None) => "wrote a file and deleted it".to_owned(),
    };
    format!("{}  {} ({})", words::moment(one.claimed_at), words::safe(what), fate_words(one.fate).1)
}

/// Every edit, and then the deletions in brief.
fn changed(all: &[Tampered], since: When, list: bool) -> Vec<String> {
    let (kept, deleted): (Vec<_>, Vec<_>) = all.iter().partition(|one| one.after.is_some());
    let shown = deleted.len().min(if list { usize::MAX } else { NAMED_MAX });
    let mut lines = vec![format!(
        "  It changed {} since {}: {} edited, added or moved, and {} deleted.",
        words::count(all.len(), "file"),
        words::moment(since.seconds()),
        kept.len(),
        deleted.len()
    )];
    lines.extend(kept.iter().chain(&deleted[..shown]).map(|one| format!("    {}", change(one))));
    let more = deleted.len() - shown;
    lines.extend((more > 0).then(|| format!("    ...and {more} more deleted. --list names them.")));
    lines
}

fn held(exposure: &Exposure, list: bool) -> Vec<String> {
    let shown = if list { usize::MAX } else { NAMED_MAX };
    let mut places: Vec<_> = exposure
        .followed
        .iter()
        .take(shown)
        .map(|path| path.as_ref().map_or("the whole space".to_owned(), words::safe))
        .collect();
    match exposure.followed.len() - places.len() {
        0 if places.is_empty() => places.push("names only".to_owned()),
        0 => {}
        more => places.push(format!("and {more} more")),
    }
    let files = words::count(exposure.could_hold.len(), "file");
    let size = words::size(exposure.could_hold.iter().map(|(_, size)| size).sum());
    let mut lines = vec![
        format!("  It followed or fetched: {}.", places.join(", ")),
        format!(
            "  Its disk could hold {files} ({size}){}",
            if list { ":" } else { ". --list names them." }
        ),
    ];
    let named = exposure.could_hold.iter().filter(|_| list);
    lines.extend(named.map(|(path, _)| format!("    {}", words::safe(path))));
    if exposure.could_hold_unnamed > 0 {
        let files = words::count(exposure.could_hold_unnamed, "deleted file");
        lines.push(format!("  It could also hold {files}, of which no name is kept any more."));
    }
    lines.push(format!(
        "  It had the names of {}, and its keys opened them all.",
        words::count(exposure.within_reach, "file")
    ));
    lines
}

/// What the lenders' records show, which no thief can add to or erase.
fn lent(loans: &[Lent], list: bool) -> Vec<String> {
    let files = words::count(BTreeSet::from_iter(loans.iter().map(|it| &it.path)).len(), "file");
    let shown = loans.len().min(if list { usize::MAX } else { NAMED_MAX });
    let mut lines = vec![format!("  From the vault it was lent {files}, and could open no other.")];
    lines.extend(loans[..shown].iter().map(|Lent { path, at, is_fetched, .. }| {
        let fate = if *is_fetched { "fetched" } else { "perhaps fetched" };
        format!("    {}  {} ({fate})", words::moment(*at), words::safe(path))
    }));
    let more = loans.len() - shown;
    lines.extend((more > 0).then(|| format!("    ...and {more} more. --list names them.")));
    lines
}

/// A fate as JSON spells it, and in words.
fn fate_words(fate: Fate) -> (&'static str, &'static str) {
    match fate {
        Fate::Standing => ("standing", "`cranny undo` takes it back"),
        Fate::Undone => ("undone", "undone"),
        Fate::BuiltOn => ("built-on", "someone has changed it since; look at its history"),
        Fate::InDoubt => ("in-doubt", "dated before the loss, but first seen here after it"),
        Fate::Permanent => ("permanent", "the earlier version is no longer kept"),
    }
}
