//! Times the database in its hard regimes.
//!
//! `database_load DIR bulk ROWS` loads one database as a joiner does. `database_load DIR crowd
//! COUNT` has many databases each commit 300 random rows durably, as devices in a busy space do.
//! `database_load DIR follow SAVES` gives the bytes written for each save, if each poll brings so many.

use std::{env, error::Error, num::NonZero, path::Path, thread, time::Instant};

use cranny_device::Database;
use cranny_engine::{Batch, Db};
use cranny_format::keys::Secret;

fn main() -> Result<(), Box<dyn Error>> {
    let args: Vec<String> = env::args().skip(1).collect();
    match &args[..] {
        [dir, mode, rows] if mode == "bulk" => bulk(dir.as_ref(), rows.parse()?),
        [dir, mode, count] if mode == "crowd" => crowd(dir.as_ref(), count.parse()?),
        [dir, mode, saves] if mode == "follow" => follow(dir.as_ref(), saves.parse()?),
        _ => {
            return Err(
                "usage: database_load DIR bulk ROWS | DIR crowd COUNT | DIR follow SAVES".into()
            );
        }
    }
    if let Some(peak) = cranny_platform::usage::peak_bytes(std::process::id()) {
        println!("peak memory: {} MB", peak / 1_000_000);
    }
    Ok(())
}

fn open(dir: &Path, index: usize) -> Database {
    Database::open(&dir.join(format!("{index}.db")), &Secret::from_bytes([7; 32])).unwrap()
}

/// Looks up each key first, as the engine does, and finds none.
fn commit(database: &Database, rows: usize) {
    let row = |_| (rand::random::<[u8; 16]>().to_vec(), Some(vec![1; 110]));
    let batch: Batch = (0..rows).map(row).collect();
    assert!(batch.keys().all(|key| database.get(key).unwrap().is_none()));
    database.write(batch, true).unwrap();
}

fn bulk(dir: &Path, rows: usize) {
    const BATCH_ROWS: usize = 20_000;
    let start = Instant::now();
    let database = open(dir, 0);
    (0..rows / BATCH_ROWS).for_each(|_| commit(&database, BATCH_ROWS));
    database.close();
    println!("load {:.2?}", start.elapsed());
    let start = Instant::now();
    let _database = open(dir, 0);
    println!("reopen {:.2?}", start.elapsed());
}

fn crowd(dir: &Path, count: usize) {
    const THREADS: usize = 8;
    const ROUNDS: usize = 120;
    let databases: Vec<_> = (0..count).map(|index| open(dir, index)).collect();
    let start = Instant::now();
    thread::scope(|scope| {
        for share in databases.chunks(count.div_ceil(THREADS)) {
            scope.spawn(move || (0..ROUNDS).flat_map(|_| share).for_each(|db| commit(db, 300)));
        }
    });
    println!("{:.0} commits/s", (count * ROUNDS) as f64 / start.elapsed().as_secs_f64());
}

/// Writes rows like those of a device that follows 500 writers. Logs are archived every 8,000 saves.
fn follow(dir: &Path, saves_in_poll: NonZero<u32>) {
    const SAVES: u32 = 48_000;
    const DOCUMENTS: u32 = 2000;
    // Equal arguments give equal bytes, so only those compress.
    let id = |kind: u8, number: u32, bytes: usize| {
        let word = |at| xxhash_rust::xxh3::xxh3_64_with_seed(&[kind, at], number.into());
        Vec::from_iter((0..).flat_map(|at| word(at).to_le_bytes()).take(bytes))
    };
    let (author, doc) =
        (|save: u32| id(0, save % 499, 16), |save: u32| id(1, save % DOCUMENTS, 12));
    let of_version = |table: u8, save: u32| [vec![table], doc(save), id(2, save, 12)].concat();
    let of_manifest = |table: u8, save: u32| {
        [&[table], &author(save)[..], &u64::from(save).to_be_bytes()].concat()
    };
    let body = |save: u32| Some([id(3, save, 80), author(save), vec![1; 50]].concat());
    let (database, mut batch) = (open(dir, 0), Batch::new());
    for save in DOCUMENTS..DOCUMENTS + SAVES {
        let parent = save - DOCUMENTS;
        batch.extend([
            ([vec![1], author(save)].concat(), Some([author(save), id(4, save, 28)].concat())),
            ([vec![2; 13], author(save)].concat(), Some([vec![2; 14], author(save)].concat())),
            (of_manifest(3, save), Some([id(3, save, 80), id(4, save, 120), vec![1; 70]].concat())),
            (of_version(4, save), body(save)),
            (of_version(4, parent), body(parent)),
            (of_version(5, save), Some(id(3, save, 48))),
            (of_version(5, parent), None),
            ([vec![6], id(3, save, 12)].concat(), Some([id(3, save, 40), vec![1; 30]].concat())),
            (of_version(7, parent), Some([id(3, parent, 24), author(save)].concat())),
            (of_manifest(8, save), Some(vec![1; 10])),
        ]);
        if save % 8000 == 0 {
            batch.extend((save - 8000..save).map(|old| (of_manifest(3, old), None)));
        }
        if save % saves_in_poll == 0 {
            database.write(std::mem::take(&mut batch), true).unwrap();
        }
    }
    let io = std::fs::read_to_string("/proc/self/io").unwrap();
    let written = io.lines().find_map(|line| line.strip_prefix("wchar: ")?.parse::<u64>().ok());
    println!("{} bytes written for each save", written.unwrap() / u64::from(SAVES));
}
