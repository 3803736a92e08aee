use std::collections::BTreeMap;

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
    Fold,
    Reopen,
}

/// Few, short keys, so that batches overwrite each other and one key is often another's prefix.
fn any_key() -> impl Strategy<Value = Vec<u8>> {
    collection::vec(0..3u8, 0..3)
}

fn any_step() -> impl Strategy<Value = Step> {
    let value = (any::<u8>(), prop_oneof![0..3usize, Just(5000)]).prop_map(|(b, n)| vec![b; n]);
    prop_oneof![
        4 => collection::btree_map(any_key(), proptest::option::of(value), 0..6).prop_map(Step::Write),
        2 => Just(Step::Fold),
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
                Step::Fold => database.lock().unwrap().fold_past(0).unwrap(),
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
            prop_assert_eq!(database.scan(Bound::Unbounded, &[9], usize::MAX).unwrap(), rows);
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
fn a_bulk_load_leaves_memory_even_while_small_writes_go_on() {
    let dir = tempfile::tempdir().unwrap();
    let database = Database::open(&dir.path().join("a.db"), &key(1)).unwrap();
    let in_memory = || database.lock().unwrap().overlay.bytes();
    database.write(batch(b"bulk", &vec![1; 2 * OVERLAY_BYTES_MIN]), false).unwrap();
    database.settle().unwrap();
    assert!(in_memory() > OVERLAY_BYTES_MIN);
    database.write(batch(b"small", b"news"), false).unwrap();
    database.settle().unwrap();
    assert_eq!(in_memory(), 0);
    assert_eq!(database.scan(Bound::Unbounded, b"z", 9).unwrap().len(), 2);
}

fn numbered(numbers: impl Iterator<Item = u32>, value: Option<&[u8]>) -> Batch {
    numbers.map(|number| (number.to_be_bytes().to_vec(), value.map(Vec::from))).collect()
}

#[test]
fn rows_that_lie_together_pass_the_journal_by_and_outlive_a_crash() {
    let (dir, copy) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let database = Database::open(&dir.path().join("a.db"), &key(1)).unwrap();
    let mut model = Batch::new();
    let mut write = |batch: Batch| {
        model.extend(batch.clone());
        database.write(batch, true).unwrap();
        database.lock().unwrap().overlay.len()
    };
    assert_eq!(write(numbered((0..9).step_by(3), Some(b"older"))), 3);
    assert_eq!(write(numbered((0..30_000).step_by(2), Some(b"together"))), 0);
    // The filter that is stored now must not be taken for that of the later keys.
    database.settle().unwrap();
    assert_eq!(write(numbered(30_000..32_000, Some(b"at the end"))), 0);
    assert_eq!(write(numbered(20_000..22_000, None)), 0);
    assert_eq!(write(numbered((1..30_000).step_by(10), Some(b"scattered"))), 3000);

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
fn a_tree_too_large_for_a_filter_finds_what_is_put_where_a_lookup_missed() {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("a.db");
    let mut database = Database::open(&path, &key(1)).unwrap();
    let end = 4 * (filter::KEYS_MAX as u32 + 1);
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
