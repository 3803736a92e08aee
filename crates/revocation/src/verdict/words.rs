//! What users are told of a verdict. Nothing is decided here.

use std::fmt;

use cranny_protocol::witness::Witness;

use super::{Blocker, Credential, Exception, Fault, Remedy, Unchecked};

/// How many witnesses a blocker's words name.
const NAMED_MAX: usize = 5;

/// Its words follow the lost device's name.
impl fmt::Display for Unchecked {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::AddedStore(url) => write!(
                f,
                "added the store {url}, perhaps after its loss; if that is not yours, run `cranny store remove`"
            ),
            Self::LoweredBound(before, after) => {
                let (before, after) = (before.as_secs_f64(), after.as_secs_f64());
                write!(
                    f,
                    "lowered the stores' staleness bound from {before} s to {after} s, perhaps after its loss; run `cranny store check` to measure it again"
                )
            }
            Self::OwnLogin(url) => write!(
                f,
                "had a login of its own for {url}, which may have come to list since; cancel that login"
            ),
        }
    }
}

/// Its words are a sentence.
impl fmt::Display for Exception {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let until = "But until this is done, its disk may still fetch documents if";
        match self {
            Self::CopiedPickup(by) => write!(f, "{until} whoever has {by}, which was revoked earlier, has copied this device's keys from the stores."),
            Self::UnrecordedMove => write!(f, "{until} an earlier release of Cranny moved its keys, and a thief has erased the record of that."),
            Self::UntriedHome(url) => write!(f, "{until} the removed store {url}, which could not be tried, keeps what was deleted there."),
            Self::PickupRemains => f.write_str("But its disk may still open, and show the titles and history that it had: some of its keys could not be found on the stores."),
        }
    }
}

impl fmt::Display for Blocker {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::CutOff => "the device's keys to be gone from the stores",
            Self::AdminsWord => "an admin's device to confirm the cut-off, which may hold already",
            Self::Statement => "the stores to take the request, so no admin knows of it yet",
            Self::Authority => "an admin to run `cranny revoke` too, because this device is no admin any more. If one has, `cranny devices` names those that it spared: have them revoked, or run `cranny devices --checked` if they belong",
            Self::Fork => "an admin's device to sync, because two admins changed the keys without knowing of each other; if the two have revoked each other, for a third admin's `cranny revoke` or the recovery kit",
            Self::NoAdmin => "the recovery kit, because no admin's device is left",
            Self::Rotation => "an admin's device to change the keys",
            Self::Drain => "writes under the old keys to finish, and an admin's device to collect them",
            Self::Move => "old data to be moved under the new keys",
            Self::LostHelper => "an admin's device to check that old data was moved, because a device that said so is lost too",
            Self::FullLook => "an admin to update Cranny and run `cranny sync` while the stores have room, because an earlier release checked only a sample of the old data",
            Self::OwnLook => "this device to check that old data was moved, since another admin's device finished that",
            Self::Lender => "a keeper to be online, and move the older files that the device had borrowed; if `cranny status` names none, run `cranny lender on` with the recovery kit on an admin's device",
            Self::Vault => "a keeper to move all that the vault holds; if `cranny status` asks for it, run `cranny lender on` with the recovery kit on an admin's device",
            Self::Links => "the links that the device could know to end",
            Self::Undecided => "you to say since when the device is lost, because it enrolled other devices recently",
            Self::Strangers => "an admin to revoke the device too, because it let other people's devices in after it was lost",
            Self::Undated => "you to look over the devices that it let in, because this device came later and a thief can date one back; revoke any that you do not know, then run `cranny devices --checked`",
            Self::StrangeAdmins => "the recovery kit, because the device let in every admin that is left after it was lost, so any may be a thief's; run `cranny recover` on another computer, and revoke it there",
            Self::AnotherLook => "this device to check once more that no old data is left, since `done` has waited for something else; `cranny sync` does that",
            Self::Unchecked(all) => {
                let all = Vec::from_iter(all.iter().map(Unchecked::to_string)).join(". It also ");
                return write!(f, "your word, because the device {all}. Then run `cranny devices --checked`");
            }
            Self::LastShares => "every store to confirm the deletion of the device's keys",
            Self::Witnesses(all) => {
                let mut named = Vec::from_iter(all.iter().take(NAMED_MAX).map(Witness::to_string));
                named.extend((all.len() > NAMED_MAX).then(|| format!("{} more", all.len() - NAMED_MAX)));
                return f.write_str(&named.join(", and for "));
            }
            Self::RaisedBound(before, now) => {
                let (before, now) = (before.as_millis().div_ceil(1000), now.as_secs());
                return write!(f, "old answers of the stores to run out, because that device raised their bound from {before} s to {now} s; if its thief did, run `cranny store check FOLDER --staleness {before}s` on an admin's device");
            }
            Self::Restored(store) => {
                return write!(f, "{store} to answer and be swept, because it has gone back to a backup; if it is gone for good, run `cranny store destroyed`");
            }
            Self::Suspect(store, Fault::Blank, Some(finder)) => {
                return write!(f, "{finder} to see what {store} held come back, because it found that empty, as if its disk were not mounted; if the disk is back, or was wiped, run `cranny store restored FOLDER {store}` on an admin's device");
            }
            Self::Suspect(store, Fault::Blank, None) => {
                return write!(f, "what {store} held to come back, because it was found empty, as if its disk were not mounted; if it was wiped, run `cranny store restored FOLDER {store}` on an admin's device");
            }
            Self::Suspect(store, Fault::Undeleted, _) => {
                return write!(f, "{store} to stop serving what it has deleted; remove its old versions at the provider, or cancel its credential if a thief may be putting them back, and run this again");
            }
            Self::Credential(Credential { store, can_undelete, remedy, .. }) => {
                let power = if *can_undelete { "undelete" } else { "list" };
                let wish = match remedy {
                    Remedy::Replace => "replace and cancel the credential",
                    Remedy::Cancel => "cancel the old credential",
                    Remedy::CancelAndConfirm => "confirm that you have cancelled the device's credential",
                };
                return write!(f, "you to {wish} for {store}, which lets it {power}");
            }
        })
    }
}
