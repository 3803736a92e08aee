use cranny_api::Request;

/// Let a locked `cranny run` sync again
#[derive(clap::Args)]
pub struct Args {}

impl Args {
    pub fn request(self) -> Request {
        Request::Unlock
    }
}
