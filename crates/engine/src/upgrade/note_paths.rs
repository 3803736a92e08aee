//! Notes on stores as format 2 has them: holdings of paths that no folder has.
//!
//! Its programs would stop at a remark, while they read and archive these as they do any holding.

use cranny_format::DocPath;

use crate::{
    Power,
    state::store_notes::{Note, Word},
};

/// How the path of every note begins.
pub(crate) const NOTE_PREFIX: &str = "\u{1}cranny store/";

impl Note {
    pub fn path(self) -> DocPath {
        let word = match self.1 {
            Word::HasLogin => "has login".to_owned(),
            Word::LoginLists => "login lists".to_owned(),
            Word::LoginUndeletes => "login undeletes".to_owned(),
            Word::JoinersLogin(device, None) => format!("has login {device}"),
            Word::JoinersLogin(device, Some(Power::Undelete)) => {
                format!("login undeletes {device}")
            }
            Word::JoinersLogin(device, Some(_)) => format!("login lists {device}"),
            Word::Untried(device, tag, Power::Undelete) => format!("may undelete {tag} {device}"),
            Word::Untried(device, tag, _) => format!("may list {tag} {device}"),
            Word::Tried(tag) => format!("tried {tag}"),
            Word::Spare(device, seal, None) => format!("spare {seal} {device}"),
            Word::Spare(device, seal, Some(Power::Undelete)) => {
                format!("spare undeletes {seal} {device}")
            }
            Word::Spare(device, seal, Some(_)) => format!("spare lists {seal} {device}"),
            Word::Salt(device, salt) => format!("salt {salt} {device}"),
            Word::Shared(device, seal) => format!("shared {seal} {device}"),
            Word::Cancelled(device) => format!("cancelled {device}"),
            Word::Undeletes => "undeletes".to_owned(),
            Word::Vacated => "vacated".to_owned(),
        };
        DocPath::new(&format!("{NOTE_PREFIX}{}/{word}", self.0))
            .expect("its parts are short and plain")
    }

    pub fn at(path: &Option<DocPath>) -> Option<Self> {
        let (store, word) = path.as_ref()?.as_str().strip_prefix(NOTE_PREFIX)?.split_once('/')?;
        let word = match word {
            "has login" => Word::HasLogin,
            "login lists" => Word::LoginLists,
            "login undeletes" => Word::LoginUndeletes,
            "undeletes" => Word::Undeletes,
            _ if word.starts_with("tried ") => Word::Tried(word.split_once(' ')?.1.parse().ok()?),
            "vacated" => Word::Vacated,
            _ => {
                let (word, device) = word.rsplit_once(' ')?;
                let device = device.parse().ok()?;
                match word {
                    "cancelled" => Word::Cancelled(device),
                    "has login" => Word::JoinersLogin(device, None),
                    "login lists" => Word::JoinersLogin(device, Some(Power::List)),
                    "login undeletes" => Word::JoinersLogin(device, Some(Power::Undelete)),
                    _ => {
                        let (word, tag) = word.rsplit_once(' ')?;
                        let tag = tag.parse().ok()?;
                        match word {
                            "may list" => Word::Untried(device, tag, Power::List),
                            "may undelete" => Word::Untried(device, tag, Power::Undelete),
                            "spare" => Word::Spare(device, tag, None),
                            "spare lists" => Word::Spare(device, tag, Some(Power::List)),
                            "spare undeletes" => Word::Spare(device, tag, Some(Power::Undelete)),
                            "salt" => Word::Salt(device, tag),
                            "shared" => Word::Shared(device, tag),
                            _ => return None,
                        }
                    }
                }
            }
        };
        Some(Self(store.parse().ok()?, word))
    }
}

#[cfg(test)]
mod tests {
    use cranny_format::{DeviceId, Hash, StoreId};

    use super::*;

    #[test]
    fn every_note_is_read_back_and_no_folder_is_taken_for_one() {
        let cancelled = Word::Cancelled(DeviceId([7; 16]));
        for word in [
            Word::HasLogin,
            Word::LoginLists,
            Word::LoginUndeletes,
            Word::Undeletes,
            Word::Vacated,
            cancelled,
        ] {
            let note = Note(StoreId([1; 4]), word);
            assert_eq!(Note::at(&Some(note.path())), Some(note));
        }
        for power in [None, Some(Power::List), Some(Power::Undelete)] {
            let note = Note(StoreId([1; 4]), Word::JoinersLogin(DeviceId([7; 16]), power));
            assert_eq!(Note::at(&Some(note.path())), Some(note));
        }
        let (device, hash) = (DeviceId([7; 16]), Hash::of(b"seal"));
        let spares = [None, Some(Power::List), Some(Power::Undelete)];
        let spares = spares.map(|power| Word::Spare(device, hash, power));
        for word in spares.into_iter().chain([Word::Salt(device, hash), Word::Shared(device, hash)])
        {
            let note = Note(StoreId([1; 4]), word);
            assert_eq!(Note::at(&Some(note.path())), Some(note));
        }
        let untried = |power| Word::Untried(DeviceId([7; 16]), Hash::of(b"tag"), power);
        for word in [untried(Power::List), untried(Power::Undelete), Word::Tried(Hash::of(b"tag"))]
        {
            let note = Note(StoreId([1; 4]), word);
            assert_eq!(Note::at(&Some(note.path())), Some(note));
        }
        assert_eq!(Note::at(&DocPath::new("cranny store/01010101/undeletes").ok()), None);
    }
}
