//! The `cranny` program as real processes, against stores on loopback.

mod api;
mod cards;
mod demo;
mod everyday;
mod harness;
mod joining;
mod keys;
mod kit;
mod lenders;
mod links;
mod mishaps;
mod naming;
mod pairing;
mod past;
mod people;
mod real_stores;
mod relay;
mod revoking;
mod sleep;
mod slips;
mod stores;
mod stories;
mod terminal;
mod trace;
mod travel;
mod upgrade;
