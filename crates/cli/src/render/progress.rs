use cranny_api::Progress;

pub fn in_words(progress: Progress) -> String {
    match progress {
        Progress::CatchingUp => "Catching up".into(),
        Progress::ChangingKeys => "Changing the keys".into(),
        Progress::CheckingFilesAreStored => "Checking that every file is stored".into(),
        Progress::FreeingOldVersions => "Freeing old versions".into(),
        Progress::ReadingEveryCopy => "Reading every copy".into(),
        Progress::Retrying(why) => format!("Waiting: {why}"),
        Progress::Untyped(text) => text,
    }
}
