use std::path::PathBuf;

use cranny_api::{
    Request, Stage, When,
    org::{AddPeople, Enrol, OrderOut, Rekey, SetAttached},
};

use crate::when;

/// Run an organisation, or take part in one
///
/// Its operator enrols people once, sees how their devices are, and can ask every attached space to
/// revoke a device or a person. He can read no file or title, and can add nobody to a space.
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Make an organisation's office, and print its recovery kit
    ///
    /// The office is a space, and every member of it is an operator. Each person's code holds the
    /// credentials of its first three stores.
    Create(super::create::Args),
    /// Print a code for each person, which enrols all of her devices
    Add {
        /// What the organisation calls her
        #[arg(value_name = "NAME", required = true)]
        names: Vec<String>,
        /// She has had a code, and needs a new one. Her earlier one still works
        #[arg(long)]
        again: bool,
    },
    /// Enrol this device with its owner's code. `cranny pair` passes that on
    Join {
        /// The code, or - to read it from standard input
        code: String,
    },
    /// Have a space take the organisation's orders. Only an admin may
    Attach {
        /// The space
        folder: PathBuf,
    },
    /// Have a space take no more orders. For 14 days that does not shield this device
    Detach {
        /// The space
        folder: PathBuf,
    },
    /// Show whose this device is, its attached spaces, and the orders that wait for you
    Status,
    /// Ask every attached space to revoke a lost device or a person, for good
    ///
    /// It prints each space's state as its admins report it, and the least of them. If it is stopped,
    /// `cranny run` keeps asking.
    Revoke {
        /// The lost device, by its name or its tag in `cranny fleet --json`
        #[arg(value_name = "NAME/DEVICE", required_unless_present = "person", requires = "since", value_parser = device)]
        device: Option<(String, String)>,
        /// Remove a person with all her devices instead
        #[arg(long, value_name = "NAME", conflicts_with = "device")]
        person: Option<String>,
        /// When it went missing: now, 3h, yesterday or 2027-01-31 [default for a person: now]
        #[arg(long, value_name = "WHEN", value_parser = when::moment)]
        since: Option<When>,
        /// The state to wait for
        #[arg(long, value_name = "STATE", default_value = "done")]
        until: Until,
        /// Leave this space out of the summary. Its admins are still asked. It can be repeated
        #[arg(long, value_name = "SPACE")]
        without: Vec<String>,
    },
    /// Replace the operator's key, after revoking a lost operator in the office
    Rekey {
        /// The office's recovery kit, or - to read it from standard input
        #[arg(long, value_name = "FILE")]
        kit_file: PathBuf,
        /// Keep reports and orders on this store. It can be given three times [default: the office's
        /// home stores]
        #[arg(long = "store", value_name = "URL")]
        stores: Vec<String>,
    },
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Until {
    CutOff,
    Done,
}

impl Args {
    pub fn request(self) -> Request {
        let set_attached = |folder: PathBuf, is_attached| {
            Request::SetAttached(SetAttached { folder: folder.into(), is_attached })
        };
        match self.action {
            Action::Create(args) => Request::CreateOffice(args.create()),
            Action::Add { names, again } => Request::AddPeople(AddPeople { names, again }),
            Action::Join { code } => Request::Enrol(Enrol { code }),
            Action::Attach { folder } => set_attached(folder, true),
            Action::Detach { folder } => set_attached(folder, false),
            Action::Status => Request::Membership,
            Action::Revoke { device, person, since, until, without } => {
                let (owner, device) = device.unzip();
                Request::OrderOut(OrderOut {
                    person: owner.or(person).unwrap_or_default(),
                    device,
                    since: since.unwrap_or(When::Now),
                    until: match until {
                        Until::CutOff => Stage::CutOff,
                        Until::Done => Stage::Done,
                    },
                    without,
                })
            }
            Action::Rekey { kit_file, stores } => {
                Request::Rekey(Rekey { kit_file: kit_file.into(), stores })
            }
        }
    }
}

fn device(typed: &str) -> Result<(String, String), &'static str> {
    let (person, device) = typed.split_once('/').ok_or("give NAME/DEVICE, or --person NAME")?;
    Ok((person.to_owned(), device.to_owned()))
}
