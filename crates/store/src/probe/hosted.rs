//! Fetches a file that a web server shows to anyone.

use std::sync::Arc;

use bytes::Bytes;
use cranny_env::StoreError;
use hyper::Method;
use url::Url;

use crate::{
    http::{self, Client, Dialer, Terms},
    trouble::{explain, unreachable},
};

/// Its first `limit` bytes, or `None` if the server has no such file. The user's proxy applies.
#[boxed]
pub async fn hosted_file(url: &str, limit: usize) -> Result<Option<Bytes>, StoreError> {
    let url = Url::parse(url).map_err(|error| explain(&error))?;
    if !["http", "https"].contains(&url.scheme()) {
        return Err(unreachable("it is no web address"));
    }
    let client = Client::new(&url, Arc::new(Dialer::from_env()))?;
    let request = http::request(Method::GET, url.path(), Bytes::new())?;
    let reply = client.send(request, Terms { limit, ..Terms::GLANCE }).await?;
    match reply.status.as_u16() {
        200 => Ok(Some(reply.body)),
        404 => Ok(None),
        status => Err(unreachable(format!("it answers with HTTP {status}"))),
    }
}
