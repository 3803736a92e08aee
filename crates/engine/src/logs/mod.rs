//! Following epochs, and reading and writing logs and their archives.

pub(crate) mod abandoned;
mod archive;
mod audit;
mod bell;
mod beyond;
mod bridge;
mod ends;
mod forgotten;
mod forward;
mod gaps;
mod greeting;
mod group_bell;
mod layers;
mod leaderless;
mod look;
mod lost_closing;
mod members;
mod mend;
mod omissions;
mod parts;
mod prepare;
mod publish;
mod pull;
mod relayed;
mod report;
mod resave;
mod rollback;
mod scan;
mod seat;
mod spare;
mod strays;
mod sweep_tokens;
mod tally;
mod twins;
mod unheard;
mod unread;

pub(crate) use self::{
    bell::{Heard, RING_COVERS, Rings, is_loud},
    group_bell::ENTRY_COVERS,
    members::MEMBERS_ANSWER_LASTS,
    parts::{Lookout, Reader, Writer},
    publish::Draft,
    pull::Log,
    seat::{SEAT_TAKEN, Seat},
};
