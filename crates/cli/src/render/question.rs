use std::io;

use cranny_api::{Answer, Confirmation, Question, Secret};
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
            Question::CaughtUp => match self.terminal.failure() {
                Some(error) => return Err(error.kind().into()),
                None => Answer::Yes,
            },
            Question::Line(text) => Answer::Text(prompt(text).await?),
        })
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
        Secret::NewAgain => "The same again: ",
    }
}

pub fn confirmation(what: Confirmation) -> String {
    match what {
        Confirmation::Upgrade { folder, others } => format!(
            "{folder} has {}. Any with a Cranny older than {} will stop syncing, and cannot revoke, \
             until it gets this version. Upgrade the space for good?",
            words::count(others, "other device"),
            env!("CARGO_PKG_VERSION")
        ),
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
            "Other devices will then open older files that they do not hold only while a lender runs, \
             and revocations will need one to finish. If every lender and the recovery kit are lost, \
             so are those files. Make this device a lender?",
        ),
        Confirmation::EmptyVault { bytes } => {
            format!("This is the last lender. Move {} out of the vault?", words::size(bytes))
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
        Confirmation::Untyped(text) => text,
    }
}
