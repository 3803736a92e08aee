use std::{num::NonZeroU64, path::PathBuf};

use bytesize::ByteSize;
use cranny_api::{
    Request,
    upkeep::{Limit, Rate},
};

use crate::words;

/// Limit how fast this device sends and fetches files, or moves old data after a revocation
///
/// A rate is in bytes a second, such as 500kB or 10MB, or `off`. It is an average over pieces of up to
/// 8 MB, and lasts until it is changed. With none, this shows the limits.
#[derive(clap::Args)]
pub struct Args {
    /// The space
    folder: PathBuf,
    /// For moving old data, both directions together. Other devices take over what this one is slow to do
    #[arg(value_parser = rate)]
    rate: Option<Rate>,
    /// For sending files, counting every copy
    #[arg(long, value_parser = rate, value_name = "RATE")]
    up: Option<Rate>,
    /// For fetching files
    #[arg(long, value_parser = rate, value_name = "RATE")]
    down: Option<Rate>,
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
        Request::Limit(Limit {
            folder: self.folder.into(),
            rate: self.rate,
            up: self.up,
            down: self.down,
        })
    }
}
