//! For the commands that have no typed request yet.

pub use cranny_api::Kind;
pub use cranny_service::untyped::Failure;
