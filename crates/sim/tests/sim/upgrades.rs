//! Raising a space from an earlier format. The command's tests do that beside the older programs.

use cranny_engine::{Space, Stage};
use cranny_format::{
    Format,
    enrolment::Role::*,
    manifest::{Fact, LogEntry},
};
use cranny_sim::{Action, Cluster, Node, Setup, Verb};
use rand::{SeedableRng, rngs::StdRng};

use crate::{
    remarks::{LATEST, Word, say, words},
    rogue::{Plot, Rogue},
    script::*,
};

pub fn format_2() -> Setup {
    Setup { format: Format::Two, ..setup() }
}

pub async fn sees_upgrade(cluster: &Cluster, node: &Node) {
    let is_past = |space: Space| space.format() == Format::LATEST && space.is_upgrade_closed();
    let is_closed = || node.try_space().is_some_and(is_past);
    until(cluster, &format!("{node} is past the upgrade"), is_closed).await;
}

fn update(node: &Node) -> cranny_engine::Result<()> {
    node.update_program();
    Ok(())
}

#[test]
fn an_updated_member_saves_and_cuts_off_in_each_format_and_only_an_admin_raises_it() {
    for format in [Format::Two, Format::Three] {
        play(Setup { format, ..setup() }, async |cluster| {
            let (ana, [writer]) = team(cluster, [Writer]).await;
            let lost = cluster.join_mine(&writer, Writer).await;
            writer.update_program();
            writer.opened().await.unwrap();
            writer.write("plan", "").await.unwrap();
            writer.revoke(&lost).await.unwrap();
            let stage = || writer.space().revocation(lost.id()).map(|it| it.stage);
            until(cluster, "it is cut off", || stage() >= Some(Stage::CutOff)).await;
            cluster.settle().await;
            assert_eq!([&ana, &writer].map(|it| it.space().format()), [format; 2]);

            ana.update_program();
            sees_upgrade(cluster, &writer).await;
        });
    }
}

#[test]
fn a_space_saves_and_revokes_in_format_2_until_an_admin_is_updated_and_then_nothing_moves() {
    play(format_2(), async |cluster| {
        let (ana, [writer, lost]) = team(cluster, [Writer; 2]).await;
        revoke(&ana, &lost).await;
        let blobs = on(cluster, Action::Watch, (&writer, Verb::Put), is_content);
        writer.write("plan", noise(100_000)).await.unwrap();
        assert_eq!([&ana, &writer].map(|it| it.space().format()), [Format::Two; 2]);
        let refusal = say(&writer, Word::<LATEST>(1, 1)).await.unwrap_err();
        assert!(refusal.to_string().contains("`cranny upgrade`"), "{refusal}");

        ana.update_program();
        sees_upgrade(cluster, &writer).await;
        say(&writer, Word::<LATEST>(1, 2)).await.unwrap();
        cluster.world().sleep(PAST_THE_PROMISE).await;
        assert_eq!(words::<LATEST>(&ana), [(1, 2)]);
        let blobs = blobs.caught();
        assert!(!blobs.is_empty() && blobs.iter().all(|put| is_stored(cluster, put.name)));
    });
}

#[test]
fn an_upgrade_outlasts_a_crash_and_every_later_rotation_keeps_it() {
    play(format_2(), async |cluster| {
        let (ana, [ben, sleeper]) = team(cluster, [Admin, Writer]).await;
        sleeper.go_away();
        let (grant, _) = hold_rotation(cluster, &ana, &ben, || update(&ana)).await;
        ana.crash();
        grant.release();
        ana.start();
        sees_upgrade(cluster, &ben).await;
        revoke(&ben, &ana).await;
        sleeper.revive();
        sees_upgrade(cluster, &sleeper).await;
        sees_upgrade(cluster, &cluster.recover()).await;
    });
}

#[test]
fn another_admin_finishes_an_upgrade_that_is_decided_and_not_committed() {
    play(format_2(), async |cluster| {
        let (ana, [ben, writer]) = team(cluster, [Admin, Writer]).await;
        let (grant, _) = hold_rotation(cluster, &ana, &writer, || update(&ana)).await;
        ana.go_away();
        grant.release();
        writer.write("plan", "").await.unwrap();
        revoke(&ben, &ana).await;
        sees_upgrade(cluster, &writer).await;
    });
}

#[test]
fn a_stolen_admin_cannot_lower_the_format() {
    for lower in [Format::Two, Format::Three] {
        play(setup(), async |cluster| {
            let (ana, [stolen, writer]) = team(cluster, [Admin, Writer]).await;
            let (thief, victim, mut rng) = (keys(&stolen), keys(&writer), StdRng::seed_from_u64(1));
            let (mut rogue, before) = (Rogue::of(cluster, &stolen), epoch(&writer));
            stolen.mark_stolen();
            stolen.go_away();
            let number = rogue.next_number(thief.id());
            rogue.rotate(&thief, Plot::terms(|epoch| epoch.format = lower), &mut rng);
            rogue.grant(
                cluster,
                (&thief, number),
                &(victim.identity(), victim.wrap_key()),
                &mut rng,
            );
            cluster.world().sleep(PAST_THE_PROMISE).await;
            writer.write("plan", "").await.unwrap();
            assert_eq!((epoch(&writer), writer.space().format()), (before, Format::LATEST));
            revoke(&ana, &stolen).await;
        });
    }
}

#[test]
fn a_note_on_a_store_is_a_holding_before_the_upgrade_and_a_remark_after_it() {
    play(format_2(), async |cluster| {
        let (ana, []) = team(cluster, []).await;
        let stores = Vec::from_iter(ana.space().stores().iter().map(|store| store.id));
        let kinds_in_note_on = async |store| {
            let start = log_end(cluster, &ana) as u64;
            ana.space().declare_undelete(store).unwrap();
            ana.write("plan", "").await.unwrap();
            cluster.settle().await;
            let places = (start..).map(|position| epoch_key(&ana).log(ana.id(), position));
            let entries =
                places.map_while(|it| it.open::<LogEntry>(cluster.store(0).peek(it.name)?).ok());
            let facts =
                Vec::from_iter(entries.flat_map(|it| it.manifest.unverified().unwrap().facts));
            let has_holding =
                facts.iter().any(|it| matches!(it, Fact::Holds(paths) if !paths.is_empty()));
            (has_holding, facts.iter().any(|it| matches!(it, Fact::Remark(_))))
        };
        assert_eq!(kinds_in_note_on(stores[0]).await, (true, false));
        ana.update_program();
        sees_upgrade(cluster, &ana).await;
        assert_eq!(kinds_in_note_on(stores[1]).await, (false, true));

        let joiner = cluster.join(&ana, Writer).await;
        joiner.sync().await.unwrap();
        joiner.crash();
        joiner.start();
        for space in [ana.space(), joiner.opened().await.unwrap()] {
            let declared = stores.iter().map(|it| space.is_declared_to_undelete(*it).unwrap());
            assert_eq!(Vec::from_iter(declared), [true, true, false]);
        }
    });
}
