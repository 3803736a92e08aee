//! Stories that random runs found.

use cranny_engine::{Blocker, Stage, StoreErrorKind::Unreachable};
use cranny_format::{
    enrolment::Role::*,
    epoch::{StoreSpec, StoreState},
};
use cranny_sim::{Action, Cluster, Node, Request, Setup, Verb};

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
fn an_owners_revocation_asks_for_the_kit_if_the_lost_admin_has_since_let_in_every_other() {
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
        assert_eq!(awaited.map(|it| it.blocker), Some(Blocker::StrangeAdmins));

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

/// A move deletes no reserved name under which nothing shows, and could not stop the put if it did.
#[test]
fn a_lost_devices_late_put_under_a_reserved_name_goes_at_the_next_look() {
    play(setup(), async |cluster| {
        let (admin, [laptop]) = team(cluster, [Writer]).await;
        laptop.write("first", "a source").await.unwrap();
        cluster.settle().await;
        let late = on(cluster, Action::Late, (&laptop, Verb::Put), is_content);
        laptop.write("second", "another source").await.unwrap_err();
        laptop.crash();
        revoke(&admin, &laptop).await;
        late.release();
        let name = late.caught()[0].name;
        until(cluster, "it lands", || is_stored(cluster, name)).await;
        cluster.world().sleep(secs(17 * 60)).await;
        assert!(!is_stored(cluster, name));
    });
}

#[test]
fn a_traveller_that_is_cut_off_as_it_leaves_reads_only_its_own_farewell() {
    play(setup(), async |cluster| {
        let (admin, [laptop]) = team(cluster, [Writer]).await;
        let farewell = named([anchor(&laptop).ticket.departure().name]);
        let looks = on(cluster, Action::Watch, (&laptop, Verb::Get), farewell);
        let deletions = on(cluster, Action::Watch, (&laptop, Verb::Delete), named(shares(&laptop)));
        let cut_off = async {
            caught(cluster, &deletions, 3).await;
            laptop.machine().pause();
            revoke(&admin, &laptop).await;
            laptop.machine().resume();
            looks.caught().len()
        };
        let (left, before) = tokio::join!(laptop.travel(), cut_off);
        left.unwrap();
        assert!(looks.caught().len() > before);
    });
}

#[test]
fn a_link_ends_on_a_wiped_store_once_the_user_has_said_so() {
    play(setup(), async |cluster| {
        let (admin, [_]) = team(cluster, [Writer]).await;
        admin.write("plan", "a source").await.unwrap();
        admin.share("plan").await.unwrap();
        cluster.store(1).wipe();
        until(cluster, "it is found empty", || !admin.space().blank_stores().is_empty()).await;
        admin.unshare("plan").await.unwrap();
    });
}

#[test]
fn a_revocation_names_a_store_that_was_wiped_after_its_move_if_a_link_waits_for_that() {
    play(setup(), async |cluster| {
        let (admin, [laptop]) = team(cluster, [Writer]).await;
        laptop.write("plan", "a source").await.unwrap();
        let link = laptop.share("plan").await.unwrap();
        cluster.settle().await;
        let copy = named(Vec::from_iter(link.key.places().map(|it| it.name)));
        let refused = on(cluster, Action::Fail(Unreachable), (&admin, Verb::Delete), copy);
        admin.revoke(&laptop).await.unwrap();
        let awaited = || admin.space().revocation(laptop.id())?.waiting_for.map(|it| it.blocker);
        until(cluster, "only the link is left", || awaited() == Some(Blocker::Links)).await;
        cluster.store(1).wipe();
        until(cluster, "it is found empty", || !admin.space().blank_stores().is_empty()).await;
        refused.release();
        admin.reach(&laptop, Stage::Done).await;
    });
}

/// A second admin was off while a store was wiped and refilled, and comes back with another store out.
async fn return_beside_a_refilled_store(cluster: &Cluster) -> (Node, Node) {
    let (admin, [deputy]) = team(cluster, [Admin]).await;
    deputy.write("first", "").await.unwrap();
    cluster.settle().await;
    deputy.crash();
    let wiped = cluster.store(2).spec().id;
    cluster.store(2).wipe();
    admin.space().declare_restored(wiped).unwrap();
    admin.insist(|space| async move { space.mend_restored(wiped).await }).await.unwrap();
    cluster.world().sleep(secs(60)).await;
    cluster.store(1).stop();
    deputy.start();
    deputy.opened().await.unwrap();
    cluster.world().sleep(secs(60)).await;
    (admin, deputy)
}

#[test]
fn an_admin_that_doubts_a_refilled_store_hears_that_another_is_destroyed() {
    for is_silent in [false, true] {
        play(setup(), async |cluster| {
            let (admin, deputy) = return_beside_a_refilled_store(cluster).await;
            if is_silent {
                cluster.store(1).go_silent();
            }
            let gone = StoreSpec { state: StoreState::Destroyed, ..cluster.store(1).spec() };
            admin.space().set_store(gone.clone()).unwrap();
            until(cluster, "it hears", || deputy.space().stores().contains(&gone)).await;
            admin.write("note", "").await.unwrap();
            sees(cluster, &deputy, "note").await;
            cluster.store(1).destroy();
        });
    }
}

/// A known issue, which `journal/bugs/second-admin-never-hears-that-a-store-is-destroyed.md` describes.
#[test]
#[should_panic(expected = "a file is late")]
fn limit_an_admin_that_doubts_a_refilled_store_waits_for_one_that_is_out() {
    play(setup(), async |cluster| {
        let (admin, deputy) = return_beside_a_refilled_store(cluster).await;
        admin.write("note", "").await.unwrap();
        let is_prompt = cluster.world().until(secs(30), || deputy.entry("note").is_some()).await;
        cluster.store(1).start();
        assert!(is_prompt, "a file is late");
    });
}

#[test]
fn a_traveller_finishes_if_one_home_misses_its_farewell_and_another_loses_it() {
    play(setup(), async |cluster| {
        let (_, [laptop]) = team(cluster, [Writer]).await;
        let is_farewell = named([anchor(&laptop).ticket.departure().name]);
        let on_second = move |it: &Request| it.store == 1 && is_farewell(it);
        let refused = on(cluster, Action::Fail(Unreachable), (&laptop, Verb::Put), on_second);
        let deletions = on(cluster, Action::Watch, (&laptop, Verb::Delete), named(shares(&laptop)));
        let backup = cluster.store(2).backup();
        let restore = async {
            caught(cluster, &deletions, 3).await;
            cluster.world().sleep(secs(1)).await;
            cluster.store(2).restore(backup);
            refused.release();
        };
        let (left, ()) = tokio::join!(tokio::time::timeout(secs(600), laptop.travel()), restore);
        left.expect("it never leaves").unwrap();
    });
}

#[test]
fn a_traveller_finishes_beside_a_dead_home_although_another_is_out_for_its_farewell() {
    play(setup(), async |cluster| {
        let (_, [laptop]) = team(cluster, [Writer]).await;
        let (from, is_farewell) =
            (laptop.machine().id(), named([anchor(&laptop).ticket.departure().name]));
        let (world, mut is_out) = (cluster.world(), false);
        world.rule(Action::Fail(Unreachable), move |it| it.from == from && it.store == 1);
        let outage = world.rule(Action::Fail(Unreachable), move |it| {
            is_out |= it.verb == Verb::Put && is_farewell(it);
            is_out && it.from == from && it.store == 2
        });
        let comes_back = async {
            caught(cluster, &outage, 1).await;
            world.sleep(secs(30)).await;
            outage.release();
        };
        let (left, ()) = tokio::join!(tokio::time::timeout(secs(600), laptop.travel()), comes_back);
        left.expect("it never leaves").unwrap();
    });
}

#[test]
fn a_demoted_admin_says_done_once_its_user_knows_the_device_that_an_admin_has_spared() {
    play(setup(), async |cluster| {
        let (ana, [ben, laptop]) = team(cluster, [Admin, Writer]).await;
        ana.machine().set_online(false);
        ana.revoke(&laptop).await.unwrap();
        ben.space().set_role(ana.id(), Writer).unwrap();
        cluster.world().sleep(secs(120)).await;
        let phone = cluster.join_mine(&laptop, Writer).await;
        ana.machine().set_online(true);
        cluster.world().sleep(secs(60)).await;
        let blocker = || ana.space().revocation(laptop.id())?.waiting_for.map(|it| it.blocker);
        assert_eq!((blocker(), ana.space().undated_devices()), (Some(Blocker::Authority), vec![]));

        revoke(&ben, &laptop).await;
        cluster.world().sleep(secs(60)).await;
        assert_eq!(blocker(), Some(Blocker::Authority));
        assert_eq!(ana.space().undated_devices(), [(phone.id(), laptop.id())]);
        ana.space().know_device(phone.id()).unwrap();
        ana.reach(&laptop, Stage::Done).await;
    });
}

#[test]
fn a_later_done_looks_for_a_put_that_landed_after_the_last() {
    play(setup(), async |cluster| {
        let (admin, [laptop, phone]) = team(cluster, [Writer, Writer]).await;
        let late = on(cluster, Action::Late, (&laptop, Verb::Put), is_content);
        laptop.write("plan", "a source").await.unwrap_err();
        laptop.crash();
        revoke(&admin, &laptop).await;
        late.release();
        let name = late.caught()[0].name;
        until(cluster, "it lands", || is_stored(cluster, name)).await;
        revoke(&admin, &phone).await;
        assert!(!is_stored(cluster, name), "the put is still there");
    });
}

/// Removes a store, and may damage all that is left on it. Then the kit's device revokes the admin.
async fn recover_beside_a_removed_store(cluster: &Cluster, is_damaged: bool) -> (Node, Node) {
    let (admin, []) = team(cluster, []).await;
    let store = cluster.store(1);
    admin.write("plan", "a source").await.unwrap();
    admin.space().set_store(StoreSpec { state: StoreState::Retired, ..store.spec() }).unwrap();
    cluster.world().sleep(secs(60)).await;
    store.backup().into_keys().filter(|_| is_damaged).for_each(|name| store.corrupt(name));
    admin.go_away();
    let heir = cluster.recover();
    heir.opened().await.unwrap();
    heir.revoke(&admin).await.unwrap();
    cluster.world().sleep(secs(300)).await;
    (heir, admin)
}

#[test]
fn a_removed_store_whose_sign_is_damaged_holds_up_no_recovery() {
    play(setup(), async |cluster| {
        let (heir, lost) = recover_beside_a_removed_store(cluster, true).await;
        let report = heir.space().revocation(lost.id());
        assert_eq!(heir.stage(&lost), Some(Stage::Done), "{report:?}");
    });
}

#[test]
fn store_restored_ends_the_wait_for_a_removed_store_whose_sign_is_damaged() {
    play(setup(), async |cluster| {
        let (heir, lost) = recover_beside_a_removed_store(cluster, true).await;
        heir.space().declare_restored(cluster.store(1).spec().id).unwrap();
        heir.reach(&lost, Stage::Done).await;
    });
}

#[test]
fn a_removed_store_whose_sign_is_whole_holds_up_no_recovery() {
    play(setup(), async |cluster| {
        let (heir, lost) = recover_beside_a_removed_store(cluster, false).await;
        assert_eq!(heir.stage(&lost), Some(Stage::Done));
    });
}

/// The thief edits one side of a conflict and deletes the other. A colleague's file then takes that name.
async fn undo_beside_a_successor(cluster: &Cluster, deletes_a_side: bool) {
    let (admin, [stolen]) = team(cluster, [Writer]).await;
    stolen.write("plan", "a draft").await.unwrap();
    let draft = stolen.entry("plan");
    for text in ["one side", "the other"] {
        stolen.change(draft.as_ref(), Some(("plan", Vec::from(text).into()))).await.unwrap();
    }
    let side = stolen.entries().into_iter().find(|it| it.path.as_str() != "plan");
    for number in 0..5 {
        admin.write("notes", format!("note {number}")).await.unwrap();
    }
    cluster.world().sleep(secs(120)).await;
    stolen.mark_stolen();
    stolen.write("plan", "a lie").await.unwrap();
    if deletes_a_side {
        stolen.change(Some(&side.unwrap()), None).await.unwrap();
    }
    revoke(&admin, &stolen).await;
    admin.rename("notes", "plan").await.unwrap();
    admin.undo(&stolen).await.unwrap();
}

#[test]
fn undo_takes_back_an_edit_whose_name_a_colleagues_file_has_taken() {
    let setup = Setup { history: secs(86_400), ..setup() };
    play(setup, async |cluster| undo_beside_a_successor(cluster, false).await);
}

#[test]
fn undo_takes_back_an_edit_beside_a_deleted_side_whose_name_a_colleagues_file_has_taken() {
    let setup = Setup { history: secs(86_400), ..setup() };
    play(setup, async |cluster| undo_beside_a_successor(cluster, true).await);
}

/// A known issue. The look waits for the user's word on the writer, which only Ben's revocation asks for.
#[test]
#[should_panic(expected = "no sync makes that look")]
fn limit_a_revocation_names_a_look_while_one_that_goes_with_it_awaits_an_answer() {
    play(setup(), async |cluster| {
        let (ana, [deputy, ben]) = team(cluster, [Admin, Admin]).await;
        let writer = cluster.join(&ben, Writer).await;
        deputy.sync().await.unwrap();
        deputy.revoke_all(&[ana.clone(), ben.clone()], None).await.unwrap();
        cluster.world().sleep(secs(300)).await;
        deputy.sync().await.unwrap();
        let report = |node: &Node| deputy.space().revocation(node.id()).unwrap();
        assert_eq!(report(&ben).undecided, [writer.id()]);
        let blocker = report(&ana).waiting_for.map(|it| it.blocker);
        assert!(blocker != Some(Blocker::AnotherLook), "no sync makes that look");
    });
}
