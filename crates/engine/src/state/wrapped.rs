//! Remarks in a space of format 2, whose programs would stop at one.
//!
//! Some kinds go there *wrapped*: cut into pieces, each of which is a note on a store that no space has.
//! Older programs archive such notes with the holdings, and never act on them or show them. They check
//! no role and keep no signature for them, and they forget none, so only rare, unsigned kinds are wrapped.

use std::{collections::BTreeSet, sync::Arc};

use cranny_format::{
    DeviceId, DocPath, Format, Hash, StoreId, decode, encode,
    enrolment::Role,
    manifest::Fact,
    remark::{Keep, RawRemark},
};

use super::{
    State, Update,
    facts::Origin,
    store_notes::{Note, Word},
};
use crate::{
    Db, Error, Result,
    tables::{self, Key, Table},
    upgrade::NOTE_PREFIX,
};

/// The numbers of the kinds that are wrapped: a full look, a restore and its sweep, a gap, qualms, stepping
/// down, four on stores' places, an ask of the keepers and its answer, and a used invite. No older program
/// needs to obey any of them.
const KINDS: [u16; 13] = [210, 211, 212, 213, 214, 222, 250, 251, 253, 271, 357, 358, 375];
const NO_STORE: StoreId = StoreId([u8::MAX; _]);
/// A piece begins with this much of the hash of the whole, and two bytes for its position.
const DIGEST_BYTES: usize = 8;
const HEAD_BYTES: usize = DIGEST_BYTES + 2;
const SEAL_BYTES: usize = size_of::<Hash>();
const PIECE_BYTES: usize = SEAL_BYTES + size_of::<DeviceId>();
/// Only zeros follow this, to the end of the last piece.
const END: u8 = 1;

/// A remark, after the sequence and time of its manifest. An archive keeps neither for a holding.
type Wrapped = (u64, u64, RawRemark);

impl State {
    /// Whether the space's format has the remarks that can be wrapped.
    pub fn takes_wrapped_remarks(&self) -> bool {
        self.format() >= Format::Two
    }

    /// Wraps those remarks for one of this device's manifests that need it, and can be.
    pub fn wrap_remarks(&self, facts: &mut [Fact], sequence: u64, time: u64) -> Result<()> {
        for fact in facts.iter_mut().filter(|_| self.format() == Format::Two) {
            let Fact::Remark(remark) = fact else { continue };
            if !can_be_wrapped(remark) {
                continue;
            }
            if self.role(self.me) < remark.kind.role {
                return Err(Error::Forbidden("this device's role does not allow that"));
            }
            *fact = Fact::Holds(pieces(&(sequence, time, remark.clone())));
        }
        Ok(())
    }

    /// Takes in the remarks that these holdings complete. An archive may part the pieces of one.
    pub(super) fn apply_wrapped(
        &mut self,
        update: &mut Update,
        author: DeviceId,
        paths: &[Option<DocPath>],
    ) -> Result<()> {
        let digests = paths.iter().filter_map(piece_at).map(|it| start_of_seal(&it));
        for digest in BTreeSet::from_iter(digests) {
            let paths = update.tx.values(rows_of(author, &digest))?;
            self.note_wrapped(author, paths.into_values());
            update.standing_changed = true;
        }
        self.credit_wrapped();
        Ok(())
    }

    /// Finds them all again. They have no rows of their own, so no archive states one as a remark.
    pub(super) fn load_wrapped(&mut self, db: &Arc<dyn Db>) -> Result<()> {
        for author in Vec::from_iter(self.roster.devices.keys().copied()) {
            let paths = tables::values(db, rows_of(author, ""));
            self.note_wrapped(author, paths.collect::<Result<Vec<_>>>()?);
        }
        self.credit_wrapped();
        Ok(())
    }

    /// Lets those count whose authors are now known to have had the role for them. An archive does not say
    /// when, so those that came too late are withheld as their manifests are read.
    pub(super) fn credit_wrapped(&mut self) {
        let claims = self.remarks.claims().filter(|(author, role)| self.ever_was(*author, *role));
        Vec::from_iter(claims).into_iter().for_each(|claim| self.remarks.credit(claim));
    }

    fn note_wrapped(&mut self, author: DeviceId, paths: impl IntoIterator<Item = Option<DocPath>>) {
        for (sequence, time, remark) in assemble(paths) {
            self.remarks.claim(Origin { author, sequence, time, seen_at: 0 }, remark);
        }
    }
}

/// The role that it takes to state these holdings. Stray pieces may be those of any remark.
pub(super) fn role_needed(paths: &[Option<DocPath>]) -> Role {
    if paths.iter().all(|path| piece_at(path).is_none()) {
        return Role::ReadOnly;
    }
    match &assemble(paths.iter().cloned())[..] {
        [whole] if pieces(whole) == paths => whole.2.kind.role,
        _ => Role::Admin,
    }
}

fn can_be_wrapped(remark: &RawRemark) -> bool {
    KINDS.contains(&remark.kind.number) && remark.kind.keep != Keep::Signed && remark.is_valid()
}

fn pieces(wrapped: &Wrapped) -> Vec<Option<DocPath>> {
    let room = PIECE_BYTES - HEAD_BYTES;
    let mut bytes = [&encode(wrapped)[..], &[END]].concat();
    bytes.resize(bytes.len().next_multiple_of(room), 0);
    let digest = Hash::of(&bytes);
    let piece = |(part, position): (&[u8], u16)| {
        let all = [&digest.0[..DIGEST_BYTES], &position.to_be_bytes(), part].concat();
        let seal = Hash(std::array::from_fn(|at| all[at]));
        let device = DeviceId(std::array::from_fn(|at| all[SEAL_BYTES + at]));
        Some(Note(NO_STORE, Word::Shared(device, seal)).path())
    };
    bytes.chunks(room).zip(0..).map(piece).collect()
}

/// The remarks of which every piece is among `paths`, which are sorted.
fn assemble(paths: impl IntoIterator<Item = Option<DocPath>>) -> Vec<Wrapped> {
    let all = Vec::from_iter(paths.into_iter().filter_map(|path| piece_at(&path)));
    let whole = |pieces: &[Vec<u8>]| {
        let bytes = Vec::from_iter(pieces.iter().flat_map(|it| &it[HEAD_BYTES..]).copied());
        let end = bytes.iter().rposition(|byte| *byte == END)?;
        let is_whole = Hash::of(&bytes).0[..DIGEST_BYTES] == pieces[0][..DIGEST_BYTES];
        decode::<Wrapped>(&bytes[..end]).ok().filter(|it| is_whole && can_be_wrapped(&it.2))
    };
    all.chunk_by(|a, b| a[..DIGEST_BYTES] == b[..DIGEST_BYTES]).filter_map(whole).collect()
}

fn piece_at(path: &Option<DocPath>) -> Option<Vec<u8>> {
    match Note::at(path)? {
        Note(NO_STORE, Word::Shared(device, seal)) => Some([&seal.0[..], &device.0].concat()),
        _ => None,
    }
}

/// A piece's digest, as its path has it.
fn start_of_seal(piece: &[u8]) -> String {
    Hash(std::array::from_fn(|at| piece[at])).to_string()[..2 * DIGEST_BYTES].to_owned()
}

/// The holdings that are pieces by one author, with seals that begin so.
fn rows_of(author: DeviceId, start_of_seal: &str) -> Key {
    Table::Holding.key((author, &*format!("{NOTE_PREFIX}{NO_STORE}/shared {start_of_seal}")))
}

#[cfg(test)]
mod tests {
    use cranny_format::remark::Kind;

    use super::*;

    fn wrapped(number: u16, size: usize) -> Wrapped {
        let kind = Kind::new(number, Role::Admin, Keep::Latest);
        (7, 1000, RawRemark { kind, subject: [END, 0][..].into(), body: vec![0; size].into() })
    }

    #[test]
    fn a_remark_is_read_back_only_from_all_of_its_pieces() {
        for size in (0..100).chain([60_000]) {
            let (remark, author) = (wrapped(KINDS[0], size), DeviceId([7; _]));
            let mut paths = pieces(&remark);
            let rows = rows_of(author, &start_of_seal(&piece_at(&paths[0]).unwrap()));
            let key = |path: &DocPath| Table::Holding.key((author, path.as_str()));
            assert!(paths.is_sorted());
            assert!(paths.iter().flatten().all(|path| key(path).0.starts_with(&rows.0)));
            assert_eq!(assemble(paths.clone()), [remark]);
            paths.remove(paths.len() / 2);
            assert_eq!(assemble(paths), []);
        }
    }

    #[test]
    fn only_an_admin_may_state_pieces_that_make_no_lesser_remark() {
        let mut gap = wrapped(213, 100);
        gap.2.kind.role = Role::ReadOnly;
        let (lesser, admins) = (pieces(&gap), pieces(&wrapped(KINDS[0], 100)));
        assert_eq!([&lesser[..], &[None]].map(role_needed), [Role::ReadOnly; 2]);
        let mixed = [&lesser[..], &admins[..1]].concat();
        assert_eq!([&admins[..], &admins[1..], &mixed].map(role_needed), [Role::Admin; 3]);
    }

    #[test]
    fn a_kind_that_needs_format_3_is_not_taken_from_pieces() {
        assert_eq!(assemble(pieces(&wrapped(10, 5))), []);
    }
}
