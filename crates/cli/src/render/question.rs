use std::io;

use cranny_api::{Answer, Confirmation, Question, Secret, spaces::IF_REFUSED};
use tokio::task::spawn_blocking;

use super::{Printer, listed};
use crate::{terminal, words};

impl Printer {
    /// Puts a question to the user, or finds its answer here.
    pub async fn ask(&mut self, question: Question) -> Answer {
        self.make_way();
        self.find_out(question).await.unwrap_or_else(|error| Answer::Failed(error.to_string()))
    }

    async fn find_out(&mut self, question: Question) -> io::Result<Answer> {
        Ok(match question {
            Question::Confirm(what) => {
                match &*prompt(format!("{} [y/N]", confirmation(what))).await?.to_lowercase() {
                    "y" | "yes" => Answer::Yes,
                    _ => Answer::No,
                }
            }
            Question::Secret(which) => {
                Answer::Text(self.terminal.read_secret(secret(which)).await?)
            }
            Question::File(path) => {
                let bytes = spawn_blocking(move || terminal::read_code_file(&path)).await??;
                Answer::Text(String::from_utf8_lossy(&bytes).into_owned())
            }
            Question::Bytes { .. } => return Err(io::ErrorKind::Unsupported.into()),
            Question::CaughtUp => match self.terminal.failure() {
                Some(error) => return Err(error.kind().into()),
                None => Answer::Yes,
            },
            Question::LostSince { who, let_in } => {
                moment(super::revoke::lost_since(&who, &let_in)).await?
            }
        })
    }
}

/// Asks until it is given a moment, or nothing.
async fn moment(mut question: String) -> io::Result<Answer> {
    loop {
        let answer = prompt(question).await?;
        match crate::when::moment(&answer) {
            Ok(when) => return Ok(Answer::Moment(when)),
            Err(_) if answer.is_empty() => return Ok(Answer::No),
            Err(how) => question = format!("{answer:?} is not a time: {how}:"),
        }
    }
}

async fn prompt(text: String) -> io::Result<String> {
    let line = spawn_blocking(move || terminal::read_line(&format!("{text} "))).await??;
    Ok(String::from_utf8_lossy(&line).trim().to_owned())
}

fn secret(which: Secret) -> &'static str {
    match which {
        Secret::ToUnlock => "Passphrase for this device: ",
        Secret::Present => "Present passphrase: ",
        Secret::New => "New passphrase (five or more random words): ",
        Secret::CheckInWords => "Your five check-in words: ",
        Secret::NewAgain => "The same again: ",
    }
}

pub fn confirmation(what: Confirmation) -> String {
    match what {
        Confirmation::ReplaceDevice { damage } => format!(
            "{} Replace it? Your files stay, and you join each space again.",
            words::sentence(&damage.to_string())
        ),
        Confirmation::Adopt(folder) => {
            format!("{folder} is not empty. Share all of it with everyone in the space?")
        }
        Confirmation::Undo { changes, device, folder } => {
            format!("Take back {} that {device} made in {folder}?", words::count(changes, "change"))
        }
        Confirmation::Lend => String::from(
            "A keeper can read the space, `done` waits for every keeper, and losing one moves everything. \
             Other devices open older files that they do not hold only while a keeper runs. If every \
             keeper and the recovery kit are lost, so are those files. Make this device a keeper?",
        ),
        Confirmation::EmptyVault { bytes } => {
            format!("This is the last keeper. Move {} out of the vault?", words::size(bytes))
        }
        Confirmation::SameWords => "Does the new device show the same six words?".into(),
        Confirmation::Pair { device, offers } => format!(
            "{device} will get these spaces, and every later one. --role chooses another role.\n{}\
             Is {device} your own device, and does it show exactly these words?",
            String::from_iter(offers.iter().map(super::pairing::offer))
        ),
        Confirmation::GiveBack { device, role, folders } => format!(
            "Spaces can also go from here to {device}, as {role}:\n{}  \
             every space that this device creates or joins later\n\
             Is {device} your own device, and should it get them?",
            listed(&folders)
        ),
        Confirmation::RemoveStore(url) => {
            format!("This space can never use {url} again. Move everything off it?")
        }
        Confirmation::StoreDestroyed(url) => {
            format!("This cannot be undone. Is everything on {url} gone for good?")
        }
        Confirmation::StoreWiped(url) => format!(
            "With that credential, {url} shows nothing of the space. If the space lies in another user's \
             folder there, a yes makes revocations miss it. Was the store wiped, with nothing of it left?"
        ),
        Confirmation::ListsNoMore(url) => format!(
            "{url} no longer lists for this device. If a proxy on this network is the cause, a yes \
             makes revocations say `done` too soon. Was its credential narrowed at the store?"
        ),
        Confirmation::StrongLogin { has_joined: false } => String::from(
            "This credential can list or undelete, which may be more than the space's can do. Once \
             this device has joined, revoking it waits until you have cancelled the credential. Use \
             it all the same?",
        ),
        Confirmation::StrongLogin { has_joined: true } => String::from(
            "This credential can do more than the space's, so revoking this device will wait until \
             you have cancelled it. Use it all the same?",
        ),
        Confirmation::FetchAll => String::from(
            "Download every file to this computer? On a borrowed one, say no: names are enough to \
             revoke a device, and `cranny follow` fetches files later.",
        ),
        Confirmation::FirstUseOfKit { unheard } => format!(
            "{unheard} does not answer, and may be the only store that remembers an earlier recovery. \
             Is this the first time that this kit is used? If not, this waits for that store."
        ),
        Confirmation::AdminStays(admin) => format!(
            "Does {} ({:.8}, last seen {}) stay? Say no if it is lost, or was ever revoked.",
            admin.name(),
            admin.id,
            words::last_seen(&admin)
        ),
        Confirmation::RecoverWithout { url, refuses } => {
            let trouble = match refuses {
                true => format!("refuses this device. {IF_REFUSED}"),
                false => "does not answer.".to_owned(),
            };
            format!(
                "{url} {trouble} To go on without it cannot be undone. Is everything on it gone for good?"
            )
        }
        Confirmation::Revoke(going) => format!("{}\nGo ahead?", super::revoke::going(&going)),
        Confirmation::Travel { folders, is_unchecked } => {
            let doubt = is_unchecked.then_some(
                "Nothing has checked that the stores still hold the files, or that you can get back in.\n",
            );
            let (list, doubt) = (listed(&folders), doubt.unwrap_or_default());
            format!("This removes from this device, and from no other:\n{list}{doubt}Go ahead?")
        }
        Confirmation::DeleteUnsynced { folder, left } => format!(
            "These are left in {folder}, and may be nowhere else:\n{}Delete them?",
            listed(&left)
        ),
        Confirmation::UseCards(devices) => {
            format!(
                "This revokes in every space, and cannot be undone:\n{}Go ahead?",
                listed(&devices)
            )
        }
        Confirmation::OrderOut { who, is_person } => {
            let all = if is_person { ", with every device," } else { "" };
            format!(
                "This asks every attached space to revoke {who}{all} and cannot be undone. Go ahead?"
            )
        }
        Confirmation::MakeCard => String::from(
            "Some spaces stay on this device. Print a card that cuts it off if it is taken?",
        ),
        Confirmation::Replace { paths } => {
            format!("Replace {}?", words::count(paths.len(), "file"))
        }
        Confirmation::Remove { files, .. } => format!("Delete {}?", words::count(files, "file")),
        Confirmation::OutdateCards => "Go ahead?".into(),
        Confirmation::Forget { folder, is_unchecked } => {
            let way_back = match is_unchecked {
                true => {
                    "Nothing has checked that anything but the recovery kit can let it back in."
                }
                false => "Coming back takes a new invite.",
            };
            format!("Stop syncing {folder}? {way_back}")
        }
    }
}
