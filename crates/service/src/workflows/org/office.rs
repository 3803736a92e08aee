//! Making the office, adding people, and replacing the operator key.

use anyhow::Result;
use cranny_api::{
    Progress, Text,
    org::{AddPeople, Reply},
};
use cranny_device::Error;
#[cfg(unix)]
use {
    crate::{
        failure::Failure,
        workflows::{create, lender::read_kit, store::typed_store},
    },
    cranny_api::{org::Rekey, spaces::Create},
    cranny_store::probe,
};

use super::open_office;
use crate::context::Context;

#[cfg(unix)]
pub async fn create(args: Create, cx: &Context) -> Result<()> {
    create::make(args, create::Purpose::Office, cx).await
}

pub async fn add(args: AddPeople, cx: &Context) -> Result<()> {
    let office = open_office(cx).await?;
    cx.catch_up(&office).await?;
    // Only the saving is repeated, since the names are taken from here on.
    let desk = || cx.device().desk(&office);
    let codes = cx.retry(|| async { Ok::<_, Error>(desk().await?.add(&args.names, args.again)?) });
    let codes = codes.await?;
    let saved = cx.retry(|| async { desk().await?.file().await });
    cx.showing(|| Progress::SavingChanges, saved)
        .await
        .map_err(|it| it.and_hint("No code was shown, so run it again with --again.".into()))?;
    for (name, code) in args.names.iter().zip(codes) {
        cx.reply(Reply::Added { person: Text::of(name), code: code.to_string() });
    }
    Ok(())
}

#[cfg(unix)]
pub async fn rekey(args: Rekey, cx: &Context) -> Result<()> {
    let kit = read_kit(&args.kit_file, cx).await?;
    let slot = cx.slots(None)?.into_iter().find(|it| it.space() == Some(kit.signpost.space));
    let office = match slot {
        Some(slot) => cx.session(slot.folder()).await?,
        None => {
            let failure = Failure::error("this device is not in the space of that kit");
            return Err(failure
                .hint("Give the office's kit. If its devices are lost, first run `cranny recover`.")
                .into());
        }
    };
    cx.catch_up(&office).await?;
    if !office.is_office() {
        return Err(Failure::error("that is not the kit of an office").into());
    }
    let mut stores = None;
    if !args.stores.is_empty() {
        let specs = args.stores.iter().map(|url| typed_store(url, cx)).collect::<Result<_, _>>()?;
        let (connector, in_use) = (cranny_store::Connector::new(), office.space.stores());
        let probed = probe::prepare(&connector, specs, &in_use, Some(office.staleness()));
        let reports = cx.showing(|| Progress::TryingStores, probed).await.map_err(Failure::from)?;
        stores = Some(Vec::from_iter(reports.into_iter().map(|it| it.spec)));
    }
    let rekeyed = cx.retry(|| cx.device().rekey(&office, &kit, stores.clone()));
    let rekeyed = cx.showing(|| Progress::ChangingKeys, rekeyed).await;
    let rekeyed = rekeyed.map_err(|it| {
        it.and_hint(
            "Until this has finished, the old key may still give orders. Run it again.".into(),
        )
    })?;
    let unreached = rekeyed.unreached.iter().map(Text::of).collect();
    cx.reply(Reply::Rekeyed {
        generation: rekeyed.generation,
        devices: rekeyed.devices,
        unreached,
    });
    super::warn_of_rekey(&office, cx);
    Ok(())
}
