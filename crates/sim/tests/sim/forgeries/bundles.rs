//! A member's names end with its bundling, unless a putter may not have heard of that.

use std::sync::Arc;

use cranny_format::{
    Format, Name,
    bundle::{BUNDLE_SHIFT, Bundle},
    document::UploadId,
    enrolment::Role::*,
    layout::Layout,
    manifest::{Fact, LogEntry},
};
use cranny_sim::{Action, Cluster, Node, Setup, simulate};

use super::{Forger, Rogue, archives::close_falsely, last_upload, rng};
use crate::{
    bundles::{Notes, bundled, bundling, save_notes},
    script::*,
    upgrades::sees_upgrade,
};

/// An upload's name in the epoch that a device writes in.
fn name_now(cluster: &Cluster, node: &Node, upload: UploadId) -> Name {
    Layout::new(&Rogue::of(cluster, node).epoch.stratum, upload.blob(0)).name().on_the_wire()
}

/// Saves a note, and has it bundled. Returns its upload, and what a store held of it.
async fn bundled_note(cluster: &Cluster, writer: &Node) -> (UploadId, Option<bytes::Bytes>) {
    writer.write("first", "first").await.unwrap();
    cluster.world().sleep(STALENESS).await;
    let member = last_upload(cluster, writer);
    let name = name_now(cluster, writer, member);
    let sealed = cluster.store(0).peek(name);
    save_notes(cluster, writer, "notes").await;
    bundled(cluster, &[name]).await;
    (member, sealed)
}

/// Waits until an admin's move has put an upload under its newest keys, and is over. Returns that name.
async fn moved_by(cluster: &Cluster, admin: &Node, upload: UploadId) -> Name {
    until(cluster, "a move begins", || admin.space().status().moving.is_some()).await;
    until(cluster, "it ends", || admin.space().status().moving.is_none()).await;
    let name = name_now(cluster, admin, upload);
    assert!(is_stored(cluster, name));
    name
}

/// Revokes a device. With other admins off, its `done` waits for them, so this goes by the end of the move.
async fn assert_gone_once_moved(cluster: &Cluster, admin: &Node, stolen: &Node, name: Name) {
    cluster.world().sleep(secs(10)).await;
    admin.space().revoke(&[stolen.id()], Some(0)).unwrap();
    until(cluster, "a move begins", || admin.space().status().moving.is_some()).await;
    until(cluster, "it ends", || admin.space().status().moving.is_none()).await;
    assert!(!is_stored(cluster, name));
}

#[test]
fn a_second_revocation_asks_for_no_member_that_was_bundled_before_the_first() {
    play(bundling(), async |cluster| {
        let (admin, [writer, first, second]) = team(cluster, [Writer; 3]).await;
        let (member, _) = bundled_note(cluster, &writer).await;
        revoke(&admin, &first).await;
        let asks = cluster.world().rule(Action::Watch, named([name_now(cluster, &admin, member)]));
        revoke(&admin, &second).await;
        assert!(asks.caught().is_empty());
        assert_eq!(admin.read("first").await.unwrap(), b"first");
    });
}

/// A helper that runs release 0.3.0 may put one in any epoch that receives moves.
#[test]
fn an_epoch_that_began_before_format_4_is_asked_for_every_member() {
    play(Setup { format: Format::Three, ..bundling() }, async |cluster| {
        let (admin, [writer, first, second]) = team(cluster, [Writer; 3]).await;
        let (member, sealed) = bundled_note(cluster, &writer).await;
        revoke(&admin, &first).await;
        let name = name_now(cluster, &admin, member);
        cluster.store(0).poke(name, sealed);
        cluster.nodes().iter().filter(|it| it.id() != first.id()).for_each(Node::update_program);
        sees_upgrade(cluster, &admin).await;
        assert!(is_stored(cluster, name));
        revoke(&admin, &second).await;
        assert!(!is_stored(cluster, name));
    });
}

/// The thief dates it back, shows it to one admin before the closing, and erases it.
#[test]
fn a_bundle_that_the_closing_is_without_ends_no_name() {
    super::theft(async |cluster| {
        let (ana, [ben, stolen, writer, other]) =
            team(cluster, [Admin, Admin, Writer, Writer]).await;
        writer.write("plan", "a source").await.unwrap();
        cluster.world().sleep(STALENESS).await;
        let member = last_upload(cluster, &writer);
        ben.space().set_role(other.id(), ReadOnly).unwrap();
        cluster.world().sleep(secs(60)).await;
        ana.start_idle();
        ana.opened().await.unwrap();
        let (before, upload) = (epoch(&ben), UploadId { shift: BUNDLE_SHIFT, ..member });
        ben.revoke(&other).await.unwrap();
        until(cluster, "new keys", || epoch(&stolen) != before).await;
        ben.machine().pause();
        stolen.write("note", "").await.unwrap();
        cluster.world().sleep(secs(1)).await;
        let entry = log_of(&stolen)[log_end(cluster, &stolen)];
        let mut forger = Forger::steal(cluster, &stolen).await;
        writer.go_away();
        let members = vec![(member, 4096)];
        let bundle = Bundle { upload, epoch: before, rank: u32::MAX, members };
        forger.append(vec![Fact::Bundle(bundle)], Vec::new()).await;
        ana.insist(async |space| space.refresh().await).await.unwrap();
        ana.crash();
        lose(cluster, &[entry]).await;
        ben.machine().resume();
        let moved = moved_by(cluster, &ben, member).await;
        ben.machine().pause();
        ana.start();
        ana.opened().await.unwrap();

        assert_gone_once_moved(cluster, &ana, &stolen, moved).await;
    });
}

#[test]
fn a_member_that_a_misled_mover_makes_from_its_files_is_put_on_record() {
    mislead_a_mover(false);
}

#[test]
fn a_member_that_a_misled_mover_finds_under_its_old_name_is_put_on_record() {
    mislead_a_mover(true);
}

/// A stolen admin's closing omits a bundle, and a sleeper that has only that closing moves a member.
fn mislead_a_mover(is_served_again: bool) {
    for seed in seeds(2) {
        simulate(seed, async |world| {
            let cluster = &Cluster::create(&world, bundling()).await;
            let (ana, [ben, stolen, other]) = team(cluster, [Admin, Admin, Writer]).await;
            other.write("first", "first").await.unwrap();
            cluster.world().sleep(STALENESS).await;
            let member = last_upload(cluster, &other);
            sees(cluster, &ben, "first").await;
            let (name, stores) = (name_now(cluster, &other, member), world.stores());
            let copies = Vec::from_iter(stores.iter().map(|store| store.peek(name)));
            ben.crash();
            bundled(cluster, &save_notes(cluster, &other, "notes").await).await;
            let (bundler, hider) = match log_end(cluster, &ana) > log_end(cluster, &stolen) {
                true => (&ana, &stolen),
                false => (&stolen, &ana),
            };
            hider.write("note", "").await.unwrap();
            let mut forger = Forger::steal(cluster, hider).await;
            hider.tamper(Name::random(&mut rng()), None).await;
            other.go_away();
            close_falsely(&mut forger, &ben, bundler).await;
            bundler.machine().pause();
            if is_served_again {
                stores.iter().zip(copies).for_each(|(store, copy)| store.poke(name, copy));
            }
            ben.start();
            let space = ben.opened().await.unwrap();
            if !is_served_again {
                space.use_local_files(|| Some(Arc::new(Notes)));
            }
            ben.space().revoke(&[other.id()], Some(0)).unwrap();
            let moved = moved_by(cluster, &ben, member).await;
            ben.machine().pause();
            bundler.machine().resume();

            assert_gone_once_moved(cluster, bundler, hider, moved).await;
        });
    }
}

/// Has an admin bundle a note while the other admin is off, and returns the fact that says so.
async fn true_bundle_of(cluster: &Cluster, admin: &Node, other: &Node) -> Fact {
    other.crash();
    bundled_note(cluster, admin).await;
    other.start();
    other.opened().await.unwrap();
    sees(cluster, other, "first").await;
    let key = epoch_key(admin);
    let facts_at = |position| {
        let place = key.log(admin.id(), position as u64);
        let entry = place.open::<LogEntry>(cluster.store(0).peek(place.name).unwrap()).unwrap();
        entry.manifest.unverified().unwrap().facts
    };
    let mut facts = (0..log_end(cluster, admin)).flat_map(facts_at);
    facts.find(|it| matches!(it, Fact::Bundle(_))).unwrap()
}

#[test]
fn a_demoted_admin_cannot_undo_a_bundle_by_dating_a_copy_of_it_back() {
    for seed in seeds(2) {
        simulate(seed, async |world| {
            let cluster = &Cluster::create(&world, bundling()).await;
            let (admin, [demoted]) = team(cluster, [Admin]).await;
            let (copy, before) = (true_bundle_of(cluster, &admin, &demoted).await, epoch(&admin));
            admin.space().set_role(demoted.id(), Writer).unwrap();
            world.sleep(secs(120)).await;
            demoted.sync().await.unwrap();
            let mut forger = Forger::steal(cluster, &demoted).await;
            let backdated = forger.sign(|it| (it.epoch, it.facts) = (before, vec![copy]));
            forger.append(Vec::new(), vec![backdated.clone()]).await;
            admin.sync().await.unwrap();
            // A manifest that is met again is judged again.
            forger.append(Vec::new(), vec![backdated]).await;
            admin.sync().await.unwrap();
            assert_eq!(admin.read("first").await.unwrap(), b"first");

            super::revoke_stolen(&admin, &demoted).await;
            assert_eq!(cluster.join(&admin, Writer).await.read("first").await.unwrap(), b"first");
        });
    }
}

/// A known issue. The reader takes back a bundle that the missed manifest only repeated.
#[test]
#[should_panic(expected = "cannot read")]
fn limit_an_admins_copy_of_a_bundle_that_only_a_reader_saw_undoes_it_there() {
    simulate(0, async |world| {
        let cluster = &Cluster::create(&world, bundling()).await;
        let (admin, [demoted, reader]) = team(cluster, [Admin, Writer]).await;
        let copy = true_bundle_of(cluster, &admin, &demoted).await;
        demoted.write("note", "").await.unwrap();
        let mut forger = Forger::steal(cluster, &demoted).await;
        let entry = forger.chain.epoch.stratum.key.log(demoted.id(), forger.next.position).name;
        admin.crash();
        forger.append(vec![copy], Vec::new()).await;
        reader.sync().await.unwrap();
        reader.crash();
        demoted.tamper(entry, None).await;
        world.sleep(secs(10)).await;
        admin.start();
        admin.opened().await.unwrap().set_role(demoted.id(), Writer).unwrap();
        world.sleep(secs(120)).await;
        reader.start();
        world.sleep(secs(120)).await;
        assert_eq!(admin.read("first").await.unwrap(), b"first");
        assert!(reader.read("first").await.is_ok(), "the reader cannot read");
    });
}

/// A known issue. The reader takes back a bundle that the missed manifest only repeated.
#[test]
fn an_admins_copy_of_a_bundle_undoes_nothing_if_that_admin_is_revoked() {
    simulate(0, async |world| {
        let cluster = &Cluster::create(&world, bundling()).await;
        let (admin, [demoted, reader]) = team(cluster, [Admin, Writer]).await;
        let copy = true_bundle_of(cluster, &admin, &demoted).await;
        demoted.write("note", "").await.unwrap();
        let mut forger = Forger::steal(cluster, &demoted).await;
        let entry = forger.chain.epoch.stratum.key.log(demoted.id(), forger.next.position).name;
        admin.crash();
        forger.append(vec![copy], Vec::new()).await;
        reader.sync().await.unwrap();
        reader.crash();
        demoted.tamper(entry, None).await;
        world.sleep(secs(10)).await;
        admin.start();
        admin.opened().await.unwrap().revoke(&[demoted.id()], Some(0)).unwrap();
        world.sleep(secs(120)).await;
        reader.start();
        world.sleep(secs(120)).await;
        assert_eq!(admin.read("first").await.unwrap(), b"first");
        assert!(reader.read("first").await.is_ok(), "the reader cannot read");
    });
}
