use cranny_api::Request;

/// Make `cranny run` drop every key from memory until `cranny unlock`
///
/// It also does so by itself whenever the computer goes to sleep.
#[derive(clap::Args)]
pub struct Args {}

impl Args {
    pub fn request(self) -> Request {
        Request::Lock
    }
}
