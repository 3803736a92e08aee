//! A thief erases records that only some devices have read.

use cranny_crack::Vandalism;
use cranny_engine::{
    Error, Matter, Obstacle, Stage, StoreErrorKind::Unreachable, Warning, WitnessId,
};
use cranny_format::enrolment::Role::*;
use cranny_sim::{Action, Cluster, NOW, Node, Request, Verb};

use crate::script::*;

#[test]
fn a_reader_forwards_what_shows_that_the_newest_epoch_is_not_clean() {
    play(setup(), async |cluster| {
        let (admin, [reader, laptop]) = team(cluster, [Writer, Admin]).await;
        admin.machine().pause();
        laptop.mark_stolen();
        let log = log_of(&laptop);
        laptop.write("planted", "by the thief").await.unwrap();
        let accomplice = cluster.join_mine(&laptop, Writer).await;
        reader.sync().await.unwrap();
        let end = log_end(cluster, &laptop);
        laptop.go_away();
        for name in &log[..end] {
            laptop.tamper(*name, None).await;
        }
        cluster.world().sleep(2 * STALENESS).await;
        admin.machine().resume();
        admin.revoke_all(std::slice::from_ref(&laptop), Some(0)).await.unwrap();
        admin.reach(&accomplice, Stage::Done).await;
        reader.write("news", "").await.unwrap();
    });
}

#[test]
fn a_thiefs_request_to_join_lets_nobody_in_when_a_reader_forwards_it() {
    play(setup(), async |cluster| {
        let (admin, [reader, laptop]) = team(cluster, [Writer, Writer]).await;
        admin.machine().pause();
        laptop.mark_stolen();
        let log = log_of(&laptop);
        laptop.write("planted", "by the thief").await.unwrap();
        let accomplice = apply(cluster, &laptop).await;
        reader.sync().await.unwrap();
        let end = log_end(cluster, &laptop);
        laptop.go_away();
        for name in &log[..end] {
            laptop.tamper(*name, None).await;
        }
        cluster.world().sleep(2 * STALENESS).await;
        admin.machine().resume();
        admin.revoke_all(std::slice::from_ref(&laptop), Some(0)).await.unwrap();
        admin.reach(&laptop, Stage::Done).await;
        sees(cluster, &admin, "planted").await;
        assert_eq!((accomplice.device(), admin.space().devices().len()), (None, 3));
        accomplice.go_away();
        reader.write("news", "").await.unwrap();
    });
}

/// A stolen admin erases its own rotation and closing, which only a writer has read, and is revoked.
async fn sleep_through_an_erased_rotation(cluster: &Cluster) -> [Node; 2] {
    let (sleeper, others) = team(cluster, [Admin, Writer, Writer]).await;
    sleeper.crash();
    erase_a_rotation(cluster, sleeper, others).await
}

async fn erase_a_rotation(cluster: &Cluster, sleeper: Node, others: [Node; 3]) -> [Node; 2] {
    let [laptop, writer, other] = others;
    writer.write("archived", "").await.unwrap();
    revoke(&laptop, &other).await;
    writer.write("later", "").await.unwrap();
    laptop.go_away();
    laptop.vandalise(Vandalism { seed: 0, share: 1.0, blobs: true, pickups: false }).await;
    cluster.world().sleep(2 * STALENESS).await;
    sleeper.start();
    sleeper.opened().await.unwrap();
    sleeper.revoke(&laptop).await.unwrap();
    // Whether anything shows the end of the laptop's log depends on the timing.
    if !cluster.world().until(secs(600), || sleeper.stage(&laptop) == Some(Stage::Done)).await {
        finish_without(&sleeper, &laptop, &laptop).await;
    }
    [sleeper, writer]
}

#[test]
fn a_stolen_admins_branch_stays_given_up_when_a_later_admin_rotates() {
    play(setup(), async |cluster| {
        let [sleeper, writer] = sleep_through_an_erased_rotation(cluster).await;
        sleeper.space().set_role(writer.id(), Admin).unwrap();
        cluster.world().sleep(secs(60)).await;
        let before = epoch(&writer);
        writer.space().set_role(sleeper.id(), Writer).unwrap();
        cluster.world().sleep(secs(60)).await;
        assert!(epoch(&writer) > before && epoch(&writer) == epoch(&sleeper));
    });
}

#[test]
fn a_writer_that_is_made_an_admin_brings_back_an_archive_that_no_admin_has_read() {
    play(setup(), async |cluster| {
        let [sleeper, writer] = sleep_through_an_erased_rotation(cluster).await;
        assert_asks_or_shows(cluster, &sleeper, &["archived", "later"]).await;
        promote_and_repair(cluster, &sleeper, &writer).await;
    });
}

#[test]
fn going_past_a_gap_hides_no_save_that_only_the_erased_archive_held() {
    play(setup(), async |cluster| {
        let (sleeper, [laptop, writer, other]) = team(cluster, [Admin, Writer, Writer]).await;
        sleeper.crash();
        for (author, path) in [(&laptop, "laptop's"), (&other, "other's")] {
            author.write(path, path).await.unwrap();
            sees(cluster, &writer, path).await;
        }
        let [sleeper, writer] = erase_a_rotation(cluster, sleeper, [laptop, writer, other]).await;
        assert_asks_or_shows(cluster, &sleeper, &["laptop's", "other's"]).await;
        promote_and_repair(cluster, &sleeper, &writer).await;
        sees(cluster, &sleeper, "laptop's").await;
        sees(cluster, &sleeper, "other's").await;
    });
}

#[test]
fn the_last_admin_goes_on_without_a_closing_whose_pages_are_gone() {
    play(setup(), async |cluster| {
        let (sleeper, [laptop, writer, other]) = team(cluster, [Admin, Writer, Writer]).await;
        sleeper.crash();
        writer.write("archived", "").await.unwrap();
        let pages = on(cluster, Action::Watch, (&laptop, Verb::Put), is_content);
        revoke(&laptop, &other).await;
        writer.write("later", "").await.unwrap();
        laptop.go_away();
        for put in pages.caught() {
            laptop.tamper(put.name, None).await;
        }
        cluster.world().sleep(2 * STALENESS).await;
        sleeper.start();
        cluster.world().sleep(secs(120)).await;
        assert!(!sleeper.space().is_caught_up(), "another admin may yet write the archive anew");
        revoke(&sleeper, &laptop).await;
        assert_promotion_mends(cluster, &sleeper, &writer).await;
    });
}

#[test]
fn the_last_admin_does_not_wait_for_one_that_only_the_destroyed_archive_names() {
    play(setup(), async |cluster| {
        let (sleeper, [laptop]) = team(cluster, [Admin]).await;
        sleeper.crash();
        laptop.mark_stolen();
        let pages = on(cluster, Action::Watch, (&laptop, Verb::Put), is_content);
        let accomplice = cluster.join_mine(&laptop, Admin).await;
        cluster.world().sleep(secs(60)).await;
        accomplice.go_away();
        laptop.go_away();
        for put in pages.caught() {
            laptop.tamper(put.name, None).await;
        }
        cluster.world().sleep(2 * STALENESS).await;
        sleeper.start();
        cluster.world().sleep(secs(60)).await;
        sleeper.revoke_all(std::slice::from_ref(&laptop), Some(0)).await.unwrap();
        sleeper.reach(&laptop, Stage::Done).await;
    });
}

/// Demands that an admin asks for lost history, and gets it by doing as it says.
async fn assert_promotion_mends(cluster: &Cluster, sleeper: &Node, writer: &Node) {
    until(cluster, "the admin says what to do", || asks_for_history(sleeper)).await;
    promote_and_repair(cluster, sleeper, writer).await;
}

fn asks_for_history(admin: &Node) -> bool {
    admin.space().status().warnings.contains(&Warning::LostHistory)
}

/// Demands that an admin asks for lost history, unless its user had it pass the gap and it lacks nothing.
async fn assert_asks_or_shows(cluster: &Cluster, admin: &Node, paths: &[&str]) {
    if !cluster.world().until(secs(600), || asks_for_history(admin)).await {
        assert!(took(cluster, "an admin went on past a gap in a lost device's log"));
        for path in paths {
            assert!(admin.entry(path).is_some(), "{path} is missing with no warning");
        }
        cluster.settle().await;
    }
}

async fn promote_and_repair(cluster: &Cluster, sleeper: &Node, writer: &Node) {
    sleeper.space().set_role(writer.id(), Admin).unwrap();
    cluster.world().sleep(secs(60)).await;
    writer.insist(async |space| space.check(true).await).await.unwrap();
    sees(cluster, sleeper, "archived").await;
    sees(cluster, sleeper, "later").await;
    assert!(!asks_for_history(sleeper));
}

#[test]
fn an_admin_that_was_away_hears_of_a_revocation_whose_record_the_thief_erased() {
    for resident in [true, false] {
        play(setup(), async |cluster| {
            let (admin, [deputy, desk]) = team(cluster, [Admin, Writer]).await;
            admin.crash();
            let phone = cluster.join_mine(&desk, Writer).await;
            let laptop = cluster.join_mine(&phone, Writer).await;
            deputy.go_away();
            phone.revoke(&laptop).await.unwrap();
            phone.reach(&laptop, Stage::CutOff).await;
            cluster.world().sleep(secs(10)).await;
            // Without the desk's first entry, the admin does not even know the phone.
            let firsts = [log_of(&desk)[0], log_of(&phone)[0]];
            desk.go_away();
            if !resident {
                phone.start_idle();
            }
            for name in firsts {
                laptop.tamper(name, None).await;
            }
            cluster.world().sleep(2 * STALENESS).await;
            admin.start();
            if !resident {
                phone.insist(async |space| space.tend().await).await.unwrap();
            }
            admin.reach(&laptop, Stage::Done).await;
        });
    }
}

#[test]
fn a_forwarder_deletes_what_an_abandoned_upload_left_under_an_erased_record() {
    play(setup(), async |cluster| {
        let (admin, [writer, laptop]) = team(cluster, [Writer, Writer]).await;
        admin.machine().pause();
        let is_later_copy = |it: &Request| is_content(it) && it.store > 0;
        let outage = on(cluster, Action::Fail(Unreachable), (&writer, Verb::Put), is_later_copy);
        writer.write("abandoned", "secret").await.unwrap_err();
        outage.release();
        writer.write("saved", "").await.unwrap();
        laptop.sync().await.unwrap();
        cluster.world().sleep(secs(10)).await;
        let log = log_of(&writer);
        let end = log_end(cluster, &writer);
        // Its own client would put the entries back.
        laptop.crash();
        writer.crash();
        for name in &log[..end] {
            laptop.tamper(*name, None).await;
        }
        cluster.world().sleep(2 * STALENESS).await;
        admin.machine().resume();
        revoke_without(&admin, &laptop, &writer).await;
        writer.start();
        cluster.world().sleep(secs(60)).await;
        assert!(!is_stored(cluster, outage.caught()[0].name));
    });
}

#[test]
fn a_joiner_stops_waiting_for_an_erased_manifest_that_only_its_lost_sponsor_had_read() {
    play(setup(), async |cluster| {
        let (admin, [sponsor, laptop]) = team(cluster, [Writer, Writer]).await;
        admin.machine().pause();
        laptop.write("erased", "").await.unwrap();
        sponsor.sync().await.unwrap();
        erase_own_log(cluster, &laptop).await;
        admin.machine().resume();
        let joiner = cluster.begin_join(&sponsor, Writer, true).await.unwrap();
        joiner.opened().await.unwrap();
        sponsor.go_away();
        cluster.world().sleep(secs(30)).await;
        assert!(!joiner.space().is_caught_up(), "the manifest may yet be published again");
        revoke(&admin, &laptop).await;
        until(cluster, "the joiner goes on", || joiner.space().is_caught_up()).await;
    });
}

/// Has a thief switch a device off and delete its log, and waits until that must show.
async fn erase_own_log(cluster: &Cluster, laptop: &Node) {
    let (log, end) = (log_of(laptop), log_end(cluster, laptop));
    laptop.go_away();
    for name in &log[..end] {
        laptop.tamper(*name, None).await;
    }
    cluster.world().sleep(2 * STALENESS).await;
}

#[test]
fn a_device_that_leaves_puts_back_what_a_thief_erased_from_the_middle_of_its_log() {
    play(setup(), async |cluster| {
        let (admin, [traveller, laptop]) = team(cluster, [Writer, Writer]).await;
        admin.machine().pause();
        traveller.write("plan", "").await.unwrap();
        let erased = log_of(&traveller)[log_end(cluster, &traveller) - 1];
        traveller.write("later", "").await.unwrap();
        cluster.world().sleep(secs(10)).await;
        laptop.go_away();
        laptop.tamper(erased, None).await;
        cluster.world().sleep(2 * STALENESS).await;
        traveller.travel().await.unwrap();
        admin.machine().resume();
        revoke(&admin, &laptop).await;
        sees(cluster, &admin, "plan").await;
    });
}

#[test]
fn a_device_does_not_leave_while_an_unclosed_epoch_lacks_a_write_of_its() {
    play(setup(), async |cluster| {
        let (admin, [traveller, laptop]) = team(cluster, [Writer, Writer]).await;
        let (log, first) = (log_of(&traveller), epoch(&admin));
        let unread =
            on(cluster, Action::Fail(Unreachable), (&admin, Verb::Get), named(log.clone()));
        traveller.write("plan", "").await.unwrap();
        let erased = log[log_end(cluster, &traveller) - 1];
        admin.revoke(&laptop).await.unwrap();
        until(cluster, "a rotation", || epoch(&traveller) != first).await;
        // Its own client would put back a copy that a stale store still shows it.
        laptop.crash();
        laptop.tamper(erased, None).await;
        cluster.world().sleep(2 * STALENESS).await;
        assert!(!is_stored(cluster, erased));
        admin.machine().pause();
        unread.release();
        let refusal = traveller.insist(async |space| Ok(space.secure_own_log().await)).await;
        assert!(refusal.unwrap().unwrap_err().to_string().contains("have lost"));
        admin.machine().resume();
        sees(cluster, &admin, "plan").await;
        admin.reach(&laptop, Stage::Done).await;
        traveller.travel().await.unwrap();
    });
}

async fn assert_done_waits_for(cluster: &Cluster, (admin, lost): (&Node, &Node), writer: &Node) {
    admin.revoke(lost).await.unwrap();
    cluster.world().sleep(secs(600)).await;
    let absent = admin.space().absent_witnesses(lost.id());
    let absent = Vec::from_iter(absent.iter().map(|it| (it.id, it.matter)));
    assert_eq!(absent, [(WitnessId::Device(writer.id()), Matter::ErasedSaves)]);
    assert_eq!(admin.stage(lost), Some(Stage::CutOff));
}

#[test]
fn done_names_an_author_that_has_left_if_its_write_is_erased_unread() {
    play(setup(), async |cluster| {
        let (admin, [traveller, laptop]) = team(cluster, [Writer, Writer]).await;
        admin.machine().pause();
        traveller.write("plan", "").await.unwrap();
        let (log, end) = (log_of(&traveller), log_end(cluster, &traveller));
        assert_eq!(traveller.space().unread_changes(), Ok(1));
        traveller.travel().await.unwrap();
        laptop.go_away();
        laptop.tamper(log[end - 1], None).await;
        cluster.world().sleep(2 * STALENESS).await;
        admin.machine().resume();
        assert_done_waits_for(cluster, (&admin, &laptop), &traveller).await;
        assert!(admin.entry("plan").is_none());
    });
}

/// An admin moves the plan while the other sleeps, and is stolen. Its thief erases the sleeper's grant.
async fn erase_the_way(cluster: &Cluster, erases_letters: bool) -> Result<Vec<u8>, Error> {
    let (sleeper, [laptop, other]) = team(cluster, [Admin, Writer]).await;
    sleeper.write("plan", "secret").await.unwrap();
    let grant = grants(&laptop, &sleeper)[0];
    sleeper.crash();
    revoke(&laptop, &other).await;
    laptop.go_away();
    let mut sent = mailbox(cluster, &keys(&laptop), &keys(&sleeper));
    sent.retain(|name| erases_letters && is_stored(cluster, *name));
    for name in sent.into_iter().chain([grant]) {
        laptop.tamper(name, None).await;
    }
    cluster.world().sleep(2 * STALENESS).await;
    sleeper.start();
    sleeper.opened().await.unwrap();
    sleeper.revoke_all(&[laptop.clone(), other], NOW).await.unwrap();
    sleeper.reach(&laptop, Stage::Done).await;
    sleeper.read("plan").await
}

#[test]
fn a_sleeping_admin_finds_what_was_moved_though_a_stolen_admin_erases_the_way() {
    for erases_letters in [false, true] {
        play(setup(), async |cluster| {
            assert_eq!(erase_the_way(cluster, erases_letters).await.unwrap(), b"secret");
        });
    }
}

#[test]
fn a_version_is_listed_only_until_it_is_tried_if_a_stolen_admin_erases_the_record_of_freeing_it() {
    play(setup(), async |cluster| {
        let (admin, [laptop]) = team(cluster, [Admin]).await;
        let old = admin.write("plan", "old").await.unwrap();
        admin.write("plan", "new").await.unwrap();
        admin.sync().await.unwrap();
        admin.machine().pause();
        assert_eq!(laptop.compact().await.unwrap().versions_dropped, 1);
        erase_own_log(cluster, &laptop).await;
        admin.machine().resume();
        revoke(&admin, &laptop).await;
        assert!(admin.space().revision(old).unwrap().is_some());
        assert!(matches!(admin.read_version(old).await, Err(Error::Invalid(_))));
        assert_eq!(admin.space().revision(old).unwrap(), None);
    });
}

#[test]
fn done_waits_for_content_that_an_erased_record_hid_from_the_move() {
    play(setup(), async |cluster| {
        let (admin, [writer, laptop]) = team(cluster, [Writer, Writer]).await;
        admin.machine().pause();
        let version = writer.write("plan", "secret").await.unwrap();
        laptop.sync().await.unwrap();
        let (log, end) = (log_of(&writer), log_end(cluster, &writer));
        writer.crash();
        for name in &log[..end] {
            laptop.tamper(*name, None).await;
        }
        cluster.world().sleep(2 * STALENESS).await;
        admin.machine().resume();
        assert_done_waits_for(cluster, (&admin, &laptop), &writer).await;
        writer.start();
        admin.reach(&laptop, Stage::Done).await;
        laptop.vandalise(Vandalism { seed: 0, share: 1.0, blobs: true, pickups: false }).await;
        cluster.world().sleep(2 * STALENESS).await;
        assert_eq!(admin.read_version(version).await.unwrap(), b"secret");
    });
}

#[test]
fn a_sleeper_hears_that_it_was_demoted_though_the_last_admins_thief_erases_the_way() {
    play(setup(), async |cluster| {
        let (ana, [ben]) = team(cluster, [Admin]).await;
        let phone = cluster.join_mine(&ana, Writer).await;
        ben.sync().await.unwrap();
        let grants = grants(&ana, &ben);
        ben.crash();
        ana.space().set_role(ben.id(), Writer).unwrap();
        cluster.world().sleep(secs(60)).await;
        phone.revoke(&ana).await.unwrap();
        phone.reach(&ana, Stage::CutOff).await;
        for name in grants.into_iter().chain([epoch_key(&phone).commit().name]) {
            ana.tamper(name, None).await;
        }
        cluster.world().sleep(STALENESS).await;
        ben.start();
        cluster.world().sleep(secs(60)).await;
        let status = ben.space().status();
        assert_eq!(status.role, Writer);
        assert!(status.warnings.contains(&Warning::Obstacle(Obstacle::NoAdmin)), "{status:?}");
        let refusal = phone.write("plan", "").await.unwrap_err();
        assert!(refusal.to_string().contains("no admin's device is left"), "{refusal}");
    });
}
