//! Tests on real processes, sockets and disks.

mod census;
mod machines;
mod main_job;
mod newsroom;
mod replays;
