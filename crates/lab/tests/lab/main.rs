//! Tests on real processes, sockets and disks.

mod machines;
mod main_job;
mod newsroom;
mod replays;
