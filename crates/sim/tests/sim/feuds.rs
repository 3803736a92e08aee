//! Revocations that cross. Whoever any of them has put out must stay out.

use cranny_engine::{Obstacle, Stage, StoreErrorKind::Unreachable, Warning};
use cranny_format::enrolment::Role::*;
use cranny_sim::{Action, Cluster, NOW, Node, Rule, Setup, Threat, Verb};

use crate::script::*;

/// Two admins revoke each other, neither hears of the other's rotation, and both are lost. Ana also
/// revokes the laptop, and saves a plan that it must never read.
async fn feud(cluster: &Cluster, [ana, ben]: [&Node; 2], laptop: &Node) {
    let first = epoch(ana);
    let unheard = named(log_of(ben).into_iter().chain([anchor(ana).ticket.notice().name]));
    let rules = [
        on(cluster, Action::Fail(Unreachable), (ben, Verb::Put), unheard),
        on(cluster, Action::Fail(Unreachable), (ben, Verb::Delete), |_| true),
    ];
    let begin = || ben.space().revoke(&[ana.id()], NOW);
    let (grant, rival) = hold_rotation(cluster, ben, laptop, begin).await;
    let commit = on(cluster, Action::Hold, (ben, Verb::Put), named([rival.commit().name]));
    grant.release();
    caught(cluster, &commit, 3).await;
    ben.go_away();
    rules.iter().for_each(Rule::release);
    // Ana can read his ballot, but not the letter that says it has passed.
    let mut sent = mailbox(cluster, &keys(ben), &keys(ana));
    sent.retain(|name| is_stored(cluster, *name));
    lose(cluster, &sent[sent.len() - 1..]).await;

    ana.revoke_all(&[ben.clone(), laptop.clone()], NOW).await.unwrap();
    until(cluster, "Ana rotates", || epoch(ana) != first).await;
    ana.write("plan", "secret").await.unwrap();
    ana.go_away();
    commit.release();
    cluster.world().sleep(2 * STALENESS).await;
}

#[test]
fn the_kit_lets_in_no_device_that_one_side_of_a_feud_revoked() {
    play(setup(), async |cluster| {
        let (ana, [ben, laptop]) = team(cluster, [Admin, Writer]).await;
        let loot = laptop.steal_keys().unwrap();
        feud(cluster, [&ana, &ben], &laptop).await;
        let recovered = cluster.recover();
        recovered.opened().await.unwrap();
        assert!(recovered.entry("plan").is_some());
        assert_eq!(haul(cluster, loot).await.documents.len(), 0);
    });
}

#[test]
fn a_third_admin_lets_in_no_device_that_the_side_it_keeps_revoked() {
    play(setup(), async |cluster| {
        let (ana, [ben, cleo, laptop]) = team(cluster, [Admin, Admin, Writer]).await;
        let grants = on(cluster, Action::Watch, (&cleo, Verb::Put), named(grants(&cleo, &laptop)));
        cleo.crash();
        feud(cluster, [&ana, &ben], &laptop).await;
        cleo.start();
        sees(cluster, &cleo, "plan").await;
        let refusal = cleo.write("reply", "").await.unwrap_err();
        assert!(refusal.to_string().contains("revoked each other"), "{refusal}");
        let warnings = cleo.space().status().warnings;
        let feud = warnings.iter().find(|it| matches!(it, Warning::Feud(_))).unwrap();
        for device in cleo.space().devices() {
            let is_named = feud.to_string().contains(&format!("/{} ", device.profile.device));
            assert_eq!(is_named, [ana.id(), ben.id()].contains(&device.id), "{feud}");
        }
        revoke(&cleo, &ben).await;
        assert_eq!(grants.caught().len(), 0);
    });
}

#[test]
fn naming_a_thiefs_device_does_not_bring_back_what_that_one_enrolled() {
    play(setup(), async |cluster| {
        let (admin, [laptop]) = team(cluster, [Writer]).await;
        let second = cluster.join_mine(&laptop, Writer).await;
        let third = cluster.join_mine(&second, Writer).await;
        admin.sync().await.unwrap();
        admin.revoke_all(&[laptop], Some(0)).await.unwrap();
        admin.reach(&third, Stage::Done).await;
        admin.revoke(&second).await.unwrap();
        cluster.world().sleep(secs(60)).await;
        assert_eq!(admin.stage(&third), Some(Stage::Done));
    });
}

#[test]
fn a_late_commit_does_not_undo_a_revocation_by_an_admin_promoted_since() {
    play(setup(), async |cluster| {
        let (ana, [cleo, ben, laptop, phone]) =
            team(cluster, [Admin, Writer, Writer, Writer]).await;
        let loot = laptop.steal_keys().unwrap();
        let unheard =
            on(cluster, Action::Fail(Unreachable), (&ana, Verb::Put), named(log_of(&ana)));
        let begin = || ana.space().revoke(&[phone.id()], NOW);
        let (grant, rival) = hold_rotation(cluster, &ana, &ben, begin).await;
        // Asking again tells the checkers.
        ana.revoke(&phone).await.unwrap();
        let commit = on(cluster, Action::Hold, (&ana, Verb::Put), named([rival.commit().name]));
        grant.release();
        caught(cluster, &commit, 3).await;
        ana.go_away();
        unheard.release();

        cleo.space().set_role(ben.id(), Admin).unwrap();
        until(cluster, "Ben is an admin", || ben.space().status().role == Admin).await;
        revoke(&ben, &laptop).await;
        commit.release();
        cluster.world().sleep(STALENESS).await;
        cleo.sync().await.unwrap();
        assert_eq!(epoch(&cleo), epoch(&ben));
        cluster.world().sleep(secs(10)).await;
        cleo.write("plan", "secret").await.unwrap();
        assert_eq!(haul(cluster, loot).await.documents.len(), 0);
    });
}

#[test]
fn a_frozen_device_that_joined_late_hears_the_third_admin() {
    play(setup(), async |cluster| {
        // The founder has rotated before the reader joins, and those epochs are closed.
        let (cleo, [ana, ben, laptop]) = team(cluster, [Admin, Admin, Writer]).await;
        let reader = cluster.join(&cleo, Writer).await;
        ana.sync().await.unwrap();
        ana.space().set_role(reader.id(), ReadOnly).unwrap();
        cluster.world().sleep(secs(60)).await;
        [&cleo, &reader].into_iter().for_each(Node::crash);
        feud(cluster, [&ana, &ben], &laptop).await;
        [&cleo, &reader].into_iter().for_each(Node::start);
        sees(cluster, &reader, "plan").await;
        sees(cluster, &cleo, "plan").await;
        let (frozen, first_grant) = (epoch(&cleo), grants(&cleo, &reader)[0]);
        cleo.revoke(&ben).await.unwrap();
        until(cluster, "a decision", || epoch(&cleo) != frozen).await;
        assert!(!is_stored(cluster, first_grant), "the founder has used a number twice");
        cleo.write("decided", "").await.unwrap();
        sees(cluster, &reader, "decided").await;
    });
}

#[test]
fn a_frozen_device_puts_nothing_in_either_sides_log() {
    play(setup(), async |cluster| {
        let (ana, [ben, laptop, writer]) = team(cluster, [Admin, Writer, Writer]).await;
        let outage =
            on(cluster, Action::Fail(Unreachable), (&writer, Verb::Put), named(log_of(&writer)));
        writer.write("queued", "").await.unwrap_err();
        writer.crash();
        outage.release();
        feud(cluster, [&ana, &ben], &laptop).await;
        writer.start();
        sees(cluster, &writer, "plan").await;
        let refusal = writer.sync().await.unwrap_err();
        assert!(refusal.to_string().contains("revoked each other"), "{refusal}");
        cluster.world().sleep(PAST_THE_PROMISE).await;
        assert_eq!(log_end(cluster, &writer), 0);
    });
}

#[test]
fn an_admin_that_hears_of_its_revocation_as_it_rotates_leaves_no_commit() {
    play(Setup { threat: Some(Threat::Faults), ..setup() }, async |cluster| {
        let (ana, [ben, laptop]) = team(cluster, [Admin, Writer]).await;
        let ballots = |admin: &Node| named(letters(cluster, admin));
        let (is_ballot, notice) = (ballots(&ana), anchor(&ben).ticket.notice().name);
        let waits = [
            on(cluster, Action::Fail(Unreachable), (&ana, Verb::Delete), |_| true),
            on(cluster, Action::Fail(Unreachable), (&ana, Verb::Put), move |it| {
                is_ballot(it) || it.name == notice
            }),
        ];
        let look = on(cluster, Action::HoldReply, (&ben, Verb::Get), ballots(&ben));
        ben.space().set_role(laptop.id(), ReadOnly).unwrap();
        caught(cluster, &look, 1).await;
        ana.revoke(&ben).await.unwrap();
        until(cluster, "Ben hears of it", || ben.space().revocation(ben.id()).is_some()).await;
        look.release();
        cluster.world().sleep(STALENESS).await;
        waits.iter().for_each(Rule::release);
        ana.reach(&ben, Stage::Done).await;
    });
}

#[test]
fn the_kit_is_asked_for_when_a_revoked_admin_had_demoted_the_only_other() {
    play(setup(), async |cluster| {
        let (ana, [ben]) = team(cluster, [Admin]).await;
        let to_ben = [mailbox(cluster, &keys(&ana), &keys(&ben)), grants(&ana, &ben)].concat();
        let (first, to_ben) = (epoch(&ana), unwritten(cluster, to_ben));
        ben.crash();
        ana.space().set_role(ben.id(), ReadOnly).unwrap();
        until(cluster, "Ana rotates", || epoch(&ana) != first).await;
        cluster.world().sleep(secs(1)).await;
        ana.go_away();
        // Ben hears of it only once he has revoked her.
        let held = Vec::from_iter(to_ben.iter().map(|name| (*name, cluster.store(0).peek(*name))));
        lose(cluster, &to_ben).await;
        ben.start();
        ben.opened().await.unwrap();
        ben.revoke(&ana).await.unwrap();
        until(cluster, "Ben rotates", || epoch(&ben) != first).await;
        for (name, bytes) in held {
            cluster.world().stores().iter().for_each(|store| store.poke(name, bytes.clone()));
        }
        let advice = Warning::Obstacle(Obstacle::NoAdmin);
        until(cluster, "the advice", || ben.space().status().warnings.contains(&advice)).await;
    });
}
