use anyhow::Result;
use cranny_device::Error;
use serde_json::json;

use crate::{context::Context, words};

/// Names fit a line of `cranny devices`, and every enrolment carries them.
const NAME_BYTES_MAX: usize = 64;

/// Name this device and its owner
#[derive(clap::Args)]
pub struct Args {
    /// What others will call this device, such as field-laptop
    #[arg(value_parser = name)]
    device: String,
    /// Its owner's name [default: the device's name]
    #[arg(long, value_name = "NAME", value_parser = name)]
    member: Option<String>,
}

pub async fn run(args: Args, cx: &Context) -> Result<()> {
    let member = args.member.as_ref().unwrap_or(&args.device);
    if let Err(damage @ Error::Damaged(_)) = cx.device().profile() {
        let damage = words::sentence(&words::safe(damage));
        cx.confirm(&format!(
            "{damage} Replace it? Your files stay, and you join each space again."
        ))
        .await?;
    }
    cx.device().init(&args.device, member)?;
    cx.say(
        json!({"device": args.device, "member": member}),
        format!("This device is {member}/{}.", args.device),
    );
    cx.explain("Next, `cranny create` shares a folder, `cranny join` enters one, and `cranny pair` brings yours.");
    Ok(())
}

fn name(text: &str) -> Result<String, String> {
    let text = text.trim();
    if text.is_empty() || text.len() > NAME_BYTES_MAX {
        return Err(format!("a name has 1 to {NAME_BYTES_MAX} bytes"));
    }
    if text.contains('/') || words::safe(text) != text {
        return Err("a name has no \"/\" and no control characters".to_owned());
    }
    Ok(text.to_owned())
}
