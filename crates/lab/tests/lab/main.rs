//! Tests on real processes, sockets and disks.

mod main_job;
mod newsroom;
mod replays;
