use std::time::Duration;

use cranny_api::{
    Request, When,
    cards::{CheckCard, DropCards, HoldCard, NewCard, UseCard, Which},
};

use crate::when;

/// Make or use a card, which cuts a lost device off with no other device
///
/// A card is a QR code and a short text. It covers every space of one device, later ones too, and opens
/// none of them. Keep it apart from that device: on paper, or with someone whom you can call.
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Print a card for this device. Any earlier one is cancelled
    New {
        /// Keep it on this store, and not on home stores of this device. It can be given three times.
        /// A card works only while its stores take the credentials that are printed on it
        #[arg(long = "store", value_name = "URL")]
        stores: Vec<String>,
        /// An admin has revoked this device from each space that it left with its keys in the stores
        #[arg(long)]
        revoked: bool,
    },
    /// Cut a card's device off from all its spaces. It works on any computer, with no `init`
    ///
    /// Any running admin then revokes the device unasked. That cannot be undone.
    Use {
        /// The card, or - to read it from standard input
        #[arg(required_unless_present = "member")]
        card: Option<String>,
        /// Use every card that this device holds for MEMBER, or for MEMBER/DEVICE
        #[arg(long, value_name = "NAME", conflicts_with = "card")]
        member: Option<String>,
        /// When it went missing: now, 3h or 14:30. Its owner's devices that it let in since then go too
        #[arg(long, value_name = "WHEN", value_parser = when::moment)]
        since: Option<When>,
    },
    /// List the spaces that a card covers, and change nothing
    Check {
        /// The card, or - to read it from standard input
        card: String,
    },
    /// Cancel this device's card. It can still have the device revoked for 14 days
    Cancel,
    /// Keep someone's card on this device, which need not be in any space
    Hold {
        /// The card, or - to read it from standard input
        card: String,
        /// What to call it, in place of the names that its device gave
        #[arg(long = "as", value_name = "MEMBER/DEVICE")]
        name: Option<String>,
        /// Have `cranny run` use it once its owner has not run `cranny check-in` for this long. Holding
        /// it again without this ends that
        #[arg(long, value_name = "T", value_parser = when::duration)]
        check_in: Option<Duration>,
    },
    /// List the cards that this device holds
    List,
    /// Let go of held cards, and stop waiting for their check-ins
    Drop {
        /// MEMBER, or MEMBER/DEVICE
        name: String,
    },
}

impl Args {
    pub fn request(self) -> Request {
        match self.action {
            Action::New { stores, revoked } => Request::NewCard(NewCard { stores, revoked }),
            Action::Use { card, member, since } => {
                let which = member.map_or(Which::Code(card.unwrap_or_default()), Which::Held);
                Request::UseCard(UseCard { which, since, asks_first: false })
            }
            Action::Check { card } => Request::CheckCard(CheckCard { card }),
            Action::Cancel => Request::CancelCard,
            Action::Hold { card, name, check_in } => {
                Request::HoldCard(HoldCard { card, name, check_in })
            }
            Action::List => Request::ListCards,
            Action::Drop { name } => Request::DropCards(DropCards { name }),
        }
    }
}
