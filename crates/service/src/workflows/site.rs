//! The site on which a browser becomes a device. It is a space's page, where that names a whole site.

use std::collections::BTreeSet;

use cranny_api::{Progress, Text, invites::Reply};
use cranny_device::Session;
use cranny_format::epoch::{StoreSpec, StoreState};
use cranny_store::{Connector, probe};
use futures::future::join_all;
use url::Url;

use super::page;
use crate::{context::Context, failure::Failure};

const HOST_IT: &str = "An admin puts the site on a web server, and runs `cranny page https://HOST/`. \
    To try it on this computer, run `cranny page --serve 8600`.";

/// The site of these spaces, once a browser there is known to reach their home stores.
pub async fn checked(sessions: &[Session], cx: &Context) -> Result<Url, Failure> {
    let mut sites = sessions.iter().map(of).collect::<Result<BTreeSet<_>, _>>()?;
    // Its host would get the keys of each.
    let site = sites.pop_first().filter(|_| sites.is_empty()).ok_or_else(|| {
        Failure::error("this device's spaces name different sites")
            .hint("Invite the browser to each space by itself.")
    })?;
    for session in sessions {
        cx.showing(|| Progress::TryingStores, try_stores(session, &site, cx)).await?;
    }
    Ok(site)
}

/// A code as a link, if it has a site. A browser keeps what follows the `#` to itself.
pub fn link(site: Option<&Url>, code: String) -> String {
    site.map(|site| format!("{site}#{code}")).unwrap_or(code)
}

fn of(session: &Session) -> Result<Url, Failure> {
    let none =
        || Failure::error("this space names no site on which a browser could join").hint(HOST_IT);
    session.space.page().ok_or_else(none)?;
    let page = page::of(session)?;
    let is_site = page.path().ends_with('/') || page.path().ends_with("/index.html");
    is_site.then_some(page).ok_or_else(none)
}

/// Fails if a home store keeps browsers out, and warns of any other that does.
async fn try_stores(session: &Session, site: &Url, cx: &Context) -> Result<(), Failure> {
    let (connector, health) = (Connector::new(), session.space.status().stores);
    let mut stores = session.space.stores();
    stores.retain(|store| store.state == StoreState::Active);
    let lacks = join_all(stores.iter().map(|store| lack(store, site, &connector))).await;
    let is_home = |store: &StoreSpec| health.iter().any(|it| it.home && it.url == store.url);
    for (store, lack) in stores.iter().zip(lacks) {
        let why = match lack {
            Ok(None) => continue,
            Ok(Some(cure)) if is_home(store) => {
                let why =
                    format!("a browser cannot use {}, which holds the space's keys", store.url);
                return Err(Failure::error(why).hint(format!("No code was made. {cure}")));
            }
            Err(error) if is_home(store) => return Err(error.into()),
            Ok(Some(cure)) => cure,
            Err(error) => format!("It could not be tried: {error}."),
        };
        cx.reply(Reply::ShutsBrowsersOut { url: Text::of(&store.url), why: Text(why) });
    }
    Ok(())
}

/// What would let a browser at `site` use a store, if it cannot yet.
async fn lack(
    store: &StoreSpec,
    site: &Url,
    connector: &Connector,
) -> Result<Option<String>, probe::ProbeError> {
    let found = probe::try_browsers(connector, store, &site.origin().ascii_serialization()).await?;
    let is_exposed = |origin: String| Url::parse(&origin).is_ok_and(|it| !page::is_secure(&it));
    if site.scheme() == "https" && cranny_store::origin_of(&store.url).is_some_and(is_exposed) {
        return Ok(Some("A site on HTTPS reaches only stores on HTTPS.".to_owned()));
    }
    let cure = || {
        probe::cure_for_browsers(&store.url)
            .unwrap_or("A browser reaches only stores on the web.".into())
    };
    Ok((!found.writes).then(cure))
}
