use anyhow::Result;
use cranny_api::{
    Confirmation, Text,
    device::{Init, Reply},
};
use cranny_device::Error;

use crate::context::Context;

pub async fn run(Init { device, member }: Init, cx: &Context) -> Result<()> {
    let member = member.unwrap_or_else(|| device.clone());
    if let Err(damage @ Error::Damaged(_)) = cx.device().profile() {
        cx.confirm(Confirmation::ReplaceDevice { damage: Text::of(damage) }).await?;
    }
    cx.device().init(device.as_str(), member.as_str())?;
    cx.reply(Reply::Named { device, member });
    Ok(())
}
