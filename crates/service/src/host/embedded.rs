//! The host inside another program, which carries the messages by itself: a browser's worker.

use std::sync::Arc;

use cranny_api::{Answer, Caller, Message, Request};
use cranny_device::{Device, Home, HomeFiles, Options};
use cranny_engine::{Runtime, Source};
use cranny_store::Connector;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender};

use super::{Settings, Shared};
use crate::failure::Failure;

/// Serves requests on a home. Clones share it.
#[derive(Clone)]
pub struct Embedded(Arc<Shared>);

impl Embedded {
    /// `purge` is as [`Settings::purge`].
    pub fn open(
        files: Box<dyn HomeFiles>,
        runtime: Arc<dyn Runtime>,
        purge: Arc<dyn Fn() + Send + Sync>,
    ) -> Result<Self, cranny_api::Failure> {
        let home = Home::open_in(files).map_err(|error| Failure::from(error).0)?;
        let connector = Arc::new(Connector::direct());
        let device = Device::new(home, Options::new(runtime, connector.clone()));
        let settings = Settings { is_daemon: true, purge: Some(purge), page: None };
        Ok(Self(Arc::new(Shared::new(device, connector, settings))))
    }

    /// Runs one request, to its last message. `files` has the bytes of an upload. Dropping it hangs up.
    pub async fn serve(
        self,
        caller: Caller,
        request: Request,
        files: Vec<Arc<dyn Source>>,
        messages: UnboundedSender<Message>,
        answers: UnboundedReceiver<Answer>,
    ) {
        let _ = messages.send(Message::Started);
        let _unfinished = (!request.manner().resumes()).then(|| self.0.unfinished.subscribe());
        self.0.serve(Ok((caller, request)), files, messages, answers).await;
    }
}

impl Shared {
    /// Waits until the worker can end without cutting a request short that must not be repeated.
    pub async fn until_free(&self) {
        self.unfinished.closed().await
    }
}
