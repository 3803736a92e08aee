//! A stolen writer claims an upload that another device has reserved, and is read first.

use cranny_format::{
    Hash,
    document::{Upload, UploadId},
    enrolment::Role,
    manifest::Fact,
};
use cranny_sim::{Action, Verb};

use super::{Forger, last, revoke_stolen, theft};
use crate::script::{log_of, named, on, revoke, secs, team};

/// Lets the thief say something of the reservation that a writer keeps for its next save.
fn squat(claim: impl Fn(UploadId, Fact) -> Vec<Fact>) {
    theft(async |cluster| {
        let (admin, [writer, stolen, other]) = team(cluster, [Role::Writer; 3]).await;
        let refusal = Action::Fail(cranny_engine::StoreErrorKind::Unreachable);
        let unread = on(cluster, refusal, (&admin, Verb::Get), named(log_of(&writer)));
        writer.write("one", "a source").await.unwrap();
        let mut forger = Forger::steal(cluster, &stolen).await;
        let facts = last(cluster, &writer).unverified().unwrap().facts.into_iter();
        let mut claims = facts.filter_map(|fact| match fact {
            Fact::Reserve { upload, .. } => Some(claim(upload, fact)),
            _ => None,
        });
        forger.append(claims.next().unwrap(), Vec::new()).await;
        admin.sync().await.unwrap_err();
        assert_eq!(admin.space().heads()[&stolen.id()] + 1, forger.next.sequence);
        unread.release();
        revoke_stolen(&admin, &stolen).await;

        let saved = writer.write("after", "a new source").await.unwrap();
        cluster.world().sleep(secs(10)).await;
        revoke(&admin, &other).await;
        let joiner = cluster.join(&admin, Role::Writer).await;
        for node in [&admin, &writer, &joiner] {
            assert_eq!(node.read_version(saved).await.unwrap(), b"a new source");
        }
    });
}

#[test]
fn a_thief_cannot_reserve_and_release_anothers_upload() {
    squat(|upload, reservation| vec![reservation, Fact::Release(upload)]);
}

#[test]
fn a_thief_cannot_finish_anothers_upload() {
    squat(|id, reservation| {
        let Fact::Reserve { epoch, .. } = reservation else { unreachable!() };
        let blobs = vec![Hash::of(b"a lie")];
        vec![Fact::Upload(Upload { id, epochs: vec![epoch], size: 5, blobs })]
    });
}
