use anyhow::Result;
use cranny_api::upkeep::{Limit, Rate, Reply};

use crate::{
    context::Context,
    failure::{Failure, Kind},
    words,
};

pub async fn run(args: Limit, cx: &Context) -> Result<()> {
    let session = cx.session(&args.folder).await?;
    match args.rate {
        Some(Rate::BytesPerSecond(bytes)) if bytes.get() < Rate::MIN => {
            let least = words::size(Rate::MIN);
            return Err(Failure::new(Kind::Usage, format!("give at least {least}")).into());
        }
        Some(Rate::BytesPerSecond(bytes)) => session.set_move_limit(Some(bytes))?,
        Some(Rate::Unlimited) => session.set_move_limit(None)?,
        None => {}
    }
    cx.reply(Reply::Limit { bytes_per_second: session.move_limit()? });
    Ok(())
}
