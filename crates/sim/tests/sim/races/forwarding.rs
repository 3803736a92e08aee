//! A reader holds the only record of a thief's accomplice, beside content that it must copy first.

use cranny_engine::{Stage, StoreErrorKind::Unreachable};
use cranny_format::{Name, enrolment::Role::*};
use cranny_sim::{Action, Cluster, Node, Verb};

use crate::script::*;

/// Has the thief erase these names, and the paused admin then revoke the laptop. Demands that the
/// admin hears of the accomplice, so that the reader can save again.
async fn assert_accomplice_is_revoked(
    cluster: &Cluster,
    [admin, reader, laptop, accomplice]: [&Node; 4],
    erased: &[Name],
) {
    [laptop, accomplice].into_iter().for_each(Node::go_away);
    reader.machine().pause();
    for name in erased {
        laptop.tamper(*name, None).await;
    }
    cluster.world().sleep(2 * STALENESS).await;
    admin.machine().resume();
    admin.revoke_all(std::slice::from_ref(laptop), Some(0)).await.unwrap();
    let is_done = || admin.space().revocation(laptop.id()).unwrap().stage == Stage::Done;
    until(cluster, "the laptop's revocation is done", is_done).await;
    reader.machine().resume();
    admin.reach(accomplice, Stage::Done).await;
    reader.write("news", "").await.unwrap();
}

#[test]
fn an_unfinished_upload_does_not_keep_an_accomplice_from_the_admin() {
    play(setup(), async |cluster| {
        let (admin, [reader, laptop]) = team(cluster, [Writer, Writer]).await;
        admin.machine().pause();
        laptop.mark_stolen();
        let accomplice = cluster.join_mine(&laptop, Writer).await;
        let log = log_of(&laptop);
        // The reservation is saved and the blob is put. The manifest never is.
        let manifest = named([log[log_end(cluster, &laptop) + 1]]);
        on(cluster, Action::Fail(Unreachable), (&laptop, Verb::Put), manifest);
        laptop.write("planted", "by the thief").await.unwrap_err();
        reader.sync().await.unwrap();
        let erased = &log[..log_end(cluster, &laptop)];
        assert_accomplice_is_revoked(cluster, [&admin, &reader, &laptop, &accomplice], erased)
            .await;
    });
}

#[test]
fn content_in_a_branch_that_is_given_up_does_not_keep_an_accomplice_from_the_admin() {
    play(setup(), async |cluster| {
        let (admin, [reader, laptop]) = team(cluster, [Writer, Admin]).await;
        admin.machine().pause();
        laptop.mark_stolen();
        let accomplice = cluster.join_mine(&laptop, Writer).await;
        let (old, mut erased) = (epoch(&laptop), log_of(&laptop));
        erased.truncate(log_end(cluster, &laptop));
        laptop.space().set_role(accomplice.id(), ReadOnly).unwrap();
        until(cluster, "the keys change", || epoch(&laptop) != old).await;
        laptop.write("planted", "by the thief").await.unwrap();
        erased.push(epoch_key(&laptop).commit().name);
        laptop.crash();
        sees(cluster, &reader, "planted").await;
        assert_accomplice_is_revoked(cluster, [&admin, &reader, &laptop, &accomplice], &erased)
            .await;
    });
}
