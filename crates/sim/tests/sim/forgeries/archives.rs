//! What a stolen admin keeps out of the archive is put back.

use cranny_engine::{Stage, VersionRef};
use cranny_folder::{Fate, Suspects};
use cranny_format::{
    DocId, Name, VersionId,
    checkpoint::{Closing, Head},
    document::Version,
    enrolment::Role::*,
    envelope::Place,
    manifest::{Fact, LogEntry},
};
use cranny_sim::{Action, Cluster, Node, Setup, Verb, simulate};

use super::{
    Forger, Plot, address, last, last_version, readable, revoke_stolen, rng, spare_keys, theft,
};
use crate::script::{
    STALENESS, agree, epoch, epoch_key, is_content, is_move, is_stored, log_end, log_of, lose, on,
    play, revoke, secs, sees, setup, team, until,
};

/// Has the thief close the epoch with the claim that its pages hold all of a writer's log. It has none.
pub async fn close_falsely(forger: &mut Forger<'_>, admin: &Node, writer: &Node) {
    let (cluster, old) = (forger.cluster, epoch(writer));
    let head = Head { sequence: writer.space().status().saved, hash: last(cluster, writer).hash() };
    let length = log_end(cluster, writer) as u64;
    let issuer = (forger.keys.clone(), forger.chain.next_number(forger.keys.id()));
    forger.issue(writer, Plot::plain()).await;
    forger.chain.grant(cluster, (&issuer.0, issuer.1), &address(admin), &mut rng());
    let closing = Closing {
        below: forger.chain.epoch.id(),
        heads: [(writer.id(), head)].into(),
        logs: [(old, [(writer.id(), length)].into())].into(),
        forked: Default::default(),
        layers: Vec::new(),
        replaces: Vec::new(),
        retired: Vec::new(),
    };
    let manifest = forger.sign(|it| it.closing = Some(closing.into()));
    forger.put_signed(manifest, Vec::new());
    writer.sync().await.unwrap();
}

/// Revokes a thief that has hidden a write, which the checkers allow to be late meanwhile.
async fn revoke_hider(admin: &Node, stolen: &Node) {
    admin.space().revoke(&[stolen.id()], Some(0)).unwrap();
    admin.reach(stolen, Stage::Done).await;
}

#[test]
fn a_write_that_a_closing_only_claims_to_hold_is_saved_again_by_its_author() {
    theft(async |cluster| {
        let (admin, [stolen, writer]) = team(cluster, [Admin, Writer]).await;
        admin.crash();
        let mut forger = Forger::steal(cluster, &stolen).await;
        stolen.tamper(Name::random(&mut rng()), None).await;
        writer.write("plan", "a source").await.unwrap();
        close_falsely(&mut forger, &admin, &writer).await;
        admin.start();
        admin.opened().await.unwrap();
        admin.sync().await.unwrap();
        assert!(admin.entry("plan").is_none());

        revoke_hider(&admin, &stolen).await;
        sees(cluster, &admin, "plan").await;
        cluster.world().sleep(secs(60)).await;
        assert_eq!(admin.read("plan").await.unwrap(), b"a source");
        assert_eq!(readable(cluster, &forger.loot).await, []);
    });
}

#[test]
fn a_joiner_that_a_false_closing_misled_reads_the_archive_that_an_admin_writes_anew() {
    theft(async |cluster| {
        let (admin, [stolen, writer]) = team(cluster, [Admin, Writer]).await;
        let mut forger = Forger::steal(cluster, &stolen).await;
        stolen.tamper(Name::random(&mut rng()), None).await;
        writer.write("plan", "a source").await.unwrap();
        sees(cluster, &admin, "plan").await;
        close_falsely(&mut forger, &admin, &writer).await;
        writer.go_away();
        admin.sync().await.unwrap();
        let joiner = cluster.join(&admin, ReadOnly).await;
        assert!(joiner.entry("plan").is_none());

        revoke_hider(&admin, &stolen).await;
        sees(cluster, &joiner, "plan").await;
        assert_eq!(joiner.read("plan").await.unwrap(), b"a source");
    });
}

#[test]
fn a_write_in_an_epoch_that_a_stolen_admin_calls_empty_is_read_and_moved() {
    theft(async |cluster| {
        let (admin, [stolen, writer]) = team(cluster, [Admin, Writer]).await;
        admin.crash();
        let mut forger = Forger::steal(cluster, &stolen).await;
        writer.write("plan", "a source").await.unwrap();
        writer.go_away();
        let issuer = (&forger.keys, forger.chain.next_number(stolen.id()));
        let lie = Plot::terms(|it| it.ancestors.iter_mut().for_each(|it| it.emptied = true));
        forger.chain.rotate(&forger.keys, lie, &mut rng());
        forger.chain.grant(cluster, issuer, &address(&admin), &mut rng());
        cluster.world().sleep(STALENESS).await;
        admin.start();
        admin.opened().await.unwrap();

        revoke_stolen(&admin, &stolen).await;
        assert_eq!(admin.read("plan").await.unwrap(), b"a source");
        assert_eq!(readable(cluster, &forger.loot).await, []);
    });
}

/// Has an admin write the archive anew, by destroying the pages of its next closing.
async fn rewrite_archive(cluster: &Cluster, admin: &Node, stolen: &Node) {
    let pages = on(cluster, Action::Watch, (admin, Verb::Put), is_content);
    revoke_stolen(admin, stolen).await;
    lose(cluster, &Vec::from_iter(pages.caught().iter().map(|put| put.name))).await;
    admin.insist(async |space| space.check(true).await).await.unwrap();
    assert!(cluster.rare_paths().contains_key("the archive was rewritten"));
}

#[test]
fn a_version_whose_successor_a_thief_dropped_stays_superseded_for_joiners() {
    simulate(0, async |world| {
        let cluster = &Cluster::create(&world, Setup { history: secs(86_400), ..setup() }).await;
        let (admin, [stolen]) = team(cluster, [Admin]).await;
        let mut forger = Forger::steal(cluster, &stolen).await;
        stolen.tamper(Name::random(&mut rng()), None).await;
        admin.write("plan", "a source").await.unwrap();
        let VersionRef { doc, id } = admin.delete("plan").await.unwrap();
        admin.write("plan", "another").await.unwrap();
        let drop = Fact::Drop { versions: vec![(doc, id)], seen: Default::default() };
        forger.append(vec![drop], Vec::new()).await;
        rewrite_archive(cluster, &admin, &stolen).await;
        assert_eq!(cluster.join(&admin, Writer).await.entries(), admin.entries());
    });
}

#[test]
fn a_version_is_restored_although_a_thief_has_used_its_id_for_another() {
    simulate(0, async |world| {
        let cluster = &Cluster::create(&world, Setup { history: secs(86_400), ..setup() }).await;
        let (admin, [stolen]) = team(cluster, [Writer]).await;
        stolen.write("decoy", "a lie").await.unwrap();
        let mut decoy = last_version(cluster, &stolen);
        let plan = stolen.write("plan", "a source").await.unwrap();
        let mut forger = Forger::steal(cluster, &stolen).await;
        decoy.node.as_mut().unwrap().path = "plan".parse().unwrap();
        let forged =
            Version { doc: DocId::random(&mut rng()), id: plan.id, generation: 9, ..decoy };
        forger.append(vec![Fact::Version(forged)], Vec::new()).await;
        admin.sync().await.unwrap();
        admin.restore_version(plan).await.unwrap();
        assert_eq!(admin.read("plan").await.unwrap(), b"a source");
    });
}

#[test]
fn papers_that_only_a_letter_brought_are_published_for_those_who_join_later() {
    theft(async |cluster| {
        let (founder, [deputy]) = team(cluster, [Admin]).await;
        deputy.crash();
        let first = log_end(cluster, &founder);
        let writer = cluster.join(&founder, Writer).await;
        writer.write("plan", "a source").await.unwrap();
        writer.go_away();
        let erased = log_of(&founder)[first..log_end(cluster, &founder)].to_vec();
        founder.go_away();
        for name in erased {
            founder.tamper(name, None).await;
        }
        cluster.world().sleep(STALENESS).await;
        deputy.start();
        deputy.opened().await.unwrap();
        revoke_stolen(&deputy, &founder).await;
        sees(cluster, &deputy, "plan").await;
        cluster.world().sleep(secs(10)).await;
        let joiner = cluster.join(&deputy, Writer).await;
        let listed = |node: &Node| Vec::from_iter(node.space().devices().iter().map(|it| it.id));
        assert_eq!(listed(&joiner), listed(&deputy));
        assert_eq!(joiner.read("plan").await.unwrap(), b"a source");
    });
}

#[test]
fn a_version_under_the_id_of_a_device_that_a_reader_has_not_met_is_ignored() {
    theft(async |cluster| {
        let (admin, [stolen]) = team(cluster, [Writer]).await;
        stolen.write("decoy", "a lie").await.unwrap();
        let mut forged = last_version(cluster, &stolen);
        let mut forger = Forger::steal(cluster, &stolen).await;
        forged.id = VersionId::drawn_by(spare_keys().id(), &mut rng());
        forged.doc = DocId::random(&mut rng());
        let version = VersionRef { doc: forged.doc, id: forged.id };
        forger.append(vec![Fact::Version(forged)], Vec::new()).await;
        revoke_stolen(&admin, &stolen).await;
        for node in [&cluster.join(&admin, Writer).await, &admin] {
            assert!(node.space().revision(version).unwrap().is_none());
        }
    });
}

#[test]
fn the_kit_grants_to_a_device_whose_papers_turn_up_only_after_its_rotation() {
    theft(async |cluster| {
        let (founder, [deputy]) = team(cluster, [Admin]).await;
        let first = log_end(cluster, &founder);
        let writer = cluster.join(&founder, Writer).await;
        let erased = log_of(&founder)[first..log_end(cluster, &founder)].to_vec();
        // The papers are left only in the letters of one who is an admin no longer.
        let before = epoch(&deputy);
        deputy.space().set_role(founder.id(), Writer).unwrap();
        until(cluster, "a rotation", || epoch(&deputy) != before).await;
        deputy.go_away();
        founder.go_away();
        for name in erased {
            deputy.tamper(name, None).await;
        }
        let admin = cluster.recover();
        admin.opened().await.unwrap();
        agree(cluster, &admin, &writer).await;
    });
}

#[test]
fn a_restored_last_admin_goes_on_past_its_entries_that_a_thief_erased() {
    play(setup(), async |cluster| {
        let (admin, [stolen]) = team(cluster, [Writer]).await;
        stolen.steal_keys();
        stolen.mark_stolen();
        let (backup, first, old) = (admin.snapshot(), log_end(cluster, &admin), log_of(&admin));
        stolen.go_away();
        admin.revoke(&stolen).await.unwrap();
        let before = epoch(&admin);
        until(cluster, "a rotation", || epoch(&admin) != before).await;
        admin.write("plan", "").await.unwrap();
        admin.crash();
        stolen.tamper(old[first], None).await;
        cluster.world().sleep(STALENESS).await;
        admin.restore(backup);
        admin.start();
        admin.opened().await.unwrap();
        sees(cluster, &admin, "plan").await;
        revoke(&admin, &stolen).await;
        admin.write("later", "").await.unwrap();
        let joiner = cluster.join(&admin, Writer).await;
        sees(cluster, &joiner, "plan").await;
        sees(cluster, &joiner, "later").await;
    });
}

#[test]
fn entries_beyond_an_erased_one_are_deleted_although_only_their_carrier_was_read() {
    theft(async |cluster| {
        let (admin, [stolen, writer]) = team(cluster, [Writer, Writer]).await;
        admin.crash();
        for name in ["one", "two", "three"] {
            writer.write(name, "").await.unwrap();
        }
        let (key, end) = (epoch_key(&writer), log_end(cluster, &writer) as u64);
        writer.go_away();
        let mut forger = Forger::steal(cluster, &stolen).await;
        let places = Vec::from_iter((0..end).map(|at| key.log(writer.id(), at)));
        let open =
            |at: &Place| at.open::<LogEntry>(cluster.store(0).peek(at.name).unwrap()).unwrap();
        let carried = places.iter().map(|place| open(place).manifest).collect();
        stolen.tamper(places[0].name, None).await;
        forger.append(Vec::new(), carried).await;
        admin.start();
        admin.opened().await.unwrap();
        revoke_stolen(&admin, &stolen).await;
        assert!(!places.iter().any(|place| is_stored(cluster, place.name)));
    });
}

#[test]
fn a_closing_brings_the_papers_of_a_device_that_alone_can_carry_its_own_enrolment() {
    theft(async |cluster| {
        let (founder, [deputy, reader, stolen]) = team(cluster, [Admin, ReadOnly, Writer]).await;
        deputy.crash();
        reader.crash();
        let erased = log_of(&founder)[log_end(cluster, &founder)];
        let writer = cluster.join(&founder, Writer).await;
        founder.write("plan", "a source").await.unwrap();
        sees(cluster, &writer, "plan").await;
        founder.go_away();
        stolen.go_away();
        stolen.tamper(erased, None).await;
        cluster.world().sleep(STALENESS).await;
        deputy.start();
        deputy.opened().await.unwrap();
        // The move lasts until the writer has carried what the closing lacks.
        let slow = on(cluster, Action::Hold, (&deputy, Verb::Delete), is_move);
        deputy.space().revoke(&[stolen.id()], Some(0)).unwrap();
        sees(cluster, &deputy, "plan").await;
        slow.release();
        deputy.reach(&stolen, Stage::Done).await;
        reader.start();
        sees(cluster, &reader, "plan").await;
    });
}

#[test]
fn the_kit_revokes_the_only_admin_although_its_thief_has_destroyed_the_archive() {
    play(setup(), async |cluster| {
        let (founder, [writer, other]) = team(cluster, [Writer, Writer]).await;
        writer.write("plan", "a source").await.unwrap();
        let pages = on(cluster, Action::Watch, (&founder, Verb::Put), is_content);
        founder.space().set_role(other.id(), ReadOnly).unwrap();
        cluster.world().sleep(secs(60)).await;
        founder.mark_stolen();
        founder.go_away();
        for put in pages.caught() {
            founder.tamper(put.name, None).await;
        }
        cluster.world().sleep(STALENESS).await;
        let admin = cluster.recover();
        until(cluster, "the kit recovers", || admin.try_space().is_some()).await;
        revoke_stolen(&admin, &founder).await;
    });
}

#[test]
fn exposure_names_an_edit_that_a_thiefs_archive_says_was_seen_before_the_theft() {
    theft(async |cluster| {
        let (admin, [stolen]) = team(cluster, [Admin]).await;
        stolen.write("note", "").await.unwrap();
        let plan = admin.write("plan", "a source").await.unwrap();
        cluster.world().sleep(secs(600)).await;
        let since = cluster.world().wall();
        let mut forger = Forger::steal(cluster, &stolen).await;
        let (id, parents) = (VersionId::drawn_by(stolen.id(), &mut rng()), vec![plan.id]);
        let deletion = Version { doc: plan.doc, id, parents, generation: 1, node: None };
        forger.archive(&admin, &[forger.record(since - 300, vec![Fact::Version(deletion)])]);
        cluster.world().sleep(secs(2)).await;
        admin.space().refresh().await.unwrap();
        assert_eq!(admin.entry("plan"), None);
        revoke_hider(&admin, &stolen).await;
        cluster.world().sleep(secs(60)).await;
        for node in [&admin, &cluster.join(&admin, Writer).await] {
            let space = node.space();
            space.refresh().await.unwrap();
            let suspects = Suspects { device: stolen.id(), since, trust_its_clock: false };
            let changed = suspects.assess(&space).unwrap().0.changed;
            assert!(changed.iter().any(|it| it.after.is_none()), "{node}: {changed:?}");
        }
    });
}

/// An archive's versions carry only the closer's signature.
#[test]
fn exposure_names_an_edit_that_a_thiefs_archive_puts_in_a_colleagues_name() {
    theft(async |cluster| {
        let (admin, [stolen, colleague]) = team(cluster, [Admin, Writer]).await;
        stolen.write("note", "").await.unwrap();
        colleague.write("list", "").await.unwrap();
        let plan = admin.write("plan", "a source").await.unwrap();
        cluster.world().sleep(secs(600)).await;
        let since = cluster.world().wall();
        let mut forger = Forger::steal(cluster, &stolen).await;
        let (id, parents) = (VersionId::drawn_by(colleague.id(), &mut rng()), vec![plan.id]);
        let deletion = Version { doc: plan.doc, id, parents, generation: 1, node: None };
        let mut record = forger.record(since - 300, vec![Fact::Version(deletion)]);
        record.author = colleague.id();
        forger.archive(&admin, &[record]);
        cluster.world().sleep(secs(2)).await;
        admin.space().refresh().await.unwrap();
        assert_eq!(admin.entry("plan"), None);
        revoke_hider(&admin, &stolen).await;
        let suspects = Suspects { device: stolen.id(), since, trust_its_clock: false };
        let (exposure, rewrites) = suspects.assess(&admin.space()).unwrap();
        let named = exposure.changed.iter().map(|it| (it.before.clone(), &it.after, it.fate));
        let forged = (Some("plan".parse().unwrap()), &None, Fate::Unsigned);
        assert_eq!(Vec::from_iter(named), [forged], "the edit is not named");
        assert!(rewrites.is_empty(), "it may be the colleague's");
    });
}

#[test]
fn exposure_names_no_edit_that_an_admins_archive_brought_before_its_loss() {
    play(setup(), async |cluster| {
        let (admin, [lost, colleague]) = team(cluster, [Admin, Writer]).await;
        admin.crash();
        let before = cluster.world().wall();
        colleague.write("plan", "a source").await.unwrap();
        revoke(&lost, &colleague).await;
        admin.start();
        sees(cluster, &admin, "plan").await;
        cluster.world().sleep(secs(2)).await;
        let named = |since| {
            let suspects = Suspects { device: lost.id(), since, trust_its_clock: false };
            suspects.assess(&admin.space()).unwrap().0.changed.len()
        };
        assert_eq!([before, cluster.world().wall()].map(named), [1, 0]);
    });
}
