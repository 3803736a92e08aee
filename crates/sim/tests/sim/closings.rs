//! What a closing waits for, and what must wait for a closing.

use std::sync::Arc;

use cranny_engine::{Stage, StoreErrorKind::Unreachable};
use cranny_format::enrolment::Role::*;
use cranny_sim::{Action, Request, Rule, Setup, Verb};

use crate::script::*;

#[test]
fn no_log_is_deleted_before_its_closing_is_saved() {
    play(setup(), async |cluster| {
        let (admin, [laptop]) = team(cluster, [Writer]).await;
        admin.write("plan", "secret").await.unwrap();
        let (old_log, first) = (log_of(&admin), epoch(&admin));
        admin.revoke(&laptop).await.unwrap();
        until(cluster, "a rotation", || epoch(&admin) != first).await;
        let pages = on(cluster, Action::Watch, (&admin, Verb::Put), is_content);
        caught(cluster, &pages, 1).await;
        let closing =
            on(cluster, Action::Fail(Unreachable), (&admin, Verb::Put), named(log_of(&admin)));
        cluster.world().sleep(secs(20)).await;
        assert!(is_stored(cluster, old_log[0]));
        closing.release();
    });
}

#[test]
fn the_closing_waits_for_the_last_saves_of_a_device_whose_cut_off_is_slow() {
    play(setup(), async |cluster| {
        let (admin, [laptop]) = team(cluster, [Writer]).await;
        let slow =
            on(cluster, Action::Fail(Unreachable), (&admin, Verb::Delete), named(shares(&laptop)));
        let notice = on(
            cluster,
            Action::Fail(Unreachable),
            (&admin, Verb::Put),
            named([anchor(&laptop).ticket.notice().name]),
        );
        laptop.start_idle();
        laptop.opened().await.unwrap();
        laptop.sync().await.unwrap();
        admin.revoke(&laptop).await.unwrap();
        cluster.world().sleep(secs(20)).await;
        laptop.write("last", "").await.unwrap();
        [slow, notice].iter().for_each(Rule::release);
        admin.reach(&laptop, Stage::Done).await;
        assert!(admin.entry("last").is_some());
    });
}

#[test]
fn a_drain_that_was_overtaken_does_not_reopen_what_later_closings_closed() {
    play(setup(), async |cluster| {
        let (ana, [ben, writer, lost]) = team(cluster, [Admin, Writer, Writer]).await;
        let (old_log, bens_log) = (log_of(&writer), named(log_of(&ben)));
        let (flag, machine) = (epoch_key(&ana).slow_flag().name, ana.machine().clone());
        ben.machine().pause();
        // The drain looks for the flag, then for closings, and then reads every old log.
        let mut is_draining = false;
        let last_look = on(cluster, Action::Watch, (&ana, Verb::Get), move |request| {
            is_draining |= request.name == flag;
            (is_draining && bens_log(request)).then(|| machine.pause()).is_some()
        });
        ana.space().set_role(writer.id(), ReadOnly).unwrap();
        caught(cluster, &last_look, 1).await;
        last_look.release();
        ben.machine().resume();
        cluster.world().sleep(secs(60)).await;
        revoke(&ben, &lost).await;

        let scan = on(cluster, Action::Hold, (&ana, Verb::Get), named(old_log));
        let pages = on(cluster, Action::Hold, (&ana, Verb::Get), is_content);
        ana.machine().resume();
        caught(cluster, &pages, 1).await;
        scan.release();
        cluster.world().sleep(secs(1)).await;
        pages.release();
        cluster.world().sleep(secs(60)).await;
        assert_eq!(ben.stage(&lost), Some(Stage::Done));
    });
}

#[test]
fn a_rewrite_that_a_later_closing_overtook_is_done_again() {
    play(setup(), async |cluster| {
        let (ana, [ben, writer]) = team(cluster, [Admin, Writer]).await;
        writer.write("plan", "").await.unwrap();
        let pages =
            cluster.world().rule(Action::Watch, |it| it.verb == Verb::Put && is_content(it));
        ana.space().set_role(writer.id(), ReadOnly).unwrap();
        cluster.world().sleep(secs(60)).await;
        for put in pages.caught() {
            cluster.store(put.store).poke(put.name, None);
        }
        cluster.world().sleep(STALENESS).await;

        let machine = ana.machine().clone();
        let mending = on(cluster, Action::Watch, (&ana, Verb::Get), move |request| {
            is_content(request).then(|| machine.pause()).is_some()
        });
        let overtake = async {
            caught(cluster, &mending, 1).await;
            mending.release();
            ben.space().set_role(writer.id(), Writer).unwrap();
            cluster.world().sleep(secs(90)).await;
            ana.machine().resume();
            // The rewrite then has no trace of the head that Ben closed, so readers need his pages.
            ana.write("later", "").await.unwrap();
        };
        let _ = tokio::join!(biased; ana.call(async |space| space.check(true).await), overtake);
        cluster.world().sleep(secs(30)).await;
        let joiner = cluster.begin_join(&ben, ReadOnly, false).await.unwrap();
        until(cluster, "it catches up", || joiner.try_space().is_some_and(|it| it.is_caught_up()))
            .await;
    });
}

/// A manifest is carried from the second epoch to the third, and the closing of the first archives it.
/// Only then does its own entry land.
#[test]
fn an_entry_that_was_carried_and_archived_is_no_fork_when_its_own_log_shows_it() {
    play(setup(), async |cluster| {
        let (admin, [writer, sleeper, other]) = team(cluster, [Writer, Writer, Writer]).await;
        writer.write("plan", "").await.unwrap();
        sleeper.crash();
        // Only the last look before a closing asks for the flags of the epochs that it closes.
        let defer_closing = || {
            let flag = named([epoch_key(&admin).slow_flag().name]);
            on(cluster, Action::Defer, (&admin, Verb::Get), flag)
        };
        let rotate = async |role| {
            let old = epoch(&admin);
            admin.space().set_role(other.id(), role).unwrap();
            until(cluster, "a rotation", || epoch(&admin) != old).await;
            agree(cluster, &admin, &writer).await;
        };
        let first_closing = defer_closing();
        rotate(ReadOnly).await;
        let entry = on(cluster, Action::Late, (&writer, Verb::Put), named(log_of(&writer)));
        writer.delete("plan").await.unwrap_err();
        caught(cluster, &first_closing, 1).await;
        let second_closing = defer_closing();
        rotate(Writer).await;
        until(cluster, "the admin reads the carrier", || admin.entry("plan").is_none()).await;
        first_closing.release();
        caught(cluster, &second_closing, 1).await;
        entry.release();
        sleeper.start();
        sleeper.opened().await.unwrap();
        for reader in [&admin, &other, &sleeper] {
            reader.insist(async |space| space.read_saved().await).await.unwrap();
        }
        second_closing.release();
        cluster.world().sleep(secs(90)).await;
        assert!(!took(cluster, "two manifests had one sequence number"));
        assert!(!took(cluster, "a manifest was forwarded"));
    });
}

/// The admin's entries of the new epoch wait for the pages, which bring them too.
#[test]
fn an_entry_that_a_page_has_brought_is_no_fork_while_later_pages_are_unread() {
    let setup = Setup { adapt: Arc::new(|env| env.bulk_bytes = 64), ..setup() };
    play(setup, async |cluster| {
        let (admin, [sleeper, other]) = team(cluster, [Writer, Writer]).await;
        sleeper.crash();
        let first = epoch(&admin);
        admin.write("before", "").await.unwrap();
        admin.space().set_role(other.id(), ReadOnly).unwrap();
        until(cluster, "a rotation", || epoch(&admin) != first).await;
        for path in ["one", "two"] {
            admin.write(path, "").await.unwrap();
        }
        admin
            .write_together((0..400).map(|no| (no.to_string(), Vec::new())).collect())
            .await
            .unwrap();
        let pages = on(cluster, Action::Watch, (&admin, Verb::Put), is_content);
        cluster.world().sleep(secs(60)).await;
        let size = |put: &Request| cluster.store(put.store).peek(put.name).map(|it| it.len());
        let largest = named(pages.caught().into_iter().max_by_key(size).map(|put| put.name));
        let unread = on(cluster, Action::Fail(Unreachable), (&sleeper, Verb::Get), largest);
        sleeper.start();
        sees(cluster, &sleeper, "two").await;
        admin.write("after", "").await.unwrap();
        cluster.world().sleep(STALENESS).await;
        assert!(!sleeper.space().is_caught_up());
        sleeper.crash();
        sleeper.start();
        cluster.world().sleep(secs(20)).await;
        unread.release();
        sees(cluster, &sleeper, "after").await;
        assert!(!took(cluster, "two manifests had one sequence number"));
    });
}
