use std::{collections::BTreeMap, fs};

use proptest::{collection, prelude::*};

use super::*;

fn key(byte: u8) -> Secret {
    Secret::from_bytes([byte; 32])
}

fn batch(key: &[u8], value: &[u8]) -> Batch {
    Batch::from([(key.to_vec(), Some(value.to_vec()))])
}

#[derive(Clone, Debug)]
enum Step {
    Write(Batch),
    Shed,
    Fold,
    /// A fold that leaves one table's rows in the overlay.
    FoldAround(u8),
    Reopen,
}

/// Few, short keys, so that batches overwrite each other and one key is often another's prefix.
fn any_key() -> impl Strategy<Value = Vec<u8>> {
    collection::vec(prop_oneof![0..2u8, Just(u8::MAX)], 0..4)
}

fn any_step() -> impl Strategy<Value = Step> {
    let value = (any::<u8>(), prop_oneof![0..3usize, Just(5000)]).prop_map(|(b, n)| vec![b; n]);
    prop_oneof![
        4 => collection::btree_map(any_key(), proptest::option::of(value), 0..16).prop_map(Step::Write),
        2 => Just(Step::Shed),
        2 => Just(Step::Fold),
        2 => (0..2u8).prop_map(Step::FoldAround),
        1 => Just(Step::Reopen),
    ]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    #[test]
    fn behaves_as_a_sorted_map(
        steps in collection::vec((any_step(), any_key(), any_key(), 0..8usize), 1..40),
    ) {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("a.db");
        let mut database = Database::open(&path, &key(1)).unwrap();
        let mut model = BTreeMap::new();
        for (step, start, end, limit) in steps {
            match step {
                Step::Write(batch) => {
                    database.write(batch.clone(), false).unwrap();
                    model.extend(batch);
                }
                Step::Shed => database.lock().unwrap().shed().unwrap(),
                Step::Fold => database.lock().unwrap().fold_past(0).unwrap(),
                Step::FoldAround(table) => {
                    let mut open = database.lock().unwrap();
                    let kept = open.overlay.rows_of(table, usize::MAX).unwrap();
                    open.fold_around(&kept).unwrap();
                }
                Step::Reopen => {
                    database.close();
                    database = Database::open(&path, &key(1)).unwrap();
                }
            }
            prop_assert_eq!(database.get(&start).unwrap(), model.get(&start).cloned().flatten());
            let rows = model.iter().filter_map(|(key, value)| Some((key.clone(), value.clone()?)));
            let rows: Vec<Row> = rows.collect();
            let after = rows.iter().filter(|(key, _)| *key > start && *key < end).take(limit);
            let scanned = database.scan(Bound::Excluded(&start), &end, limit).unwrap();
            prop_assert_eq!(scanned, after.cloned().collect::<Vec<_>>());
            prop_assert_eq!(database.scan(Bound::Unbounded, &[u8::MAX; 4], usize::MAX).unwrap(), rows);
        }
    }
}

#[test]
fn files_copied_while_open_hold_every_write_and_no_plaintext() {
    let (dir, copy) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let database = Database::open(&dir.path().join("a.db"), &key(1)).unwrap();
    database.write(batch(b"folded", b"a secret title"), false).unwrap();
    database.lock().unwrap().fold_past(0).unwrap();
    database.write(batch(b"journalled", b"a secret title"), true).unwrap();
    for file in fs::read_dir(dir.path()).unwrap().map(Result::unwrap) {
        let bytes = fs::read(file.path()).unwrap();
        assert!(!bytes.windows(6).any(|window| window == b"secret" || window == b"SQLite"));
        fs::write(copy.path().join(file.file_name()), bytes).unwrap();
    }
    let copied = Database::open(&copy.path().join("a.db"), &key(1)).unwrap();
    assert_eq!(copied.scan(Bound::Unbounded, b"z", 9).unwrap().len(), 2);
}

#[test]
fn another_key_opens_nothing_and_harms_nothing() {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("a.db");
    let database = Database::open(&path, &key(1)).unwrap();
    database.write(batch(b"a", b"b"), true).unwrap();
    database.close();
    assert!(database.get(b"a").is_err());
    assert!(Database::open(&path, &key(2)).is_err());
    assert_eq!(Database::open(&path, &key(1)).unwrap().get(b"a").unwrap().unwrap(), b"b");
}

#[test]
fn a_bulk_load_takes_no_lasting_memory() {
    let dir = tempfile::tempdir().unwrap();
    let database = Database::open(&dir.path().join("a.db"), &key(1)).unwrap();
    database.write(batch(b"bulk", &vec![1; 2 * OVERLAY_BYTES_MIN]), false).unwrap();
    database.write(batch(b"small", b"news"), false).unwrap();
    assert!(database.lock().unwrap().overlay.bytes() < 100);
    assert_eq!(database.scan(Bound::Unbounded, b"z", 9).unwrap().len(), 2);
}

fn numbered(numbers: impl Iterator<Item = u32>, value: Option<&[u8]>) -> Batch {
    numbers.map(|number| (number.to_be_bytes().to_vec(), value.map(Vec::from))).collect()
}

#[test]
fn large_batches_pass_the_journal_by_and_outlive_a_crash() {
    let (dir, copy) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let database = Database::open(&dir.path().join("a.db"), &key(1)).unwrap();
    let mut model = Batch::new();
    let mut is_journalled = |batch: Batch| {
        model.extend(batch.clone());
        database.write(batch, true).unwrap();
        database.lock().unwrap().overlay.bytes() > 0
    };
    assert!(is_journalled(numbered((0..9).step_by(3), Some(b"older"))));
    assert!(!is_journalled(numbered((0..30_000).step_by(2), Some(b"together"))));
    assert!(!is_journalled(numbered(30_000..45_000, Some(b"at the end"))));
    assert!(!is_journalled(numbered(20_000..40_000, None)));
    assert!(is_journalled(numbered((1..30_000).step_by(10), Some(b"scattered"))));

    for file in fs::read_dir(dir.path()).unwrap().map(Result::unwrap) {
        fs::copy(file.path(), copy.path().join(file.file_name())).unwrap();
    }
    let copied = Database::open(&copy.path().join("a.db"), &key(1)).unwrap();
    for (key, value) in model {
        assert_eq!(
            [database.get(&key).unwrap(), copied.get(&key).unwrap()],
            [value.clone(), value]
        );
    }
}

#[test]
fn a_large_database_finds_what_is_put_where_a_lookup_missed() {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("a.db");
    let mut database = Database::open(&path, &key(1)).unwrap();
    let end = 200_000;
    database.write(numbered((0..end).step_by(4), Some(b"first")), false).unwrap();
    let mut present = vec![0, 4, 8];
    for added in [2, end + 1, 1, 7] {
        for number in (0..12).chain(end..end + 3) {
            let found = database.get(&number.to_be_bytes()).unwrap();
            assert_eq!(found.is_some(), present.contains(&number), "{number}");
        }
        database.write(numbered([added].into_iter(), Some(b"later")), false).unwrap();
        database.lock().unwrap().fold_past(0).unwrap();
        present.push(added);
    }
    database.close();
    database = Database::open(&path, &key(1)).unwrap();
    assert_eq!(database.get(&7u32.to_be_bytes()).unwrap().unwrap(), b"later");
}

#[test]
fn removed_and_overwritten_rows_give_their_room_back() {
    let dir = tempfile::tempdir().unwrap();
    let database = Database::open(&dir.path().join("a.db"), &key(1)).unwrap();
    let stored_after = |value| {
        for part in 0..10 {
            database.write(numbered((part..1000).step_by(10), value), false).unwrap();
            database.lock().unwrap().fold_past(0).unwrap();
        }
        database.lock().unwrap().shards.bytes
    };
    let whole = stored_after(Some(&[1; 300]));
    assert!((0..5).all(|_| stored_after(Some(&[2; 300])) < whole * 3 / 2));
    assert_eq!(stored_after(None), 0);
}

#[test]
fn a_scan_reads_no_large_value_that_is_removed() {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("a.db");
    let database = Database::open(&path, &key(1)).unwrap();
    let mut rows = numbered([1, 4].into_iter(), Some(b"small"));
    rows.extend(numbered(2..4, Some(&[1; run::BLOCK_BYTES])));
    database.write(rows, false).unwrap();
    database.lock().unwrap().fold_past(0).unwrap();
    database.write(numbered(2..4, None), false).unwrap();
    database.close();

    let spoil = "UPDATE blocks SET packed = x'00' WHERE size > ?";
    let spoiled =
        tables::connect(&path, &key(1)).unwrap().execute(spoil, [run::BLOCK_BYTES as u32]);
    assert_eq!(spoiled, Ok(2));
    let database = Database::open(&path, &key(1)).unwrap();
    assert_eq!(database.scan(Bound::Unbounded, b"z", 9).unwrap().len(), 2);
}

#[test]
fn rows_that_are_soon_removed_cause_no_fold_until_the_journal_is_long() {
    let dir = tempfile::tempdir().unwrap();
    let database = Database::open(&dir.path().join("a.db"), &key(1)).unwrap();
    let (value, mut written) = (vec![1; 10_000], 0);
    for number in 1.. {
        let mut batch = numbered([number].into_iter(), Some(&value));
        batch.extend(numbered([number - 1].into_iter(), None));
        written += overlay::weight(&batch);
        database.write(batch, false).unwrap();
        assert!(written < 2 * JOURNAL_BYTES_MAX);
        if database.lock().unwrap().shards.bytes > 0 {
            break;
        }
    }
    assert!(written > JOURNAL_BYTES_MAX);
}

#[test]
fn manifests_that_a_closing_will_remove_reach_no_run_and_outlive_a_crash() {
    let (dir, copy) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let database = Database::open(&dir.path().join("a.db"), &key(1)).unwrap();
    let row = |table: Table, number: u64| (table.key(number).0, Some(vec![1; 1000]));
    let mut saves = 0;
    while database.lock().unwrap().shards.bytes == 0 {
        let versions = (0..9).map(|it| row(Table::Version, 9 * saves + it));
        database.write(versions.chain([row(Table::Manifest, saves)]).collect(), true).unwrap();
        saves += 1;
    }
    assert!(database.lock().unwrap().shards.around(&Table::Manifest.key(()).0).runs.is_empty());

    for file in fs::read_dir(dir.path()).unwrap().map(Result::unwrap) {
        fs::copy(file.path(), copy.path().join(file.file_name())).unwrap();
    }
    let copied = Database::open(&copy.path().join("a.db"), &key(1)).unwrap();
    assert_eq!(copied.scan(Bound::Unbounded, b"z", usize::MAX).unwrap().len() as u64, 10 * saves);
}

#[test]
fn an_earlier_releases_database_opens_whole_and_then_stops_that_release() {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("a.db");
    let open_as_before = || {
        let connection = tables::connect(&path, &key(1)).unwrap();
        let schema = "
            CREATE TABLE IF NOT EXISTS rows (key BLOB PRIMARY KEY, value BLOB) WITHOUT ROWID;
            CREATE TABLE IF NOT EXISTS large (key BLOB NOT NULL UNIQUE, value BLOB NOT NULL);
            CREATE TABLE IF NOT EXISTS journal (id INTEGER PRIMARY KEY, batch BLOB NOT NULL);
            CREATE TABLE IF NOT EXISTS filter (keys INTEGER NOT NULL, bits BLOB NOT NULL);
            SELECT keys, bits FROM filter;";
        connection.execute_batch(schema).map(|()| connection)
    };
    // The value of `b` makes it take two steps. The journal removes `c`, and sets `d`.
    let rows = format!(
        "INSERT INTO rows VALUES (x'61', x''), (x'62', NULL), (x'63', x'03'), (x'64', x'04'), (x'65', x'05');
        INSERT INTO large VALUES (x'62', zeroblob({OVERLAY_BYTES_MAX}));
        INSERT INTO journal (batch) VALUES (x'020163000164010109');"
    );
    open_as_before().unwrap().execute_batch(&rows).unwrap();
    let values = [vec![], vec![0; OVERLAY_BYTES_MAX], vec![9], vec![5]];
    let expected = Vec::from_iter([b"a", b"b", b"d", b"e"].map(Vec::from).into_iter().zip(values));
    for _ in 0..2 {
        let database = Database::open(&path, &key(1)).unwrap();
        assert!(database.scan(Bound::Unbounded, b"z", 9).unwrap() == expected);
        database.close();
        assert!(open_as_before().unwrap_err().to_string().contains("a newer Cranny"));
    }
}
