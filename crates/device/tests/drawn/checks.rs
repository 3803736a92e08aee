//! What must hold once the faults have ended.

use std::collections::BTreeSet;

use cranny_device::{Cause, Session, Target};
use cranny_engine::{DeviceInfo, Stage};
use cranny_format::SpaceId;

use crate::{computer::Computer, story::Story};

/// The first promise that does not hold yet.
pub fn unfinished(story: &Story) -> Option<String> {
    let Story { editor, desk, laptop, phone, accomplice, .. } = story;
    let is_thiefs =
        |device: &DeviceInfo| [laptop.tag, accomplice.tag].contains(&device.profile.tag);
    let thiefs_spaces = &spaces(laptop) | &spaces(accomplice);
    if let Some(space) = story.covered.intersection(&thiefs_spaces).next() {
        return Some(format!("the thief is still in {space:?}"));
    }
    for computer in [editor, desk, phone] {
        let (name, sessions) = (computer.name, computer.sessions());
        let mut requests = computer.device().requests().unwrap();
        requests.retain(|request| request.target != Target::OutOfReach);
        if !requests.is_empty() {
            return Some(format!("{name} does not carry out {requests:?}"));
        }
        if sessions.len() < computer.slots().len() {
            return Some(format!("{name} does not open all of {:?}", computer.slots()));
        }
        computer.device().compare_rosters();
        for session in &sessions {
            let mut warned = session.notices().unwrap();
            warned.retain(|notice| matches!(notice.cause, Cause::RevokedFrom(_)));
            let space = session.space.id();
            let roster = session.space.devices();
            for device in &roster {
                let (is_covered, who) = (story.covered.contains(&space), &device.profile.device);
                // `--since` goes by when the revoker first saw an enrolment.
                let is_suspect =
                    roster.iter().any(|it| Some(it.id) == device.sponsor && is_thiefs(it))
                        && (name != desk.name || device.enrolled_at >= story.since);
                let holds = match is_thiefs(device) {
                    false => !device.revoked || is_suspect,
                    true if device.revoked => is_finished(session, device),
                    true => !is_covered && warned.iter().any(|it| is_thiefs(&it.device)),
                };
                if !holds {
                    let report = session.space.revocation(device.id);
                    return Some(format!("in {space:?}, {name} has {who} as {report:?}"));
                }
            }
        }
    }
    let (ours, theirs) = (spaces(desk), spaces(phone));
    (story.phone_knows_desk && ours != theirs)
        .then(|| format!("the desk has {ours:?}, and the phone has {theirs:?}"))
}

fn is_finished(session: &Session, device: &DeviceInfo) -> bool {
    session.space.revocation(device.id).is_some_and(|report| report.stage == Stage::Done)
}

fn spaces(computer: &Computer) -> BTreeSet<SpaceId> {
    computer.slots().iter().filter(|it| it.is_in_use()).filter_map(|slot| slot.space()).collect()
}
