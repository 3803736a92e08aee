//! How far a revocation has come: a pure function of the evidence.
//!
//! 1. It is cut off once no pickup of any of its devices can be opened, and the request is in a
//!    log, unless the stores refuse it.
//! 2. It is done once, besides, nothing is left under any key that they could obtain.
//! 3. A credential that can list or undelete holds either back until it is cancelled.
//! 4. An absent witness holds `done` back until it is heard or a person does without it.
//! 5. So does a store that may be another place, or that keeps what it deletes.
//! 6. So does whatever only a person can look over, and any wait since the last look at the stores.
//!
//! Only [`Evidence::judge`] makes a [`Done`].

use std::time::Duration;

use cranny_protocol::{vault::Exposure, witness::Witness};
use serde::{Deserialize, Serialize};

#[cfg(test)]
mod tests;
mod words;

/// How far a revocation has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Stage {
    /// Nothing holds yet.
    Pending,
    /// The stock client and a copy of its disk fetch nothing more.
    CutOff,
    /// Nor does someone who took its live keys.
    Done,
}

/// What one device knows about one revocation.
#[derive(Clone, Debug)]
pub struct Evidence {
    /// The lost device, and those that go with it.
    pub targets: Vec<Target>,
    /// The part that the judging device has in it.
    pub part: Part,
    /// Whether other devices can know of it.
    pub word: Word,
    /// Whether it rests on the request of a device whose role no longer allows it.
    pub is_void: bool,
    /// Whether there is an admin that nobody has asked to revoke.
    pub has_admin: bool,
    /// Whether the lost device enrolled others of which the user has yet to say if they stay.
    pub has_undecided: bool,
    /// Whether it let in other people's devices after it was lost, and they are still in.
    pub has_strangers: bool,
    /// Whether it let in devices that stay on its own word for when, and that the user has yet to look over.
    pub has_undated: bool,
    /// A store that has gone back to a backup, and is not swept yet.
    pub restored: Option<RestoredStore>,
    /// A store whose deletions prove nothing.
    pub suspect: Option<SuspectStore>,
    /// The most pressing credential that a target may still use.
    pub credential: Option<Credential>,
    /// The witnesses whose word is missing, less those that a person does without.
    pub absent: Vec<Witness>,
    /// Whether the strangers include every admin that is left, so that none of them can vouch for the rest.
    pub are_admins_strangers: bool,
    /// What only the user can judge, and has yet to look over.
    pub unchecked: Vec<Unchecked>,
    /// What the cut-off could not make sure of.
    pub exceptions: Vec<Exception>,
}

/// Something of a lost device's that no store can be asked about. Devices store it by position.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Unchecked {
    /// It added the store at this URL, perhaps after its loss.
    AddedStore(String),
    /// It lowered the staleness bound from the first time to the second, perhaps after its loss.
    LoweredBound(Duration, Duration),
    /// It had a login of its own for the store at this URL, which nobody else can try.
    OwnLogin(String),
}

/// A way in which a lost device's disk may still open after its cut-off. `done` makes each harmless.
/// Devices store it by position.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Exception {
    /// The device of this name was revoked earlier, and could copy a pickup that has not moved since.
    CopiedPickup(String),
    /// An earlier release may have moved the pickup, and left no waymark.
    UnrecordedMove,
    /// The former home at this URL could not be tried, and may keep the share that was deleted there.
    UntriedHome(String),
    /// A pickup remains, as far as anyone can tell for good. Its keys are useless, but it opens the disk.
    PickupRemains,
}

/// Whether the news of a revocation is on the stores, so that it outlives the device that asked.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Word {
    /// It is.
    Out,
    /// Not yet.
    OnItsWay,
    /// The stores did not take it, as full ones do not.
    Refused,
}

/// The part that a device has in a revocation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Part {
    /// Its user asked for it.
    Requester {
        /// Whether the request is in its log.
        is_stated: bool,
    },
    /// It is an admin, and so repeats the cut-off.
    Admin,
    /// It has only the admins' word.
    Bystander,
}

/// What is known of one device that goes.
#[derive(Clone, Copy, Debug)]
pub struct Target {
    /// What its keys can still open.
    pub keys: Keys,
    /// Whether the judging device has itself seen too few shares left of each of its pickups.
    pub is_cut: bool,
    /// Whether the judging device has yet to see those shares gone from every home store.
    pub is_cut_owed: bool,
    /// Whether one of its tickets does not open, so that a pickup may remain.
    pub hides_a_pickup: bool,
    /// Whether an epoch that it held is empty by the word of another lost device, and nobody has looked.
    pub rests_on_a_lost_word: bool,
    /// Whether an epoch that it held is called empty, though no admin has asked for every name.
    pub awaits_a_full_look: bool,
    /// Whether the judging admin asked for this, and has only another's word for that look.
    pub awaits_own_look: bool,
    /// Whether `done` has waited for something else since the judging admin's look.
    pub awaits_another_look: bool,
    /// Whether it could know a link that has not ended.
    pub knows_a_link: bool,
    /// What it may still be able to fetch of any vault.
    pub vault: Exposure,
}

/// Which epochs a device could obtain the keys of.
#[derive(Clone, Copy, Debug)]
pub struct Keys {
    /// Whether a record or a request revokes it.
    pub is_revoked: bool,
    /// Whether the chain has forked, so that there may be epochs which are not counted here.
    pub is_forked: bool,
    /// The newest.
    pub holds_newest: bool,
    /// One that is not closed.
    pub holds_open: bool,
    /// One that is not emptied.
    pub holds_live: bool,
    /// An emptied one whose objects a store has brought back.
    pub holds_resurfaced: bool,
}

/// A store that may serve again what a revocation has deleted.
#[derive(Clone, Debug)]
pub struct RestoredStore {
    /// Its URL.
    pub url: String,
    /// Whether it may have enough shares of a pickup, with the other such stores.
    pub may_open_a_pickup: bool,
}

/// A store that may still hold what a revocation has deleted from it.
#[derive(Clone, Debug)]
pub struct SuspectStore {
    /// Its URL.
    pub url: String,
    /// What it has done.
    pub fault: Fault,
    /// The name of the device that has seen that, unless it is this one.
    pub finder: Option<String>,
    /// Whether a cut-off rests on its deletions.
    pub may_open_a_pickup: bool,
}

/// Why a store's deletions prove nothing. Remarks store it by position.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fault {
    /// It showed nothing of the space, so its URL may have led to another place.
    Blank,
    /// It went on serving an object after deleting it twice.
    Undeleted,
}

/// A credential that can list or undelete.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Credential {
    /// The URL of its store.
    pub store: String,
    /// Whether it can undelete. Otherwise it can list.
    pub can_undelete: bool,
    /// The first stage that it holds back.
    pub delays: Stage,
    /// What ends that.
    pub remedy: Remedy,
}

/// What the user has to do next about a [`Credential`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Remedy {
    /// The other devices still use it: give the space a new one.
    Replace,
    /// Cancel it at the provider. That will be noticed.
    Cancel,
    /// Cancel the device's own credential, and say so.
    CancelAndConfirm,
}

/// What the evidence allows a device to say.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// Nothing holds yet.
    Pending(Blocker),
    /// The cut-off holds, but for these exceptions.
    CutOff(Blocker, Vec<Exception>),
    /// Everything holds.
    Done(Done),
}

/// Proof that no evidence was missing. Nothing outside this module can make one:
///
/// ```compile_fail,E0423
/// let forged = cranny_revocation::verdict::Done(Vec::new());
/// ```
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Done(Vec<Exception>);

/// What a revocation waits for. Its words complete "waiting for".
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Blocker {
    /// The deletion of the pickups.
    CutOff,
    /// The same, where a target has raised the staleness bound from the first time to the second.
    RaisedBound(Duration, Duration),
    /// An admin's word that they are deleted.
    AdminsWord,
    /// The request's entry in a log.
    Statement,
    /// A request by a device whose role allows it.
    Authority,
    /// A reset.
    Fork,
    /// The recovery kit.
    NoAdmin,
    /// An epoch without the targets.
    Rotation,
    /// The closing of the epochs that they held.
    Drain,
    /// The emptying of those epochs.
    Move,
    /// A look at what another lost device has said of that.
    LostHelper,
    /// A look at every name of those epochs, which an earlier release's move has left out.
    FullLook,
    /// The same look by the admin that asked, where another has finished the move.
    OwnLook,
    /// The sweep of the store at this URL.
    Restored(String),
    /// The mending of the store at this URL, or an admin's word that it was wiped.
    Suspect(String, Fault, Option<String>),
    /// The recall of their loans.
    Lender,
    /// The emptying of a vault.
    Vault,
    /// The end of their links.
    Links,
    /// The user's word on the devices that the lost one enrolled.
    Undecided,
    /// An admin's revocation of the strangers that it let in.
    Strangers,
    /// The user's word on the devices that only the lost one dates, when nothing else is left.
    Undated,
    /// The same by the recovery kit, where those strangers are all the admins that are left.
    StrangeAdmins,
    /// The user's word on these, when nothing else is left.
    Unchecked(Vec<Unchecked>),
    /// One more look at every name, since a put may have landed while `done` waited.
    AnotherLook,
    /// The last home stores' confirmation of the cut-off.
    LastShares,
    /// The cancellation of a credential.
    Credential(Credential),
    /// The word of these witnesses, when nothing else is left.
    Witnesses(Vec<Witness>),
}

impl Keys {
    /// Whether the device is revoked, and every epoch whose key it could obtain is empty.
    pub fn are_useless(self) -> bool {
        self.is_revoked && !self.is_forked && !self.holds_live && !self.holds_resurfaced
    }
}

impl Evidence {
    /// The stage that holds, with what the next one waits for.
    pub fn judge(&self) -> Verdict {
        assert!(!self.targets.is_empty(), "a revocation has a target");
        let credential = |stage| {
            self.credential.clone().filter(|it| it.delays <= stage).map(Blocker::Credential)
        };
        if !self.are_pickups_gone() {
            let is_bystander = self.part == Part::Bystander;
            return Verdict::Pending(if is_bystander {
                Blocker::AdminsWord
            } else {
                Blocker::CutOff
            });
        }
        if let Some(store) = self.restored.as_ref().filter(|it| it.may_open_a_pickup) {
            return Verdict::Pending(Blocker::Restored(store.url.clone()));
        }
        let suspect = self
            .suspect
            .as_ref()
            .map(|it| Blocker::Suspect(it.url.clone(), it.fault, it.finder.clone()));
        let may_open_a_pickup = self.suspect.as_ref().is_some_and(|it| it.may_open_a_pickup);
        if let Some(blocker) = suspect.clone().filter(|_| may_open_a_pickup) {
            return Verdict::Pending(blocker);
        }
        if self.word == Word::OnItsWay {
            return Verdict::Pending(Blocker::Statement);
        }
        if let Some(blocker) = credential(Stage::CutOff) {
            return Verdict::Pending(blocker);
        }
        let absent = || (!self.absent.is_empty()).then(|| Blocker::Witnesses(self.absent.clone()));
        // No link ends on a store that may be another place.
        let is_blank = self.suspect.as_ref().is_some_and(|it| it.fault == Fault::Blank);
        let work = self.work_left().filter(|it| !(is_blank && *it == Blocker::Links));
        let blocker = work.or_else(|| credential(Stage::Done)).or(suspect).or_else(absent);
        let last = first([
            (self.has_undated, Blocker::Undated),
            (!self.unchecked.is_empty(), Blocker::Unchecked(self.unchecked.clone())),
            (self.any(|it| it.awaits_another_look), Blocker::AnotherLook),
        ]);
        let remains =
            Vec::from_iter(self.any(|it| it.hides_a_pickup).then_some(Exception::PickupRemains));
        let Some(blocker) = blocker.or(last) else {
            return Verdict::Done(Done(remains));
        };
        // A pickup that no ticket leads to opens nothing only once the old keys do not.
        match self.any(|it| it.hides_a_pickup && !it.keys.are_useless()) {
            true => Verdict::Pending(blocker),
            false if self.any(|it| !it.keys.are_useless()) => {
                Verdict::CutOff(blocker, [remains, self.exceptions.clone()].concat())
            }
            false => Verdict::CutOff(blocker, remains),
        }
    }

    /// Whether every pickup that a ticket leads to is destroyed.
    ///
    /// An admin waits for its own cut-off before it closes an epoch that a target held, and clears
    /// the pickups before it empties one. So either stands for the cut-off, where none is owed.
    pub fn are_pickups_gone(&self) -> bool {
        let is_vouched =
            |keys: Keys| keys.are_useless() || self.part == Part::Bystander && !keys.holds_open;
        self.targets.iter().all(|it| it.is_cut || !it.is_cut_owed && is_vouched(it.keys))
    }

    /// What remains after the cut-off, credentials apart.
    pub fn work_left(&self) -> Option<Blocker> {
        let is_unstated = self.part == Part::Requester { is_stated: false };
        let restored = self.restored.as_ref().map(|it| Blocker::Restored(it.url.clone()));
        let lacking = restored.or(first([
            (self.any(|it| !it.keys.are_useless()), Blocker::Move),
            (self.any(|it| it.rests_on_a_lost_word), Blocker::LostHelper),
            (self.any(|it| it.awaits_a_full_look), Blocker::FullLook),
            (self.any(|it| it.awaits_own_look), Blocker::OwnLook),
            (self.any(|it| it.vault == Exposure::Whole), Blocker::Vault),
            (self.any(|it| it.vault == Exposure::Loans), Blocker::Lender),
            (self.any(|it| it.knows_a_link), Blocker::Links),
            (self.has_undecided, Blocker::Undecided),
            (self.are_admins_strangers, Blocker::StrangeAdmins),
            (self.has_strangers, Blocker::Strangers),
            (self.any(|it| it.is_cut_owed) || is_unstated, Blocker::LastShares),
        ]))?;
        // These only explain why evidence is lacking.
        let cause = first([
            (self.any(|it| it.keys.is_forked), Blocker::Fork),
            (!self.has_admin, Blocker::NoAdmin),
            (self.is_void, Blocker::Authority),
            (self.word == Word::Refused, Blocker::Statement),
            (self.any(|it| it.keys.holds_newest), Blocker::Rotation),
            (self.any(|it| it.keys.holds_open), Blocker::Drain),
        ]);
        Some(cause.unwrap_or(lacking))
    }

    /// Whether it is done, and the targets cannot even fetch again what they had borrowed.
    pub fn is_moved(&self) -> bool {
        self.judge().stage() == Stage::Done && !self.any(|it| it.vault < Exposure::Nothing)
    }

    fn any(&self, holds: impl Fn(&Target) -> bool) -> bool {
        self.targets.iter().any(holds)
    }
}

fn first(blockers: impl IntoIterator<Item = (bool, Blocker)>) -> Option<Blocker> {
    blockers.into_iter().find_map(|(applies, blocker)| applies.then_some(blocker))
}

impl Verdict {
    /// What holds.
    pub fn stage(&self) -> Stage {
        match self {
            Self::Pending(_) => Stage::Pending,
            Self::CutOff(..) => Stage::CutOff,
            Self::Done(_) => Stage::Done,
        }
    }

    /// What the next stage waits for.
    pub fn blocker(&self) -> Option<&Blocker> {
        match self {
            Self::Pending(blocker) | Self::CutOff(blocker, _) => Some(blocker),
            Self::Done(_) => None,
        }
    }

    /// What the stage leaves out.
    pub fn exceptions(&self) -> &[Exception] {
        match self {
            Self::Pending(_) => &[],
            Self::CutOff(_, exceptions) | Self::Done(Done(exceptions)) => exceptions,
        }
    }
}
