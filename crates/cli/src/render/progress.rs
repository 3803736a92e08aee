use cranny_api::Progress;

use crate::words;

pub fn in_words(progress: Progress) -> String {
    match progress {
        Progress::CatchingUp => "Catching up".into(),
        Progress::ChangingKeys => "Changing the keys".into(),
        Progress::CheckingFilesAreStored => "Checking that every file is stored".into(),
        Progress::FreeingOldVersions => "Freeing old versions".into(),
        Progress::ReadingEveryCopy => "Reading every copy".into(),
        Progress::Retrying(why) => format!("Waiting: {why}"),
        Progress::ReadingHistory => "Reading the history".into(),
        Progress::TellingOthers => "Telling the other devices".into(),
        Progress::AwaitingNewDevice => "Waiting for the new device".into(),
        Progress::AwaitingOtherDevice => "Waiting for the other device".into(),
        Progress::EmptyingVault { bytes_left } => {
            format!("Giving up the vault, which holds {}", words::size(bytes_left))
        }
        Progress::LettingIn(name) => format!("Letting {name} in"),
        Progress::Space(name, activity) => format!("{name}: {activity}"),
        Progress::Untyped(text) => text,
    }
}
