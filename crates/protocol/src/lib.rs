//! Who is in a space and what has ended, as one chain of records that its admins agree on.
//!
//! Nothing here waits, locks, or touches a store or a key. Callers check signatures before they hand
//! a record in. `cranny-model` runs this very code through every schedule of small cases, and
//! `journal/agreed-chain.md` derives each rule.
//!
//! | module | job |
//! |---|---|
//! | [`record`] | what admins sign |
//! | [`roster`] | what follows from the records, and which are refused |
//! | [`chain`] | a line of records; which of several to follow; ending a fork |
//! | [`agreement`] | deciding the next record |
//! | [`mailbox`] | sending to another admin, across crashes and restored disks |

pub mod agreement;
pub mod chain;
pub mod mailbox;
pub mod record;
pub mod roster;
