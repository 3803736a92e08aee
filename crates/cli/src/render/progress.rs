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
        Progress::TellingOperator => "Telling the organisation".into(),
        Progress::ReadingReports => "Reading the devices' reports".into(),
        Progress::AwaitingNewDevice => "Waiting for the new device".into(),
        Progress::AwaitingOtherDevice => "Waiting for the other device".into(),
        Progress::EmptyingVault { bytes_left } => {
            format!("Giving up the vault, which holds {}", words::size(bytes_left))
        }
        Progress::LettingIn(name) => format!("Letting {name} in"),
        Progress::Space(name, activity) => format!("{name}: {activity}"),
        Progress::SavingInvite => "Saving the invite".into(),
        Progress::SavingChanges => "Saving changes".into(),
        Progress::CopyingForLink => "Copying it for the link".into(),
        Progress::TryingStores => "Trying each store".into(),
        Progress::CopyingVault => "Copying the vault to it".into(),
        Progress::MovingVaultOff => "Moving the vault off it".into(),
        Progress::LookingForEveryFile => "Looking for every file".into(),
        Progress::Sweeping => "Sweeping and refilling it".into(),
        Progress::Recovering => "Recovering the space".into(),
        Progress::TryingKit => "Trying the kit".into(),
        Progress::TryingKitsStores => "Trying its stores".into(),
        Progress::AwaitingInviter => {
            "Waiting for the inviter's device to sync. If it has, `cranny status` there says why"
                .into()
        }
        Progress::MovingData(moving) => format!("Moving data: {moving}"),
        Progress::LookingForDevice => "Looking for that device".into(),
        Progress::WaitingFor(what) => format!("Waiting for {what}"),
        Progress::UsingCard => "Cutting off the card's device".into(),
        Progress::DestroyingKeys => "Destroying this device's keys".into(),
        Progress::RetiringOldKeys => "Making the old keys worthless".into(),
        Progress::LookingForChanges => "Looking for changes".into(),
    }
}
