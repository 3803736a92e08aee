use std::io;

use cranny_api::{Answer, Confirmation, Question, Secret};
use tokio::task::spawn_blocking;

use super::Printer;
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
        Confirmation::ReplaceDevice { damage } => format!(
            "{} Replace it? Your files stay, and you join each space again.",
            words::sentence(&damage.to_string())
        ),
        Confirmation::Untyped(text) => text,
    }
}
