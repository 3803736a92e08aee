//! What was last synced at each path, kept in the space's encrypted database.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    ops::Bound,
    sync::Arc,
};

use cranny_engine::{Batch, Db, DiskError, Entry, FileInfo, Revision, Row, VersionRef};
use cranny_format::{DeviceId, DocPath, Hash, decode, encode};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{
    Item, Result, Selection, SkipReason,
    adoption::Grounds,
    backup::Sighted,
    cautions::Cautions,
    copied::Restore,
    disk::{Age, FileId, Stamp, Witness},
    hindsight::Deletions,
    ignores::FormerRules,
    policy::Brake,
    rereading::Cursor,
};

/// The first byte of each table's keys. This crate owns `0x80..0x90` and `0xa0..0xa8`.
const RECORDS: u8 = 0x80;
const SELECTION: u8 = 0x81;
const INTENTS: u8 = 0x82;
const REVIVED: u8 = 0x83;
// 0x84 is in `past/horizon.rs`.
const FAILURES: u8 = 0x85;
const ADOPTING: u8 = 0x86;
const FOLLOWED_AT: u8 = 0x87;
const SIGHTED: u8 = 0x88;
const AGES: u8 = 0x89;
const SHELVED: u8 = 0x8a;
const RULES: u8 = 0x8b;
const BRAKES: u8 = 0x8c;
const WITNESSES: u8 = 0x8d;
const RESTORE: u8 = 0x8e;
const STAGED: u8 = 0xa0;
const FORGOTTEN: [u8; 2] = [RESTORE, 5];
const OWED: [u8; 2] = [SELECTION, 3];

/// How many rows are read at a time.
const PAGE_ROWS: usize = 2048;

/// The version that a path held when the disk and the space last agreed on it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    pub version: VersionRef,
    pub twins: Vec<VersionRef>,
    pub conflict_of: Option<DocPath>,
    /// Whether this device may have written the version or one of its twins.
    pub mine: bool,
    /// The local file, or `None` for a folder.
    pub file: Option<LocalCopy>,
}

/// A local file that held a version's bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LocalCopy {
    pub info: FileInfo,
    pub stamp: Stamp,
    /// Whether an equal stamp proves equal bytes. If not, the next look reads the file.
    pub trusted: bool,
}

impl Record {
    /// Records that a path holds an entry. `stamp` and `trusted` matter only for a file.
    pub fn of(entry: &Entry, this_device: DeviceId, stamp: Stamp, trusted: bool) -> Self {
        Self {
            version: entry.version,
            twins: entry.twins.clone(),
            conflict_of: entry.conflict_of.clone(),
            mine: entry.author == this_device || !entry.twins.is_empty(),
            file: entry.file.map(|info| LocalCopy { info, stamp, trusted }),
        }
    }

    /// Whether the space still shows exactly this.
    pub fn matches(&self, entry: &Entry) -> bool {
        (self.version, &self.twins, &self.conflict_of)
            == (entry.version, &entry.twins, &entry.conflict_of)
    }

    /// Whether an entry stands for the recorded version, perhaps as a twin.
    pub fn is_shown_by(&self, entry: &Entry) -> bool {
        entry.version == self.version || entry.twins.contains(&self.version)
    }

    /// The versions that a change to this file supersedes, given what its path shows now.
    pub fn base(&self, entry: Option<&Entry>) -> Vec<VersionRef> {
        let shown = entry.filter(|entry| self.is_shown_by(entry));
        let (first, twins) = shown.map_or((self.version, &self.twins), |e| (e.version, &e.twins));
        [&[first], &twins[..]].concat()
    }

    /// The record as events show it.
    pub fn item(&self, path: &DocPath, renamed_from: Option<DocPath>) -> Item {
        let file = self.file.map(|copy| copy.info);
        Item { path: path.clone(), version: self.version, file, deleted: false, renamed_from }
    }
}

/// A change to one path's record.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Edit {
    pub path: DocPath,
    pub old: Option<Record>,
    pub new: Option<Record>,
}

impl Edit {
    /// Whether it says something new of what is on the disk, and not only of its version.
    pub fn is_news_of_disk(&self) -> bool {
        let seen = |it: &Option<Record>| it.as_ref().map(|it| it.file.map(|copy| copy.stamp));
        seen(&self.old) != seen(&self.new)
    }
}

/// A version that did not reach its path, and why.
pub type Failure = (VersionRef, SkipReason);

/// The folder's tables.
pub struct Index(pub Arc<dyn Db>);

impl Index {
    pub fn record(&self, path: &DocPath) -> Result<Option<Record>> {
        self.get(&key(RECORDS, path.as_str()))
    }

    /// Visits the records at and below `scope`.
    pub fn each(
        &self,
        scope: Option<&DocPath>,
        mut visit: impl FnMut(DocPath, Record),
    ) -> Result<()> {
        let mut prefix = vec![RECORDS];
        if let Some(path) = scope {
            self.record(path)?.into_iter().for_each(|record| visit(path.clone(), record));
            prefix = key(RECORDS, format!("{path}/"));
        }
        self.scan(&prefix, |(key, value)| {
            visit(path_of(&key)?, parse(&value)?);
            Ok(())
        })
    }

    /// The records below a folder (`None`: the top), unless there are more than `limit`.
    pub fn below(
        &self,
        folder: Option<&DocPath>,
        limit: usize,
    ) -> Result<Option<HashMap<DocPath, Record>>> {
        let prefix = key(RECORDS, folder.map(|folder| format!("{folder}/")).unwrap_or_default());
        let rows = self.0.scan(Bound::Included(&prefix), &end_of(&prefix), limit + 1)?;
        let record = |(key, value): &Row| Ok((path_of(key)?, parse(value)?));
        (rows.len() <= limit).then(|| rows.iter().map(record).collect()).transpose()
    }

    /// Whether a recorded path starts with this text.
    pub fn has_any_from(&self, start: &str) -> Result<bool> {
        let prefix = key(RECORDS, start);
        Ok(!self.0.scan(Bound::Included(&prefix), &end_of(&prefix), 1)?.is_empty())
    }

    /// Up to `limit` records in order, from the first or from the one after a path.
    pub fn page(&self, after: Option<&DocPath>, limit: usize) -> Result<Vec<(DocPath, Record)>> {
        let start = key(RECORDS, after.map_or("", DocPath::as_str));
        let rows = self.0.scan(Bound::Excluded(&start), &end_of(&[RECORDS]), limit)?;
        rows.iter().map(|(key, value)| Ok((path_of(key)?, parse(value)?))).collect()
    }

    /// The writes that make the edits of a save, and note which files it has let go.
    pub fn batch(edits: &[Edit]) -> Batch {
        let id = |record: &Option<Record>| Some(record.as_ref()?.file?.stamp.id());
        let departed = |Edit { path, old, new }: &Edit| {
            let old = id(old).filter(|old| Some(*old) != id(new))?;
            Some((departed_key(path), Some(encode(&old))))
        };
        edits.iter().filter_map(departed).chain(Self::writes(edits)).collect()
    }

    /// The file that the user last deleted, moved or replaced at a path.
    pub fn departed(&self, path: &DocPath) -> Result<Option<FileId>> {
        self.get(&departed_key(path))
    }

    fn writes(edits: &[Edit]) -> Batch {
        let write = |edit: &Edit| (key(RECORDS, edit.path.as_str()), edit.new.as_ref().map(encode));
        edits.iter().map(write).collect()
    }

    /// Makes edits, and ends the intent that announced them. What they say must be [durable on the
    /// disk](crate::age).
    pub fn commit(&self, edits: &[Edit], intent: Option<u64>) -> Result<()> {
        let mut batch = Self::writes(edits);
        if !edits.is_empty() {
            let has_come =
                |path: &DocPath| edits.iter().any(|it| it.path == *path && it.new.is_some());
            batch.extend(self.owed_rows(has_come)?);
        }
        for table in [INTENTS, WITNESSES, STAGED] {
            batch.extend(intent.map(|intent| (key(table, intent.to_be_bytes()), None)));
        }
        if batch.is_empty() { Ok(()) } else { Ok(self.0.write(batch, true)?) }
    }

    /// Notes edits before the files are touched, so that a crash between the two is not taken for
    /// the user's work. It becomes durable with the change of age that has to follow.
    pub fn intend(
        &self,
        intent: u64,
        edits: &[Edit],
        witness: Option<&Witness>,
        staged: &BTreeMap<DocPath, String>,
    ) -> Result<()> {
        let batch = [
            (key(INTENTS, intent.to_be_bytes()), Some(encode(edits))),
            (key(WITNESSES, intent.to_be_bytes()), witness.map(encode)),
            (key(STAGED, intent.to_be_bytes()), (!staged.is_empty()).then(|| encode(staged))),
        ];
        Ok(self.0.write(batch.into(), false)?)
    }

    /// The edits noted under an intent.
    pub fn intended(&self, intent: u64) -> Result<Vec<Edit>> {
        Ok(self.get(&key(INTENTS, intent.to_be_bytes()))?.unwrap_or_default())
    }

    pub fn witness(&self, intent: u64) -> Result<Option<Witness>> {
        self.get(&key(WITNESSES, intent.to_be_bytes()))
    }

    /// The names under which an intent's files were staged, on a disk that gives no witness.
    pub fn staged(&self, intent: u64) -> Result<BTreeMap<DocPath, String>> {
        Ok(self.get(&key(STAGED, intent.to_be_bytes()))?.unwrap_or_default())
    }

    /// The intents that were never ended.
    pub fn intents(&self) -> Result<Vec<u64>> {
        let mut intents = Vec::new();
        self.scan(&[INTENTS], |(key, _)| {
            intents.push(u64::from_be_bytes(key[1..].try_into().map_err(|_| damaged())?));
            Ok(())
        })?;
        Ok(intents)
    }

    /// The files that were edited here and deleted elsewhere, each with the version kept.
    pub fn revived(&self) -> Result<Vec<(DocPath, VersionRef)>> {
        let mut revived = Vec::new();
        self.scan(&[REVIVED], |(key, value)| {
            revived.push((path_of(&key)?, parse(&value)?));
            Ok(())
        })?;
        Ok(revived)
    }

    pub fn set_revived(&self, path: &DocPath, version: Option<VersionRef>) -> Result<()> {
        let batch = [(key(REVIVED, path.as_str()), version.as_ref().map(encode))];
        Ok(self.0.write(batch.into(), true)?)
    }

    /// The databases that are not followed, and have left the disk for a version that has yet to arrive.
    pub fn owed(&self) -> Result<Vec<DocPath>> {
        let mut owed = Vec::new();
        self.scan(&OWED, |(_, value)| parse(&value).map(|path| owed.push(path)))?;
        Ok(owed)
    }

    pub fn owe(&self, path: &DocPath) -> Result<()> {
        Ok(self.0.write([(owed_key(path), Some(encode(path)))].into(), true)?)
    }

    pub fn waive(&self, is_meant: impl Fn(&DocPath) -> bool) -> Result<()> {
        let batch = self.owed_rows(is_meant)?;
        if batch.is_empty() { Ok(()) } else { Ok(self.0.write(batch, true)?) }
    }

    /// Deletes the rows of these owed paths.
    fn owed_rows(&self, is_meant: impl Fn(&DocPath) -> bool) -> Result<Batch> {
        Ok(self.owed()?.into_iter().filter(is_meant).map(|path| (owed_key(&path), None)).collect())
    }

    /// The versions that could not be fetched or placed at the last try, and why.
    pub fn failures(&self) -> Result<HashMap<DocPath, Failure>> {
        let mut failures = HashMap::new();
        self.scan(&[FAILURES], |(key, value)| {
            failures.insert(path_of(&key)?, parse(&value)?);
            Ok(())
        })?;
        Ok(failures)
    }

    pub fn set_failures(&self, failures: &[(DocPath, Option<Failure>)]) -> Result<()> {
        let write = |(path, failure): &(DocPath, Option<Failure>)| {
            (key(FAILURES, path.as_str()), failure.as_ref().map(encode))
        };
        Ok(self.0.write(failures.iter().map(write).collect(), true)?)
    }

    /// Why unrecorded files are being judged, if some may still be unjudged.
    pub fn adopting(&self) -> Result<Option<Grounds>> {
        self.get(&[ADOPTING])
    }

    pub fn set_adopting(&self, grounds: Option<Grounds>) -> Result<()> {
        Ok(self.0.write([(vec![ADOPTING], grounds.as_ref().map(encode))].into(), true)?)
    }

    /// The restore from a backup that may still be writing files.
    pub fn restore(&self) -> Result<Option<Restore>> {
        // Earlier releases kept it in another row, with the files that had come.
        let earlier = self.get::<(_, _, Vec<(DocPath, i64)>, _)>(&[RESTORE])?;
        let convert = |(since, written, _, rules)| Restore::new(since, true, written, rules);
        Ok(self.get(&[RESTORE, 3])?.or(earlier.map(convert)))
    }

    pub fn set_restore(&self, restore: Option<&Restore>) -> Result<()> {
        let batch = [(vec![RESTORE], None), (vec![RESTORE, 3], restore.map(encode))];
        Ok(self.0.write(batch.into(), true)?)
    }

    /// Whether the folder is a copy that has yet to be checked for missing files.
    pub fn is_unchecked(&self) -> Result<bool> {
        Ok(self.0.get(&[RESTORE, 2])?.is_some())
    }

    pub fn set_unchecked(&self, is_unchecked: bool) -> Result<()> {
        Ok(self.0.write([(vec![RESTORE, 2], is_unchecked.then(|| encode(&true)))].into(), true)?)
    }

    /// Starts over with a folder of this age, in one write: drops these records, and all that was
    /// noted of unfinished work.
    pub fn adopt(&self, age: Age, grounds: Option<Grounds>, dropped: &[DocPath]) -> Result<()> {
        let mut batch =
            Batch::from_iter(dropped.iter().map(|it| (key(RECORDS, it.as_str()), None)));
        for table in [INTENTS, WITNESSES, STAGED, SIGHTED] {
            self.scan(&[table], |(key, _)| {
                batch.insert(key, None);
                Ok(())
            })?;
        }
        batch.insert(vec![AGES], Some(encode(&vec![age])));
        batch.insert(vec![ADOPTING], grounds.as_ref().map(encode));
        Ok(self.0.write(batch, true)?)
    }

    /// The ages that the folder may have.
    pub fn ages(&self) -> Result<Vec<Age>> {
        Ok(self.get(&[AGES])?.unwrap_or_else(|| vec![Age::default()]))
    }

    pub fn set_ages(&self, ages: &[Age], durable: bool) -> Result<()> {
        Ok(self.0.write([(vec![AGES], Some(encode(ages)))].into(), durable)?)
    }

    /// The record that a path had when an ignore rule last came to cover it.
    pub fn shelved(&self, path: &DocPath) -> Result<Option<Record>> {
        self.get(&key(SHELVED, path.as_str()))
    }

    /// The present and the shelved records of the paths that are wanted. It reads every row.
    pub fn ever_recorded(&self, is_wanted: impl Fn(&str) -> bool) -> Result<Vec<Record>> {
        let mut found = Vec::new();
        for table in [RECORDS, SHELVED] {
            self.scan(&[table], |(key, value)| {
                let is_wanted = str::from_utf8(&key[1..]).is_ok_and(&is_wanted);
                found.extend(is_wanted.then(|| parse::<Record>(&value)).transpose()?);
                Ok(())
            })?;
        }
        Ok(found)
    }

    /// It becomes durable with the edit that drops the record.
    pub fn shelve(&self, path: &DocPath, record: &Record) -> Result<()> {
        Ok(self.0.write([(key(SHELVED, path.as_str()), Some(encode(record)))].into(), false)?)
    }

    /// The brakes on deletion and on overwriting.
    pub fn brakes(&self) -> Result<[Brake; 2]> {
        let mut brakes: [Brake; 2] = self.get(&[BRAKES])?.unwrap_or_default();
        let doubts: [_; 2] = self.get(&[BRAKES, 1])?.unwrap_or_default();
        for (brake, doubts) in brakes.iter_mut().zip(doubts) {
            (brake.alone, brake.marks) = doubts;
        }
        brakes[1].copied = self.get(&[BRAKES, 2])?.unwrap_or_default();
        brakes[0].packed = self.get(&[BRAKES, 4])?.unwrap_or_default();
        brakes[1].origins = self.get(&[BRAKES, 5])?.unwrap_or_default();
        Ok(brakes)
    }

    pub fn set_brakes(&self, brakes: &[Brake; 2]) -> Result<()> {
        let doubts = brakes.each_ref().map(|brake| (&brake.alone, &brake.marks));
        let batch = [
            (vec![BRAKES], Some(encode(brakes))),
            (vec![BRAKES, 1], Some(encode(&doubts))),
            (vec![BRAKES, 2], Some(encode(&brakes[1].copied))),
            (vec![BRAKES, 4], Some(encode(&brakes[0].packed))),
            (vec![BRAKES, 5], Some(encode(&brakes[1].origins))),
        ];
        Ok(self.0.write(batch.into(), true)?)
    }

    /// The recent deletions, and which of them a command has saved.
    pub fn deletions(&self) -> Result<(Deletions, BTreeSet<DocPath>)> {
        let asked = self.get(&[BRAKES, 6])?.unwrap_or_default();
        Ok((self.get(&[BRAKES, 3])?.unwrap_or_default(), asked))
    }

    pub fn set_deletions(&self, deletions: &Deletions, asked: &BTreeSet<DocPath>) -> Result<()> {
        let rows = [(vec![BRAKES, 3], encode(deletions)), (vec![BRAKES, 6], encode(asked))];
        Ok(self.0.write(rows.map(|(key, value)| (key, Some(value))).into(), true)?)
    }

    pub fn cautions(&self) -> Result<Cautions> {
        Ok(self.get(&[RULES, 4])?.unwrap_or_default())
    }

    pub fn set_cautions(&self, cautions: &Cautions) -> Result<()> {
        Ok(self.0.write([(vec![RULES, 4], Some(encode(cautions)))].into(), true)?)
    }

    /// The ignore rules of the last survey, after those that an adoption has yet to make up for.
    pub fn rules(&self) -> Result<Vec<String>> {
        Ok(self.get(&[RULES, 1])?.unwrap_or_default())
    }

    pub fn set_rules(&self, rules: &[String]) -> Result<()> {
        Ok(self.0.write([(vec![RULES, 1], Some(encode(&rules)))].into(), false)?)
    }

    /// The rule files that were in force once, and are no longer.
    pub fn former_rules(&self) -> Result<FormerRules> {
        Ok(self.get(&[RULES, 2])?.unwrap_or_default())
    }

    pub fn set_former_rules(&self, rules: &FormerRules) -> Result<()> {
        Ok(self.0.write([(vec![RULES, 2], Some(encode(rules)))].into(), true)?)
    }

    /// Whether the rules may be keeping back files that are in a mount, where no survey sees them.
    pub fn do_rules_serve_mount(&self) -> Result<bool> {
        Ok(self.0.get(&[RULES, 3])?.is_some())
    }

    pub fn note_rules_serve_mount(&self) -> Result<()> {
        if !self.do_rules_serve_mount()? {
            // On a full disk, the next call tries again.
            let _ = self.0.write([(vec![RULES, 3], Some(encode(&true)))].into(), false);
        }
        Ok(())
    }

    /// The last of its own manifests that this home knew of when it was last restored.
    pub fn forgotten_after(&self) -> Result<Option<u64>> {
        self.get(&FORGOTTEN)
    }

    pub fn set_forgotten_after(&self, sequence: u64) -> Result<()> {
        Ok(self.0.write([(FORGOTTEN.into(), Some(encode(&sequence)))].into(), true)?)
    }

    /// Notes how far each device's chain had come when the user chose to follow a path.
    pub fn set_followed_at(&self, path: &DocPath, heads: &BTreeMap<DeviceId, u64>) -> Result<()> {
        Ok(self.0.write([(key(FOLLOWED_AT, path.as_str()), Some(encode(heads)))].into(), true)?)
    }

    /// Whether the user chose to follow this path, or a folder above it, knowing of a version.
    pub fn was_followed_after(&self, path: &DocPath, version: &Revision) -> Result<bool> {
        for path in std::iter::successors(Some(path.clone()), DocPath::parent) {
            let heads: BTreeMap<DeviceId, u64> =
                self.get(&key(FOLLOWED_AT, path.as_str()))?.unwrap_or_default();
            if heads.get(&version.author).is_some_and(|head| *head >= version.sequence) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    pub fn sighted(&self) -> Result<Sighted> {
        Ok(self.get(&[SIGHTED])?.unwrap_or_default())
    }

    pub fn set_sighted(&self, sighted: &Sighted) -> Result<()> {
        let row = (!sighted.is_empty()).then(|| encode(sighted));
        Ok(self.0.write([(vec![SIGHTED], row)].into(), !sighted.is_empty())?)
    }

    /// How far files have been read again, on a disk whose stamps may hide a write.
    pub fn cursor(&self) -> Result<Cursor> {
        Ok(self.get(&[SELECTION, 1])?.unwrap_or_default())
    }

    pub fn set_cursor(&self, cursor: &Cursor) -> Result<()> {
        Ok(self.0.write([(vec![SELECTION, 1], Some(encode(cursor)))].into(), true)?)
    }

    /// Whether the user has paused the folder.
    pub fn is_paused(&self) -> Result<bool> {
        Ok(self.0.get(&[SELECTION, 2])?.is_some())
    }

    pub fn set_paused(&self, is_paused: bool) -> Result<()> {
        Ok(self.0.write([(vec![SELECTION, 2], is_paused.then(|| encode(&true)))].into(), true)?)
    }

    pub fn selection(&self) -> Result<Option<Selection>> {
        self.get(&[SELECTION])
    }

    pub fn set_selection(&self, selection: &Selection) -> Result<()> {
        Ok(self.0.write([(vec![SELECTION], Some(encode(selection)))].into(), true)?)
    }

    fn get<T: DeserializeOwned>(&self, key: &[u8]) -> Result<Option<T>> {
        self.0.get(key)?.map(|value| parse(&value)).transpose()
    }

    /// Visits the rows whose keys start with `prefix`.
    fn scan(&self, prefix: &[u8], mut visit: impl FnMut(Row) -> Result<()>) -> Result<()> {
        let end = end_of(prefix);
        let mut start = Bound::Included(prefix.to_vec());
        loop {
            let rows = self.0.scan(start.as_ref().map(Vec::as_slice), &end, PAGE_ROWS)?;
            let next = rows.get(PAGE_ROWS - 1).map(|(key, _)| key.clone());
            rows.into_iter().try_for_each(&mut visit)?;
            let Some(next) = next else { return Ok(()) };
            start = Bound::Excluded(next);
        }
    }
}

fn key(table: u8, rest: impl AsRef<[u8]>) -> Vec<u8> {
    [&[table], rest.as_ref()].concat()
}

fn owed_key(path: &DocPath) -> Vec<u8> {
    [&OWED, path.as_str().as_bytes()].concat()
}

/// The row outlives the document, so it holds no title.
fn departed_key(path: &DocPath) -> Vec<u8> {
    [&[RESTORE, 4], &Hash::of(path.as_str().as_bytes()).0[..8]].concat()
}

/// The first key after all that start with `prefix`, whose last byte is never `0xff`.
fn end_of(prefix: &[u8]) -> Vec<u8> {
    let mut end = prefix.to_vec();
    *end.last_mut().expect("a prefix names a table") += 1;
    end
}

fn path_of(key: &[u8]) -> Result<DocPath, DiskError> {
    str::from_utf8(&key[1..]).ok().and_then(|text| DocPath::new(text).ok()).ok_or_else(damaged)
}

fn parse<T: DeserializeOwned>(value: &[u8]) -> Result<T> {
    Ok(decode(value).map_err(|_| damaged())?)
}

fn damaged() -> DiskError {
    DiskError("the folder's index is damaged".into())
}
