//! What `cut off` and `done` say once a thief has erased records, and what no answer can cover.

use cranny_crack::Loot;
use cranny_engine::{Blocker, Matter, Stage, WitnessId};
use cranny_format::{Name, enrolment::Role::*, keys::DeviceKeys};
use cranny_sim::{Action, Cluster, Node, Verb, simulate};

use crate::script::*;

/// Runs a script whose devices need not agree in the end.
fn theft(script: impl AsyncFn(&Cluster)) {
    for seed in seeds(2) {
        simulate(seed, async |world| script(&Cluster::create(&world, setup()).await).await);
    }
}

/// Has a device act and go away, and returns the log entries that it wrote meanwhile.
async fn last_entries(cluster: &Cluster, node: &Node, act: impl Future<Output = ()>) -> Vec<Name> {
    let (log, first) = (log_of(node), log_end(cluster, node));
    act.await;
    cluster.world().sleep(STALENESS).await;
    let entries = log[first..log_end(cluster, node)].to_vec();
    assert!(!entries.is_empty());
    node.go_away();
    entries
}

async fn move_pickup(cluster: &Cluster, node: &Node) -> Vec<Name> {
    let act = async { node.call(async |space| space.renew_pickup().await).await.unwrap() };
    last_entries(cluster, node, act).await
}

async fn save(cluster: &Cluster, node: &Node) -> Vec<Name> {
    last_entries(cluster, node, async { _ = node.write("plan", "a source").await.unwrap() }).await
}

async fn erase(cluster: &Cluster, thief: &Node, names: &[Name]) {
    for name in names {
        thief.tamper(*name, None).await;
    }
    cluster.world().sleep(STALENESS).await;
}

async fn wake(node: &Node) {
    node.start();
    node.opened().await.unwrap();
}

async fn recover(cluster: &Cluster) -> Node {
    let heir = cluster.recover();
    heir.opened().await.unwrap();
    heir
}

/// Cuts a device off, and says whether a copy of its disk then opens.
async fn opens_after_cut_off(cluster: &Cluster, admin: &Node, lost: &Node) -> bool {
    admin.revoke(lost).await.unwrap();
    admin.reach(lost, Stage::CutOff).await;
    haul(cluster, Loot::new(anchor(lost))).await.pickup_opened
}

/// Revokes a device, and returns whom `done` still waits for once all else is long over.
async fn awaited(cluster: &Cluster, admin: &Node, lost: &Node) -> Vec<(WitnessId, Matter)> {
    admin.revoke(lost).await.unwrap();
    cluster.world().sleep(secs(300)).await;
    let absent = admin.space().absent_witnesses(lost.id());
    assert_eq!(admin.stage(lost) == Some(Stage::Done), absent.is_empty());
    absent.into_iter().map(|it| (it.id, it.matter)).collect()
}

#[test]
fn a_pickup_whose_announcement_is_erased_is_destroyed() {
    for by_a_later_admin in [false, true] {
        theft(async |cluster| {
            let (admin, [laptop, thief]) = team(cluster, [Writer, Writer]).await;
            [&admin, &thief].into_iter().for_each(Node::go_away);
            erase(cluster, &thief, &move_pickup(cluster, &laptop).await).await;
            let admin = if by_a_later_admin { recover(cluster).await } else { admin };
            wake(&admin).await;
            assert!(!opens_after_cut_off(cluster, &admin, &laptop).await);
        });
    }
}

#[test]
fn a_demoted_admins_thief_hides_no_pickup_from_a_later_admin() {
    theft(async |cluster| {
        let (admin, [laptop, thief]) = team(cluster, [Writer, Admin]).await;
        let first = anchor(&laptop).ticket;
        let held = on(cluster, Action::Hold, (&laptop, Verb::Get), |_| true);
        thief.go_away();
        admin.space().set_role(thief.id(), Writer).unwrap();
        cluster.world().sleep(secs(120)).await;
        admin.go_away();
        held.release();
        until(cluster, "the pickup moves", || anchor(&laptop).ticket.seed != first.seed).await;
        cluster.world().sleep(STALENESS).await;
        let mut names = log_of(&laptop)[..log_end(cluster, &laptop)].to_vec();
        laptop.go_away();
        names.extend([first.way().stile(0).name, first.way().mark(0).name, first.forward_name()]);
        erase(cluster, &thief, &names).await;
        assert!(!opens_after_cut_off(cluster, &recover(cluster).await, &laptop).await);
    });
}

#[test]
fn a_pickup_whose_announcement_is_only_on_a_home_that_is_out_is_destroyed() {
    theft(async |cluster| {
        let (admin, [laptop]) = team(cluster, [Writer]).await;
        admin.go_away();
        for name in move_pickup(cluster, &laptop).await {
            (0..2).for_each(|home| cluster.store(home).poke(name, None));
        }
        cluster.store(2).stop();
        cluster.world().sleep(STALENESS).await;
        wake(&admin).await;
        admin.revoke(&laptop).await.unwrap();
        cluster.world().sleep(PAST_THE_PROMISE).await;
        assert!(!haul(cluster, Loot::new(anchor(&laptop))).await.pickup_opened);
    });
}

/// It can as well take down the slow flag, or erase a waymark.
#[test]
fn limit_a_thief_that_can_name_anothers_pickup_puts_it_back_after_the_cut_off() {
    theft(async |cluster| {
        let (admin, [laptop, thief]) = team(cluster, [Writer, Admin]).await;
        [&laptop, &thief].into_iter().for_each(Node::go_away);
        let copy = |(home, name)| (home, name, cluster.store(home).peek(name));
        let copies = Vec::from_iter(shares(&laptop).into_iter().enumerate().map(copy));
        assert!(!opens_after_cut_off(cluster, &admin, &laptop).await);
        copies.into_iter().for_each(|(home, name, share)| cluster.store(home).poke(name, share));
        assert!(haul(cluster, Loot::new(anchor(&laptop))).await.pickup_opened);
    });
}

#[test]
fn the_kits_device_waits_for_a_writer_whose_save_was_erased() {
    theft(async |cluster| {
        let (stolen, [writer]) = team(cluster, [Writer]).await;
        stolen.go_away();
        erase(cluster, &stolen, &save(cluster, &writer).await).await;
        let absent = awaited(cluster, &recover(cluster).await, &stolen).await;
        assert_eq!(absent, [(WitnessId::Device(writer.id()), Matter::ErasedSaves)]);
    });
}

#[test]
fn a_new_admin_is_told_of_saves_that_no_closing_holds() {
    theft(async |cluster| {
        let (admin, [writer, deputy]) = team(cluster, [Writer, Writer]).await;
        deputy.go_away();
        writer.write("plan", "a source").await.unwrap();
        cluster.world().sleep(STALENESS).await;
        let first = epoch(&admin);
        admin.space().set_role(deputy.id(), Admin).unwrap();
        until(cluster, "the keys change", || epoch(&admin) != first).await;
        admin.go_away();
        let tally = keys(&writer).pair(&keys(&deputy).identity()).tally(writer.id(), deputy.id());
        until(cluster, "the deputy has a tally", || is_stored(cluster, tally.name)).await;
    });
}

#[test]
fn limit_done_misses_an_erased_save_whose_writer_went_off_before_its_tally() {
    theft(async |cluster| {
        let (admin, [writer, stolen]) = team(cluster, [Writer, Writer]).await;
        let tally = keys(&writer).pair(&keys(&admin).identity()).tally(writer.id(), admin.id());
        [&admin, &stolen].into_iter().for_each(Node::go_away);
        let unreachable = Action::Fail(cranny_engine::StoreErrorKind::Unreachable);
        on(cluster, unreachable, (&writer, Verb::Put), named([tally.name]));
        erase(cluster, &stolen, &save(cluster, &writer).await).await;
        wake(&admin).await;
        assert_eq!(awaited(cluster, &admin, &stolen).await, []);
        assert!(admin.entry("plan").is_none());
    });
}

#[test]
fn limit_a_thief_destroys_the_unread_save_of_a_device_that_has_left_and_done_says_so() {
    theft(async |cluster| {
        let (admin, [writer, stolen]) = team(cluster, [Writer, Writer]).await;
        [&admin, &stolen].into_iter().for_each(Node::go_away);
        let entries = log_of(&writer)[log_end(cluster, &writer)..][..10].to_vec();
        writer.write("plan", "a source").await.unwrap();
        assert_eq!(writer.space().unread_changes(), Ok(1));
        writer.travel().await.unwrap();
        erase(cluster, &stolen, &entries).await;
        wake(&admin).await;
        let absent = awaited(cluster, &admin, &stolen).await;
        assert_eq!(absent, [(WitnessId::Device(writer.id()), Matter::ErasedSaves)]);
        assert!(admin.entry("plan").is_none());
    });
}

/// Revokes an admin, whose thief then deletes its grants to the kit.
async fn revoke_and_lose_grants(cluster: &Cluster, admin: &Node, stolen: &Node) {
    let kit = DeviceKeys::new(cluster.kit().secret);
    let pair = kit.pair(&keys(stolen).identity());
    revoke(admin, stolen).await;
    let grants = Vec::from_iter((1..9).map(|number| pair.grant(stolen.id(), kit.id(), number)));
    erase(cluster, stolen, &grants).await;
}

#[test]
fn the_kit_needs_no_signpost_to_pass_grants_that_a_stolen_founder_deleted() {
    theft(async |cluster| {
        let (founder, [deputy]) = team(cluster, [Admin]).await;
        founder.write("plan", "a source").await.unwrap();
        revoke_and_lose_grants(cluster, &deputy, &founder).await;
        deputy.go_away();
        let heir = recover(cluster).await;
        sees(cluster, &heir, "plan").await;
        assert_eq!(heir.read("plan").await.unwrap(), b"a source");
    });
}

#[test]
fn done_waits_for_an_invite_that_the_thief_has_used_itself() {
    theft(async |cluster| {
        let (admin, [stolen]) = team(cluster, [Admin]).await;
        let terms = cranny_engine::InviteTerms { role: Writer, mine: true, valid_for: secs(3600) };
        let invite = stolen.call(async |space| space.invite(terms)).await.unwrap();
        stolen.call(async |space| space.announce_invite(&invite).await).await.unwrap();
        cluster.world().sleep(secs(60)).await;
        let since = cluster.world().wall();
        stolen.mark_stolen();
        cluster.world().sleep(secs(60)).await;
        cluster.accept(invite).opened().await.unwrap();
        admin.revoke_all(std::slice::from_ref(&stolen), Some(since)).await.unwrap();
        cluster.world().sleep(secs(300)).await;
        let absent = admin.space().absent_witnesses(stolen.id());
        assert_eq!(Vec::from_iter(absent.iter().map(|it| it.matter)), [Matter::Invite]);
        assert_eq!(admin.stage(&stolen), Some(Stage::CutOff));
        admin.space().do_without(stolen.id(), absent[0].id).unwrap();
        admin.reach(&stolen, Stage::Done).await;
    });
}

#[test]
fn limit_a_changed_program_with_a_leaked_invite_puts_its_request_over_the_first() {
    theft(async |cluster| {
        let (admin, []) = team(cluster, []).await;
        let terms = cranny_engine::InviteTerms { role: Writer, mine: false, valid_for: secs(3600) };
        let invite = admin.call(async |space| space.invite(terms)).await.unwrap();
        admin.go_away();
        // Simulated joiners do not look before they put.
        let first = cluster.accept(invite.clone());
        cluster.world().sleep(PAST_THE_PROMISE).await;
        let second = cluster.accept(invite);
        cluster.world().sleep(PAST_THE_PROMISE).await;
        wake(&admin).await;
        second.opened().await.unwrap();
        assert!(first.opened().await.is_err());
    });
}

#[test]
fn a_later_admin_asks_about_an_accomplice_that_a_stolen_admin_has_dated_back() {
    theft(async |cluster| {
        let (stolen, []) = team(cluster, []).await;
        cluster.world().sleep(secs(1200)).await;
        let since = cluster.world().wall();
        stolen.skew_clock(-900);
        let accomplice = cluster.join_mine(&stolen, Writer).await;
        // The closing after this puts that date in the archive.
        stolen.space().set_role(accomplice.id(), ReadOnly).unwrap();
        cluster.world().sleep(secs(120)).await;
        stolen.go_away();
        let heir = recover(cluster).await;
        heir.revoke_all(std::slice::from_ref(&stolen), Some(since)).await.unwrap();
        cluster.world().sleep(secs(300)).await;
        let awaited = heir.space().revocation(stolen.id()).unwrap().waiting_for;
        assert_eq!(awaited.map(|it| it.blocker), Some(Blocker::Undated));
        assert_eq!(heir.space().undated_devices(), [(accomplice.id(), stolen.id())]);
        revoke(&heir, &accomplice).await;
        heir.reach(&stolen, Stage::Done).await;
    });
}

#[test]
fn limit_a_stolen_admin_locks_a_sleeper_out_after_done() {
    theft(async |cluster| {
        let (admin, [stolen, sleeper]) = team(cluster, [Admin, Writer]).await;
        sleeper.go_away();
        revoke(&admin, &stolen).await;
        erase(cluster, &stolen, &shares(&sleeper)).await;
        assert!(!haul(cluster, Loot::new(anchor(&sleeper))).await.pickup_opened);
    });
}

#[test]
fn limit_a_thiefs_slow_flag_delays_its_cut_off() {
    theft(async |cluster| {
        let (admin, [stolen]) = team(cluster, [Writer]).await;
        stolen.go_away();
        stolen.tamper(anchor(&stolen).ticket.slow_flag().name, Some("slow".into())).await;
        let asked = cluster.world().now();
        assert!(!opens_after_cut_off(cluster, &admin, &stolen).await);
        assert!((secs(16)..secs(30)).contains(&(cluster.world().now() - asked)));
    });
}

#[test]
fn cut_off_says_that_it_leaves_out_a_pickup_that_a_revoked_admin_could_copy() {
    theft(async |cluster| {
        let (admin, [laptop, thief, awake]) = team(cluster, [Writer, Admin, Writer]).await;
        [&laptop, &thief].into_iter().for_each(Node::go_away);
        admin.revoke(&thief).await.unwrap();
        admin.reach(&thief, Stage::CutOff).await;
        cluster.world().sleep(secs(120)).await;
        let copy = |(home, name)| (home, name, cluster.store(home).peek(name));
        let copies = Vec::from_iter(shares(&laptop).into_iter().enumerate().map(copy));
        assert!(!opens_after_cut_off(cluster, &admin, &laptop).await);
        assert_eq!(admin.stage(&laptop), Some(Stage::CutOff));
        copies.into_iter().for_each(|(home, name, share)| cluster.store(home).poke(name, share));
        assert!(haul(cluster, Loot::new(anchor(&laptop))).await.pickup_opened);
        let exceptions = |lost: &Node| admin.space().revocation(lost.id()).unwrap().exceptions;
        assert!(matches!(exceptions(&laptop)[..], [cranny_engine::Exception::CopiedPickup(_)]));

        // This one has moved its pickup since.
        awake.go_away();
        assert!(!opens_after_cut_off(cluster, &admin, &awake).await);
        assert_eq!((admin.stage(&awake), exceptions(&awake)), (Some(Stage::CutOff), Vec::new()));
    });
}
