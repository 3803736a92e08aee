use cranny_api::{
    Request,
    device::{Init, Name},
};

/// Name this device and its owner
#[derive(clap::Args)]
pub struct Args {
    /// What others will call this device, such as field-laptop
    #[arg(value_parser = name)]
    device: Name,
    /// Its owner's name [default: the device's name]
    #[arg(long, value_name = "NAME", value_parser = name)]
    member: Option<Name>,
}

impl Args {
    pub fn request(self) -> Request {
        Request::Init(Init { device: self.device, member: self.member })
    }
}

fn name(text: &str) -> Result<Name, String> {
    text.to_owned().try_into()
}
