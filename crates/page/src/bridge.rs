//! Carries many calls over a page's one connection.
//!
//! Each frame is `[NUMBER, BODY]`, and the page chooses the numbers. It sends an [`Order`], and gets the
//! service's messages, and then `null` once the service has hung up.

use std::{
    collections::{BTreeMap, HashMap},
    io,
    sync::Arc,
};

use axum::extract::ws::{self, WebSocket};
use cranny_api::{Answer, Call, Failure, Kind, Message, Request};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tokio::{
    io::{AsyncBufReadExt, AsyncWrite, AsyncWriteExt, BufReader},
    sync::mpsc,
    task::JoinSet,
};

use crate::{Program, door::Site, qr};

/// A page that reads slowly holds the service back, and does not fill memory.
const FRAMES_AHEAD_MAX: usize = 256;

#[derive(Deserialize)]
enum Order {
    /// `env` has the credentials that the user has typed for this request.
    Call {
        request: Box<Request>,
        env: BTreeMap<String, String>,
        can_ask: bool,
        is_unattended: bool,
    },
    Answer(Answer),
    HangUp,
    /// Its one reply is [`qr::rows`].
    Draw(String),
}

/// Ends when the page goes, which hangs up on all of its calls.
pub async fn carry<P: Program>(mut socket: WebSocket, site: Arc<Site<P>>) -> Option<()> {
    let (frames, mut outbox) = mpsc::channel(FRAMES_AHEAD_MAX);
    let (mut calls, mut tasks) = (HashMap::new(), JoinSet::new());
    loop {
        let frame = tokio::select! {
            Some(ended) = tasks.join_next() => {
                calls.remove(&ended.ok()?);
                continue;
            }
            frame = outbox.recv() => frame?,
            frame = socket.recv() => {
                let ws::Message::Text(frame) = frame?.ok()? else { continue };
                let (number, order): (u64, Value) = serde_json::from_str(&frame).ok()?;
                let line = Line { number, site: site.clone(), frames: frames.clone() };
                let Some(body) = line.obey(order, &mut calls, &mut tasks) else { continue };
                json!([number, body]).to_string()
            }
        };
        socket.send(frame.into()).await.ok()?;
    }
}

/// One number's share of the connection.
struct Line<P> {
    number: u64,
    site: Arc<Site<P>>,
    frames: mpsc::Sender<String>,
}

impl<P: Program> Line<P> {
    /// Returns the reply, if the service has no part in it.
    fn obey(
        self,
        order: Value,
        calls: &mut HashMap<u64, mpsc::UnboundedSender<Answer>>,
        tasks: &mut JoinSet<u64>,
    ) -> Option<Value> {
        match serde_json::from_value(order) {
            Ok(Order::Call { request, env, can_ask, is_unattended }) => {
                let mut call = self.site.program.call(*request);
                call.caller.env.extend(env);
                call.caller.can_ask = can_ask;
                call.caller.is_unattended = is_unattended;
                let (inbox, mut answers) = mpsc::unbounded_channel();
                calls.insert(self.number, inbox);
                tasks.spawn(async move {
                    // The page knows by the missing `End` that the call broke off.
                    let stream = self.converse(call, &mut answers).await;
                    let _ = self.pass("null").await;
                    // The program may start afresh once this hangs up, so the page must have it all by then.
                    while answers.recv().await.is_some() {}
                    drop(stream);
                    self.number
                });
            }
            Ok(Order::Answer(answer)) => _ = calls.get(&self.number)?.send(answer),
            Ok(Order::HangUp) => _ = calls.remove(&self.number),
            Ok(Order::Draw(code)) => return Some(json!(qr::rows(&code))),
            Err(error) => return Some(json!(Message::End(Err(Failure::new(Kind::Usage, error))))),
        }
        None
    }

    /// Ends once either side has no more to say, and returns the connection, still open.
    async fn converse(
        &self,
        call: Call,
        answers: &mut mpsc::UnboundedReceiver<Answer>,
    ) -> io::Result<Box<dyn Send + '_>> {
        let stream = Box::pin(self.site.program.connect().await?);
        let (from_service, mut to_service) = tokio::io::split(stream);
        let mut messages = BufReader::new(from_service).lines();
        send(&mut to_service, call).await?;
        loop {
            tokio::select! {
                answer = answers.recv() => match answer {
                    Some(answer) => send(&mut to_service, answer).await?,
                    None => return Ok(Box::new(to_service)),
                },
                message = messages.next_line() => match message? {
                    Some(message) => self.pass(&message).await?,
                    None => return Ok(Box::new(to_service)),
                },
            }
        }
    }

    async fn pass(&self, body: &str) -> io::Result<()> {
        self.frames.send(format!("[{},{body}]", self.number)).await.map_err(io::Error::other)
    }
}

async fn send(to: &mut (impl AsyncWrite + Unpin), value: impl Serialize) -> io::Result<()> {
    to.write_all((serde_json::to_string(&value)? + "\n").as_bytes()).await
}
