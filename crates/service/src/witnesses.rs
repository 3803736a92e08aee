//! The witnesses that a revocation waits for, and what to do about each.

use cranny_device::Target;
use cranny_engine::{DeviceInfo, Witness, WitnessId};
use cranny_format::DeviceId;

use crate::words;

/// How many are named for people. JSON names them all.
const NAMED_MAX: usize = 10;

/// For each of the first few: what is at stake, what ends the wait, and how to do without it.
pub fn steps(lost: DeviceId, absent: &[Witness], roster: &[DeviceInfo]) -> Vec<String> {
    let steps = absent.iter().take(NAMED_MAX).map(|witness| {
        let (lost, step) = (as_typed(lost, roster), words::safe(witness.next_step()));
        let name = match witness.id {
            WitnessId::Device(device) => as_typed(device, roster),
            WitnessId::Invite(invite) => invite.to_string(),
        };
        format!("{step} To accept the risk, run `cranny revoke {lost} --without {name}`.")
    });
    let more =
        (absent.len() > NAMED_MAX).then(|| "`cranny status --json` lists the others.".to_owned());
    steps.chain(more).collect()
}

/// A device's name if it is nobody else's and safe in a shell, or else its id.
fn as_typed(device: DeviceId, roster: &[DeviceInfo]) -> String {
    let name = words::device_in(roster, device);
    let is_plain = name.starts_with(char::is_alphanumeric)
        && name.chars().all(|it| it.is_alphanumeric() || "/-_.".contains(it));
    let found = Target::find(&name, roster).ok().flatten().map(|it| it.entries(roster));
    match found.as_deref() {
        Some([only]) if is_plain && only.id == device => name,
        _ => format!("{device:.12}"),
    }
}
