//! What could let a thief in or keep the owner out, though all work is saved.

use cranny_device::{Cause, Notice, Session};
use cranny_engine::DeviceInfo;
use cranny_format::epoch::{StoreSpec, StoreState};
use cranny_store::probe::has_temporary_credential;
use serde_json::{Value, json};

use super::details::few;
use crate::words;

const NEXT_STEP: &str = "Revoke any that should not be in, with `cranny revoke DEVICE --since WHEN`. \
                         If all belong, run `cranny devices --checked`.";

/// What an admin is told while the kit lacks a signpost.
pub const SIGNPOST_OWED: &str = "The RECOVERY KIT may no longer work. Run `cranny signpost FOLDER`, and \
                                 keep what it prints with the kit.";

const OLD_COPIES: &str = "What is read back from this disk can still open this space without the \
                          passphrase. A sync with every store up ends that, once any earlier entry \
                          of this device in `cranny devices` is revoked. If it does not, \
                          `cranny passphrase` says why.";

const TEMPORARY_KEY: &str = "A store's key is a temporary one, and syncing stops when it expires. Put a \
                             lasting key in the environment, and have an admin run `cranny store \
                             credential FOLDER URL`.";

/// A space's notices, with the roster that names their devices.
pub struct Notices {
    all: Vec<Notice>,
    roster: Vec<DeviceInfo>,
    /// What is left to do about the kit, the passphrase and the stores.
    chores: Vec<&'static str>,
}

impl Notices {
    /// A database that cannot be read is reported by whatever else uses it.
    pub fn of(session: &Session) -> Self {
        let signpost = session.signpost_owed().ok().flatten().map(|_| SIGNPOST_OWED);
        let chores = signpost.into_iter().chain(session.has_old_copies().then_some(OLD_COPIES));
        let is_temporary =
            |it: &StoreSpec| it.state == StoreState::Active && has_temporary_credential(it);
        let chores =
            chores.chain(session.space.stores().iter().any(is_temporary).then_some(TEMPORARY_KEY));
        let (all, roster) = (session.notices().unwrap_or_default(), session.space.devices());
        Self { all, roster, chores: chores.collect() }
    }

    pub fn json(&self) -> Value {
        let line = |notice: &Notice| {
            json!({
                "device": words::device(&notice.device),
                "id": notice.device.id.to_string(),
                "cause": cause_name(&notice.cause),
                "text": notice_in_words(notice, &self.roster),
            })
        };
        self.all.iter().map(line).collect()
    }

    /// Those that are known to be wrong, unless the user says otherwise.
    pub fn warnings(&self) -> impl Iterator<Item = String> {
        let grave = self.all.iter().filter(|it| matches!(it.cause, Cause::RevokedFrom(_)));
        let grave = grave.map(|notice| notice_in_words(notice, &self.roster));
        grave.chain(self.chores.iter().map(ToString::to_string))
    }

    /// The notices, and what to do about them.
    pub fn lines(&self) -> Vec<String> {
        let mut lines = few(self.all.iter().map(|notice| notice_in_words(notice, &self.roster)));
        lines.extend((!lines.is_empty()).then(|| NEXT_STEP.to_owned()));
        lines.extend(self.chores.iter().map(ToString::to_string));
        lines
    }
}

/// A cause, as JSON spells it.
pub fn cause_name(cause: &Cause) -> &'static str {
    match cause {
        Cause::RevokedFrom(_) => "revoked-elsewhere",
        Cause::Recovered => "recovered",
        Cause::LetInBy(_) => "new-device",
    }
}

/// One notice as a sentence.
pub fn notice_in_words(Notice { device, cause }: &Notice, roster: &[DeviceInfo]) -> String {
    let (name, role) = (words::device(device), words::role(device.role));
    let when = words::enrolled(device);
    match cause {
        Cause::RevokedFrom(folder) => {
            format!("{name} is revoked from {}, and is STILL IN this space.", words::path(folder))
        }
        Cause::Recovered => format!("The RECOVERY KIT was used: it let in {name} ({role}) {when}."),
        Cause::LetInBy(sponsor) => {
            let sponsor = words::device_in(roster, *sponsor);
            format!("New device: {sponsor} let in {name} ({role}) {when}.")
        }
    }
}
