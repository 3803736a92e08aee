//! Following epochs, and reading and writing logs and their archives.

mod archive;
mod forward;
mod grants;
mod introduction;
mod mend;
mod publish;
mod pull;
mod rivals;
mod rollback;
mod skipped;
mod slow;
mod spare;
mod strays;

pub(crate) use self::{
    forward::Sent,
    grants::{EpochLease, Lead, walk},
    publish::Draft,
    pull::Log,
};
