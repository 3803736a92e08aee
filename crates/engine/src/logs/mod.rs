//! Following epochs, and reading and writing logs and their archives.

pub(crate) mod abandoned;
mod archive;
mod audit;
mod bridge;
mod forgotten;
mod forward;
mod grants;
mod leads;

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
    grants::{EpochLease, Lead, put_lease, read_commit, sure_part, walk},
    leads::{Granted, Trail, follow_leads},
    parts::{Lookout, Reader, Writer},
    publish::Draft,
    pull::Log,
    twins::Seat,
};
pub(crate) use slow::SLOW_EPOCH_LEASE;
