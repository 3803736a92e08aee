//! What is said of a space's lenders and vault.

use cranny_api::upkeep::{KeeperOffer, Occasion, Vault};
use serde_json::{Value, json};

use super::shown;
use crate::words;

/// Adds the vault's fields to a line for scripts. They are null or empty if the space is not open.
pub fn add_fields(line: &mut Value, vault: Option<&Vault>) {
    line["common_bytes"] = json!(vault.map(|it| it.common_bytes));
    line["vaulted_bytes"] = json!(vault.map(|it| it.vaulted_bytes));
    line["lenders"] = json!(vault.map_or_else(Vec::new, |it| shown(&it.lenders)));
    line["vaults_after_s"] = json!(vault.and_then(|it| it.after).map(|it| it.as_secs_f64()));
    line["vault_is_emptying"] = json!(vault.map(|it| it.is_emptying));
    line["vault_needs_kit"] = json!(vault.map(|it| it.needs_kit));
    line["keeper_offer"] = json!(vault.and_then(|it| it.offer.as_ref()).map(|it| json!({
        "done_now_s": it.done_now.as_secs(),
        "done_with_keeper_s": it.done_with_keeper.as_secs(),
    })));
}

/// What a person should know of it.
pub fn lines(vault: &Vault) -> Vec<String> {
    let (vaulted, common) = (words::size(vault.vaulted_bytes), words::size(vault.common_bytes));
    let lenders = shown(&vault.lenders).join(" or ");
    let mut lines = Vec::new();
    if vault.needs_kit {
        lines.push(
            "A vault has no keeper left, so its files and any revocation wait. An admin must run \
             `cranny lender on` with the recovery kit."
                .to_owned(),
        );
    } else if let Some(sweepers) = &vault.sweepers {
        let sweepers = shown(sweepers);
        lines.push(format!(
            "A restored store may serve what a vault once held, so revocations wait. Run `cranny sync` \
             on {}. If that is gone, an admin must run `cranny lender on` with the recovery kit.",
            sweepers.join(" or ")
        ));
    } else if vault.is_emptying {
        lines.push(format!(
            "A vault is being emptied, and {vaulted} is in it. That needs `cranny run` on a keeper."
        ));
    }
    if !vault.lenders.is_empty() {
        lines.push(format!(
            "Vault: {vaulted} of older files, which are fetched only while {lenders} is running. \
             A revocation moves the other {common}."
        ));
    }
    lines.extend(vault.offer.iter().flat_map(|it| offer(it, &common)));
    lines
}

fn offer(offer: &KeeperOffer, size: &str) -> [String; 2] {
    let occasion = match offer.occasion {
        Occasion::Large => format!("Each revocation moves all {size} of this space."),
        Occasion::ManyDevices => "If a device is lost, all saves wait for an admin.".into(),
        Occasion::AdminsSeldomOn => {
            "The admins are seldom on. If a device is lost, all saves wait for one.".into()
        }
    };
    let [now, then] = [offer.done_now, offer.done_with_keeper].map(words::span);
    let rate = words::size(offer.bytes_a_second);
    [
        format!(
            "{occasion} A keeper, an admin's machine that stays on, would help: see `cranny help keeper`. \
             With an admin on, `done` takes about {now} at {rate} a second, and longer as the space grows. \
             With a keeper it stays at about {then}."
        ),
        "A keeper can read the space, `done` waits for every keeper, and losing one moves everything. \
         `done` then misses older files that a store gets back from part of a backup, or puts over 16 minutes late."
            .into(),
    ]
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn the_offer_of_a_keeper_gives_both_times_and_the_price() {
        let [done_now, done_with_keeper] = [7200, 25].map(Duration::from_secs);
        let (occasion, bytes_a_second) = (Occasion::Large, 25_000_000);
        let offer = Some(KeeperOffer { occasion, done_now, done_with_keeper, bytes_a_second });
        let text = lines(&Vault { offer, ..Vault::default() }).concat();
        let [now, then] = [done_now, done_with_keeper].map(words::span);
        for part in [&now, &then, "can read", "waits for every", "moves everything", "16 minutes"] {
            assert!(text.contains(part), "{part} is not in {text}");
        }
        assert_eq!(lines(&Vault::default()), [""; 0]);
    }
}
