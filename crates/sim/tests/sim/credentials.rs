//! Revocations that wait for a credential that can list or undelete.

use cranny_engine::{Remedy, Stage, StoreErrorKind};
use cranny_format::{enrolment::Role, epoch::StoreSpec};
use cranny_sim::{Cluster, Node, Setup, SimStore, simulate};

use crate::script::{epoch, secs};

/// Two admins and a laptop, in a space whose fourth store, not a home, can list under `token`.
struct Scene {
    store: SimStore,
    admins: [Node; 2],
    laptop: Node,
}

fn with_listing(test: impl AsyncFnOnce(&Scene)) {
    simulate(1, async |world| {
        let cluster = Cluster::create(&world, Setup { stores: 4, ..Setup::default() }).await;
        let first = cluster.node(0);
        let second = cluster.join(&first, Role::Admin).await;
        let laptop = cluster.join(&first, Role::Writer).await;
        laptop.write("draft.txt", "first words").await.unwrap();
        let scene = Scene { store: cluster.store(3), admins: [first, second], laptop };
        scene.share(0, "token");
        scene.wait().await;
        test(&scene).await;
        scene.wait().await;
        assert_eq!(scene.stages(), [Stage::Done; 2]);
        assert_eq!(scene.admins[1].read("draft.txt").await.unwrap(), b"first words");
    });
}

impl Scene {
    fn share(&self, admin: usize, credential: &str) {
        let spec = StoreSpec { credential: credential.into(), can_list: true, ..self.store.spec() };
        self.admins[admin].space().set_store(spec).unwrap();
    }

    /// Long enough for everything that needs no user.
    async fn wait(&self) {
        tokio::time::sleep(secs(900)).await;
    }

    async fn revoke(&self) {
        self.admins[0].revoke(&self.laptop).await.unwrap();
        self.wait().await;
    }

    fn stages(&self) -> [Stage; 2] {
        self.admins.each_ref().map(|admin| admin.stage(&self.laptop).unwrap())
    }

    /// Lets time pass, and checks that `done` waits for exactly these.
    async fn waits_for(&self, expected: &[(&str, Remedy)]) {
        self.wait().await;
        assert_eq!(self.stages(), [Stage::CutOff; 2]);
        let outstanding = self.admins[0].space().outstanding_credentials(self.laptop.id());
        let found: Vec<_> =
            outstanding.iter().map(|o| (&*o.credential.secret, o.remedy())).collect();
        assert_eq!(found, expected);
    }
}

#[test]
fn a_store_that_refuses_everyone_cancels_nothing() {
    with_listing(async |scene| {
        scene.revoke().await;
        scene.share(0, "new");
        scene.waits_for(&[("token", Remedy::Cancel)]).await;
        for kind in [StoreErrorKind::Refused, StoreErrorKind::Unreachable] {
            scene.store.fail_with(kind);
            scene.waits_for(&[("token", Remedy::Cancel)]).await;
        }
        scene.store.start();
        scene.store.cancel_credential("token");
    });
}

#[test]
fn a_credential_replaced_before_the_revocation_is_held_too() {
    with_listing(async |scene| {
        scene.share(0, "early");
        scene.wait().await;
        scene.revoke().await;
        scene.store.cancel_credential("token");
        scene.waits_for(&[("early", Remedy::Replace)]).await;
        scene.share(1, "late");
        scene.waits_for(&[("early", Remedy::Cancel)]).await;
        scene.store.cancel_credential("early");
    });
}

#[test]
fn concurrent_replacements_and_restarts_forget_no_credential() {
    with_listing(async |scene| {
        let before = epoch(&scene.admins[0]);
        scene.share(0, "left");
        scene.share(1, "right");
        scene.wait().await;
        // The one that came second was based on a credential that is gone, and has to be asked anew.
        assert_eq!(epoch(&scene.admins[0]).depth, before.depth + 1);
        assert!(scene.admins.iter().all(|admin| admin.space().planned_stores().is_empty()));
        match scene.admins[0].space().stores().iter().any(|it| it.credential == "left") {
            true => scene.share(1, "right"),
            false => scene.share(0, "left"),
        }
        scene.wait().await;
        assert_eq!(epoch(&scene.admins[0]).depth, before.depth + 2);
        scene.revoke().await;
        scene.share(0, "last");
        for admin in &scene.admins {
            admin.crash();
            admin.start();
        }
        scene.waits_for(&["left", "right", "token"].map(|old| (old, Remedy::Cancel))).await;
        ["left", "right", "token"].into_iter().for_each(|old| scene.store.cancel_credential(old));
    });
}

#[test]
fn one_admins_word_reaches_the_other_but_covers_no_shared_credential() {
    with_listing(async |scene| {
        scene.share(0, "");
        scene.wait().await;
        scene.revoke().await;
        scene.waits_for(&[("", Remedy::CancelAndConfirm), ("token", Remedy::Cancel)]).await;
        let store = scene.store.spec().id;
        scene.admins[1].space().confirm_cancelled(store, scene.laptop.id()).await.unwrap();
        scene.waits_for(&[("token", Remedy::Cancel)]).await;
        scene.store.cancel_credential("token");
    });
}

#[test]
fn a_member_tries_for_itself_a_credential_that_only_a_revoked_admin_called_cancelled() {
    simulate(1, async |world| {
        let cluster = Cluster::create(&world, Setup { stores: 4, ..Setup::default() }).await;
        let first = cluster.node(0);
        let second = cluster.join(&first, Role::Admin).await;
        let (laptop, member) =
            (cluster.join(&first, Role::Writer).await, cluster.join(&first, Role::Writer).await);
        let scene = Scene { store: cluster.store(3), admins: [first, second], laptop };
        scene.share(0, "token");
        scene.wait().await;
        scene.revoke().await;
        scene.admins[1].crash();
        scene.share(0, "new");
        scene.store.cancel_credential("token");
        scene.wait().await;
        assert_eq!(member.stage(&scene.laptop), Some(Stage::Done));

        scene.admins[1].start();
        scene.admins[1].opened().await.unwrap();
        scene.admins[1].revoke(&scene.admins[0]).await.unwrap();
        scene.wait().await;
        scene.share(1, "newer");
        scene.wait().await;
        scene.store.cancel_credential("new");
        scene.wait().await;
        let stages = [&scene.laptop, &scene.admins[0]].map(|lost| member.stage(lost));
        assert_eq!(stages, [Some(Stage::Done); 2]);
    });
}
