//! A stolen admin that does not lend says something about the vault.

use cranny_engine::{Stage, vault_keys};
use cranny_format::{
    enrolment::Role::*,
    manifest::Fact,
    vault::{Recall, Statement},
};

use super::{Forger, Plot, last_upload, revoke_stolen, theft};
use crate::{
    races::lending::{library, reads_all},
    script::{epoch, revoke, secs},
};

#[test]
fn v12_an_epoch_that_leaves_the_vault_out_is_refused() {
    theft(async |cluster| {
        let (lender, [stolen, reader]) = library(cluster, [Admin, ReadOnly]).await;
        let (mut forger, before) = (Forger::steal(cluster, &stolen).await, epoch(&reader));
        forger.issue(&reader, Plot::terms(|epoch| epoch.lending.deeds.clear())).await;
        assert_eq!(epoch(&reader), before);
        revoke_stolen(&lender, &stolen).await;
        reads_all(&reader).await;
    });
}

#[test]
fn v12_only_a_lenders_word_ends_a_recall_or_vaults_a_file() {
    theft(async |cluster| {
        let (lender, [admin, stolen, borrower]) = library(cluster, [Admin, Admin, Writer]).await;
        let vault = *vault_keys(&*lender.space().db()).unwrap().keys().next().unwrap();
        borrower.borrow(&[0.0]).await;
        lender.crash();
        admin.revoke(&borrower).await.unwrap();
        cluster.world().sleep(secs(120)).await;
        admin.write("recent", "a source").await.unwrap();
        let upload = last_upload(cluster, &admin);
        let mut forger = Forger::steal(cluster, &stolen).await;
        let words = [Recall::Done, Recall::Moved, Recall::Emptied];
        let words = words.map(|it| Statement::Recalled(epoch(&admin), it)).into_iter();
        let lies = words.chain([Statement::Vaulted(vec![(upload, vec![Default::default()])])]);
        forger.append(lies.map(|it| Fact::Vault(vault, it)).collect(), Vec::new()).await;
        admin.sync().await.unwrap();
        assert_eq!(admin.stage(&borrower), Some(Stage::CutOff));
        lender.start();
        revoke(&admin, &stolen).await;
        assert_eq!(admin.read("recent").await.unwrap(), b"a source");
        reads_all(&admin).await;
    });
}
