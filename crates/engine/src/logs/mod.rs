//! Following epochs, and reading and writing logs and their archives.

pub(crate) mod abandoned;
mod archive;
mod audit;
mod forward;
mod grants;

mod mend;
mod omissions;
mod parts;
mod publish;
mod pull;
mod report;
mod rollback;
mod scan;
mod slow;
mod spare;
mod strays;
mod twins;
mod unheard;
mod unread;

pub(crate) use self::{
    grants::{EpochLease, LEADS_AT_ONCE, LEADS_MAX, Lead, put_lease, read_commit, sure_part, walk},
    parts::{Lookout, Reader, Writer},
    publish::Draft,
    pull::Log,
    twins::Seat,
};
pub(crate) use slow::SLOW_EPOCH_LEASE;
