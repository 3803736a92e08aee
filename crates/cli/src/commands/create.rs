use std::{path::PathBuf, time::Duration};

use cranny_api::{Request, spaces::Create};

use crate::when;

/// Make a folder a space, and print its recovery kit
///
/// Credentials are read once from CRANNY_STORE_TOKEN, or from AWS_ACCESS_KEY_ID and
/// AWS_SECRET_ACCESS_KEY, and then kept. Nothing is uploaded until `cranny sync` or `cranny run`.
#[derive(clap::Args)]
pub struct Args {
    /// The folder to share. It may already hold files
    folder: PathBuf,
    /// A store: http(s)://HOST:PORT/PREFIX, s3://BUCKET/PREFIX?endpoint=URL&region=R,
    /// webdav+https://HOST/PATH or file:///DIR. Give three or more to outlast the loss of one
    #[arg(long = "store", value_name = "URL", required = true)]
    stores: Vec<String>,
    /// How old a store's answer may be [default: found by trying each store]
    #[arg(long, value_name = "T", value_parser = when::staleness)]
    staleness: Option<Duration>,
    /// How long a device may work before it checks again that it is not revoked [default: 2s, or
    /// more on a slow link]
    #[arg(long, value_name = "T", value_parser = when::lease)]
    lease: Option<Duration>,
    /// How long to keep old versions
    #[arg(long, value_name = "T", value_parser = when::duration, default_value = "30d")]
    history: Duration,
    /// Write the recovery kit to this new file, as on a memory stick, and do not show it
    #[arg(long, value_name = "FILE")]
    kit_file: Option<PathBuf>,
}

impl Args {
    pub fn request(self) -> Request {
        Request::Create(self.create())
    }

    pub fn create(self) -> Create {
        let Self { folder, stores, staleness, lease, history, kit_file } = self;
        let (folder, kit_file) = (folder.into(), kit_file.map(Into::into));
        Create { folder, stores, staleness, lease, history, kit_file }
    }
}
