//! Who is in a space and what has ended, as one chain of records that its admins agree on.
//!
//! Nothing here waits, locks, or touches a store or a key. `cranny-model`
//! runs this very code through every schedule of small cases, and
//! `journal/agreed-chain.md` derives each rule.
//!
//! | module | job |
//! |---|---|
//! | [`proven`] | a chain whose signatures have been checked |
//! | [`letter`] | what admins send each other |
//! | [`roster`] | what follows from the records, and which are refused |
//! | [`lineage`] | who goes along with a revoked device |
//! | [`chain`] | a line of records; which of several to follow; ending a fork |
//! | [`agreement`] | deciding the next record |
//! | [`mailbox`] | sending to another admin, across crashes and restored disks |
//! | [`earshot`] | whose grants a device looks for, and where they lead it |
//! | [`witness`] | whom `done` waits for by name |
//! | [`vault`] | who lends, and what a revoked device can still fetch of a vault |

pub mod agreement;
pub mod chain;
pub mod earshot;
pub mod letter;
pub mod lineage;
pub mod mailbox;
pub mod proven;
pub mod roster;
#[cfg(test)]
mod tests;
pub mod vault;
pub mod witness;
