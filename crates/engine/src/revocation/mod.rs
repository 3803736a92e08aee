//! Revocation, layer by layer: the request, the cut-off, the rotation, the drain and the move.

mod clear;
mod cut_off;
mod drain;
mod gaps;
mod leeway;
mod pieces;
mod read_back;
mod request;
mod restored;
mod rotate;
mod share;
mod turns;

pub(crate) use self::{restored::Search, turns::Signs};
