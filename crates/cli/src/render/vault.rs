//! What is said of a space's lenders and vault.

use cranny_api::{Role, upkeep::Vault};
use serde_json::{Value, json};

use super::shown;
use crate::words;

/// From this size on, moving everything takes minutes on a fast link and hours on a slow one.
const SUGGESTED_FROM_BYTES: u64 = 50_000_000_000;

/// Adds the vault's fields to a line for scripts. They are null or empty if the space is not open.
pub fn add_fields(line: &mut Value, vault: Option<&Vault>) {
    line["common_bytes"] = json!(vault.map(|it| it.common_bytes));
    line["vaulted_bytes"] = json!(vault.map(|it| it.vaulted_bytes));
    line["lenders"] = json!(vault.map_or_else(Vec::new, |it| shown(&it.lenders)));
    line["vaults_after_s"] = json!(vault.and_then(|it| it.after).map(|it| it.as_secs_f64()));
    line["vault_is_emptying"] = json!(vault.map(|it| it.is_emptying));
    line["vault_needs_kit"] = json!(vault.map(|it| it.needs_kit));
}

/// What a person with this role should know of it.
pub fn lines(vault: &Vault, role: Role) -> Vec<String> {
    let (vaulted, common) = (words::size(vault.vaulted_bytes), words::size(vault.common_bytes));
    let lenders = shown(&vault.lenders).join(" or ");
    let mut lines = Vec::new();
    if vault.needs_kit {
        lines.push(
            "A vault has no lender left, so its files and any revocation wait. An admin must run \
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
            "A vault is being emptied, and {vaulted} is in it. That needs `cranny run` on a lender."
        ));
    }
    if !vault.lenders.is_empty() {
        lines.push(format!(
            "Vault: {vaulted} of older files, which are fetched only while {lenders} is running. \
             A revocation moves the other {common}."
        ));
    } else if role == Role::Admin && vault.common_bytes >= SUGGESTED_FROM_BYTES {
        lines.push(format!(
            "Each revocation moves all {common} of this space. With an admin's device that is \
             always on, it need not: see `cranny help lender`."
        ));
    }
    lines
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lender_is_suggested_only_to_an_admin_of_a_large_space() {
        let suggests = |common_bytes, role| {
            let vault = Vault { common_bytes, ..Vault::default() };
            lines(&vault, role).concat().contains("cranny help lender")
        };
        assert!(suggests(SUGGESTED_FROM_BYTES, Role::Admin));
        assert!(!suggests(SUGGESTED_FROM_BYTES - 1, Role::Admin));
        assert!(!suggests(SUGGESTED_FROM_BYTES, Role::Writer));
    }
}
