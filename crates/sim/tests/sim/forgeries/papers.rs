//! The chain names devices whose papers are in no store, and there are two admins.

use cranny_engine::Stage;
use cranny_format::{
    chain::Change,
    enrolment::{Enrolment, Role::*},
    manifest::Fact,
};
use cranny_sim::{Cluster, Node};

use super::{Forger, keys, theft};
use crate::{
    rogue::admission,
    script::{secs, team, until},
};

/// Has a stolen admin let two devices in, and returns the papers that it keeps to itself.
async fn admit_unseen(forger: &mut Forger<'_>, admins: [&Node; 2]) -> [Enrolment; 2] {
    let papers = admins.map(|it| forger.enrolment(it, it, keys(it).identity().pairing, Writer));
    let admissions = papers.iter().map(|it| admission(it, None)).collect();
    let record = forger.chain.sign(&forger.keys, Change::Admit(admissions));
    forger.append(vec![Fact::Decided(vec![record])], Vec::new()).await;
    for admin in admins {
        admin.insist(async |space| space.refresh().await).await.unwrap();
    }
    papers
}

async fn is_done(cluster: &Cluster, admin: &Node, lost: &Node) {
    until(cluster, "it is done", || admin.stage(lost) == Some(Stage::Done)).await;
}

#[test]
fn admins_that_all_lack_a_devices_papers_go_on_without_it() {
    theft(async |cluster| {
        let (founder, [deputy, stolen, lost]) = team(cluster, [Admin, Admin, Writer]).await;
        admit_unseen(&mut Forger::steal(cluster, &stolen).await, [&founder, &deputy]).await;
        deputy.machine().set_online(false);
        founder.space().set_role(stolen.id(), Writer).unwrap();
        founder.revoke(&lost).await.unwrap();
        cluster.world().sleep(secs(600)).await;
        assert_eq!(founder.stage(&lost), Some(Stage::CutOff), "the deputy may have the papers");
        deputy.machine().set_online(true);
        is_done(cluster, &founder, &lost).await;
    });
}

#[test]
fn two_admins_that_each_have_the_papers_that_the_other_lacks_exchange_them() {
    theft(async |cluster| {
        let (founder, [deputy, stolen, lost]) = team(cluster, [Admin, Admin, Writer]).await;
        let mut forger = Forger::steal(cluster, &stolen).await;
        let papers = admit_unseen(&mut forger, [&founder, &deputy]).await;
        let next = forger.next.clone();
        for (papers, [reader, other]) in
            papers.iter().zip([[&founder, &deputy], [&deputy, &founder]])
        {
            other.machine().set_online(false);
            reader.machine().set_online(true);
            forger.next = next.clone();
            forger.append(vec![Fact::Papers(papers.clone().into())], Vec::new()).await;
            reader.insist(async |space| space.refresh().await).await.unwrap();
            reader.machine().set_online(false);
        }
        [&founder, &deputy].into_iter().for_each(|it| it.machine().set_online(true));
        founder.space().set_role(stolen.id(), Writer).unwrap();
        founder.revoke(&lost).await.unwrap();
        is_done(cluster, &founder, &lost).await;
        assert_eq!(founder.space().devices().len(), 4 + papers.len());
    });
}
