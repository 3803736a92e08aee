//! Times the database in its two hard regimes.
//!
//! `database_load DIR bulk ROWS` loads one database as a joiner does. `database_load DIR crowd
//! COUNT` has many databases each commit 300 random rows durably, as devices in a busy space do.

use std::{env, error::Error, path::Path, thread, time::Instant};

use cranny_device::Database;
use cranny_engine::{Batch, Db};
use cranny_format::keys::Secret;

fn main() -> Result<(), Box<dyn Error>> {
    let args: Vec<String> = env::args().skip(1).collect();
    match &args[..] {
        [dir, mode, rows] if mode == "bulk" => bulk(dir.as_ref(), rows.parse()?),
        [dir, mode, count] if mode == "crowd" => crowd(dir.as_ref(), count.parse()?),
        _ => return Err("usage: database_load DIR bulk ROWS | DIR crowd COUNT".into()),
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
