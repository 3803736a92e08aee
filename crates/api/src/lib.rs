//! What Cranny's service and its clients say to each other. It has types, and no behaviour.
//!
//! A client opens a connection for each [`Request`], and each side writes one JSON value a line:
//!
//! 1. The client sends a [`Call`].
//! 2. The service sends [`Message`]s: `Started`, then any [`Reply`], [`Progress`] and [`Question`], then `End`.
//! 3. The client owes one [`Answer`] for each question. If it hangs up, the work is dropped.
//!
//! Moments are seconds from 1970. Whatever another person may have written is a [`Text`].

// A field has a comment where its name and type do not say it all.
#![allow(missing_docs)]

pub mod browse;
pub mod cards;
pub mod desktop;
pub mod device;
pub mod edits;
pub mod events;
pub mod files;
pub mod invites;
pub mod links;
pub mod mount;
pub mod org;
pub mod pairing;
pub mod past;
pub mod people;
pub mod revoke;
pub mod spaces;
pub mod status;
pub mod steps;
pub mod stores;
pub mod travel;
pub mod upkeep;

mod call;
mod failure;
mod progress;
mod question;
mod request;
mod values;

pub use self::{
    call::{Call, Caller, Consent, Greeting, Message, Reply, VERSION},
    failure::{Cure, Failure, Kind},
    progress::{Activity, Moving, Progress},
    question::{Answer, Confirmation, Question, Secret},
    request::{Manner, Request},
    values::{Bytes, LocalPath, Reason, Role, Stage, Text, When},
};
