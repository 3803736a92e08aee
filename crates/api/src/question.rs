//! What only the client, or its user, can say.

use serde::{Deserialize, Serialize};

use crate::{Bytes, LocalPath, Role, Text, When, pairing, people, revoke};

/// What the service waits for. Only what the user does after seeing a question may answer it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Question {
    /// For [`Answer::Yes`] or [`Answer::No`].
    Confirm(Confirmation),
    /// For an [`Answer::Text`] that is neither shown nor kept.
    Secret(Secret),
    /// For the [`Answer::Text`] of a small file, which may be a pipe that only the client has.
    File(LocalPath),
    /// For the [`Answer::Bytes`] of a part of an upload's file, by its position in the request.
    Bytes { file: usize, offset: u64, length: u64 },
    /// For [`Answer::Yes`], once every reply so far has reached the user.
    CaughtUp,
    /// For the [`Answer::Moment`] when a lost device went missing. Those that it let in later go too.
    LostSince { who: Text, let_in: Vec<people::Device> },
}

/// A line from the client. One of the wrong kind is never taken for a yes.
#[derive(Clone, Serialize, Deserialize)]
pub enum Answer {
    Yes,
    No,
    Text(String),
    Bytes(Bytes),
    Moment(When),
    /// Why the client could not find out.
    Failed(String),
}

/// Which secret is wanted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Secret {
    ToUnlock,
    /// The present one, before it is changed.
    Present,
    New,
    NewAgain,
    CheckInWords,
}

/// What needs a yes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Confirmation {
    /// Replace the device's damaged file? Each space must then be joined again.
    ReplaceDevice { damage: Text },
    /// Share the files that are in this folder with everyone in the space?
    Adopt(LocalPath),
    /// Take back what a lost device changed?
    Undo { changes: usize, device: Text, folder: LocalPath },
    /// Make this device a lender? Older files and revocations will then need one.
    Lend,
    /// This is the last lender. Move everything out of the vault?
    EmptyVault { bytes: u64 },
    /// Stands for [`Self::Pair`] before the other device is known.
    SameWords,
    /// Is the new device the user's own, and does it show the same words?
    Pair { device: Text, offers: Vec<pairing::Offer> },
    /// Should the device that showed the code get these spaces, and every later one?
    GiveBack { device: Text, role: Role, folders: Vec<LocalPath> },
    /// Move everything off this store? The space can never use it again.
    RemoveStore(Text),
    /// Is everything on this store gone for good?
    StoreDestroyed(Text),
    /// This store shows nothing of the space to a new credential. Was it wiped?
    StoreWiped(Text),
    /// This store has stopped listing, or a proxy makes it seem so. Was its credential narrowed?
    ListsNoMore(Text),
    /// Use a login that can list or undelete? Revoking this device will then wait for its end.
    StrongLogin { has_joined: bool },
    /// Download every file of the recovered space, and not only names?
    FetchAll,
    /// Is this the kit's first use? A store that may know better does not answer.
    FirstUseOfKit { unheard: Text },
    /// Does this other admin of the recovered space stay?
    AdminStays(Box<people::Device>),
    /// Is everything gone for good on this store, which holds the recovery up?
    RecoverWithout { url: Text, refuses: bool },
    /// Revoke these, for good?
    Revoke(revoke::Going),
    /// Remove these from this device? If that is unchecked, the stores may not hold their files.
    Travel { folders: Vec<LocalPath>, is_unchecked: bool },
    /// Delete what is left in a folder, and may be nowhere else?
    DeleteUnsynced { folder: LocalPath, left: Vec<Text> },
    /// Use the held cards of these devices? That cannot be undone.
    UseCards(Vec<Text>),
    /// Have every attached space revoke this device or person, for good?
    OrderOut { who: Text, is_person: bool },
    /// Make a card for the spaces that stay on this device?
    MakeCard,
    /// Go on, although the cards that were just named must then be made again?
    OutdateCards,
    /// Replace these files with the uploaded ones? With a no, the others are saved.
    Replace { paths: Vec<Text> },
    /// Delete this many files, for everyone?
    Remove { files: usize, first: Vec<Text> },
    /// Stop syncing? If that is unchecked, only the recovery kit may lead back.
    Forget { folder: LocalPath, is_unchecked: bool },
}
