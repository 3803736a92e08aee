//! Requests that no command line stands behind, to a `cranny run` that is there already.

use std::{env, path::Path};

use cranny_api::{Answer, Call, Caller, Failure, Greeting, Message, Question, Reply, Request};
use cranny_platform::socket;
use cranny_service::wire::{build, receive, send};
use tokio::io::BufReader;

use crate::when;

/// A call that takes no passphrase or credential from this process's environment.
pub fn call(request: Request) -> Call {
    let home = env::var("HOME").ok();
    let caller = Caller {
        dir: home.as_deref().map(|home| Path::new(home).into()),
        env: home.map(|home| ("HOME".to_owned(), home)).into_iter().collect(),
        proxies: cranny_store::proxy_settings(),
        zone: when::zone_name(),
        is_unattended: true,
        ..Caller::default()
    };
    Call { greeting: Greeting::new(build()), caller, request }
}

/// Makes a [`call`]. `None` if no process answers for the home, or it hangs up.
pub async fn ask(
    home: &Path,
    request: Request,
    mut hear: impl FnMut(Reply),
) -> Option<Result<(), Failure>> {
    let mut stream = BufReader::new(socket::connect(home).await.ok()?);
    send(&mut stream, &call(request)).await.ok()?;
    loop {
        match receive(&mut stream).await.ok()? {
            Message::Reply(reply) => hear(*reply),
            Message::Ask(Question::CaughtUp) => send(&mut stream, &Answer::Yes).await.ok()?,
            Message::Ask(_) => send(&mut stream, &Answer::No).await.ok()?,
            Message::End(outcome) => return Some(outcome),
            Message::Started | Message::Progress(_) => {}
        }
    }
}
