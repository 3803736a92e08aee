//! An epoch that a device has heard of stays known: a rival until a chain covers it, and any until it is empty.

use cranny_engine::{Obstacle, Stage};
use cranny_format::{Name, enrolment::Role::*};
use cranny_sim::{Action, Cluster, Node, Setup, Threat, Verb, simulate};
use rand::{SeedableRng, rngs::StdRng};

use crate::{
    rogue::{Plot, Rogue, address},
    script::*,
};

/// Each side's admin is away, and the writer's grant to Ana's side is lost once it has seen that side.
#[test]
fn a_device_saves_on_no_side_of_a_fork_though_the_stores_lose_its_grant_to_the_other() {
    for restarts in [false, true] {
        play(setup(), async |cluster| {
            let (ana, [ben, writer, reader, other]) =
                team(cluster, [Admin, Writer, Writer, Writer]).await;
            let lost = [grants(&ben, &ana), grants(&ben, &reader), letters(cluster, &ben)].concat();
            let (first, lost) = (epoch(&ana), unwritten(cluster, lost));
            let rivals = unwritten(cluster, grants(&ana, &writer));
            [&ana, &reader, &other].into_iter().for_each(Node::crash);
            ben.space().set_role(other.id(), ReadOnly).unwrap();
            until(cluster, "the writer follows", || epoch(&writer) != first).await;
            ben.go_away();
            lose(cluster, &lost).await;
            ana.start();
            ana.opened().await.unwrap().set_role(other.id(), ReadOnly).unwrap();
            until(cluster, "a rival", || epoch(&ana) != first).await;
            ana.crash();
            reader.start();
            cluster.world().sleep(secs(10)).await;
            writer.write("refused", "").await.unwrap_err();
            lose(cluster, &rivals).await;
            if restarts {
                writer.start();
                writer.opened().await.unwrap();
            }
            writer.insist(async |space| space.refresh().await).await.unwrap();
            cluster.world().sleep(secs(60)).await;
            assert_eq!(writer.write("plan", "").await, Err(Obstacle::Forked.error()));

            ana.start();
            ana.opened().await.unwrap();
            revoke(&ana, &ben).await;
            agree(cluster, &writer, &ana).await;
            writer.write("plan", "").await.unwrap();
            sees(cluster, &reader, "plan").await;
        });
    }
}

/// Ana revokes a stolen admin and closes. Ben, who hears nothing of that, follows the thief's fork and
/// changes the keys there. Returns Ana, Ben and a writer, with the names that Ben has put in that epoch.
async fn work_on_a_void_fork(cluster: &Cluster) -> ([Node; 3], [Name; 3]) {
    let (ana, [ben, stolen, writer]) = team(cluster, [Admin, Admin, Writer]).await;
    let unheard = unwritten(cluster, [grants(&ana, &ben), letters(cluster, &ana)].concat());
    let (mut rogue, thief) = (Rogue::of(cluster, &stolen), keys(&stolen));
    stolen.mark_stolen();
    stolen.go_away();
    [&ben, &writer].into_iter().for_each(Node::crash);
    revoke(&ana, &stolen).await;
    cluster.world().sleep(secs(60)).await;
    ana.crash();
    let hidden = Vec::from_iter(unheard.iter().map(|name| (*name, cluster.store(0).peek(*name))));
    lose(cluster, &unheard).await;

    let (rng, number) = (&mut StdRng::seed_from_u64(1), rogue.next_number(thief.id()));
    rogue.rotate(&thief, Plot::plain(), rng);
    rogue.grant(cluster, (&thief, number), &address(&ben), rng);
    cluster.world().sleep(STALENESS).await;
    ben.start();
    ben.opened().await.unwrap();
    until(cluster, "Ben follows the thief", || epoch(&ben) == rogue.epoch.id()).await;
    ben.space().set_role(writer.id(), ReadOnly).unwrap();
    until(cluster, "Ben rotates", || epoch(&ben) != rogue.epoch.id()).await;
    let blobs = on(cluster, Action::Watch, (&ben, Verb::Put), is_content);
    ben.write("plan", "a source").await.unwrap();
    let left = [epoch_key(&ben).commit().name, log_of(&ben)[0], blobs.caught()[0].name];
    ben.crash();
    for store in cluster.world().stores() {
        hidden.iter().for_each(|(name, bytes)| store.poke(*name, bytes.clone()));
    }
    cluster.world().sleep(STALENESS).await;
    ([ana, ben, writer], left)
}

#[test]
fn done_covers_an_honest_admins_epoch_on_a_fork_that_a_closing_has_made_void() {
    for (seed, is_ben_lost) in seeds(2).flat_map(|seed| [(seed, false), (seed, true)]) {
        simulate(seed, async |world| {
            let setup = Setup { threat: Some(Threat::Thief), ..setup() };
            let cluster = &Cluster::create(&world, setup).await;
            let ([ana, ben, writer], left) = work_on_a_void_fork(cluster).await;
            writer.go_away();
            if is_ben_lost {
                ben.go_away();
            } else {
                ben.start();
            }
            ana.start();
            ana.opened().await.unwrap();
            world.sleep(secs(60)).await;
            ana.revoke(&writer).await.unwrap();
            ana.reach(&writer, Stage::Done).await;
            assert_eq!(left.map(|name| is_stored(cluster, name)), [false; 3]);
            assert_eq!(ana.read("plan").await.unwrap(), b"a source");
        });
    }
}
