//! Races in a space with lenders, `v01` to `v13`. The twelfth is among the forgeries.

mod asks;
mod copies;
mod deeds;
mod gone_back;
mod loans;
mod older_blobs;
mod restores;
mod sole_store;
mod vaulting;

use std::{collections::BTreeSet, time::Duration};

use cranny_crack::Kind;
use cranny_engine::vault_keys;
use cranny_format::{Name, enrolment::Role};
use cranny_sim::{Cluster, Node};

use crate::script::*;

/// The files that are in the vault from the start. Each is a blob of its own.
pub const OLD: [&str; 3] = ["old/0", "old/1", "old/2"];

/// An age that no write in these scripts reaches.
pub const NEVER: Duration = secs(365 * 86_400);

/// A thief's round in which it fetches nothing, and one in which it fetches all.
const HOARD: f64 = 0.0;
const FETCH: f64 = 1.0;

/// The founder, which lends the [`OLD`] files, and members that have never had them.
pub async fn library<const N: usize>(cluster: &Cluster, roles: [Role; N]) -> (Node, [Node; N]) {
    let lender = cluster.node(0);
    for path in OLD {
        lender.write(path, path).await.unwrap();
    }
    vault_all(&lender).await;
    let mut members = Vec::new();
    for role in roles {
        members.push(cluster.join(&lender, role).await);
    }
    // Settling has the last member read everything.
    team(cluster, [Role::ReadOnly]).await;
    cluster.world().sleep(secs(60)).await;
    (lender, members.try_into().unwrap_or_else(|_| unreachable!("there is one for each role")))
}

/// The same with a second lender, which comes first among the members.
async fn two_lenders<const N: usize>(cluster: &Cluster, roles: [Role; N]) -> (Node, [Node; N]) {
    let (first, members) = library(cluster, roles).await;
    members[0].lend(NEVER).await.unwrap();
    members[0].tend_vault().await.unwrap();
    cluster.settle().await;
    (first, members)
}

/// Vaults everything so far, through to the deletion of its common copies, and nothing later.
pub async fn vault_all(lender: &Node) {
    lender.lend(Duration::ZERO).await.unwrap();
    lender.tend_vault().await.unwrap();
    lender.lend(NEVER).await.unwrap();
    assert!(lender.vault().vaulted_bytes > 0);
}

/// Waits until `by` says that `target`'s revocation is `moved`.
pub async fn moved(cluster: &Cluster, by: &Node, target: &Node) {
    until(cluster, "the revocation is moved", || by.says_moved(target)).await;
}

pub async fn reads_all(node: &Node) {
    for path in OLD {
        assert_eq!(node.read(path).await.unwrap(), path.as_bytes());
    }
}

/// The files that have a common copy, by the keys of a member that has never borrowed.
async fn common(cluster: &Cluster, member: &Node) -> Vec<String> {
    cluster.world().sleep(STALENESS).await;
    let report = haul(cluster, member.steal_keys().unwrap()).await;
    report.documents.iter().map(|it| it.path.to_string()).collect()
}

/// The places that a device's thief has borrowed, and that still hold something.
async fn borrowed(cluster: &Cluster, stolen: &Node) -> BTreeSet<Name> {
    let served = haul(cluster, stolen.steal_keys().unwrap()).await.served.into_iter();
    served.filter(|it| it.kind == Kind::Lent).map(|it| it.name).collect()
}

/// The names of a lender's ledger, written or not.
fn ledger(lender: &Node) -> Vec<Name> {
    let keys = vault_keys(&*lender.space().db()).unwrap().into_values();
    keys.flat_map(|key| (0..100).map(move |at| key.ledger(lender.id(), at).name)).collect()
}

/// The name of a lender's answers to a device.
fn answer(lender: &Node, to: &Node) -> Name {
    keys(lender).pair(&keys(to).identity()).answer(to.id(), lender.id()).name
}
