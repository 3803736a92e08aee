//! The main job, through the command line: syncing a folder, and revoking a stolen device.

use std::{
    collections::BTreeSet,
    fs,
    process::Command,
    sync::atomic::{AtomicBool, Ordering},
    thread,
    time::Duration,
};

use cranny_crack::{Loot, Needles};
use cranny_device::DeviceFile;
use cranny_lab::{record, replay::bytes};
use cranny_store::server::{LogLine, Op};
use serde_json::Value;

use crate::newsroom::{Device, Files, Newsroom, at_once, wait_out};

#[test]
fn twenty_devices_edit_rename_and_delete_at_once_and_converge() {
    let newsroom = Newsroom::new(5);
    let admin = newsroom.create("d0");
    let content = |round: u64, index: usize| bytes(3000, round * 100 + index as u64);
    for index in 0..20 {
        admin.write(&format!("shared/{index}.doc"), &content(0, index));
    }
    admin.sync();
    let running = admin.run();
    let mut devices = at_once(1..20, |index| newsroom.join(&admin, &format!("d{index}"), &[]));
    drop(running);
    devices.insert(0, admin);
    at_once(&devices, Device::sync);

    // Every device changes the same starting state. Documents 0 to 3 get five edits each, 0 and 4
    // are also deleted, and 5 to 9 are each renamed four ways.
    for (index, device) in devices.iter().enumerate() {
        let place = |number: usize| device.folder.join(format!("shared/{number}.doc"));
        device.write(&format!("shared/{}.doc", index % 4), &content(1, index));
        fs::rename(place(5 + index % 5), device.folder.join(format!("by-{index}.doc"))).unwrap();
        if index % 4 == 1 {
            fs::remove_file(place(0)).unwrap();
            fs::remove_file(place(4)).unwrap();
        }
    }
    at_once(&devices, Device::sync);

    // Then they all run, and keep working while that news arrives.
    let _running: Vec<_> = devices.iter().map(Device::run).collect();
    at_once(devices.iter().enumerate(), |(index, device)| {
        let place = |name: &str| device.folder.join(format!("desk-{index}/{name}"));
        for (round, name) in (2..).zip(["moved", "deleted", "edited", "edited"]) {
            device.write(&format!("desk-{index}/{name}"), &content(round, index));
            thread::sleep(Duration::from_millis(100 * index as u64 % 700));
        }
        fs::rename(place("moved"), place("renamed")).unwrap();
        fs::remove_file(place("deleted")).unwrap();
        device.sync();
    });

    let kept = (5..20).map(|index| content(0, index));
    let written = (0..20).flat_map(|index| [1, 2, 5].map(|round| content(round, index)));
    let expected: BTreeSet<_> = kept.chain(written).collect();
    wait_out(|| {
        let files = devices[0].files();
        let extra = files.iter().find(|(_, bytes)| !expected.contains(*bytes));
        let lost = expected.difference(&files.values().cloned().collect()).count();
        let unlike = devices.iter().find(|device| device.files() != files);
        let (extra, unlike) = (extra.map(|(path, _)| path), unlike.map(|device| &device.name));
        (lost > 0 || extra.is_some() || unlike.is_some()).then(|| {
            format!("{lost} writes are missing, {extra:?} is left over, {unlike:?} differs")
        })
    });
    let files = devices[0].files();
    for index in 0..20 {
        assert!(files[&format!("desk-{index}/renamed")] == content(2, index));
        assert!(!files.contains_key(&format!("desk-{index}/moved")));
    }
}

#[test]
fn stolen_laptop_gets_nothing_after_cut_off_nor_its_keys_after_done() {
    let newsroom = Newsroom::new(6);
    let admin = newsroom.create("admin");
    let mut expected: Files =
        (0..12).map(|index| (format!("vault/{index}.doc"), bytes(1000 << index, index))).collect();
    expected.iter().for_each(|(path, bytes)| admin.write(path, bytes));
    let _admin = admin.run();
    admin.sync();
    let joining =
        [("writer", &[][..]), ("reader", &["--names-only"]), ("laptop", &["--only", "desk"])];
    let devices = at_once(joining, |(name, options)| newsroom.join(&admin, name, options));
    let [writer, reader, laptop] = &devices[..] else { unreachable!() };
    let (_writer, mut running_laptop) = (writer.run(), laptop.run());
    laptop.sync();
    assert!(laptop.files().is_empty());

    let (disk, keys) = (newsroom.scratch("stolen-disk"), newsroom.scratch("stolen-keys"));
    assert!(Command::new("cp").arg("-a").arg(&laptop.home).arg(&disk).status().unwrap().success());
    let keys = keys.to_str().unwrap();
    let early = newsroom.crack("thief-early", &disk, &["--save-keys", keys]);
    let hashes = expected.values().map(|bytes| blake3::hash(bytes).to_string());
    assert_eq!(documents(&early), hashes.collect(), "the cracker reads what was never fetched");

    let (mut states, mut cut_off_at, revoked) = (Vec::new(), 0, AtomicBool::new(false));
    let status = thread::scope(|scope| {
        scope.spawn(|| {
            for index in (100..).take_while(|_| !revoked.load(Ordering::Relaxed)).take(600) {
                let (path, bytes) = (format!("desk/{index}.doc"), bytes(2000, index));
                writer.write(&path, &bytes);
                expected.insert(path, bytes);
                thread::sleep(Duration::from_millis(300));
            }
        });
        let status =
            admin.watch(&["revoke", "laptop", "--since", "now", "--timeout", "180s"], |line| {
                states.extend(line["state"].as_str().map(str::to_owned));
                if line["state"] == "cut-off" {
                    cut_off_at = record::now() as u64;
                    assert!(documents(&newsroom.crack("thief-disk", &disk, &[])).is_empty());
                }
            });
        revoked.store(true, Ordering::Relaxed);
        status
    });
    states.dedup();
    assert_eq!(
        (status, states),
        (Some(0), ["pending", "cut-off", "done"].map(String::from).into())
    );
    assert!(documents(&newsroom.crack("thief-keys", &disk, &["--keys", keys])).is_empty());
    wait_out(|| running_laptop.0.try_wait().unwrap().is_none().then(|| "the laptop runs".into()));
    assert_eq!(running_laptop.0.wait().unwrap().code(), Some(77));
    assert_eq!(laptop.exit(&["sync"]).0, Some(77));

    // The stores' logs are the judge. The notice is the one object that any of them may be served.
    let file = DeviceFile::read(&disk, None).unwrap();
    let ticket = &file.slots.values().next().unwrap().anchor().unwrap().ticket;
    let notice = ticket.notice().name.to_string();
    let served = |who: &str, when: &dyn Fn(&LogLine) -> bool| -> BTreeSet<_> {
        let requests = newsroom.requests_by(who);
        assert!(!requests.is_empty(), "the logs must know {who}");
        let gets = requests.into_iter().filter(|line| line.op == Op::Get && line.status == 200);
        gets.filter(|line| when(line) && !line.name.ends_with(&notice))
            .map(|line| line.name)
            .collect()
    };
    let before = served("laptop", &|line| line.at_us < cut_off_at);
    let after = served("laptop", &|line| line.at_us >= cut_off_at);
    assert_eq!(after.difference(&before).count(), 0, "the client was served {after:?}");
    let had = served("thief-early", &|_| true);
    assert_eq!(served("thief-disk", &|_| true).difference(&before).count(), 0);
    assert_eq!(served("thief-keys", &|_| true).difference(&had).count(), 0);

    // Everybody else can open everything, even a device that slept through it all with no copy.
    writer.sync();
    reader.sync();
    for folder in ["vault", "desk"] {
        reader.ok(&["get", reader.folder.join(folder).to_str().unwrap()]);
    }
    admin.sync();
    assert!([&admin, writer, reader].iter().all(|device| device.files() == expected));
}

#[test]
fn disk_holds_no_key_or_chunk_name_and_stores_no_title_or_content() {
    const TITLE: &str = "minister-bribery-sources";
    const SENTENCE: &str = "The informant meets us on Tuesday at the harbour. ";
    let newsroom = Newsroom::new(4);
    let (admin, noise) = (newsroom.create("admin"), bytes(3_000_000, 1));
    admin.write(&format!("{TITLE}.txt"), SENTENCE.repeat(100).as_bytes());
    admin.write(&format!("{TITLE}/recording.bin"), &noise);
    let _admin = admin.run();
    admin.sync();
    let laptop = newsroom.join(&admin, "laptop", &["--names-only"]);
    let _laptop = laptop.run();
    laptop.sync();

    let mut plain = Needles::default();
    plain.add("title", TITLE.as_bytes()).add("text", SENTENCE.as_bytes());
    plain.add("noise", &noise[1_500_000..1_500_032]);
    assert!(plain.scan_dir(&admin.folder).unwrap().len() >= 3, "the scan finds what is there");
    for dir in
        [newsroom.stores_dir(), admin.home.clone(), laptop.home.clone(), laptop.folder.clone()]
    {
        assert_eq!(plain.scan_dir(&dir).unwrap(), []);
    }
    for device in [&admin, &laptop] {
        let keys = newsroom.scratch("keys");
        let report =
            newsroom.crack("thief", &device.home, &["--save-keys", keys.to_str().unwrap()]);
        assert_eq!(documents(&report).len(), 2, "these are the keys that open the space");
        let loot: Vec<Loot> = cranny_format::decode(&fs::read(&keys).unwrap()).unwrap();
        let (mut secrets, mut names) = (Needles::default(), Needles::default());
        secrets.keys(&loot[0]);
        names.names(&loot[0]);
        assert!(!secrets.scan(&fs::read(&keys).unwrap()).is_empty());
        assert!(!names.scan_dir(&newsroom.stores_dir()).unwrap().is_empty());
        assert_eq!(secrets.scan_dir(&newsroom.stores_dir()).unwrap(), []);
        for needles in [secrets, names] {
            assert_eq!(needles.scan_dir(&newsroom.scratch(&device.name)).unwrap(), []);
        }
    }
}

#[test]
fn revocation_stays_pending_while_most_home_stores_are_down() {
    let mut newsroom = Newsroom::new(3);
    let admin = newsroom.create("admin");
    let running = admin.run();
    let laptop = newsroom.join(&admin, "laptop", &[]);
    admin.sync();
    drop(running);

    (0..2).for_each(|store| newsroom.kill_store(store));
    let (status, lines) = admin.exit(&["revoke", "laptop", "--since", "now", "--timeout", "8s"]);
    let states: BTreeSet<_> = lines.iter().filter_map(|line| line["state"].as_str()).collect();
    assert_eq!((status, states), (Some(75), ["pending"].into()));
    admin.write("during-the-outage.txt", b"queued");
    assert_eq!(admin.exit(&["sync", "--timeout", "2s"]).0, Some(75));

    // The device remembers the request, so nobody has to repeat it.
    (0..2).for_each(|store| newsroom.start_store(store));
    let _running = admin.run();
    wait_out(|| {
        let (status, _) = laptop.exit(&["sync", "--timeout", "5s"]);
        (status != Some(77)).then(|| format!("the laptop's sync exits with {status:?}"))
    });
    let lines = admin.ok(&["revoke", "laptop", "--since", "now", "--timeout", "180s"]);
    assert_eq!(lines.last().unwrap()["state"], "done");
    let newcomer = newsroom.join(&admin, "newcomer", &[]);
    admin.sync();
    newcomer.sync();
    assert_eq!(newcomer.files()["during-the-outage.txt"], b"queued");
}

/// The hashes of the documents that the cracker read.
fn documents(report: &Value) -> BTreeSet<String> {
    let documents = report["documents"].as_array().unwrap().iter();
    documents.map(|document| document["blake3"].as_str().unwrap().to_owned()).collect()
}
