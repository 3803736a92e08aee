//! Following epochs, and reading and writing logs and their archives.

pub(crate) mod abandoned;
mod archive;
mod audit;
mod forward;
mod grants;
mod introduction;
mod mend;
mod parts;
mod publish;
mod pull;
mod rivals;
mod rollback;
mod scan;
mod skipped;
mod slow;
mod spare;
mod strays;
mod twins;

pub(crate) use self::{
    grants::{EpochLease, Lead, walk},
    parts::{Lookout, Reader, Writer},
    publish::Draft,
    pull::Log,
    twins::Seat,
};
pub(crate) use slow::SLOW_EPOCH_LEASE;
