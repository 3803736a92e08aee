//! Cards: what a device tells its card, what a card does, and how the space hears of that.
//!
//! Reading and using a card takes a clock and stores, and no disk.

mod bookmark;
mod check_in;
mod cut;
mod health;
mod hear;
mod keep;
mod log;
mod outside;
mod plead;
mod sheet;
mod succession;
mod using;
mod vetting;
mod wallet;

pub(crate) use self::keep::{cover_entry, record_entry};
pub use self::{
    check_in::{CheckIn, CheckIns},
    cut::Doubt,
    health::CardHealth,
    keep::CardGap,
    log::CardLog,
    outside::Outside,
    plead::Told,
    sheet::suits_cards,
    using::{CardOutcome, CardUse},
    wallet::{Stubs, Wallet, WalletDisk},
};
