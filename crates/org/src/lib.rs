//! An organisation: one operator who sees every device's health, and can ask every space to revoke one.
//!
//! This crate cannot name a space, so it can neither read one nor change one. `docs/design/organisation.md`
//! has the steps.
//!
//! | module | job |
//! |---|---|
//! | `papers` | the charter, a person's code and her badge |
//! | `attachment` | what a space's own log says of the organisation |
//! | `report`, `order` | what devices tell the operator, and what he asks of admins |
//! | `mail` | puts and gets on the organisation's stores |
//! | `member` | a device's side of that mail |
//! | `office` | the operator's side: his shared books, his own ledger, the sweep |
//! | `judge` | whose answer counts, and what a space's state is; pure |

mod attachment;
mod judge;
mod mail;
mod member;
mod office;
mod order;
mod papers;
mod report;

pub use attachment::{Attached, DETACHMENT_SECONDS, Detached, Introduced, Label, Root, Worn};
use cranny_env::{DiskError, StoreError};
pub use mail::{Mail, World};
pub use member::{Enrolment, Member};
pub use office::{
    Author, Calling, DeviceRow, Filed, Finding, Office, Person, SpaceRow, Standing, Summary,
    is_office, is_rekeying,
};
pub use order::{Answer, Ask, Inbox, KEPT_SECONDS, Order, Why};
pub use papers::{Badge, Charter, Code, NAME_BYTES_MAX, Papers, PersonId};
pub use report::{Account, Admin, Health, Listed, Part, Report, Roll, Word};

/// This crate's result type.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why an operation did not finish.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// Too few stores answered.
    #[error("the store {url} is unavailable: {cause}")]
    Unavailable {
        /// One store that failed.
        url: String,
        /// How it failed.
        cause: StoreError,
    },
    /// The request cannot be met as given.
    #[error("{0}")]
    Invalid(String),
    /// The local disk failed.
    #[error("the local disk failed: {0}")]
    Disk(#[from] DiskError),
}
