//! What the static page calls. `crates/page/static/rust.d.ts` has the same in TypeScript.

use std::{sync::Arc, time::Duration};

use cranny_api::{Failure, Kind, cards::Reply};
use cranny_browser::time::{Instant, sleep};
use cranny_engine::{CardLog, CardOutcome, CardUse, Error, Outside, Runtime};
use cranny_format::{FormatError, card::Card, code::mentions_code, snapshot::WebLink};
use cranny_store::{Connector, origin_of};
use futures::future::BoxFuture;
use js_sys::{Date, Function, JSON, Uint8Array};
use send_wrapper::SendWrapper;
use serde_json::json;
use wasm_bindgen::prelude::*;

use crate::{
    card,
    link::{Opened, store_of},
    retry,
};

struct Page(Instant);

impl Runtime for Page {
    fn now(&self) -> Duration {
        self.0.elapsed()
    }

    fn wall(&self) -> Duration {
        Duration::from_millis(Date::now() as u64)
    }

    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        Box::pin(sleep(duration))
    }

    fn seed(&self) -> [u8; 32] {
        rand::random()
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) {
        cranny_browser::spawn(task);
    }

    fn offload(&self, work: Box<dyn FnOnce() + Send>) {
        work();
    }
}

fn runtime() -> Arc<dyn Runtime> {
    Arc::new(Page(Instant::now()))
}

fn outside() -> Outside {
    Outside { runtime: runtime(), connector: Arc::new(Connector::direct()) }
}

/// What a call throws.
pub struct Thrown(Failure);

impl From<Failure> for Thrown {
    fn from(failure: Failure) -> Self {
        Self(failure)
    }
}

impl From<FormatError> for Thrown {
    fn from(error: FormatError) -> Self {
        let hint = "Copy all of it, from “cranny-” to its end. Case, spaces and line breaks do not matter.";
        Self(Failure::error(format!("that is not one whole link or card: {error}")).hint(hint))
    }
}

impl From<Thrown> for JsValue {
    fn from(Thrown(failure): Thrown) -> Self {
        to_js(&failure)
    }
}

fn failure(error: Error) -> Failure {
    Failure::new(if error.is_transient() { Kind::Unfinished } else { Kind::Error }, error)
}

fn to_js(value: &impl serde::Serialize) -> JsValue {
    JSON::parse(&serde_json::to_string(value).unwrap_throw()).unwrap_throw()
}

fn call(function: &Function, value: &JsValue) {
    function.call1(&JsValue::NULL, value).unwrap_throw();
}

/// Says what a text is. It sends no request.
#[wasm_bindgen]
pub fn recognise(text: &str) -> Result<JsValue, Thrown> {
    if text.parse::<Card>().is_ok() {
        return Ok("Card".into());
    }
    let link = match text.parse::<WebLink>() {
        Err(_) if mentions_code("link", text) => {
            let hint =
                "Open it with `cranny open`, or ask its sender for one that opens in a browser.";
            return Err(Failure::error("this link is for the Cranny program").hint(hint).into());
        }
        Err(error) if mentions_code("card", text) => text.parse::<Card>().and(Err(error)),
        link => link,
    }?;
    Ok(to_js(
        &json!({"Link": {"expires": link.expires, "store": origin_of(&store_of(&link)?.url)}}),
    ))
}

/// How many bytes the page has fetched.
#[wasm_bindgen(js_name = bytesReceived)]
pub fn bytes_received() -> f64 {
    cranny_browser::bytes_received() as f64
}

/// An [`Opened`].
#[wasm_bindgen]
pub struct Link(Opened);

#[wasm_bindgen]
impl Link {
    pub async fn open(text: String) -> Result<Link, Thrown> {
        Ok(Self(Opened::new(runtime(), &Connector::direct(), &text.parse()?).await?))
    }

    pub fn contents(&self) -> JsValue {
        to_js(self.0.contents())
    }

    /// It stops once `take` throws.
    pub async fn read(&self, start: f64, end: f64, take: Function) -> Result<(), Thrown> {
        let take = |bytes: bytes::Bytes| {
            let taken = take.call1(&JsValue::NULL, &Uint8Array::from(&bytes[..]));
            taken.map(drop).map_err(|_| Failure::unfinished("it was cancelled"))
        };
        Ok(self.0.read(start as u64..end as u64, take).await?)
    }
}

/// As `cranny card check`.
#[wasm_bindgen(js_name = checkCard)]
pub async fn check_card(text: String, reply: Function) -> Result<(), Thrown> {
    let (outside, card) = (outside(), text.parse()?);
    let log = retry(&*outside.runtime, || CardLog::read(&outside, &card)).await.map_err(failure)?;
    Ok(card::check(&outside, &card, &log, |it| call(&reply, &to_js(&it))).await?)
}

/// The device that a card is about to cut off, if its stores still say.
#[wasm_bindgen(js_name = cardOwner)]
pub async fn card_owner(text: String) -> Result<Option<String>, Thrown> {
    let (outside, card) = (outside(), text.parse()?);
    let log = retry(&*outside.runtime, || CardLog::read_first(&outside, &card)).await;
    Ok(card::owner(&log.map_err(failure).map_err(card::not_begun)?).map(|it| it.0))
}

/// As `cranny card use`. `since` is a `When` in JSON.
#[wasm_bindgen(js_name = useCard)]
pub async fn use_card(text: String, since: String, reply: Function) -> Result<(), Thrown> {
    let (outside, reply) = (outside(), SendWrapper::new(reply));
    let since = serde_json::from_str(&since).map_err(Failure::error)?;
    let since = card::since(since, outside.runtime.wall().as_secs())?;
    let using = CardUse::new(outside.clone(), text.parse()?, Some(since));
    let tell = |outcome: &CardOutcome| call(&reply, &to_js(&card::describe(None, outcome)));
    let begin = |log: &CardLog| card::announce(&None, log, |it| call(&reply, &to_js(&it)));
    let attempts = retry(&*outside.runtime, || using.attempt_openly(&begin, &tell)).await;
    let outcomes = using.outcomes();
    outcomes.iter().for_each(tell);
    if !outcomes.is_empty() {
        call(&reply, &to_js(&Reply::Used));
    }
    Ok(card::verdict(&outcomes, attempts.map_err(failure))?)
}
