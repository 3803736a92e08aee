//! Links to one document.

use crate::harness::{Device, World, field, files, lines};

fn share(device: &Device, file: &str) -> String {
    field(&device.json(&format!("share {file}")), "link")[0].as_str().unwrap().to_owned()
}

#[test]
fn a_link_opens_with_no_account_shows_what_was_last_shared_and_ends() {
    let world = World::new();
    let (desk, lawyer) = (world.founder(), world.unnamed("lawyer"));
    desk.write("news/draft.txt", "an edit that is not saved yet");
    let link = share(&desk, "news/draft.txt");
    assert_eq!(share(&desk, "news/draft.txt"), link);
    let open = format!("open {link} copy.txt");
    lawyer.ok(&open);
    assert_eq!(lawyer.read("copy.txt").unwrap(), "an edit that is not saved yet");

    desk.write("news/draft.txt", "shorter");
    assert!(desk.exits(0, "sync").err.contains("keeps its last version"));
    assert!(!desk.exits(0, "sync").err.contains("link"));
    assert!(desk.ok("status").contains("changed since it was shared"));
    lawyer.ok(&open);
    assert_eq!(lawyer.read("copy.txt").unwrap(), "an edit that is not saved yet");
    assert_eq!(share(&desk, "news/draft.txt"), link);
    assert_eq!(desk.json("status")[0]["links"][0]["changed"], false);
    lawyer.ok(&open);
    assert_eq!(lawyer.read("copy.txt").unwrap(), "shorter");

    world.set_outage(true);
    lawyer.exits(75, &open);
    let ended = desk.exits(75, "--json unshare news/draft.txt --timeout 1s");
    assert_eq!(field(&lines(&ended.out), "state"), ["pending"]);
    world.set_outage(false);
    assert_eq!(field(&desk.json("unshare news/draft.txt"), "state"), ["pending", "done"]);
    assert!(lawyer.exits(1, &open).err.contains("has ended"));
    assert_eq!(files(&lawyer.dir), [lawyer.dir.join("copy.txt")]);
    assert_eq!(field(&desk.json("unshare news/draft.txt"), "state"), ["done"]);
}

#[test]
fn revoking_the_sharer_ends_its_link() {
    let world = World::new();
    let (desk, laptop) = (world.founder(), world.device("ben/laptop"));
    desk.admit(&laptop, "news", "", "");
    let link = share(&laptop, "news/draft.txt");
    desk.ok("revoke laptop --since now");
    world.unnamed("thief").exits(1, &format!("open {link} copy.txt"));
}

#[test]
fn what_cannot_be_shared_or_opened_is_refused() {
    let world = World::new();
    let (desk, reader) = (world.founder(), world.device("ben/phone"));
    desk.admit(&reader, "news", "--read-only", "");
    assert!(reader.exits(1, "share news/draft.txt").err.contains("read-only"));
    desk.exits(2, "share news");
    assert!(desk.exits(2, "share news/draft.txt --follow-moves").err.contains("With --follow"));
    desk.exits(1, "share news/absent.txt");
    desk.exits(1, "unshare news/absent.txt");
    let link = share(&desk, "news/draft.txt");
    assert!(desk.exits(1, &format!("open {} copy", &link[..60])).err.contains("whole link"));
    assert!(desk.exits(1, &format!("open {link} absent/copy")).err.contains("Cannot write"));
}

#[test]
fn unshare_says_whether_it_will_finish_by_itself() {
    let world = World::new();
    let desk = world.founder();
    desk.ok("share news/draft.txt");
    world.set_outage(true);
    assert!(desk.exits(75, "unshare news/draft.txt --timeout 2s").err.contains("NOT kept"));
    world.set_outage(false);
    let daemon = desk.daemon();
    daemon.wait_for("space");
    world.set_outage(true);
    assert!(desk.exits(75, "unshare news/draft.txt --timeout 2s").err.contains("is kept"));
    world.set_outage(false);
    crate::harness::until("the link to end", || desk.json("status")[0]["links"][0].is_null());
}

#[test]
fn a_link_never_starts_from_an_older_version_than_the_users() {
    let world = World::new();
    let (desk, outsider) = (world.founder(), world.unnamed("outsider"));
    desk.write("news/.crannyignore", "draft.txt");
    desk.write("news/draft.txt", "[redacted]");
    assert!(desk.exits(1, "share news/draft.txt").err.contains("older"));
    desk.write("news/.crannyignore", "");
    for (path, text) in [("news/city/new.txt", "brand new"), ("news/city/new.txt", "edited")] {
        desk.write(path, text);
        let link = &desk.json(&format!("share {path}"))[0]["link"];
        outsider.ok(&format!("open {} copy", link.as_str().unwrap()));
        assert_eq!(outsider.read("copy").unwrap(), text);
    }
}

#[test]
fn a_link_ends_by_a_name_that_is_not_saved_yet() {
    let world = World::new();
    let desk = world.founder();
    let link = &desk.json("share news/draft.txt")[0]["link"];
    std::fs::rename(desk.dir.join("news/draft.txt"), desk.dir.join("news/final.txt")).unwrap();
    desk.ok("unshare news/final.txt");
    desk.exits(1, &format!("open {} copy", link.as_str().unwrap()));
}

#[test]
fn a_link_holds_one_stores_credential_and_shows_no_later_save_unless_asked() {
    let world = World::new();
    let (desk, laptop, outsider) =
        (world.founder(), world.device("ben/laptop"), world.unnamed("outsider"));
    desk.admit(&laptop, "news", "", "");
    laptop.ok("sync");
    let narrow = share(&laptop, "news/draft.txt");
    let wide = share(&laptop, "news/draft.txt --follow --redundant");
    let stores = |link: &str| link.parse::<cranny_format::link::Link>().unwrap().stores.len();
    assert_eq!((stores(&narrow), stores(&wide)), (1, 3));
    assert!(laptop.ok("share news/draft.txt").contains("as it is now"));

    // The admin keeps the links, and has only their records to go by.
    desk.ok("sync");
    let mut path = "news/draft.txt";
    let first = laptop.read(path).unwrap();
    for (next, text) in [
        ("news/renamed.txt", "second words"),
        ("news/private/renamed.txt", "names of sources"),
        ("news/draft.txt", "third words"),
    ] {
        std::fs::create_dir_all(desk.dir.join(next).parent().unwrap()).unwrap();
        std::fs::rename(desk.dir.join(path), desk.dir.join(next)).unwrap();
        desk.ok("sync");
        desk.write(next, text);
        desk.ok("sync");
        laptop.ok("sync");
        outsider.ok(&format!("open {narrow} copy"));
        assert_eq!(outsider.read("copy").unwrap(), first);
        let is_back = next == "news/draft.txt";
        outsider.exits((!is_back).into(), &format!("open {wide} followed"));
        assert_eq!(outsider.read("followed").as_deref(), is_back.then_some(text));
        assert_eq!(desk.ok("status").contains("no file now"), !is_back);
        path = next;
    }
}
