use std::{num::NonZeroU64, path::PathBuf};

use bytesize::ByteSize;
use cranny_api::{
    Request,
    upkeep::{Limit, Rate},
};

use crate::words;

/// Limit how fast this device moves a space's old data after a revocation
///
/// The limit covers both directions together, and lasts until it is changed. Saving and fetching
/// files are not limited. Other devices take over work that this one is slow to do.
#[derive(clap::Args)]
pub struct Args {
    /// The space
    folder: PathBuf,
    /// Bytes a second, such as 500kB or 10MB, or `off`. Without it, shows the limit
    #[arg(value_parser = rate)]
    rate: Option<Rate>,
}

fn rate(text: &str) -> Result<Rate, String> {
    if text == "off" {
        return Ok(Rate::Unlimited);
    }
    let bytes = text.trim_end_matches("/s").parse::<ByteSize>().ok();
    let bytes =
        bytes.filter(|bytes| bytes.0 >= Rate::MIN).and_then(|bytes| NonZeroU64::new(bytes.0));
    let too_few = || format!("give at least {}, such as 10MB, or `off`", words::size(Rate::MIN));
    bytes.map(Rate::BytesPerSecond).ok_or_else(too_few)
}

impl Args {
    pub fn request(self) -> Request {
        Request::Limit(Limit { folder: self.folder.into(), rate: self.rate })
    }
}
