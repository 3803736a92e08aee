//! A store that was removed and cleared, has been out, and comes back.

use cranny_engine::{Stage, StoreErrorKind::Refused};
use cranny_format::{
    Name,
    enrolment::Role::Writer,
    epoch::{StoreSpec, StoreState},
};
use cranny_sim::{Action, Backup, Cluster, Node, Setup, SimStore, Verb};

use crate::script::*;

const OUTAGES: [fn(&SimStore); 3] =
    [SimStore::stop, SimStore::go_silent, |it| it.fail_with(Refused)];

struct Scene {
    admin: Node,
    writer: Node,
    store: SimStore,
    /// From before the removal.
    backup: Backup,
    /// What that has, and the writer's keys name.
    names: [Name; 2],
}

impl Scene {
    fn play(outage: fn(&SimStore), script: impl AsyncFn(&Cluster, &Self)) {
        play(Setup { stores: 4, ..setup() }, async |cluster| {
            let ((admin, [writer]), store) = (team(cluster, [Writer]).await, cluster.store(0));
            admin.write("plan", "a source").await.unwrap();
            let names = [epoch_key(&admin).commit().name, shares(&writer)[0]];
            let backup = store.backup();
            admin
                .space()
                .set_store(StoreSpec { state: StoreState::Retired, ..store.spec() })
                .unwrap();
            until(cluster, "it is cleared", || admin.space().is_vacated(store.spec().id)).await;
            outage(&store);
            admin.insist(async |space| space.look_for_restores().await).await.unwrap();
            script(cluster, &Self { admin, writer, store, backup, names }).await;
        });
    }

    fn restore(&self) {
        self.store.restore(self.backup.clone());
        self.store.start();
        assert!(!self.is_swept());
    }

    fn is_swept(&self) -> bool {
        self.names.iter().all(|name| self.store.peek(*name).is_none())
    }
}

#[test]
fn its_backup_is_swept_before_done() {
    for outage in OUTAGES {
        Scene::play(outage, async |_, scene| {
            scene.restore();
            revoke(&scene.admin, &scene.writer).await;
            assert!(scene.is_swept());
        });
    }
}

#[test]
fn a_backup_that_comes_during_a_revocation_is_swept_before_done() {
    for outage in OUTAGES {
        Scene::play(outage, async |cluster, scene| {
            scene.admin.revoke(&scene.writer).await.unwrap();
            scene.admin.reach(&scene.writer, Stage::CutOff).await;
            cluster.world().sleep(STALENESS).await;
            scene.restore();
            scene.admin.reach(&scene.writer, Stage::Done).await;
            assert!(scene.is_swept());
        });
    }
}

#[test]
fn its_backup_is_swept_by_a_repair() {
    for outage in OUTAGES {
        Scene::play(outage, async |cluster, scene| {
            scene.restore();
            cluster.world().sleep(STALENESS).await;
            scene.admin.insist(async |space| space.check(true).await).await.unwrap();
            assert_eq!(scene.store.peek(scene.names[0]), None);
        });
    }
}

#[test]
fn its_backup_is_swept_by_a_running_admin() {
    for outage in OUTAGES {
        Scene::play(outage, async |cluster, scene| {
            scene.restore();
            assert!(cluster.world().until(secs(120), || scene.is_swept()).await);
        });
    }
}

#[test]
fn one_that_is_read_only_holds_done_up_only_if_it_has_something() {
    for has_backup in [false, true] {
        Scene::play(SimStore::stop, async |cluster, scene| {
            cluster.world().rule(Action::Fail(Refused), |it| it.store == 0 && it.verb != Verb::Get);
            if has_backup {
                scene.restore()
            } else {
                scene.store.start()
            }
            scene.admin.revoke(&scene.writer).await.unwrap();
            cluster.world().sleep(secs(120)).await;
            assert_eq!(scene.admin.stage(&scene.writer) == Some(Stage::Done), !has_backup);
        });
    }
}
