//! Which log belongs to which version of a database.
//!
//! A database and its log are two documents that hold committed rows only together. They are saved
//! with one [`Bond`] among their attributes, which renames, repacks and restores keep. Format 2 has no room
//! for it, so there it stands in for their modification times, and is known by a checksum in its last
//! digits. Files that a release before 0.2.0 saved have none, and are paired by their manifests.

use cranny_format::{Bond, DocPath, Format, Hash, document::Attributes, encode};

use crate::{
    Db, FileInfo, Result, VersionRef,
    state::{catalogue::VersionRow, facts::Origin},
    tables::{self, Table},
};

/// What the names of logs add to their database's.
pub const LOG_ENDINGS: [&str; 3] = ["-wal", "-journal", ".wal"];

/// A database is a whole number of pages, and those are multiples of this.
const PAGE_BYTES_MIN: u64 = 512;

const SECOND_NS: i64 = 1_000_000_000;

/// How many values a bond's checksum takes.
const CHECKSUMS: i64 = 10_000;

/// Earlier releases hashed a larger database first, and saved it so many seconds after its log.
const HASHED_APART_BYTES: u64 = 4 << 20;
const HASHED_APART_SECONDS: u64 = 600;

/// A live version of a file.
pub(crate) type Part = (VersionRef, FileInfo);

/// Whether a file of this size may be a database.
pub fn is_paged(size: u64) -> bool {
    size > 0 && size.is_multiple_of(PAGE_BYTES_MIN)
}

/// The database whose log this would be by its name, and what the name adds.
pub fn database_of(log: &DocPath) -> Option<(DocPath, &'static str)> {
    let main = |ending| DocPath::new(log.as_str().strip_suffix(ending)?).ok();
    LOG_ENDINGS.into_iter().find_map(|ending| Some((main(ending)?, ending)))
}

/// The names that a database's logs may have.
pub fn logs_of(main: &DocPath) -> impl Iterator<Item = DocPath> {
    LOG_ENDINGS.iter().filter_map(move |ending| DocPath::new(&format!("{main}{ending}")).ok())
}

/// A bond in the same second as `modified_ns`. The `salt` tells it from other saves' bonds.
pub fn bond(modified_ns: i64, salt: Hash) -> Bond {
    let second = modified_ns.div_euclid(SECOND_NS).clamp(0, i64::MAX / SECOND_NS - 1);
    Bond(sealed(second * SECOND_NS + below(salt, SECOND_NS)))
}

/// A version's bond, in whichever format it was saved.
pub fn bond_in(attributes: Attributes) -> Option<Bond> {
    attributes.bond.or_else(|| Some(Bond(attributes.modified_ns)).filter(|time| hides_bond(time.0)))
}

/// The attributes with which a file is saved in a space of this format.
pub(crate) fn stored_in(format: Format, attributes: Attributes) -> Attributes {
    match attributes.bond.filter(|_| format < Format::Three) {
        Some(Bond(modified_ns)) => Attributes { modified_ns, bond: None, ..attributes },
        None => attributes,
    }
}

/// Whether a modification time may be a bond of format 2. One in 10,000 others looks like one.
pub fn hides_bond(modified_ns: i64) -> bool {
    modified_ns > 0 && modified_ns == sealed(modified_ns)
}

fn sealed(time_ns: i64) -> i64 {
    let stem = time_ns / CHECKSUMS;
    (stem * CHECKSUMS).saturating_add(below(Hash::of(&encode(&("bond", stem))), CHECKSUMS))
}

fn below(hash: Hash, bound: i64) -> i64 {
    i64::from(u32::from_be_bytes(std::array::from_fn(|at| hash.0[at]))) % bound
}

/// Which of the versions at a database's path go with which at one of its logs' paths.
pub(crate) fn pairs(db: &dyn Db, mains: &[Part], logs: &[Part]) -> Result<Vec<(Part, Part)>> {
    let bond = |(_, file): &Part| bond_in(file.attributes);
    let is_bonded = |one: &Part, others: &[Part]| {
        bond(one).is_some() && others.iter().any(|other| bond(other) == bond(one))
    };
    let mut pairs = Vec::new();
    for main in mains.iter().filter(|(_, file)| is_paged(file.size)) {
        for log in logs {
            let is_pair = match is_bonded(main, logs) || is_bonded(log, mains) {
                true => bond(main) == bond(log),
                false => were_saved_together(db, main, log, mains.len() + logs.len() == 2)?,
            };
            pairs.extend(is_pair.then_some((*main, *log)));
        }
    }
    Ok(pairs)
}

/// The rule for earlier releases. `are_alone` says that neither has a rival.
fn were_saved_together(db: &dyn Db, main: &Part, log: &Part, are_alone: bool) -> Result<bool> {
    let [main_ns, log_ns] = [main, log].map(|(_, file)| file.attributes.modified_ns);
    let has_no_bond = bond_in(log.1.attributes).is_none();
    let is_no_newer = main_ns <= log_ns.saturating_add(SECOND_NS) && has_no_bond;
    let Some((first, second)) = origin(db, main.0)?.zip(origin(db, log.0)?) else {
        return Ok(are_alone && is_no_newer);
    };
    let was_hashed_apart =
        main.1.size > HASHED_APART_BYTES && first.time.abs_diff(second.time) < HASHED_APART_SECONDS;
    Ok(first.author == second.author
        && match first.sequence.cmp(&second.sequence) {
            std::cmp::Ordering::Equal => true,
            std::cmp::Ordering::Less => has_no_bond,
            std::cmp::Ordering::Greater => was_hashed_apart && is_no_newer,
        })
}

/// The manifest that saved a version's bytes, unless only repacks of it are kept.
fn origin(db: &dyn Db, mut version: VersionRef) -> Result<Option<Origin>> {
    let mut generation = u32::MAX;
    loop {
        let row: Option<VersionRow> = tables::get(db, &Table::Version.key(version))?;
        // A thief can make repacks run in a circle.
        let body = row.and_then(|row| row.body).filter(|body| body.generation < generation);
        let Some(body) = body else { return Ok(None) };
        match body.parents[..] {
            [parent] if version.is_repack() => (version.id, generation) = (parent, body.generation),
            _ => return Ok(Some(body.origin)),
        }
    }
}
