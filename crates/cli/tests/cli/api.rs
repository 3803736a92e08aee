//! A client that is not the command line, on the socket of `cranny run`.

use std::{
    fmt::Display,
    io::{BufRead, BufReader, Write},
    os::unix::net::UnixStream,
    time::Duration,
};

use cranny_api::{
    Answer, Call, Caller, Confirmation, Greeting, Kind, Message, Question, Reply, Request, VERSION,
    events::{self, Cursor, Event, Events, FileEvent, SpaceEvent},
    revoke::Revoke,
};
use serde_json::json;

use crate::harness::{Device, World};

pub struct Client(BufReader<UnixStream>);

impl Client {
    pub fn call(device: &Device, request: Request) -> Self {
        let caller =
            Caller { dir: Some(device.dir.clone().into()), can_ask: true, ..Caller::default() };
        Self::raw(device, json!(Call { greeting: Greeting::new(""), caller, request }))
    }

    fn raw(device: &Device, line: impl Display) -> Self {
        let stream = UnixStream::connect(device.home().join("socket")).unwrap();
        stream.set_read_timeout(Some(Duration::from_secs(120))).unwrap();
        let mut client = Self(BufReader::new(stream));
        client.send(line);
        client
    }

    pub fn send(&mut self, line: impl Display) {
        self.0.get_mut().write_all(format!("{line}\n").as_bytes()).unwrap();
    }

    /// The next reply, question for the user, or end.
    pub fn next(&mut self) -> Message {
        loop {
            let mut line = String::new();
            self.0.read_line(&mut line).unwrap();
            match serde_json::from_str(&line).unwrap() {
                Message::Ask(Question::CaughtUp) => self.send(json!(Answer::Yes)),
                Message::Started | Message::Progress(_) => {}
                message => return message,
            }
        }
    }

    fn next_of_events(&mut self) -> events::Reply {
        match self.next() {
            Message::Reply(ref it) if let Reply::Events(reply) = &**it => reply.clone(),
            other => panic!("{other:?}"),
        }
    }

    /// Follows the events. Returns where they begin, and whether any were missed.
    fn follow(device: &Device, after: Option<Cursor>) -> (Self, Cursor, bool) {
        let mut client = Self::call(device, Request::Events(Events { after }));
        let events::Reply::Following { after, has_missed } = client.next_of_events() else {
            panic!("an event came first")
        };
        (client, after, has_missed)
    }

    /// The path of the next file that is saved. No number may be left out on the way.
    fn next_saved(&mut self, seen: &mut Cursor) -> String {
        loop {
            let events::Reply::Event(cursor, event) = self.next_of_events() else {
                panic!("a gap")
            };
            seen.number += 1;
            assert_eq!(cursor, *seen);
            if let Event::InSpace { event, .. } = event
                && let SpaceEvent::File(FileEvent::Saved, path) = *event
            {
                return path.0;
            }
        }
    }
}

#[test]
fn a_client_that_reconnects_catches_up_or_is_told_that_it_cannot() {
    let world = World::new();
    let desk = world.founder();
    let daemon = desk.daemon();
    daemon.wait_for("space");
    let (mut client, mut seen, _) = Client::follow(&desk, None);
    desk.write("news/first.txt", "1");
    assert_eq!(client.next_saved(&mut seen), "first.txt");
    drop(client);

    desk.write("news/second.txt", "2");
    desk.ok("sync");
    let (mut client, after, has_missed) = Client::follow(&desk, Some(seen));
    assert_eq!((after, has_missed), (seen, false));
    assert_eq!(client.next_saved(&mut seen), "second.txt");

    daemon.terminate();
    daemon.finish(0);
    let _daemon = desk.daemon();
    assert!(Client::follow(&desk, Some(seen)).2);
}

#[test]
fn the_service_refuses_other_versions_and_bad_requests_by_itself() {
    let world = World::new();
    let desk = world.founder();
    let _daemon = desk.daemon();
    for (version, request, kind, words) in [
        (VERSION + 1, json!("Later"), Kind::Error, "another release"),
        (VERSION, json!("Later"), Kind::Usage, "no request"),
        (VERSION, json!({"Init": {"device": "a/b"}}), Kind::Usage, "a name has no"),
    ] {
        let line = json!({"version": version, "caller": {}, "request": request});
        let Message::End(Err(failure)) = Client::raw(&desk, line).next() else { panic!("served") };
        assert!(failure.kind == kind && failure.message.contains(words), "{failure:?}");
    }
}

#[test]
fn a_question_is_data_and_only_a_yes_that_follows_it_counts() {
    let world = World::new();
    let (desk, laptop) = (world.founder(), world.device("ben/laptop"));
    desk.admit(&laptop, "news", "", "");
    let _daemon = desk.daemon();
    for answer in [Answer::No, Answer::Text("yes".into())] {
        let request =
            Request::Revoke(Revoke { devices: vec!["laptop".into()], ..Revoke::default() });
        let call = json!({"version": VERSION, "caller": {"can_ask": true}, "request": request});
        let mut client = Client::raw(&desk, format!("{call}\n{}", json!(Answer::Yes)));
        let Message::Ask(Question::Confirm(Confirmation::Revoke(going))) = client.next() else {
            panic!("it did not ask")
        };
        assert_eq!(going.leavers[0].device.name().0, "ben/laptop");
        client.send(json!(answer));
        assert!(matches!(client.next(), Message::End(Err(_))));
    }
    assert_eq!(desk.state_of("news", "laptop"), ["active"]);
}
