//! The table of requests.

use serde::{Deserialize, Serialize};

use crate::{
    browse, cards, desktop, device, edits, events, files, invites, links, mount, org, pairing,
    past, people, revoke, spaces, status, stores, travel, upkeep,
};

/// Everything that a client can ask for.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Request {
    /// Drops every key from memory.
    Lock,
    Unlock,
    /// Keeps every space in step for as long as the client stays, and sends it each event.
    Run,
    /// As [`Self::Run`], and it goes on while the device has no name, or is revoked from every space.
    Stay,
    /// Tells what can be known with no key.
    About,
    Children(browse::Children),
    ListDeleted(browse::ListDeleted),
    Preview(browse::Preview),
    Search(browse::Search),
    Settle(browse::Settle),
    /// Shows a folder in the file manager.
    Reveal(desktop::LocalFolder),
    Subfolders(desktop::LocalFolder),
    Ui(desktop::Ui),
    CancelCard,
    CheckCard(cards::CheckCard),
    /// Tells the holder of this device's card that all is well.
    CheckIn,
    DropCards(cards::DropCards),
    HoldCard(cards::HoldCard),
    /// Lists those that this device holds.
    ListCards,
    NewCard(cards::NewCard),
    UseCard(cards::UseCard),
    Init(device::Init),
    Passphrase(device::Passphrase),
    Download(edits::Download),
    MakeFolder(edits::MakeFolder),
    Move(edits::Move),
    Remove(edits::Remove),
    Upload(edits::Upload),
    Events(events::Events),
    Deletions(files::Deletions),
    Evict(files::Evict),
    Follow(files::Follow),
    Get(files::Get),
    Ls(files::Ls),
    CancelInvite(invites::CancelInvite),
    Invite(invites::Invite),
    ListInvites(invites::ListInvites),
    Page(links::Page),
    Share(links::Share),
    ShareOnWeb(links::ShareOnWeb),
    Unshare(links::Unshare),
    Mount(mount::Mount),
    Pin(mount::Pin),
    Salvage(mount::Salvage),
    Unmount(mount::Unmount),
    AddPeople(org::AddPeople),
    /// Makes a space that is an organisation's office.
    CreateOffice(spaces::Create),
    Enrol(org::Enrol),
    Fleet(org::Fleet),
    /// Tells this device's part in an organisation.
    Membership,
    OrderOut(org::OrderOut),
    Rekey(org::Rekey),
    SetAttached(org::SetAttached),
    Pair(pairing::Pair),
    Exposure(past::Exposure),
    History(past::History),
    Restore(past::Restore),
    Undo(past::Undo),
    Devices(people::Devices),
    SetRole(people::SetRole),
    Revoke(revoke::Revoke),
    Attach(spaces::Attach),
    CheckKit(spaces::CheckKit),
    Create(spaces::Create),
    Join(spaces::Join),
    Recover(spaces::Recover),
    Signpost(spaces::Signpost),
    /// Tells what `cranny run` knows of each space, without a look at any folder or store.
    Glance,
    Status(status::Status),
    /// As [`Self::Status`], and it fails unless `cranny run` is going and has each space in sync.
    StatusCheck(status::Status),
    SyncOnce(status::SyncOnce),
    AccessCancelled(stores::AccessCancelled),
    AddStore(stores::AddStore),
    CheckStores(stores::CheckStores),
    ListStores(stores::ListStores),
    Login(stores::Login),
    /// Moves everything off a store, and stops using it.
    RemoveStore(stores::Place),
    ReplaceCredential(stores::ReplaceCredential),
    /// The user's word that nobody can ever read a store again.
    StoreDestroyed(stores::Place),
    /// The user's word that a store has gone back to a backup.
    StoreRestored(stores::Place),
    Forget(travel::Forget),
    Travel(travel::Travel),
    Check(upkeep::Check),
    Compact(upkeep::Compact),
    Keeper(upkeep::Keeper),
    LenderOff(upkeep::LenderOff),
    LenderOn(upkeep::LenderOn),
    Limit(upkeep::Limit),
    Pause(upkeep::Pause),
    Upgrade(upkeep::Upgrade),
}

/// What becomes of a request when the process that serves it leaves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Manner {
    /// It must not be repeated unasked, so that process finishes it first.
    Once,
    /// It may be long and is safe to repeat, so its client sends it again.
    Resumable,
    /// As [`Self::Resumable`], and it runs without asking for the passphrase.
    Keyless,
    /// As [`Self::Keyless`], and it has no end of its own.
    Daemon,
}

impl Request {
    pub fn manner(&self) -> Manner {
        use Request::*;
        match self {
            Init(_) | Ls(_) | Limit(_) | Pause(_) | Status(_) | Passphrase(_) | Forget(_)
            | Travel(_) | CheckKit(_) | Recover(_) | Attach(_) | Create(_) | CancelInvite(_)
            | ListInvites(_) | Invite(_) | Pair(_) | Devices(_) | Undo(_) | Restore(_)
            | Deletions(_) => Manner::Once,
            Events(_) | Evict(_) | History(_) | SetRole(_) | Signpost(_) | Check(_)
            | Compact(_) | SyncOnce(_) | Revoke(_) | Join(_) | AccessCancelled(_) | Login(_)
            | ReplaceCredential(_) | StoreRestored(_) | StoreDestroyed(_) | RemoveStore(_)
            | AddStore(_) | ListStores(_) | CheckStores(_) | Unshare(_) | Share(_)
            | LenderOff(_) | LenderOn(_) | Exposure(_) | Follow(_) | Get(_) | Upgrade(_) => {
                Manner::Resumable
            }
            Children(_) | ListDeleted(_) | Search(_) | Settle(_) | Reveal(_) => Manner::Once,
            Keeper(_) | Page(_) | ShareOnWeb(_) | Preview(_) | Subfolders(_) => Manner::Resumable,
            CancelCard | CheckIn | DropCards(_) | HoldCard(_) | ListCards | NewCard(_) => {
                Manner::Once
            }
            Download(_) | MakeFolder(_) | Move(_) | Remove(_) | Upload(_) => Manner::Once,
            AddPeople(_) | CreateOffice(_) | Enrol(_) | Membership | Rekey(_) => Manner::Once,
            Fleet(_) | OrderOut(_) | SetAttached(_) => Manner::Resumable,
            Mount(_) | Pin(_) => Manner::Resumable,
            StatusCheck(_) => Manner::Once,
            Salvage(_) | Unmount(_) => Manner::Once,
            CheckCard(_) | UseCard(_) => Manner::Keyless,
            Lock | Unlock | About | Glance | Ui(_) => Manner::Keyless,
            Run | Stay => Manner::Daemon,
        }
    }

    /// Whether every moment that it waits is a thief's gain.
    pub fn is_urgent(&self) -> bool {
        matches!(
            self,
            Self::Lock | Self::Revoke(_) | Self::Unshare(_) | Self::UseCard(_) | Self::OrderOut(_)
        )
    }
}

impl Manner {
    /// Whether the request starts over under the next process.
    pub fn resumes(self) -> bool {
        self != Self::Once
    }
}
