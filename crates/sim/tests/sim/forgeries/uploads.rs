//! A stolen device speaks for an upload that is not its own.

use cranny_format::{
    Hash,
    document::{Upload, UploadId},
    enrolment::Role,
    manifest::{Fact, LogEntry},
};
use cranny_sim::{Action, Verb};

use super::{Forger, last, readable, revoke_stolen, theft};
use crate::script::{
    epoch, epoch_key, is_content, log_of, lose, named, noise, on, revoke, secs, sees, team,
};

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

/// An honest compactor can do the same, if it and the closer disagree about a fork.
#[test]
fn a_closing_keeps_no_page_that_another_admin_has_freed() {
    theft(async |cluster| {
        let (admin, [other, writer]) = team(cluster, [Role::Admin, Role::Writer]).await;
        writer.write("plan", "").await.unwrap();
        let pages = on(cluster, Action::Watch, (&admin, Verb::Put), is_content);
        admin.space().set_role(writer.id(), Role::ReadOnly).unwrap();
        cluster.world().sleep(secs(60)).await;
        let key = epoch_key(&admin);
        let closing = (0..).map(|position| key.log(admin.id(), position)).find_map(|place| {
            let entry: LogEntry = place.open(cluster.store(0).peek(place.name).unwrap()).unwrap();
            entry.manifest.unverified().unwrap().closing
        });
        let upload = closing.unwrap().layers.last().unwrap().uploads[0].id;
        let freed = Fact::Freed { upload, blobs: vec![0], epoch: epoch(&admin) };
        Forger::steal(cluster, &other).await.append(vec![freed], Vec::new()).await;
        lose(cluster, &Vec::from_iter(pages.caught().iter().map(|put| put.name))).await;

        admin.space().set_role(writer.id(), Role::Writer).unwrap();
        cluster.world().sleep(secs(60)).await;
        let joiner = cluster.begin_join(&admin, Role::Writer, false).await.unwrap();
        sees(cluster, &joiner, "plan").await;
    });
}

#[test]
fn a_thief_cannot_shrink_its_own_devices_reservation() {
    theft(async |cluster| {
        let (admin, [stolen]) = team(cluster, [Role::Writer]).await;
        let mut entries = 0;
        let is_entry = named(log_of(&stolen));
        let finishing = on(
            cluster,
            Action::Fail(cranny_engine::StoreErrorKind::Unreachable),
            (&stolen, Verb::Put),
            move |put| {
                entries += usize::from(is_entry(put));
                is_entry(put) && entries > 3
            },
        );
        stolen.write("film", noise(3 << 20)).await.unwrap_err();
        let facts = last(cluster, &stolen).unverified().unwrap().facts;
        let Some(&Fact::Reserve { upload, blobs: 2.., epoch }) = facts.last() else {
            panic!("the upload is not unfinished: {facts:?}")
        };
        let mut forger = Forger::steal(cluster, &stolen).await;
        finishing.release();
        admin.sync().await.unwrap();
        forger.next.sequence = admin.space().heads()[&stolen.id()] + 1;
        forger.append(vec![Fact::Reserve { upload, blobs: 1, epoch }], Vec::new()).await;
        revoke_stolen(&admin, &stolen).await;
        assert_eq!(readable(cluster, &forger.loot).await, []);
    });
}
