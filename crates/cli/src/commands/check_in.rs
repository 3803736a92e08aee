use cranny_api::Request;

/// Tell whoever holds this device's card that you still have the device
///
/// It asks for the five words that `cranny card hold --check-in` gave them. With no terminal, it reads
/// them from CRANNY_CHECK_IN_WORDS or from standard input.
#[derive(clap::Args)]
pub struct Args {}

impl Args {
    pub fn request(self) -> Request {
        Request::CheckIn
    }
}
