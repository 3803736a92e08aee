//! The brake on mass overwriting, as by ransomware or a failing disk.
//!
//! Many ordinary edits at once are no cause for alarm. Many documents that turn into noise or into
//! nothing are, so those wait for the user as deletions do.

use std::{
    collections::{HashMap, HashSet},
    time::Duration,
};

use cranny_format::DocPath;

use crate::{
    Event, Folder, Result, WaitReason,
    disk::Stamp,
    examine::{Case, Examiner},
    limits::BRAKE_FILES_MAX,
    plan::Step,
    state::State,
};

/// How far back this brake counts. Encrypting a file takes longer than deleting it.
const WINDOW: Duration = Duration::from_secs(60);

/// How much of a file is judged, and the least that can be.
const SAMPLE_BYTES: u64 = 4096;
const SAMPLE_BYTES_MIN: usize = 16;

/// Text shorter than this may not compress, so that says nothing about it.
const COMPRESSIBLE_BYTES_MIN: u64 = 256;

/// Formats that look like noise but for their first bytes: their extensions, and marks with offsets.
const PACKED_FORMATS: [(&str, usize, &[u8]); 10] = [
    ("docx xlsx pptx odt ods odp epub pages numbers zip", 0, b"PK"),
    ("jpg jpeg", 0, b"\xff\xd8\xff"),
    ("png", 0, b"\x89PNG"),
    ("gif", 0, b"GIF8"),
    ("pdf", 0, b"%PDF"),
    ("mp4 m4a mov heic", 4, b"ftyp"),
    ("wav webp avi", 0, b"RIFF"),
    ("flac", 0, b"fLaC"),
    ("ogg opus", 0, b"OggS"),
    ("gz tgz", 0, b"\x1f\x8b"),
];

/// The files that were lately destroyed in place.
#[derive(Default)]
pub struct Overwrites {
    /// When each passed the brake.
    recent: HashMap<DocPath, Duration>,
    /// The held files, as they were when held. They are those that wait for this brake.
    held: HashMap<DocPath, Stamp>,
    confirmed: HashSet<(DocPath, Stamp)>,
    undone: HashSet<(DocPath, Stamp)>,
}

impl Overwrites {
    /// Whether the user has given up these bytes.
    pub fn is_undone(&self, path: &DocPath, stamp: Stamp) -> bool {
        !self.undone.is_empty() && self.undone.contains(&(path.clone(), stamp))
    }
}

impl State {
    /// Says whether these files have to wait. Unless `acting`, it counts none as having passed.
    fn brake(&mut self, suspects: &[(DocPath, Stamp)], acting: bool, now: Duration) -> bool {
        let Overwrites { recent, held, .. } = &mut self.overwrites;
        recent.retain(|_, passed| *passed + WINDOW > now);
        held.retain(|path, _| self.waiting.get(path) == Some(&WaitReason::OverwriteBrake));
        let fresh = suspects.iter().filter(|(path, _)| !recent.contains_key(path)).count();
        let (was_on, is_due) = (!held.is_empty(), fresh + recent.len() > BRAKE_FILES_MAX);
        if was_on || is_due {
            held.extend(suspects.iter().cloned());
        } else if acting {
            recent.extend(suspects.iter().map(|(path, _)| (path.clone(), now)));
        }
        if is_due && !was_on {
            self.emit(Event::OverwritesHeld);
        }
        was_on || is_due
    }

    fn take_held_overwrites(&mut self) -> HashSet<(DocPath, Stamp)> {
        self.overwrites.recent.clear();
        let held = std::mem::take(&mut self.overwrites.held).into_iter();
        let is_held = |path: &_| self.waiting.get(path) == Some(&WaitReason::OverwriteBrake);
        let held: HashSet<_> = held.filter(|(path, _)| is_held(path)).collect();
        self.queue.mark(held.iter().map(|(path, _)| path.clone()));
        held
    }
}

impl Examiner<'_> {
    /// Has the saves that destroy documents wait, if there are too many.
    pub fn brake_overwrites(&self, cases: &mut [Box<Case>]) -> Result<()> {
        let (mut positions, mut suspects) = (Vec::new(), Vec::new());
        for (at, case) in cases.iter().enumerate().filter(|(_, case)| case.step == Step::Save) {
            if let Some(stamp) = case.facts.stamp().filter(|_| case.facts.copy().is_some())
                && self.destroys(case, case)?
            {
                let suspect = (case.path.clone(), stamp);
                if !self.shared.state.lock().overwrites.confirmed.contains(&suspect) {
                    positions.push(at);
                    suspects.push(suspect);
                }
            }
        }
        let now = self.shared.runtime.now();
        if !suspects.is_empty() && self.shared.state.lock().brake(&suspects, self.acting, now) {
            positions
                .into_iter()
                .for_each(|at| cases[at].step = Step::Wait(WaitReason::OverwriteBrake));
        }
        Ok(())
    }

    /// Whether the file of one case is noise or nothing, and the document recorded in another was not.
    pub fn destroys(&self, new: &Case, old: &Case) -> Result<bool> {
        let (Some(stamp), Some(record), Some(copy)) =
            (new.facts.stamp(), &old.facts.record, old.facts.copy())
        else {
            return Ok(false);
        };
        let is_same = match new.facts.hash {
            Some(hash) => hash == copy.info.hash,
            None => (stamp.size, stamp.modified_ns) == (copy.stamp.size, copy.stamp.modified_ns),
        };
        if copy.info.size == 0 || is_same || stamp.size == 0 {
            return Ok(copy.info.size > 0 && !is_same);
        }
        Ok(is_noise(&self.tree.head(&new.path, &stamp, SAMPLE_BYTES))
            && (copy.info.size < COMPRESSIBLE_BYTES_MIN
                || has_packed_format(&old.path)
                || self.shared.space.starts_compressed(record.version)?))
    }
}

impl Folder {
    /// Saves the files that the brake on overwriting holds, and counts them.
    pub async fn confirm_overwrites(&self) -> Result<u64> {
        self.release_overwrites(|overwrites| &mut overwrites.confirmed).await
    }

    /// Replaces those files with their saved versions, and counts them.
    pub async fn undo_overwrites(&self) -> Result<u64> {
        self.release_overwrites(|overwrites| &mut overwrites.undone).await
    }

    async fn release_overwrites(
        &self,
        into: fn(&mut Overwrites) -> &mut HashSet<(DocPath, Stamp)>,
    ) -> Result<u64> {
        let _driver = self.0.driver();
        self.settle().await?;
        let count = {
            let mut state = self.0.state.lock();
            let held = state.take_held_overwrites();
            let count = held.len() as u64;
            into(&mut state.overwrites).extend(held);
            count
        };
        self.settle().await.map(|()| count)
    }
}

fn has_packed_format(path: &DocPath) -> bool {
    let extension = path.file_name().rsplit_once('.').map(|(_, it)| it.to_lowercase());
    let mut known = PACKED_FORMATS.iter().flat_map(|(extensions, ..)| extensions.split(' '));
    extension.is_some_and(|extension| known.any(|it| it == extension))
}

/// Whether these first bytes of a file are neither text nor a known format, and as varied as chance.
fn is_noise(head: &[u8]) -> bool {
    let is_text = str::from_utf8(head).map_or_else(|cut| cut.error_len().is_none(), |_| true);
    let is_marked = |(_, at, mark): &(_, usize, &[u8])| head[*at..].starts_with(mark);
    if head.len() < SAMPLE_BYTES_MIN || is_text || PACKED_FORMATS.iter().any(is_marked) {
        return false;
    }
    let mut counts = [0usize; 256];
    head.iter().for_each(|byte| counts[usize::from(*byte)] += 1);
    // By chance, one pair of positions in 256 holds equal bytes. In text it is one in 15.
    let equal_pairs: usize = counts.iter().map(|count| count * count.saturating_sub(1)).sum();
    equal_pairs <= head.len() * (head.len() - 1) / 128 + head.len() / 4
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tests::noise;

    #[test]
    fn noise_is_told_from_text_in_any_encoding_and_from_packed_formats() {
        assert!([64, 500, 4096].into_iter().all(|size| is_noise(&noise(1, size))));
        let latin = b"le t\xe9moin a parl\xe9 hier soir, pr\xe8s de la gare. ".repeat(4);
        let jpeg = [&b"\xff\xd8\xff"[..], &noise(1, 4000)].concat();
        assert!(![&latin[..], &jpeg, "\u{8a9e}".repeat(50).as_bytes()].into_iter().any(is_noise));
    }
}
