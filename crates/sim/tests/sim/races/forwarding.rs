//! A device that is no admin holds the only record of something that the admin must learn.

use cranny_engine::{Stage, StoreErrorKind::Unreachable, Warning};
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
        let (admin, [reader, laptop]) = team(cluster, [Writer, Admin]).await;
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

#[test]
fn a_write_in_a_branch_that_no_admin_knows_does_not_wait_for_the_move() {
    play(setup(), async |cluster| {
        let (admin, [writer, laptop, other]) = team(cluster, [Writer, Admin, Writer]).await;
        admin.machine().pause();
        let old = epoch(&laptop);
        laptop.space().set_role(other.id(), ReadOnly).unwrap();
        until(cluster, "the keys change", || epoch(&laptop) != old).await;
        let commit = epoch_key(&laptop).commit().name;
        laptop.go_away();
        writer.sync().await.unwrap();
        writer.write("plan", "secret").await.unwrap();
        other.go_away();
        writer.machine().pause();
        laptop.tamper(commit, None).await;
        cluster.world().sleep(2 * STALENESS).await;

        let old_commit = named([epoch_key(&admin).commit().name]);
        let stalled = on(cluster, Action::Fail(Unreachable), (&admin, Verb::Delete), old_commit);
        admin.machine().resume();
        admin.revoke(&laptop).await.unwrap();
        writer.machine().resume();
        sees(cluster, &admin, "plan").await;
        assert_eq!(admin.read("plan").await.unwrap(), b"secret");
        assert_eq!(admin.stage(&laptop), Some(Stage::CutOff));
        stalled.release();
    });
}

#[test]
fn an_admin_that_gives_a_closing_up_asks_for_what_it_held_though_no_manifest_waits() {
    play(setup(), async |cluster| {
        let (sleeper, [laptop, author, reader]) = team(cluster, [Admin, Writer, Writer]).await;
        sleeper.crash();
        author.write("archived", "").await.unwrap();
        author.crash();
        let pages = on(cluster, Action::Watch, (&laptop, Verb::Put), is_content);
        laptop.space().set_role(author.id(), ReadOnly).unwrap();
        cluster.world().sleep(secs(60)).await;
        laptop.go_away();
        for put in pages.caught() {
            laptop.tamper(put.name, None).await;
        }
        cluster.world().sleep(2 * STALENESS).await;
        sleeper.start();
        sleeper.opened().await.unwrap();
        revoke(&sleeper, &laptop).await;

        let asks = || sleeper.space().status().warnings.contains(&Warning::LostHistory);
        until(cluster, "the admin says what to do", asks).await;
        sleeper.space().set_role(reader.id(), Admin).unwrap();
        cluster.world().sleep(secs(60)).await;
        reader.insist(async |space| space.check(true).await).await.unwrap();
        sees(cluster, &sleeper, "archived").await;
        assert!(!asks());
    });
}

#[test]
fn admins_that_all_lack_a_destroyed_archive_go_on_without_it() {
    play(setup(), async |cluster| {
        let (founder, [second, laptop, other]) = team(cluster, [Admin, Admin, Writer]).await;
        [&founder, &second].into_iter().for_each(Node::crash);
        other.write("archived", "").await.unwrap();
        let pages = on(cluster, Action::Watch, (&laptop, Verb::Put), is_content);
        laptop.space().set_role(other.id(), ReadOnly).unwrap();
        cluster.world().sleep(secs(60)).await;
        laptop.go_away();
        for put in pages.caught() {
            laptop.tamper(put.name, None).await;
        }
        cluster.world().sleep(2 * STALENESS).await;
        founder.start();
        founder.opened().await.unwrap();
        founder.revoke(&laptop).await.unwrap();
        cluster.world().sleep(secs(600)).await;
        assert!(!founder.space().is_caught_up(), "the second may have the archive");
        second.start();
        revoke_without(&founder, &laptop, &other).await;
        for admin in [&founder, &second] {
            admin.write(&admin.to_string(), "").await.unwrap();
            sees(cluster, &other, &admin.to_string()).await;
        }
    });
}
