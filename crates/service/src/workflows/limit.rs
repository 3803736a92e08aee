use std::num::NonZeroU64;

use anyhow::Result;
use cranny_api::upkeep::{Limit, Rate, Reply};

use crate::{
    context::Context,
    failure::{Failure, Kind},
    words,
};

pub async fn run(args: Limit, cx: &Context) -> Result<()> {
    let session = cx.session(&args.folder).await?;
    let (moves, [up, down]) = (session.move_limit()?, session.file_limits()?);
    let (moves, up, down) =
        (changed(moves, args.rate)?, changed(up, args.up)?, changed(down, args.down)?);
    if args.rate.or(args.up).or(args.down).is_some() {
        session.set_move_limit(moves)?;
        session.set_file_limits([up, down])?;
    }
    cx.reply(Reply::Limit { bytes_per_second: moves, up, down });
    Ok(())
}

fn changed(limit: Option<NonZeroU64>, rate: Option<Rate>) -> Result<Option<NonZeroU64>, Failure> {
    match rate {
        Some(Rate::BytesPerSecond(bytes)) if bytes.get() < Rate::MIN => {
            Err(Failure::new(Kind::Usage, format!("give at least {}", words::size(Rate::MIN))))
        }
        Some(Rate::BytesPerSecond(bytes)) => Ok(Some(bytes)),
        Some(Rate::Unlimited) => Ok(None),
        None => Ok(limit),
    }
}
