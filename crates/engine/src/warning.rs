//! What a status warns of, as types, and the words for each.

use cranny_format::DocPath;

use crate::Error;

/// What a device of a small, active space needs each second, with room for a revocation.
const REQUESTS_PER_DEVICE: usize = 10;

/// Why writes are queued, why news may be late, or what the stores have lost.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Warning {
    /// Someone has to act.
    #[error("{}", .0.words())]
    Obstacle(Obstacle),
    /// The admins with these names have revoked each other, so no other may reset unasked.
    #[error(
        "the admins {} have revoked each other, so one may be stolen. Another admin must run `cranny revoke` on the stolen one, or else run `cranny recover` with the recovery kit. The honest one then joins again",
        .0.join(" and ")
    )]
    Feud(Vec<String>),
    /// [`Obstacle::KeysUnchanged`], which one of the admins with these names can end.
    #[error("saves wait for {}: {}", .0.join(" or "), Obstacle::KeysUnchanged.words())]
    AwaitsAdmin(Vec<String>),
    /// The space has stopped, or a duty's latest attempt failed.
    #[error("{0}")]
    Trouble(Error),
    /// The stores have not been read within the time that is promised.
    #[error("others' changes may arrive late: the stores are slow, out of date or unreachable")]
    LateNews,
    /// The home stores keep running short of requests.
    #[error("the stores allow fewer requests than this space's {0} devices need, so saves, others' changes and revocations are slow; raise their limit to {rate} a second", rate = .0 * REQUESTS_PER_DEVICE)]
    TooFewRequests(usize),
    /// The end of this device's log is gone from the stores.
    #[error(
        "the stores lost saved changes, as if restored from a backup; run `cranny check --repair` on each device"
    )]
    StoresWentBack,
    /// No store has some content.
    #[error(
        "the stores have lost {first}{}{}; run `cranny check --repair` on a device that has the files",
        if *others > 0 { format!(" and {others} more") } else { String::new() },
        if *is_in_doubt { ", or downloads were cut short on the way here, which another network would show" } else { "" }
    )]
    LostFiles {
        /// One file that needs it.
        first: DocPath,
        /// How many others do.
        others: usize,
        /// Whether some may only have been cut short on their way.
        is_in_doubt: bool,
    },
    /// The store at this URL proved to be another of the space's.
    #[error(
        "{0} is another of this space's stores under a second name, so it is removed again; run `cranny store add` with another server"
    )]
    TwinStore(String),
    /// Some content is on too few stores.
    #[error(
        "some saved changes have fewer copies than they should; this device makes the rest when every store answers"
    )]
    Shortfall,
    /// This device's pickup is on the store at this URL, which the space has left.
    #[error(
        "this device's keys are still on the removed store {0}; keep that running, and sync here again after an admin has, with every other store up"
    )]
    PickupLeftBehind(String),
    /// A joiner waits, since another of this device's spaces may have revoked it.
    #[error(
        "a device waits to join until this one has read its other spaces, which may have revoked it; sync again when their stores answer, or run `cranny forget --force` on one that is gone for good"
    )]
    JoinerHeld,
    /// This read-only device shows changes by the former writer with this name, which the others refuse.
    #[error(
        "this device shows changes by {0} that others refuse, because it had lost the right to write; it may be stolen, so ask an admin to revoke it, and all devices will agree again"
    )]
    Disputed(String),
    /// The device with this name is not revoked, although its card has been used.
    #[error(
        "the card of {0} has been used, so a thief may read what is saved here; an admin's device must sync, or with none left someone must run `cranny recover`"
    )]
    CardUsed(String),
    /// Some manifests have long been missing.
    #[error(
        "some changes cannot be shown, because earlier records are gone from the stores; make a device that shows them an admin with `cranny role`, and run `cranny check --repair` there"
    )]
    LostHistory,
}

/// A state of the space that this device cannot end by trying again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Obstacle {
    /// No chain stands in for all the others.
    Forked,
    /// Someone has asked to revoke this device.
    BeingRevoked,
    /// The epoch that it would write in has been emptied.
    Abandoned,
    /// Every admin is revoked.
    NoAdmin,
    /// A revoked device holds the newest keys.
    KeysUnchanged,
    /// A page of the archive is on no store.
    ArchiveUnreadable,
    /// This admin cannot stop every device of format 1 from writing.
    UpgraderUnknown,
    /// Whoever made this device an admin kept the warden key from it.
    NoWardenKey,
    /// Some content is vaulted, and no lender answers.
    NoLender,
    /// A device is in that another knows as revoked, and this admin's user has not said whether it stays.
    ForgottenRevocation,
    /// The kit has let this device in, and its user has not said whether the other admins stay.
    UnconfirmedAdmins,
    /// A home that was out when the kit let this device in knows of another use of the kit.
    EarlierRecovery,
}

impl Obstacle {
    /// What an operation that meets it fails with.
    pub const fn error(self) -> Error {
        Error::Obstacle(self)
    }

    pub(crate) fn words(self) -> &'static str {
        match self {
            Self::Forked => {
                "saving is paused, because two admins changed the keys without knowing of each other. Nothing is lost. `cranny sync` on an admin's device mends it, unless `cranny status` says that the two have revoked each other"
            }
            Self::BeingRevoked => "this device is being revoked",
            Self::Abandoned => {
                "the stores hold nothing under this device's keys any more, so a thief may have them; ask an admin to revoke any stolen device, and if that is done, join again in the same folder"
            }
            Self::NoAdmin => "no admin's device is left; use the recovery kit",
            Self::KeysUnchanged => "an admin's device must come online to change the keys",
            Self::ArchiveUnreadable => {
                "the space's archive is not readable yet; an admin that has read it can mend it with `cranny check --repair`, or else bring every admin's device online, and revoke those that are lost"
            }
            Self::NoWardenKey => {
                "this device was made an admin without the key that cuts others off; bring another admin's device online, or run `cranny recover`"
            }
            Self::ForgottenRevocation => {
                "saving is paused, because the stores may have forgotten a revocation. `cranny devices` names that device: an admin must revoke it again, or run `cranny devices --checked` if it belongs"
            }
            Self::UnconfirmedAdmins => {
                "saving is paused after a recovery, until you say whether the other admins stay. `cranny devices` names them: revoke any that is lost, and run `cranny devices --checked` to keep the rest"
            }
            Self::EarlierRecovery => {
                "saving is paused, because a store that was out knows of an earlier use of the recovery kit. With every store up, run `cranny recover --used-before` on another computer, or with another --home"
            }
            Self::NoLender => {
                "older files are waiting for a keeper to come online; start `cranny run` on one"
            }
            Self::UpgraderUnknown => {
                "a device does not know this admin yet, so another admin's device or the recovery kit must upgrade the space"
            }
        }
    }
}

impl From<Error> for Warning {
    fn from(error: Error) -> Self {
        match error {
            Error::Obstacle(obstacle) => Self::Obstacle(obstacle),
            trouble => Self::Trouble(trouble),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_error_keeps_its_obstacle_and_its_words() {
        let (error, warning) = (Obstacle::Forked.error(), Warning::Obstacle(Obstacle::Forked));
        assert!(error.is_transient() && error.to_string() == warning.to_string());
        assert_eq!(Warning::from(error), warning);
        assert_eq!(Warning::from(Error::Cloned), Warning::Trouble(Error::Cloned));
    }
}
