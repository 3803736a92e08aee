//! `card` manages this device's [`own`] card, is for [`using`] any, and for [`holding`] other people's.

pub mod holding;
pub mod own;
pub mod using;
