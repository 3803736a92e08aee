//! Taking a lost device out of its spaces.

use serde::{Deserialize, Serialize};

use crate::{LocalPath, Stage, Text, When, people::Device, steps::Step};

/// Revokes devices and members, and follows that. It is remembered even if the client hangs up.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Revoke {
    pub devices: Vec<String>,
    pub members: Vec<String>,
    pub picked: Vec<Picked>,
    /// When they went missing. Devices that they let in since then go too.
    pub since: Option<When>,
    pub until: Goal,
    /// With none, every space.
    pub spaces: Vec<LocalPath>,
    /// The witnesses that `done` is not to wait for.
    pub without: Vec<String>,
    /// Whether to go ahead even if that leaves a space with no admin.
    pub last_admin: bool,
    /// Whether to go on following it however long nothing advances.
    pub is_patient: bool,
}

/// Someone whom the user chose from a list.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Picked {
    /// What the list called them. It selects nobody.
    pub name: Text,
    pub pick: Pick,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Pick {
    /// The entry with this [`Device::id`].
    Entry(String),
    /// Every entry with this [`Device::tag`], even in a space that cannot be read now.
    Device(String),
    /// Every device of whoever owns the entry with this id.
    Owner(String),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Goal {
    CutOff,
    #[default]
    Done,
    /// Lenders have also moved what the device had fetched.
    Moved,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Reply {
    /// Who goes, where that was not put as a question.
    Going(Going),
    /// One more, which was found only afterwards.
    AlsoGoing(Leaver),
    /// A device that was named by its id has this other entry, which stays.
    EntryStays(LocalPath, Device),
    /// Nobody can save in this space until an admin changes the keys.
    SavesStop(LocalPath),
    /// Every space has come this far.
    Reached(Milestone),
    /// One of several spaces has come this far.
    SpaceReached(LocalPath, Stage),
    /// An outage holds one space back, and others are ahead.
    Uneven(Milestone),
    HeldUp {
        folder: LocalPath,
        why: Text,
    },
    Step(Step),
    /// A name in [`Revoke::without`] matches nothing.
    NoSuchWitness(Text),
    /// One of those cannot be done without.
    StillAwaited {
        witness: Text,
        why: Text,
    },
    Moved {
        who: Text,
    },
    /// This space's recovery kit may not work without a new signpost.
    SignpostOwed(LocalPath),
    /// An earlier revocation was not carried out.
    Refused(Remembered),
}

/// Whom a revocation would take out.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Going {
    pub leavers: Vec<Leaver>,
    /// The names, if they also stand for whoever has them in spaces that cannot be read now.
    pub unread: Option<Text>,
    /// Whether devices go too that those have let in, and that this one has not heard of.
    pub takes_unknown: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Leaver {
    pub device: Device,
    pub folder: LocalPath,
    /// Who let it in, if it goes only for that reason.
    pub let_in_by: Option<Text>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Milestone {
    pub stage: Stage,
    /// Whom the user named.
    pub who: Text,
    pub spaces: Vec<SpaceStage>,
    pub leavers: Vec<Leaver>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SpaceStage {
    pub folder: LocalPath,
    pub stage: Stage,
    /// Whether lenders have nothing left to move.
    pub is_moved: bool,
    /// Whether the stores have refused the request, so that only this device knows of it.
    pub is_untold: bool,
    /// What the stage leaves out, in a sentence each.
    pub exceptions: Vec<Text>,
    pub waiting_for: Option<Text>,
    pub absent: Vec<Witness>,
}

/// A device or an invite that `done` waits for.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Witness {
    pub name: Text,
    pub id: String,
    pub matter: Matter,
}

/// What a thief may still get while a witness is absent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Matter {
    /// Older files that only this lender remembers having lent.
    Loans,
    /// The new work of a device from which a thief can hide the new keys.
    Keys,
    /// The content of saves whose records are gone.
    ErasedSaves,
    /// The folder of whoever uses the invite.
    Invite,
}

/// A revocation that no open space is carrying out.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Remembered {
    pub who: Text,
    /// Why it never will be. With none, it goes on when the stores can be reached.
    pub refusal: Option<Text>,
}
