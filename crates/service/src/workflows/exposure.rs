use std::collections::BTreeSet;

use anyhow::Result;
use cranny_api::{
    Progress, Text, When,
    past::{self, Change, Exposed, Exposure, Loan, Lost, Reply},
};
use cranny_device::{Session, Target};
use cranny_engine::{DeviceInfo, Lent};
use cranny_folder::{Fate, Suspects, Tampered};
use futures::future::join_all;

use crate::{context::Context, describe, failure::Failure, words};

pub async fn run(args: Exposure, cx: &Context) -> Result<()> {
    let (found, coverage) = find(&args.lost, cx).await?;
    let mut outcomes = vec![coverage];
    for (session, device) in found {
        let exposure = session.folder.exposure(suspects(&args.lost, &device, args.since, cx));
        let exposure = cx.showing(|| Progress::ReadingHistory, exposure).await?;
        let roster = session.space.devices();
        let (mut loans, mut has_all_loans, mut had_vault_key) = (Some(Vec::new()), true, false);
        for id in exposure.enrolled.iter().chain([&device.id]) {
            let more = cx.retry(|| session.space.lent_to(*id)).await?;
            has_all_loans &= more.as_ref().is_some_and(|it| it.is_complete);
            had_vault_key |= session.space.has_had_a_vault_key(*id);
            loans = loans.zip(more).map(|(all, more)| all.into_iter().chain(more.lent).collect());
        }
        let loan =
            |it: Lent| Loan { path: Text::of(it.path), at: it.at, is_fetched: it.is_fetched };
        cx.reply(Reply::Exposed(Exposed {
            folder: session.root().into(),
            device: describe::name(&device),
            followed: exposure.followed.into_iter().map(|path| path.map(Text::of)).collect(),
            could_hold: exposure
                .could_hold
                .into_iter()
                .map(|(it, size)| (Text::of(it), size))
                .collect(),
            could_hold_unnamed: exposure.could_hold_unnamed,
            within_reach: exposure.within_reach,
            has_mounted: exposure
                .enrolled
                .iter()
                .chain([&device.id])
                .any(|id| cranny_folder::has_mounted(&session.space, *id)),
            has_lenders: !session.space.status().vault.lenders.is_empty(),
            lent: loans.map(|all| all.into_iter().map(loan).collect()),
            has_all_loans,
            had_vault_key,
            was_admin: session.space.ever_was_admin(device.id),
            enrolled: exposure.enrolled.iter().map(|id| describe::name_in(&roster, *id)).collect(),
            since: args.since.map(|since| since.seconds(cx.now())),
            changed: exposure.changed.iter().map(change).collect(),
        }));
        if let Some(since) = args.since {
            outcomes.push(check_since(&args.lost, &session, &device, since, cx).await);
        }
    }
    cx.reply(Reply::ExposureEnds);
    Ok(Failure::unless_all(outcomes)?)
}

pub fn change(one: &Tampered) -> Change {
    Change {
        before: one.before.as_ref().map(Text::of),
        after: one.after.as_ref().map(Text::of),
        claimed_at: one.claimed_at,
        seen_at: one.seen_at,
        fate: match one.fate {
            Fate::Standing => past::Fate::Standing,
            Fate::Undone => past::Fate::Undone,
            Fate::BuiltOn => past::Fate::BuiltOn,
            Fate::InDoubt => past::Fate::InDoubt,
            Fate::Unsigned => past::Fate::Unsigned,
            Fate::Permanent => past::Fate::Permanent,
        },
    }
}

/// Each of the device's enrolments, with its space. Spaces that cannot be read do not hold up the
/// others: they are named, and the worst of their failures comes second.
pub async fn find(lost: &Lost, cx: &Context) -> Result<(Vec<(Session, DeviceInfo)>, Result<()>)> {
    let slots = cx.chosen_slots(&lost.spaces)?;
    // Statements of what a device holds ring no bell, so even `cranny run` may not have read them.
    let opened = join_all(slots.iter().map(|slot| async {
        let session = cx.open(slot).await?;
        cx.showing(|| Progress::CatchingUp, cx.retry(|| session.catch_up())).await?;
        Ok(session)
    }));
    let opened: Vec<Result<_, Failure>> = opened.await;
    let (mut sessions, mut failures) = (Vec::new(), Vec::new());
    for (slot, opened) in slots.iter().zip(opened) {
        match opened {
            Ok(session) => sessions.push(session),
            Err(failure) => {
                cx.reply(Reply::NotCovered(slot.folder().into()));
                failures.push(failure);
            }
        }
    }
    let unread = Failure::worst(failures);
    let rosters: Vec<_> = sessions.iter().flat_map(|session| session.space.devices()).collect();
    let target = Target::find(&lost.device, &rosters)?
        .ok_or_else(|| unread.clone().unwrap_or_else(|| Failure::nobody_called(&lost.device)))?;
    let mut found = Vec::new();
    for session in sessions {
        let enrolments = target.entries(&session.space.devices());
        found.extend(enrolments.into_iter().map(|device| (session.clone(), device)));
    }
    Ok((found, unread.map_or(Ok(()), |failure| Err(failure.into()))))
}

/// Whose changes are in doubt. With no time given, none are.
pub fn suspects(lost: &Lost, device: &DeviceInfo, since: Option<When>, cx: &Context) -> Suspects {
    let since = since.map_or(u64::MAX, |since| since.seconds(cx.now()));
    Suspects { device: device.id, since, trust_its_clock: lost.trust_its_clock }
}

/// Speaks up if `since` leaves out changes that stand, and that the device made after the moment
/// which its revocation named. That fails if `since` has moved on by itself, as `2h` does.
pub async fn check_since(
    asked: &Lost,
    session: &Session,
    device: &DeviceInfo,
    since: When,
    cx: &Context,
) -> Result<()> {
    let lost = session.space.lost_since(device.id).filter(|lost| *lost < since.seconds(cx.now()));
    let Some(lost) = lost else { return Ok(()) };
    let standing = async |since| {
        let all = session.folder.exposure(suspects(asked, device, Some(since), cx)).await?.changed;
        let all = all.into_iter().filter(|one| one.fate == Fate::Standing);
        anyhow::Ok(BTreeSet::from_iter(all.map(|one| (one.before, one.after))))
    };
    let missed = standing(When::At(lost)).await?.difference(&standing(since).await?).count();
    if missed == 0 {
        return Ok(());
    }
    let device = describe::name(device);
    if !matches!(since, When::Ago(_)) {
        cx.reply(Reply::LostEarlier { device, lost, missed });
        return Ok(());
    }
    let (moment, missed) = (cx.moment(lost), words::count(missed, "change"));
    let failure = Failure::error(format!(
        "{device} was revoked as lost since {moment}, and this later --since leaves out {missed} that it made"
    ));
    Err(failure.hint(format!("Run this again with `--since {lost}`, which is that moment.")).into())
}
