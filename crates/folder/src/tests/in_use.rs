//! Files that a program has open, and databases that are more than one file.

use std::io::Write;

use cranny_platform::quirks::SERVED;
use rusqlite::Connection;

use super::{races::sync_while, *};

fn open_to_append(desk: &Desk, name: &str) -> fs::File {
    fs::File::options().append(true).open(desk.at(name)).unwrap()
}

/// Opens a database that keeps a log, and adds a row.
fn add_row(desk: &Desk, word: &str) -> Connection {
    let database = Connection::open(desk.at("notes.db")).unwrap();
    database
        .execute_batch("pragma journal_mode=wal; create table if not exists notes(word)")
        .unwrap();
    database.execute("insert into notes values(?)", [word]).unwrap();
    database
}

/// Adds a row as a program does that then crashes, which leaves the row in the log alone.
fn add_row_and_crash(desk: &Desk, word: &str) {
    let no_tidying = rusqlite::config::DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE;
    add_row(desk, word).set_db_config(no_tidying, true).unwrap();
}

/// The rows of every database in the folder.
fn rows(desk: &Desk) -> Vec<String> {
    let read = |name: &String| {
        let database = Connection::open(desk.at(name)).unwrap();
        let check: String = database.query_one("pragma integrity_check", [], |r| r.get(0)).unwrap();
        assert_eq!(check, "ok");
        database.query_one("select group_concat(word) from notes", [], |row| row.get(0)).unwrap()
    };
    let mut all: Vec<_> = desk.names().iter().filter(|n| n.ends_with(".db")).map(read).collect();
    all.sort();
    all
}

#[test]
fn a_file_that_is_open_for_writing_is_not_replaced_moved_or_removed() {
    let changes: [fn(&Desk); 3] =
        [|a| a.write("log", "a's"), |a| a.rename("log", "moved"), |a| a.remove("log")];
    for (change, has_leases) in changes.into_iter().flat_map(|one| [(one, true), (one, false)]) {
        SERVED.set(!has_leases);
        with_two(async |a, b| {
            a.write("log", "base");
            sync_all(&[a, b]).await;
            let mut open = open_to_append(b, "log");
            change(a);
            b.start(Watch::Nudges);
            a.sync().await;
            b.world.sleep(Duration::from_secs(20)).await;
            assert_eq!(b.waiting(), [("log".into(), WaitReason::Open)]);

            open.write_all(b" and b's").unwrap();
            drop(open);
            sync_all(&[b, a]).await;
            assert!(a.contents().contains(&"base and b's".into()), "{:?}", a.tree());
            assert!(b.status().is_in_sync() && a.tree() == b.tree());
        });
    }
}

#[test]
fn a_newer_version_arrives_once_the_file_is_closed_and_a_reader_delays_nothing() {
    with_two(async |a, b| {
        a.write("log", "base");
        sync_all(&[a, b]).await;
        let (open, _reader) = (open_to_append(b, "log"), fs::File::open(b.at("log")).unwrap());
        a.write("log", "a's");
        b.start(Watch::Nudges);
        a.sync().await;
        b.until("it waits", || !b.waiting().is_empty()).await;
        assert!(matches!(b.get(&path("log")).await, Err(crate::Error::Waiting(_))));
        drop(open);
        b.until("it arrives", || b.status().is_in_sync() && b.contents() == ["a's"]).await;
    });
}

#[test]
fn a_file_that_is_opened_during_the_download_stays() {
    with_two(async |a, b| {
        a.write("log", "base");
        sync_all(&[a, b]).await;
        a.write("log", "a's");
        a.sync().await;
        let mut open = None;
        sync_while(b, || open = Some(open_to_append(b, "log"))).await;
        open.unwrap().write_all(b" and b's").unwrap();
        assert_eq!(b.contents(), ["base and b's"]);
    });
}

#[test]
fn a_kill_on_a_disk_that_cannot_swap_files_publishes_no_deletion() {
    for acts in 0..30 {
        with_two(async |a, b| {
            a.write("story", "1");
            sync_all(&[a, b]).await;
            a.write("story", "2");
            a.sync().await;
            SERVED.set(true);
            b.sync_until_killed(acts).await;
            b.restart().await;
            sync_all(&[b, a]).await;
            SERVED.set(false);
            assert_eq!((b.contents(), a.versions()), (vec!["2".into()], 2), "after {acts} acts");
        });
    }
}

#[test]
fn a_database_in_use_is_named_and_is_saved_whole_once_closed() {
    with_two(async |a, b| {
        drop(add_row(a, "1"));
        sync_all(&[a, b]).await;
        let open = add_row(a, "2");
        sync_all(&[a, b]).await;
        assert_eq!((b.names(), rows(b)), (vec!["notes.db".into()], vec!["1".into()]));
        assert!(a.waiting().contains(&("notes.db".into(), WaitReason::DatabaseOpen)));
        assert!(a.status().queued > 0);

        drop(add_row(b, "b"));
        sync_all(&[b, a]).await;
        open.execute("insert into notes values('3')", []).unwrap();
        drop(open);
        sync_all(&[a, b]).await;
        assert_eq!([rows(a), rows(b)], [["1,2,3", "1,b"]; 2]);
        assert!(a.sync().await.is_in_sync());
    });
}

#[test]
fn a_database_that_is_only_being_read_holds_no_unsaved_work() {
    with_two(async |a, _| {
        drop(add_row(a, "1"));
        a.sync().await;
        let open = Connection::open(a.at("notes.db")).unwrap();
        open.query_one("select count(*) from notes", [], |_| Ok(())).unwrap();
        assert!(a.sync().await.is_in_sync());
        assert_eq!(a.versions(), 1);
    });
}

#[test]
fn a_log_that_was_left_behind_travels_with_its_database() {
    with_two(async |a, b| {
        for (word, expected) in [("1", "1"), ("2", "1,2")] {
            add_row_and_crash(a, word);
            sync_all(&[a, b]).await;
            assert_eq!(b.names(), ["notes.db", "notes.db-wal"]);
            assert_eq!(rows(b), [expected]);
            sync_all(&[b, a]).await;
            assert_eq!(rows(a), [expected]);
        }
    });
}

#[test]
fn a_log_is_never_put_beside_another_version_of_its_database() {
    for edits in [1, 3] {
        with_two(async |a, b| {
            drop(add_row(a, "1"));
            sync_all(&[a, b]).await;
            add_row_and_crash(a, "a");
            for _ in 0..edits {
                drop(add_row(b, "b"));
                b.sync().await;
            }
            sync_all(&[a, b]).await;
            let (ours, theirs) = ("1,a".to_owned(), format!("1{}", ",b".repeat(edits)));
            assert!(rows(b).contains(&theirs) && rows(a).contains(&ours));
            sync_all(&[a, b]).await;
            assert!(rows(b).contains(&ours) && rows(a).contains(&theirs));
        });
    }
}

#[test]
fn documents_that_are_only_named_like_logs_sync_by_themselves() {
    with_two(async |a, b| {
        ["trip", "trip-journal", "trip-shm"].iter().for_each(|name| a.write(name, [b'x'; 512]));
        sync_all(&[a, b]).await;
        a.write("trip", [b'a'; 512]);
        b.write("trip-journal", "b's");
        sync_all(&[a, b]).await;
        assert_eq!((a.tree(), a.names().len(), a.versions()), (b.tree(), 3, 5));
    });
}
