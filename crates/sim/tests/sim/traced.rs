//! Stories that random runs found.

use cranny_engine::{Blocker, Stage, StoreErrorKind::Unreachable};
use cranny_format::enrolment::Role::*;
use cranny_sim::{Action, Verb};

use crate::script::*;

#[test]
fn a_revocation_covers_a_second_entry_only_if_its_user_had_not_heard_of_that() {
    for has_heard in [false, true] {
        play(setup(), async |cluster| {
            let (admin, [sponsor, traveller]) = team(cluster, [Admin, Writer]).await;
            admin.machine().set_online(has_heard);
            traveller.travel().await.unwrap();
            let again = cluster.readmit(&sponsor, &traveller, Writer).await.unwrap();
            again.opened().await.unwrap();
            cluster.world().sleep(PAST_THE_PROMISE).await;
            admin.revoke_all(std::slice::from_ref(&traveller), Some(u64::MAX)).await.unwrap();
            admin.machine().set_online(true);
            cluster.world().sleep(secs(120)).await;
            assert_eq!(again.fate().is_some(), !has_heard);
            assert_eq!(again.is_leaving(), !has_heard);
            assert!(!sponsor.is_leaving());
        });
    }
}

/// The admin's last entry landed just after the others were erased, so its log's end shows nothing.
#[test]
fn a_gap_behind_a_standing_entry_is_filled_once_another_log_shows_a_loss() {
    play(setup(), async |cluster| {
        let (admin, [writer, sleeper]) = team(cluster, [Writer, Writer]).await;
        sleeper.crash();
        for (author, path) in [(&admin, "early"), (&admin, "late"), (&writer, "other")] {
            author.write(path, "").await.unwrap();
        }
        cluster.world().sleep(PAST_THE_PROMISE).await;
        let own = log_of(&admin)[..log_end(cluster, &admin) - 1].to_vec();
        let other = log_of(&writer)[..log_end(cluster, &writer)].to_vec();
        writer.go_away();
        admin.crash();
        for name in own.into_iter().chain(other) {
            cluster.world().stores().iter().for_each(|store| store.poke(name, None));
        }
        cluster.world().sleep(STALENESS).await;
        admin.start();
        cluster.world().sleep(secs(60)).await;
        admin.go_away();
        sleeper.start();
        for path in ["early", "late", "other"] {
            sees(cluster, &sleeper, path).await;
        }
    });
}

/// It takes dozens of requests to show that those pages are gone, and no news is read until then.
#[test]
fn a_joiner_gets_past_an_overtaken_closing_whose_pages_are_gone_although_some_requests_fail() {
    play(setup(), async |cluster| {
        let (ana, [ben, writer, author]) = team(cluster, [Admin, Writer, Writer]).await;
        // The two closings differ on this device's head, so the joiner must read both.
        author.write("before", "").await.unwrap();
        let pages = on(cluster, Action::Watch, (&ana, Verb::Put), is_content);
        ana.space().set_role(writer.id(), ReadOnly).unwrap();
        caught(cluster, &pages, 1).await;
        let closing = on(cluster, Action::Hold, (&ana, Verb::Put), named(log_of(&ana)));
        caught(cluster, &closing, 3).await;
        ana.machine().pause();
        author.write("after", "").await.unwrap();
        cluster.world().sleep(secs(90)).await;
        closing.release();
        ana.machine().resume();
        cluster.world().sleep(secs(60)).await;
        // A compaction during a change of keys deletes them, and says so only afterwards.
        lose(cluster, &[pages.caught()[0].name]).await;

        let joiner = cluster.begin_join(&ben, ReadOnly, false).await.unwrap();
        let mut count = 0;
        let dropped = on(cluster, Action::Fail(Unreachable), (&joiner, Verb::Get), move |it| {
            count += usize::from(is_content(it));
            is_content(it) && count % 5 == 0
        });
        joiner.opened().await.unwrap();
        caught(cluster, &dropped, 1).await;
        author.write("news", "").await.unwrap();
        assert!(cluster.world().until(secs(30), || joiner.entry("news").is_some()).await);
    });
}

#[test]
fn a_running_device_stops_warning_of_an_outage_that_has_ended() {
    play(setup(), async |cluster| {
        let (admin, [writer]) = team(cluster, [Writer]).await;
        writer.write("plan", "").await.unwrap();
        let own = named(log_of(&writer));
        let outage = on(cluster, Action::Fail(Unreachable), (&writer, Verb::Get), own);
        admin.write("news", "").await.unwrap();
        cluster.world().sleep(secs(60)).await;
        assert_ne!(writer.space().status().warnings, []);
        outage.release();
        cluster.world().sleep(secs(90)).await;
        assert_eq!(writer.space().status().warnings, []);
    });
}

/// That admin could be the thief's accomplice, so only it believes its own word.
#[test]
fn limit_an_owners_revocation_needs_the_kit_if_the_lost_admin_has_since_let_in_every_other() {
    play(setup(), async |cluster| {
        let lost = cluster.node(0);
        let phone = cluster.join_mine(&lost, Writer).await;
        cluster.world().sleep(secs(60)).await;
        let since = cluster.world().wall();
        let (_, [admin]) = team(cluster, [Admin]).await;
        lost.go_away();
        phone.revoke_all(std::slice::from_ref(&lost), Some(since)).await.unwrap();
        admin.reach(&lost, Stage::CutOff).await;
        revoke(&admin, &lost).await;
        cluster.world().sleep(secs(600)).await;
        let awaited = phone.space().revocation(lost.id()).unwrap().waiting_for;
        assert_eq!(awaited.map(|it| it.blocker), Some(Blocker::Strangers));

        let heir = cluster.recover();
        heir.opened().await.unwrap();
        revoke(&heir, &lost).await;
        phone.reach(&lost, Stage::Done).await;
        assert_eq!(admin.fate(), None);
    });
}

/// No device that had read further is left, so `done` waits for its user's word.
#[test]
fn the_kit_has_the_saves_behind_an_erased_entry_once_its_user_does_without_that() {
    play(setup(), async |cluster| {
        let (stolen, []) = team(cluster, []).await;
        stolen.write("early", "").await.unwrap();
        let next = log_of(&stolen)[log_end(cluster, &stolen)];
        stolen.write("erased", "").await.unwrap();
        stolen.write("behind", "a source").await.unwrap();
        stolen.mark_stolen();
        stolen.go_away();
        stolen.tamper(next, None).await;
        cluster.world().sleep(STALENESS).await;
        let heir = cluster.recover();
        heir.opened().await.unwrap();
        heir.revoke(&stolen).await.unwrap();
        cluster.world().sleep(secs(600)).await;
        let (space, witness) = (heir.space(), cranny_engine::WitnessId::Device(stolen.id()));
        assert_eq!(space.revocation(stolen.id()).unwrap().stage, cranny_engine::Stage::CutOff);
        space.do_without(stolen.id(), witness).unwrap();
        revoke(&heir, &stolen).await;
        cluster.world().sleep(secs(120)).await;
        for node in [&cluster.join(&heir, Writer).await, &heir] {
            node.sync().await.unwrap();
            assert_eq!(["early", "erased"].map(|path| node.entry(path).is_some()), [true, false]);
            assert_eq!(node.read("behind").await.unwrap(), b"a source");
        }
        assert_eq!(heir.space().status().warnings, []);
    });
}

/// It would otherwise show the version before, whose content a compaction may have deleted.
#[test]
fn the_kit_knows_of_an_edit_in_a_later_epoch_than_an_erased_entry() {
    play(setup(), async |cluster| {
        let (stolen, [writer]) = team(cluster, [Writer]).await;
        stolen.write("plan", "a draft").await.unwrap();
        let erased = log_of(&stolen)[log_end(cluster, &stolen)];
        stolen.write("erased", "").await.unwrap();
        // While a home is out, no closing archives the log.
        let out = Action::Fail(Unreachable);
        let outage = cluster.world().rule(out, |request| request.store == 2);
        let before = epoch(&stolen);
        stolen.revoke(&writer).await.unwrap();
        until(cluster, "a rotation", || epoch(&stolen) != before).await;
        stolen.write("plan", "a source").await.unwrap();
        stolen.mark_stolen();
        stolen.go_away();
        outage.release();
        stolen.tamper(erased, None).await;
        cluster.world().sleep(STALENESS).await;
        let heir = cluster.recover();
        heir.opened().await.unwrap();
        heir.revoke(&stolen).await.unwrap();
        cluster.world().sleep(secs(600)).await;
        heir.space()
            .do_without(stolen.id(), cranny_engine::WitnessId::Device(stolen.id()))
            .unwrap();
        revoke(&heir, &stolen).await;
        cluster.world().sleep(secs(120)).await;
        assert_eq!(heir.read("plan").await.unwrap(), b"a source");
    });
}

#[test]
fn an_erased_entry_that_a_sleeper_has_read_still_arrives_after_the_gap_was_passed() {
    play(setup(), async |cluster| {
        let (admin, [stolen, sleeper]) = team(cluster, [Writer, Writer]).await;
        admin.crash();
        stolen.write("early", "").await.unwrap();
        let next = log_of(&stolen)[log_end(cluster, &stolen)];
        stolen.write("erased", "").await.unwrap();
        sees(cluster, &sleeper, "erased").await;
        sleeper.crash();
        stolen.write("behind", "a source").await.unwrap();
        stolen.mark_stolen();
        stolen.go_away();
        stolen.tamper(next, None).await;
        cluster.world().sleep(STALENESS).await;
        admin.start();
        admin.opened().await.unwrap();
        revoke_without(&admin, &stolen, &stolen).await;
        cluster.world().sleep(secs(120)).await;
        sleeper.start();
        sees(cluster, &admin, "erased").await;
        sees(cluster, &sleeper, "behind").await;
        assert_eq!(sleeper.read("behind").await.unwrap(), b"a source");
    });
}

/// The link cannot end until an admin says that the store was wiped.
#[test]
fn a_revocation_that_waits_for_a_link_on_a_wiped_store_names_the_store() {
    play(setup(), async |cluster| {
        let (admin, [lost]) = team(cluster, [Writer]).await;
        lost.write("plan", "a source").await.unwrap();
        lost.share("plan").await.unwrap();
        cluster.world().sleep(secs(60)).await;
        let store = cluster.store(2);
        store.wipe();
        admin.revoke(&lost).await.unwrap();
        cluster.world().sleep(secs(600)).await;
        let awaited = admin.space().revocation(lost.id()).unwrap().waiting_for;
        let blocker = awaited.unwrap().blocker;
        assert!(
            matches!(&blocker, Blocker::Suspect(url, ..) if *url == store.spec().url),
            "{blocker:?}"
        );
        admin.space().declare_restored(store.spec().id).unwrap();
        admin.reach(&lost, Stage::Done).await;
    });
}
