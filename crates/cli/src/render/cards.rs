use cranny_api::cards::{Health, Held, Reply, Told};
use serde_json::json;

use super::{Printer, shown};
use crate::{codes, terminal, words};

pub fn show(reply: Reply, out: &mut Printer) {
    match reply {
        Reply::Made { card, device, stores, page } => {
            out.explain(format!("This card cuts {device} off from all its spaces, and opens no file:\n"));
            let address = page.as_ref().map(|page| format!("{page}#")).unwrap_or_default();
            let code = codes::as_shown_after(&address, &card, terminal::columns());
            out.say(json!({"card": card, "stores": stores, "page": page}), code);
            if let Some(page) = page {
                out.explain(format!("\nOn a phone, scan it, or enter it on {page}"));
            }
            out.explain(format!(
                "\nIt is not shown again. Print it, or give it to someone whom you can call, and NEVER keep it \
                 with this device. To use it, run `cranny card use -` on any computer.\n\
                 It carries the credentials of {}, and works while those do.",
                shown(&stores).join(", ")
            ));
        }
        Reply::Cancelled => out.say(
            json!({"card_state": "cancelled"}),
            "This device's earlier card is cancelled. Admins still heed it for 14 days, so destroy it, and \
             tell anyone who waits for your check-ins.",
        ),
        Reply::NoCard => out.explain("This device has no card. `cranny card new` makes one, which cuts it off if it is taken."),
        Reply::Ended => out.warn("This device's card has ended with its last space. Make a new one when you are back."),
        Reply::Stays => out.warn(
            "This device's card STILL WORKS, and destroys the keys that stay in the stores. For that, this device \
             keeps the addresses and credentials of the card's stores, until `cranny travel --revoked` or `cranny card cancel`.",
        ),
        Reply::Unwatched(_) if !out.is_first("unwatched") => {}
        Reply::Unwatched(count) => out.warn(format!(
            "Check-ins for {} are NOT WATCHED until `cranny unlock`, so a missed one cuts nobody off.",
            words::count(count, "held card")
        )),
        Reply::Own(health) => {
            let (state, text) = match health {
                Health::Works => return out.explain("This device's card works."),
                Health::Used => ("used", "This device's CARD HAS BEEN USED.".to_owned()),
                Health::Broken(why) => ("broken", format!("This device's CARD NO LONGER WORKS: {why}. Run `cranny card new`.")),
                Health::Unknown => ("unknown", "This device's card may not work: its stores do not answer.".to_owned()),
            };
            out.say(json!({"card_state": state}), text);
        }
        Reply::Uncovered { folder, why } => out.say(
            json!({"card_uncovered": folder.to_string_lossy(), "why": why}),
            format!("This device's card may NOT COVER {folder}: {why}."),
        ),
        Reply::For { device } => out.explain(format!("This is the card of {device}.")),
        Reply::UsedBefore => out.warn("This CARD HAS BEEN USED. Using it again is harmless, and shows the outcome."),
        Reply::Cutting { device, spaces } => {
            let device = device.map_or("the device".to_owned(), |it| it.to_string());
            out.explain(format!("Cutting {device} off from {}.", words::count(spaces, "space")));
        }
        Reply::Awaited { .. } => {}
        Reply::Covers { space, doubt, admins } => {
            let text = match (&doubt, admins) {
                (Some(why), _) => format!("NOT COVERED: {why}."),
                (None, None) => "covered, but no admin would be told.".to_owned(),
                (None, Some(0)) => "covered. With no other admin, the recovery kit must finish.".to_owned(),
                (None, Some(_)) => "covered.".to_owned(),
            };
            let line = json!({"space": space, "covered": doubt.is_none(), "why": doubt, "admins": admins});
            out.say(line, format!("{space}: {text}"));
        }
        Reply::Outcome { device, space, id, doubt, told } => {
            let (state, verdict) = match &doubt {
                None => ("cut-off", "CUT OFF.".to_owned()),
                Some(why) => ("pending", format!("PENDING: {why}.")),
            };
            let (admins, next) = match told {
                Told::Admins(0) => (0, "It has no other admin, so the recovery kit is needed.".to_owned()),
                Told::Admins(count) => (count, format!("Request left for {}.", words::count(count, "admin"))),
                Told::Failed(why) if doubt.is_none() => (0, format!("NO ADMIN is told: {why}.")),
                Told::Nobody | Told::Failed(_) => (0, "NO ADMIN is told.".to_owned()),
            };
            let whose = device.as_ref().map(|device| format!("{device} in ")).unwrap_or_default();
            out.say(
                json!({"space": space, "id": id, "device": device, "state": state, "why": doubt, "admins": admins}),
                format!("{whose}{space}: {verdict} {next}"),
            );
        }
        Reply::Used => out.explain("Spaces not listed are not covered. Only `done` counts: ask an admin."),
        Reply::Held(held) if held.is_empty() => out.explain("This device holds no cards."),
        Reply::Held(held) => held.into_iter().for_each(|held| show_held(held, out)),
        Reply::Holding { device, words, period, is_running } => {
            let check_ins = words.as_ref().zip(period).map(|(words, period)| format!(
                "\nGive its owner these words to learn by heart. They are not shown again:\n\n  {words}\n\n\
                 `cranny run` here uses the card once {} pass without `cranny check-in` on that device.",
                words::span(period)
            ));
            let text = format!("Holding the card of {device}.{}", check_ins.unwrap_or_default());
            out.say(json!({"held": device, "words": words}), text);
            if period.is_some() && !is_running {
                out.warn("`cranny run` is NOT RUNNING here. Start it, and keep this device awake and unlocked.");
            }
        }
        Reply::Dropped { device } => out.say(json!({"dropped": device}), format!("Let go of the card of {device}.")),
        Reply::StillHeld(count) => out.warn(format!(
            "This device still holds {} of other people's, which a thief could use. See `cranny card drop`.",
            words::count(count, "card")
        )),
        Reply::CheckedIn => out.say(json!({"checked_in": true}), "Checked in."),
        Reply::PrintAgain { url, devices } => out.say(
            json!({"cards_to_print_again": devices, "store": url}),
            format!(
                "The cards of these devices carry the present credential of {url}, and stop working with it. \
                 Before you cancel that, run `cranny sync` and `cranny card new` on each:\n{}",
                super::listed(&devices).trim_end()
            ),
        ),
    }
}

fn show_held(Held { device, time_left, is_overdue, .. }: Held, out: &mut Printer) {
    let state = match time_left {
        _ if is_overdue => {
            ": USED, after a missed check-in. `cranny card use --member` shows the outcome"
                .to_owned()
        }
        Some(left) => format!(": is used in {}, unless a check-in comes", words::span(left)),
        None => String::new(),
    };
    let seconds_left = time_left.map(|left| left.as_secs());
    out.say(
        json!({"held": device, "seconds_left": seconds_left, "overdue": is_overdue}),
        format!("{device}{state}"),
    );
}
