//! Real SQLite databases that programs change, close or leave with a log, on several devices.

use std::collections::BTreeSet;

use cranny_format::Format;
use rand::{RngExt, seq::IndexedRandom};
use rusqlite::{Connection, config::DbConfig};

use super::*;

const ENDINGS: [&str; 4] = ["", "-wal", "-journal", "-shm"];

/// The words in a database.
type Rows = BTreeSet<String>;

/// How a program ends that has committed a row.
#[derive(Clone, Copy, Debug)]
enum End {
    /// It closes the database, which it has used in this journal mode.
    Closes(&'static str),
    /// The row is only in the write-ahead log.
    LeavesLog,
    /// It has overwritten all rows in a transaction that only the journal can undo.
    LeavesJournal,
}

const CLOSES: End = End::Closes("wal");

fn commit(desk: &Desk, name: &str, word: &str, end: End) {
    fs::create_dir_all(desk.at(name).parent().unwrap()).unwrap();
    let mode = match end {
        End::Closes(mode) => mode,
        End::LeavesLog => "wal",
        End::LeavesJournal => "delete",
    };
    let database = Connection::open(desk.at(name)).unwrap();
    let run = |sql: &str| database.execute_batch(sql).unwrap();
    run(&format!("pragma journal_mode={mode}; create table if not exists notes(word, scan)"));
    run(&format!("insert into notes values('{word}', zeroblob(9000))"));
    match end {
        End::Closes(_) => {}
        End::LeavesLog => {
            database.set_db_config(DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, true).unwrap();
        }
        End::LeavesJournal => {
            run("begin; update notes set word = 'uncommitted'");
            database.cache_flush().unwrap();
            let files = [name.to_owned(), format!("{name}-journal")];
            let left = files.map(|name| (fs::read(desk.at(&name)).unwrap(), name));
            drop(database);
            left.iter().for_each(|(bytes, name)| desk.write(name, bytes));
        }
    }
}

/// What a program would read in each database. It opens copies, since opening changes them.
fn read_all(desk: &Desk) -> BTreeMap<String, Rows> {
    let read = |name: &String| {
        let place = scratch();
        for ending in &ENDINGS[..3] {
            _ = fs::copy(
                desk.at(&format!("{name}{ending}")),
                place.path().join(format!("x{ending}")),
            );
        }
        let database = Connection::open(place.path().join("x")).unwrap();
        let list = |sql: &str| -> rusqlite::Result<Rows> {
            database.prepare(sql)?.query_map([], |row| row.get(0))?.collect()
        };
        match (list("pragma integrity_check"), list("select word from notes")) {
            (Ok(check), Ok(rows)) if check.contains("ok") => rows,
            broken => [format!("{broken:?}")].into(),
        }
    };
    let names = desk.names().into_iter().filter(|name| name.ends_with(".db"));
    names.map(|name| (name.clone(), read(&name))).collect()
}

/// Each database's words, joined.
fn words(desk: &Desk) -> Vec<String> {
    let all = read_all(desk).into_values().map(|rows| Vec::from_iter(rows).join(" "));
    Vec::from_iter(BTreeSet::from_iter(all))
}

fn move_all(desk: &Desk, from: &str, to: Option<&str>) {
    for ending in ENDINGS {
        let file = format!("{from}{ending}");
        match to {
            _ if !desk.at(&file).exists() => {}
            Some(to) => desk.rename(&file, &format!("{to}{ending}")),
            None => desk.remove(&file),
        }
    }
}

#[test]
fn each_side_of_a_conflict_keeps_its_own_log() {
    let ends = [CLOSES, End::LeavesLog, End::LeavesJournal];
    for (ours, theirs) in ends.into_iter().flat_map(|one| ends.map(|other| (one, other))) {
        with_two(async |a, b| {
            commit(a, "notes.db", "1", CLOSES);
            sync_all(&[a, b]).await;
            commit(a, "notes.db", "a", ours);
            commit(b, "notes.db", "b", theirs);
            sync_all(&[a, b]).await;
            assert_eq!([words(a), words(b)], [["1 a", "1 b"]; 2], "{ours:?} and {theirs:?}");
            assert!(a.status().is_in_sync() && b.status().is_in_sync());
        });
    }
}

#[test]
fn a_bond_takes_the_place_of_the_files_times_only_until_the_upgrade() {
    simulate(1, async |world| {
        let a = &mut Desk::create_in(Format::Two, &world).await;
        let b = &a.invite(Role::Writer, Selection::all()).await;
        let times = |desk: &Desk, name: &str| {
            let time = |ending| fs::metadata(desk.at(&format!("{name}{ending}")))?.modified();
            ["", "-wal"].map(|ending| time(ending).unwrap())
        };
        commit(a, "old.db", "1", End::LeavesLog);
        sync_all(&[a, b]).await;
        assert_ne!(times(b, "old.db"), times(a, "old.db"));

        // The sides of this conflict are saved in different formats.
        commit(a, "old.db", "a", End::LeavesLog);
        commit(b, "old.db", "b", End::LeavesLog);
        a.sync().await;
        a.restart().await;
        a.space().tend().await.unwrap();
        commit(a, "new.db", "2", End::LeavesLog);
        sync_all(&[a, b]).await;
        assert_eq!([words(a), words(b)], [["1 a", "1 b", "2"]; 2]);
        assert_eq!(times(b, "new.db"), times(a, "new.db"));
    });
}

#[test]
fn a_kill_while_a_database_is_replaced_leaves_it_whole_or_absent() {
    let ends = [(End::LeavesLog, End::LeavesJournal), (End::LeavesJournal, CLOSES)];
    for (acts, (old, new)) in (0..60).flat_map(|acts| ends.map(|ends| (acts, ends))) {
        with_two(async |a, b| {
            commit(a, "desk/notes.db", "1", old);
            sync_all(&[a, b]).await;
            commit(a, "desk/notes.db", "2", new);
            a.sync().await;
            b.sync_until_killed(acts).await;
            let left = words(b).concat();
            assert!(["", "1", "1 2"].contains(&&*left), "{left} after {acts} acts");
            b.restart().await;
            sync_all(&[b, a]).await;
            assert_eq!([words(a), words(b)], [["1 2"]; 2], "after {acts} acts");
        });
    }
}

#[test]
fn a_log_that_is_left_during_a_download_keeps_its_database() {
    with_two(async |a, b| {
        commit(a, "notes.db", "1", CLOSES);
        sync_all(&[a, b]).await;
        commit(a, "notes.db", "a", CLOSES);
        a.sync().await;
        races::sync_while(b, || commit(b, "notes.db", "b", End::LeavesLog)).await;
        sync_all(&[b, a]).await;
        assert_eq!([words(a), words(b)], [["1 a", "1 b"]; 2]);
    });
}

#[test]
fn a_restored_database_has_the_log_that_it_had_then() {
    with_two(async |a, b| {
        let (name, mut versions) = (path("notes.db"), Vec::new());
        for (word, end) in [("1", CLOSES), ("2", End::LeavesLog), ("3", End::LeavesJournal)] {
            commit(a, "notes.db", word, end);
            sync_all(&[a, b]).await;
            versions.push(a.space().entry(&name).unwrap().unwrap().version.id.to_string());
        }
        for (at, expected) in [(1, "1 2"), (0, "1"), (2, "1 2 3")] {
            b.restore(&name, Some(&versions[at])).await.unwrap();
            sync_all(&[a, b]).await;
            assert_eq!([words(a), words(b)], [[expected]; 2]);
            assert!(b.names().len() <= 2 && b.status().is_in_sync(), "{:?}", b.names());
        }
    });
}

#[test]
fn a_database_is_evicted_and_got_with_its_log() {
    with_two(async |a, b| {
        commit(a, "notes.db", "1", End::LeavesLog);
        sync_all(&[a, b]).await;
        assert_eq!(b.evict(&path("notes.db-wal")).await.unwrap().removed, 0);
        b.evict(&path("notes.db")).await.unwrap();
        b.sync().await;
        assert_eq!(b.names(), [""; 0]);
        b.get(&path("notes.db")).await.unwrap();
        assert_eq!(words(b), ["1"]);
    });
}

#[test]
fn lost_logs_stay_held_through_a_restart_until_the_user_decides() {
    let harms: [fn(&Desk, &str); 3] = [
        Desk::remove,
        |desk, log| desk.write(log, ""),
        |desk, log| desk.write(log, noise(1, 9000)),
    ];
    for (harm, undoes) in harms.into_iter().flat_map(|harm| [(harm, true), (harm, false)]) {
        with_two(async |a, b| {
            (0..25).for_each(|at| commit(a, &format!("{at}.db"), "1", End::LeavesLog));
            sync_all(&[a, b]).await;
            let log = |at| format!("{at}.db-wal");
            (0..25).for_each(|at| harm(b, &log(at)));
            b.sync().await;
            (0..6).for_each(|at| b.write(&log(at), fs::read(a.at(&log(at))).unwrap()));
            b.restart().await;
            sync_all(&[b, a]).await;
            assert_eq!(words(a), ["1"]);
            let decided =
                if undoes { b.undo_overwrites().await } else { b.confirm_overwrites().await };
            assert_eq!(decided, Ok(19));
            sync_all(&[b, a]).await;
            assert_eq!((words(a) == ["1"], words(b) == ["1"]), (undoes, undoes));
            assert!(read_all(a).len() == 25 && b.status().is_in_sync(), "{:?}", b.status());
        });
    }
}

#[test]
fn logs_that_programs_spend_meet_no_brake() {
    with_two(async |a, b| {
        (0..25).for_each(|at| commit(a, &format!("{at}.db"), "1", End::LeavesLog));
        sync_all(&[a, b]).await;
        assert_eq!(b.names().len(), 50);
        for at in 0..25 {
            let database = Connection::open(b.at(&format!("{at}.db"))).unwrap();
            database.query_one("select count(*) from notes", [], |_| Ok(())).unwrap();
        }
        sync_all(&[b, a]).await;
        assert!(b.status().is_in_sync() && !a.at("0.db-wal").exists());
        assert_eq!(words(a), ["1"]);
    });
}

#[test]
fn an_ignored_log_that_is_deleted_or_emptied_comes_back() {
    let harms: [fn(&Desk, &str); 2] = [Desk::remove, |desk, log| desk.write(log, "")];
    for harm in harms {
        with_two(async |a, b| {
            b.write(".crannyignore", "*-wal");
            commit(a, "notes.db", "1", End::LeavesLog);
            sync_all(&[a, b]).await;
            harm(b, "notes.db-wal");
            sync_all(&[b, a]).await;
            assert_eq!([words(a), words(b)], [["1"]; 2]);
            assert!(b.status().is_in_sync() && a.versions() == 2);
        });
    }
}

#[test]
fn a_log_that_outlives_its_database_is_saved_in_the_same_pass() {
    with_two(async |a, b| {
        commit(a, "notes.db", "1", CLOSES);
        sync_all(&[a, b]).await;
        commit(b, "notes.db", "2", End::LeavesLog);
        b.remove("notes.db");
        assert!(b.sync().await.is_in_sync());
        a.sync().await;
        assert_eq!(a.names(), ["notes.db-wal"]);
    });
}

#[test]
fn random_work_on_databases_parts_none_from_its_log() {
    random::seeds().for_each(|seed| simulate(seed, async |world| work(&world, seed).await));
}

/// A database was parted from its document while a colleague's change took its log.
#[test]
fn work_on_databases_that_once_failed_parts_none() {
    simulate(730240, async |world| work(&world, 730240).await);
}

async fn work(world: &World, seed: u64) {
    const NAMES: [&str; 4] = ["a.db", "b.db", "d/a.db", "e/a.db"];
    const CLOSED: [End; 3] = [CLOSES, End::Closes("persist"), End::Closes("truncate")];
    let mut rng = world.fork_rng();
    let mut desks = vec![Desk::create(world).await];
    for role in [Role::Writer, Role::Writer, Role::ReadOnly] {
        desks.push(desks[0].invite(role, Selection::all()).await);
    }
    desks.iter().for_each(|desk| desk.start(Watch::Nudges));
    let (mut committed, mut precious) = (BTreeSet::new(), BTreeMap::new());
    for step in 0..50 {
        let at = rng.random_range(0..7) / 2;
        let (before, desk) = (read_all(&desks[at]), &mut desks[at]);
        let known = [NAMES.map(String::from).to_vec(), before.keys().cloned().collect()].concat();
        let [name, other] = [(); 2].map(|()| known.choose(&mut rng).unwrap());
        let (word, action) = (step.to_string(), rng.random_range(0..20));
        println!(
            "{step} at {:?}: {:.4} {action} {name} {other} {before:?}",
            world.now(),
            desk.space().device()
        );
        let end = match action {
            0..3 => Some(CLOSED[action]),
            3..8 => Some(End::LeavesLog),
            8..10 => Some(End::LeavesJournal),
            _ => None,
        };
        match (action, end) {
            (_, Some(end)) => {
                commit(desk, name, &word, end);
                let old = before.get(name).into_iter().flatten().cloned();
                committed.insert(Rows::from_iter(old.chain([word.clone()])));
                precious.insert(word, at);
            }
            (10..13, _) if !before.contains_key(other) && before.contains_key(name) => {
                move_all(desk, other, None);
                move_all(desk, name, Some(other));
            }
            (13, _) => _ = fs::rename(desk.at("d"), desk.at("e")),
            (14, _) => {
                precious.retain(|word, _| before.get(name).is_none_or(|it| !it.contains(word)));
                move_all(desk, name, None);
            }
            (15..19, _) => desk.machine.set_online(rng.random_bool(0.6)),
            (19, _) => {
                desk.machine.set_online(true);
                desk.restart().await;
                desk.start(Watch::Nudges);
            }
            _ => {}
        }
        desk.rescan();
        world.sleep(Duration::from_millis(rng.random_range(0..2000))).await;
        for (name, rows) in desks.iter().flat_map(read_all) {
            assert!(
                committed.contains(&rows),
                "seed {seed}: {name} has {rows:?}: {}",
                desks[0].chronicle()
            );
        }
    }
    desks.iter().for_each(|desk| desk.machine.set_online(true));
    world.sleep(PATIENCE).await;
    let all = Vec::from_iter(desks.iter().map(read_all));
    for (desk, own) in desks.iter().zip(&all).take(3) {
        assert!(desk.status().is_in_sync(), "seed {seed}: {:?}{}", desk.status(), desk.chronicle());
        assert_eq!(*own, all[0], "seed {seed}: {}", desk.chronicle());
    }
    assert!(all.iter().flat_map(BTreeMap::values).all(|it| committed.contains(it)), "seed {seed}");
    precious.retain(|word, at| !all[*at].values().any(|rows| rows.contains(word)));
    assert!(precious.is_empty(), "seed {seed} lost {precious:?}: {}", desks[0].chronicle());
}
