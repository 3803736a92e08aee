//! Naming the static page.

use std::collections::BTreeSet;

use anyhow::Result;
use cranny_api::{
    Text,
    links::{Page, Reply},
};
use cranny_device::Session;
use cranny_format::{enrolment::Role, epoch::StoreSpec};
use url::{Host, Url};

use super::store::stores_in_use;
use crate::{
    context::Context,
    failure::{Failure, Kind},
};

const ADDRESS_BYTES_MAX: usize = 500;

pub async fn run(args: Page, cx: &Context) -> Result<()> {
    let url = match &args.url {
        Some(typed) => Some(checked(typed, &stores_in_use(cx).await?)?),
        None => None,
    };
    let mut sessions = Vec::new();
    for slot in cx.slots(args.folder.as_deref())?.iter().filter(|slot| slot.is_in_use()) {
        sessions.push(cx.current(slot).await?);
    }
    if sessions.is_empty() {
        return Err(Failure::error("this device is in no space")
            .hint("Run `cranny create` or `cranny join` first.")
            .into());
    }
    let is_admin = |session: &Session| session.space.status().role == Role::Admin;
    let is_admin_anywhere = sessions.iter().any(is_admin);
    for session in &sessions {
        if let Some(url) = url.as_ref().filter(|_| is_admin(session) || !is_admin_anywhere) {
            cx.retry(|| session.space.set_page(url.as_str())).await?;
        }
        cx.reply(Reply::Page {
            folder: session.root().into(),
            url: session.space.page().map(Text),
        });
    }
    Ok(())
}

/// A space's page. Another device has named it, and stores may have been added since.
pub fn of(session: &Session) -> Result<Url, Failure> {
    let url = session.space.page().ok_or_else(|| {
        Failure::error("this space names no page on which links could open")
            .hint("An admin puts the file from `cranny page --write FILE` on a web server, and runs `cranny page URL`.")
    })?;
    checked(&url, &session.space.stores())
}

/// The page for a card, if all its spaces name the same. Its host gets the card for each of them.
pub fn agreed(sessions: &[Session]) -> Option<Text> {
    let pages = BTreeSet::from_iter(sessions.iter().map(|session| of(session).ok()));
    pages.first()?.as_ref().filter(|_| pages.len() == 1).map(Text::of)
}

/// Whether nobody on the way can change what comes from there.
pub fn is_secure(url: &Url) -> bool {
    match (url.scheme(), url.host()) {
        ("https", _) | ("http", Some(Host::Domain("localhost"))) => true,
        ("http", Some(Host::Ipv4(address))) => address.is_loopback(),
        ("http", Some(Host::Ipv6(address))) => address.is_loopback(),
        _ => false,
    }
}

fn checked(text: &str, stores: &[StoreSpec]) -> Result<Url, Failure> {
    let is_plain = |url: &Url| {
        url.fragment().is_none()
            && !url.authority().contains('@')
            && url.as_str().len() <= ADDRESS_BYTES_MAX
    };
    let url = Url::parse(text).ok().filter(is_secure).filter(is_plain).ok_or_else(|| {
        Failure::new(
            Kind::Usage,
            "a page's address reads https://HOST/PATH, with no `#` and no password",
        )
        .hint(
            "Without HTTPS, anyone on the way could change the page and read what is opened on it.",
        )
    })?;
    let origin = url.origin().ascii_serialization();
    if stores.iter().any(|store| cranny_store::origins_of(&store.url).contains(&origin)) {
        return Err(Failure::error(
            "the page is on a store's server, where anyone with that store's key may replace it",
        )
        .hint("Put it on another host, and name that with `cranny page URL`."));
    }
    Ok(url)
}
