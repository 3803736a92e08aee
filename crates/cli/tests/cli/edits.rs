//! Uploads, downloads, moves and deletions by request, as a page makes them.

use cranny_api::{
    Answer, Bytes, Confirmation, Cure, Failure, Kind, Message, Question, Reply, Text,
    edits::{Aftermath, Reply as Edited},
};
use rand::Rng;
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::{
    api::Client,
    bare::bare,
    harness::{Device, Running, World, field, holds_text, until},
};

/// A founder that syncs only when it is told to, and a running device with no directories.
fn desk_and_phone(world: &World) -> (Device, Device, Running) {
    let (desk, phone) = (world.founder(), bare(world));
    desk.admit(&phone, "news", "", "");
    let running = phone.daemon();
    (desk, phone, running)
}

#[derive(Debug, Default)]
struct Outcome {
    replies: Vec<Reply>,
    failure: Option<Failure>,
}

impl Outcome {
    #[track_caller]
    fn edits(self) -> Vec<Edited> {
        assert_eq!(self.failure, None, "{self:?}");
        let edit = |reply| if let Reply::Edits(it) = reply { Some(it) } else { None };
        self.replies.into_iter().filter_map(edit).collect()
    }

    /// The paths that it says have a conflict, and those that it says have stayed.
    #[track_caller]
    fn clashes(self) -> [Vec<String>; 2] {
        let [mut clashed, mut left] = [Vec::new(), Vec::new()];
        for reply in self.edits() {
            match reply {
                Edited::Saved { path, conflict: Some(_), .. } => clashed.push(path),
                Edited::Uploaded(aftermath)
                | Edited::Moved { aftermath, .. }
                | Edited::Removed { aftermath, .. } => {
                    let Aftermath { conflicts, stayed, .. } = aftermath;
                    clashed.extend(conflicts);
                    left.extend(stayed);
                }
                _ => {}
            }
        }
        [clashed, left].map(|paths| paths.into_iter().map(|it| it.0).collect())
    }
}

/// Sends a request with the bytes of its files. `agrees` answers its questions.
fn converse(
    device: &Device,
    request: Value,
    files: &[&[u8]],
    mut agrees: impl FnMut(Confirmation) -> bool,
) -> Outcome {
    let mut client = Client::call(device, serde_json::from_value(request).unwrap());
    let mut replies = Vec::new();
    loop {
        match client.next() {
            Message::Ask(Question::Bytes { file, offset, length }) => {
                let part = files[file][offset as usize..][..length as usize].to_vec();
                client.send(json!(Answer::Bytes(Bytes(part))));
            }
            Message::Ask(Question::Confirm(what)) => {
                client.send(json!(if agrees(what) { Answer::Yes } else { Answer::No }));
            }
            Message::Reply(reply) => replies.push(*reply),
            Message::End(end) => return Outcome { replies, failure: end.err() },
            other => panic!("{other:?}"),
        }
    }
}

fn ask(device: &Device, request: Value) -> Outcome {
    converse(device, request, &[], |what| panic!("it asked {what:?}"))
}

fn uploading(files: &[(&str, &[u8])], over: Option<&str>) -> Value {
    let file = |(path, bytes): &(&str, &[u8])| json!({"path": format!("news/{path}"), "size": bytes.len(), "over": over});
    json!({"Upload": {"files": Vec::from_iter(files.iter().map(file))}})
}

fn upload(device: &Device, files: &[(&str, &[u8])], over: Option<&str>) -> Outcome {
    let bytes = Vec::from_iter(files.iter().map(|(_, bytes)| *bytes));
    converse(device, uploading(files, over), &bytes, |what| panic!("it asked {what:?}"))
}

fn download(device: &Device, path: &str, version: Option<&str>) -> Vec<u8> {
    let replies = ask(device, json!({"Download": {"path": path, "version": version}})).edits();
    let bytes = |reply| if let Edited::Bytes(Bytes(it)) = reply { it } else { Vec::new() };
    replies.into_iter().flat_map(bytes).collect()
}

fn version(device: &Device, path: &str) -> String {
    let request = json!({"Preview": {"file": format!("news/{path}")}});
    let shown = json!(ask(device, request).replies);
    shown[0]["Browse"]["Previewed"]["version"].as_str().unwrap().to_owned()
}

fn seen(device: &Device, path: &str) -> Value {
    json!({"path": format!("news/{path}"), "version": version(device, path)})
}

fn details(device: &Device) -> Value {
    json!(ask(device, json!({"Status": {"look": false}})).replies)[0]["Status"]["Status"].clone()
}

fn listed(device: &Device) -> Vec<Value> {
    field(&device.json("ls news"), "path")
}

/// Has the desk save a file, and waits until the phone knows.
fn overtake(desk: &Device, phone: &Device, path: &str, text: &str) {
    desk.write(&format!("news/{path}"), text);
    desk.ok("sync");
    phone.ok("sync");
}

fn noise(size: usize) -> Vec<u8> {
    let mut bytes = vec![0; size];
    rand::rng().fill_bytes(&mut bytes);
    bytes
}

#[test]
fn what_is_uploaded_arrives_and_comes_back_as_a_file_or_in_a_zip_file() {
    let world = World::new();
    let (desk, phone, _running) = desk_and_phone(&world);
    let (film, photo) = (noise(21 << 20), noise(300_000));
    let files: [(&str, &[u8]); 4] = [
        ("trip/film", &film),
        ("trip/a:b/photo", &photo),
        ("trip/empty", b""),
        ("tip", b"At noon."),
    ];
    assert_eq!(upload(&phone, &files, None).edits().len(), files.len() + 1);
    desk.ok("sync");
    for (path, bytes) in files {
        assert!(std::fs::read(desk.dir.join("news").join(path)).unwrap() == bytes, "{path}");
        assert!(download(&phone, &format!("news/{path}"), None) == bytes, "{path}");
    }
    let zip = download(&phone, "news/trip", None);
    let (archive, mut found) = (rawzip::ZipArchive::from_slice(&zip).unwrap(), Vec::new());
    for entry in archive.entries().map(Result::unwrap) {
        let name = String::from_utf8(entry.file_path().as_ref().to_vec()).unwrap();
        found.push((name, archive.get_entry(entry.wayfinder()).unwrap().data().to_vec()));
    }
    found.sort();
    let wanted = [("trip/a%3Ab/photo", photo), ("trip/empty", Vec::new()), ("trip/film", film)];
    assert!(found == wanted.map(|(name, bytes)| (name.to_owned(), bytes)));
    assert!(!holds_text(&phone.dir, "At noon."));
}

#[test]
fn a_download_is_on_record_before_its_first_byte() {
    let world = World::new();
    let (desk, phone, running) = desk_and_phone(&world);
    let first = version(&phone, "draft.txt");
    overtake(&desk, &phone, "draft.txt", "second words");
    assert_eq!(download(&phone, "news/draft.txt", Some(&first)), b"first words");
    overtake(&desk, &phone, "source.txt", "a name");
    assert!(!desk.ok("exposure phone").contains("source.txt"));
    let request = json!({"Download": {"path": "news/source.txt"}});
    let mut client = Client::call(&phone, serde_json::from_value(request).unwrap());
    assert!(matches!(client.next(), Message::Reply(_)));
    running.signal(Signal::KILL);
    assert!(desk.ok("exposure phone").contains("source.txt"));
}

#[test]
fn a_preview_is_on_record_before_it_shows() {
    let world = World::new();
    let (desk, phone, running) = desk_and_phone(&world);
    overtake(&desk, &phone, "source.txt", "a name");
    assert!(!desk.ok("exposure phone").contains("source.txt"));
    let shown = ask(&phone, json!({"Preview": {"file": "news/source.txt"}}));
    running.signal(Signal::KILL);
    assert_eq!(json!(shown.replies)[0]["Browse"]["Previewed"]["text"], "a name");
    assert!(desk.ok("exposure phone").contains("source.txt"));
}

#[test]
fn an_edit_of_a_version_that_is_overtaken_keeps_both_until_that_is_settled() {
    let world = World::new();
    let (desk, phone, _running) = desk_and_phone(&world);
    let first = version(&phone, "draft.txt");
    assert_eq!(details(&phone)["open"]["conflicts"], json!([]));
    overtake(&desk, &phone, "draft.txt", "the desk's words");
    let saved = upload(&phone, &[("draft.txt", b"the phone's words")], Some(&first)).edits();
    let [Edited::Saved { conflict: Some(Text(copy)), .. }] = &saved[..1] else {
        panic!("{saved:?}")
    };
    let mut texts = ["draft.txt", copy].map(|it| download(&phone, &format!("news/{it}"), None));
    let kept = String::from_utf8(texts[1].clone()).unwrap();
    texts.sort();
    assert_eq!(texts, [&b"the desk's words"[..], b"the phone's words"]);
    assert_eq!(details(&phone)["open"]["conflicts"][0]["path"], **copy);

    let (file, copy) = (seen(&phone, "draft.txt"), seen(&phone, copy));
    ask(&phone, json!({"Settle": {"file": file, "copy": copy, "keeps_copy": true}})).edits();
    assert_eq!(details(&phone)["open"]["conflicts"], json!([]));
    desk.fetches("news/draft.txt", &kept);
    assert_eq!(listed(&desk), ["draft.txt"]);
}

#[test]
fn an_upload_replaces_only_what_its_user_was_asked_about() {
    let world = World::new();
    let (desk, phone, _running) = desk_and_phone(&world);
    let files: [(&str, &[u8]); 2] = [("draft.txt", b"uploaded"), ("new.txt", b"new")];
    let bytes = files.map(|(_, bytes)| bytes);
    converse(&phone, uploading(&files, None), &bytes, |what| {
        assert_eq!(what, Confirmation::Replace { paths: vec![Text::of("draft.txt")] });
        false
    })
    .edits();
    desk.fetches("news/new.txt", "new");
    desk.fetches("news/draft.txt", "first words");

    converse(&phone, uploading(&files[..1], None), &bytes, |_| true).edits();
    desk.fetches("news/draft.txt", "uploaded");

    let saved = converse(&phone, uploading(&[("draft.txt", b"again")], None), &[b"again"], |_| {
        overtake(&desk, &phone, "draft.txt", "saved while the question stood");
        true
    });
    assert!(matches!(saved.edits()[..1], [Edited::Saved { conflict: Some(_), .. }]));
}

#[test]
fn a_file_that_cannot_be_saved_holds_up_no_other() {
    let world = World::new();
    let (desk, phone, _running) = desk_and_phone(&world);
    ask(&phone, json!({"MakeFolder": {"path": "news/box"}})).edits();
    let names = ["draft.txt/inside", "box", "../outside", ".cranny/x", "good", "good"];
    let Outcome { replies, failure } = upload(&phone, &names.map(|it| (it, &b"x"[..])), None);
    assert_eq!(failure.unwrap().message, "5 files could not be saved", "{replies:?}");
    desk.fetches("news/good", "x");
    assert_eq!(listed(&desk), ["draft.txt", "good"]);
    assert!(desk.dir.join("news/box").is_dir());
}

#[test]
fn a_move_or_a_deletion_changes_nothing_that_its_user_has_not_seen() {
    let world = World::new();
    let (desk, phone, _running) = desk_and_phone(&world);
    let stale = seen(&phone, "draft.txt");
    overtake(&desk, &phone, "draft.txt", "second words");
    let as_folder = json!({"path": "news/draft.txt"});
    for old in [stale, as_folder] {
        let moving = json!({"Move": {"from": old, "to": "news/moved.txt"}});
        for request in [moving, json!({"Remove": {"paths": [old]}})] {
            assert_eq!(ask(&phone, request).failure.unwrap().cure, Some(Cure::LookAgain));
        }
    }
    overtake(&desk, &phone, "taken.txt", "taken");
    let moving =
        |from, to: &str| ask(&phone, json!({"Move": {"from": from, "to": format!("news/{to}")}}));
    assert!(moving(seen(&phone, "draft.txt"), "taken.txt").failure.is_some());

    moving(seen(&phone, "draft.txt"), "old/draft.txt").edits();
    assert!(moving(json!({"path": "news/old"}), "old/inner").failure.is_some());
    assert!(moving(json!({"path": "news/old"}), "archive").clashes().concat().is_empty());
    ask(&phone, json!({"Remove": {"paths": [seen(&phone, "taken.txt")]}})).edits();
    desk.fetches("news/archive/draft.txt", "second words");
    assert_eq!(listed(&desk), ["archive/draft.txt"]);
    assert_eq!(desk.json("history news/archive/draft.txt").len(), 4);
}

#[test]
fn a_mass_deletion_needs_a_yes_and_spares_what_came_after_the_question() {
    let world = World::new();
    let (desk, phone, _running) = desk_and_phone(&world);
    let names = Vec::from_iter((0..21).map(|number| format!("notes/{number}")));
    upload(&phone, &Vec::from_iter(names.iter().map(|it| (&**it, it.as_bytes()))), None).edits();
    let (each, folder) = (names.iter().map(|it| seen(&phone, it)), json!([{"path": "news/notes"}]));
    for paths in [each.collect(), folder.clone()] {
        let declined = converse(&phone, json!({"Remove": {"paths": paths}}), &[], |what| {
            assert!(matches!(what, Confirmation::Remove { files: 21, .. }), "{what:?}");
            false
        });
        assert_eq!(declined.failure.unwrap().cure, Some(Cure::Unneeded));
    }
    desk.fetches("news/notes/20", "notes/20");
    let removed = converse(&phone, json!({"Remove": {"paths": folder}}), &[], |_| {
        desk.write("news/notes/new", "new");
        overtake(&desk, &phone, "notes/3", "edited");
        true
    });
    assert_eq!(removed.clashes(), [vec![], vec!["notes/3", "notes/new"]]);
    desk.fetches("news/notes/3", "edited");
    assert_eq!(listed(&desk), ["draft.txt", "notes/3", "notes/new"]);
}

/// Has the desk save a change just before the phone's request, with no time for the phone to hear of it.
fn just_after(desk: &Device, phone: &Running, request: impl FnOnce() -> Outcome + Send) -> Outcome {
    phone.signal(Signal::STOP);
    desk.ok("sync");
    std::thread::scope(|scope| {
        let outcome = scope.spawn(request);
        phone.signal(Signal::CONT);
        outcome.join().unwrap()
    })
}

/// A phone that hears in time refuses instead, which is as true.
#[test]
fn a_change_that_meets_a_colleagues_of_the_last_moment_says_so() {
    let world = World::new();
    let (desk, phone, running) = desk_and_phone(&world);
    ["a", "b", "c", "d"].iter().for_each(|name| desk.write(&format!("news/{name}"), name));
    overtake(&desk, &phone, "e", "e");
    let [a, b, c, d, e] = ["a", "b", "c", "d", "e"].map(|name| seen(&phone, name));
    let says = |request: Value, clashes: [&[&str]; 2]| {
        let outcome = just_after(&desk, &running, || converse(&phone, request, &[b"x"], |_| true));
        match &outcome.failure {
            Some(it) => assert!(
                it.cure == Some(Cure::LookAgain) || it.message.contains("is taken"),
                "{it:?}"
            ),
            None => assert_eq!(outcome.clashes(), clashes),
        }
    };
    desk.write("news/a", "edited");
    says(uploading(&[("a", b"x")], a["version"].as_str()), [&["a"], &[]]);
    desk.write("news/b", "edited");
    says(json!({"Remove": {"paths": [b]}}), [&[], &["b"]]);
    desk.write("news/taken", "new");
    says(json!({"Move": {"from": c, "to": "news/taken"}}), [&["taken"], &[]]);
    desk.write("news/d", "edited");
    says(json!({"Move": {"from": d, "to": "news/moved"}}), [&[], &["d"]]);
    std::fs::rename(desk.dir.join("news/e"), desk.dir.join("news/renamed")).unwrap();
    says(json!({"Remove": {"paths": [e]}}), [&[], &["renamed"]]);
}

#[test]
fn a_device_with_no_directory_adds_no_name_that_folders_ignore() {
    let world = World::new();
    let (desk, phone, _running) = desk_and_phone(&world);
    let names = ["box/.DS_Store", "box/~$tip.docx", "box/.Trashes/old", "box/tip"];
    let replies = upload(&phone, &names.map(|it| (it, &b"x"[..])), None).edits();
    assert_eq!(replies.iter().filter(|it| matches!(it, Edited::NotSaved { .. })).count(), 3);
    assert!(upload(&phone, &[("notes.txt~", b"x")], None).failure.is_some());
    let renaming = json!({"Move": {"from": seen(&phone, "draft.txt"), "to": "news/draft.txt~"}});
    for request in [renaming, json!({"MakeFolder": {"path": "news/.Trashes"}})] {
        assert!(ask(&phone, request).failure.unwrap().message.contains("ignored"));
    }
    desk.ok("sync");
    assert_eq!([listed(&phone), listed(&desk)], [["box/tip", "draft.txt"]; 2]);
}

#[test]
fn an_upload_is_unsaved_until_the_stores_have_it_and_a_hang_up_ends_it() {
    let world = World::new();
    let (desk, phone, _running) = desk_and_phone(&world);
    let tip: [(&str, &[u8]); 1] = [("tip", b"At noon.")];
    until("all is saved", || details(&phone)["state"] == "in-sync");
    let mut client = Client::call(&phone, serde_json::from_value(uploading(&tip, None)).unwrap());
    assert!(matches!(client.next(), Message::Ask(Question::Bytes { .. })));
    let during = details(&phone);
    assert_eq!(
        (&during["state"], &during["open"]["queued_paths"]),
        (&json!("queued"), &json!(["tip"]))
    );
    drop(client);
    until("the upload has ended", || details(&phone)["state"] == "in-sync");

    world.set_outage(true);
    let refused = upload(&phone, &tip, None);
    assert_eq!((refused.failure.unwrap().kind, refused.replies), (Kind::Unfinished, Vec::new()));
    world.set_outage(false);
    assert!(!holds_text(&phone.dir, "At noon."));
    until("the stores are back", || phone.run("sync").status == Some(0));
    desk.ok("sync");
    assert_eq!(listed(&desk), ["draft.txt"]);
}

#[test]
fn a_device_with_a_directory_serves_the_same_requests_and_keeps_its_rules() {
    let world = World::new();
    let desk = world.founder();
    desk.write("news/.crannyignore", "*.key");
    let _running = desk.daemon();
    let first = version(&desk, "draft.txt");
    upload(&desk, &[("draft.txt", b"from the page")], Some(&first)).edits();
    until("the folder has it", || desk.read("news/draft.txt").unwrap() == "from the page");
    ask(&desk, json!({"Move": {"from": seen(&desk, "draft.txt"), "to": "news/final.txt"}})).edits();
    until("it has moved", || {
        desk.read("news/final.txt").is_some() && desk.read("news/draft.txt").is_none()
    });
    assert!(upload(&desk, &[("id.key", b"secret")], None).failure.is_some());
    assert_eq!(listed(&desk), ["final.txt"]);
}
