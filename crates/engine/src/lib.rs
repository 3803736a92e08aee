//! Cranny's sync and revocation protocol.
//!
//! A [`Space`] is one shared folder as one device sees it. The engine does no I/O of its own: it is
//! handed a clock, randomness, stores and a disk in an [`Env`], so a simulator runs the same code
//! as the product. `docs/design/protocol.md` explains the order of operations.
//!
//! | module | job |
//! |---|---|
//! | `state` | what a device knows, and how manifests change it; touches no store |
//! | `databases` | which log belongs to which version of a database |
//! | `placement` | which stores hold each of an epoch's logs and hints |
//! | `reach` | requests and quorums, under the read lease |
//! | `grants`, `leases` | finding the next epoch; the epoch lease, which permits puts |
//! | `leased` | puts under that lease, and what they leave to delete or to copy later |
//! | `logs` | following epochs, and reading and writing logs and their archives |
//! | `news` | deciding which logs to read, and when |
//! | `content`, `blobs` | chunking and packing; placing and finding blobs |
//! | `entry` | creating, joining, recovering and leaving a space |
//! | `cards` | keeping a device's card up to date, and using one |
//! | `admin` | deciding the records of the chain with other admins, and publishing them |
//! | `revocation` | cutting a device off, the drain, and the look that `done` rests on |
//! | `moves` | moving content under the newest key, shared among devices |
//! | `restores` | deciding that a store has gone back to a backup, and what follows |
//! | `credentials` | holding a revocation back while a credential can list or undelete |
//! | `places` | telling a store from another place at its URL |
//! | `own_logins` | checking a device's own logins, and telling the admins of them |
//! | `spare_logins` | the same for the logins that it holds for other places on a store's server |
//! | `links` | read-only links to one document |
//! | `vault` | old content that only lenders can name: vaulting, loans and their recall |
//! | `remarks`, `upgrade` | facts that older programs can keep unread; raising a space's format |
//! | `upkeep` | compaction, repair and the loop that runs every duty |
//! | `status`, `warning`, `trace` | what a device tells its user, and its diagnostic log |

#[macro_use]
extern crate cranny_boxed;

mod admin;
mod api;
mod blobs;
mod browse;
mod cards;
mod content;
mod credentials;
pub mod databases;
mod entry;
mod env;
mod errands;
mod error;
mod grants;
mod holdings;
mod leased;
mod leases;
mod links;
mod logs;
mod moves;
mod news;
mod on_demand;
mod own_logins;
mod placement;
mod places;
mod promise;
mod reach;
mod remarks;
mod restores;
mod revocation;
mod save;
mod space;
mod spare_logins;
mod state;
mod status;
mod superseded;
pub mod tables;
mod tasks;
mod trace;
mod turns;
mod upgrade;
mod upkeep;
mod vault;
mod waits;
mod warning;

pub use api::*;
pub use blobs::{is_remains, may_be_last_copy};
pub use cards::{
    CardGap, CardHealth, CardLog, CardOutcome, CardUse, CheckIn, CheckIns, Doubt, Outside, Stubs,
    Told, Wallet, WalletDisk, suits_cards,
};
pub use cranny_env::*;
pub use cranny_protocol::witness::{InviteId, Matter, Witness, WitnessId};
pub use cranny_revocation::verdict::{Blocker, Exception, Remedy, Stage, Unchecked};
pub use credentials::Outstanding;
pub use entry::{
    Departure, Dependant, EarlierPickups, Elsewhere, Hindrance, Introduction, Joiner, OtherSpaces,
    Recovery, RevokedEntry,
};
pub use env::*;
pub use errands::Errand;
pub use error::{Error, Result};
pub use links::{Selection, SnapshotReader, name_in_zip, open_link};
pub use revocation::OrderHold;
pub use space::Space;
pub use state::{
    invites::{Entrant, UnusedInvite},
    remarks::Said,
    tree::without_conflict_mark,
};
pub use superseded::Superseded;
pub use vault::{Lent, Loans, VaultStatus, vault_keys};
pub use warning::{Obstacle, Warning};
