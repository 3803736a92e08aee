//! A store goes back in a way that no marker shows. Its count does, or its operator says so.

use cranny_engine::{Blocker, Error, Stage, StoreErrorKind::Unreachable};
use cranny_format::enrolment::Role::*;
use cranny_sim::{Action, Setup, Verb};

use super::*;

fn blocker(by: &Node, target: &Node) -> Option<Blocker> {
    Some(by.space().revocation(target.id())?.waiting_for?.blocker)
}

#[test]
fn a_declared_restore_withdraws_done_until_a_single_blob_is_swept() {
    play(setup(), async |cluster| {
        let ((admin, [lost, writer]), store) = (team(cluster, [Writer; 2]).await, cluster.store(0));
        let puts = on(cluster, Action::Watch, (&admin, Verb::Put), is_content);
        admin.write("plan", "a source").await.unwrap();
        cluster.world().sleep(STALENESS).await;
        let name = puts.caught()[0].name;
        let blob = store.peek(name).unwrap();
        revoke(&admin, &lost).await;
        cluster.world().sleep(secs(1200)).await;
        store.stop();
        store.poke(name, Some(blob));
        let refusal = writer.space().declare_restored(store.spec().id);
        assert!(matches!(refusal, Err(Error::Forbidden(_))));
        admin.space().declare_restored(store.spec().id).unwrap();
        admin.start();
        admin.opened().await.unwrap();
        cluster.world().sleep(secs(60)).await;
        assert_eq!(admin.stage(&lost), Some(Stage::CutOff));
        assert_eq!(blocker(&admin, &lost), Some(Blocker::Restored(store.spec().url)));
        store.start();
        admin.reach(&lost, Stage::Done).await;
        assert!(!store.may_serve(name));
    });
}

#[test]
fn a_declared_restore_of_the_only_home_withdraws_the_cut_off() {
    play(Setup { stores: 1, ..setup() }, async |cluster| {
        let ((admin, [lost]), store) = (team(cluster, [Writer]).await, cluster.store(0));
        let name = shares(&lost)[0];
        let share = store.peek(name);
        lost.go_away();
        revoke(&admin, &lost).await;
        store.poke(name, share);
        admin.space().declare_restored(store.spec().id).unwrap();
        assert_eq!(admin.stage(&lost), Some(Stage::Pending));
        admin.reach(&lost, Stage::CutOff).await;
        assert!(!store.may_serve(name));
    });
}

/// The write missed one store, and another forgets it. Those two must not pass for a quorum.
#[test]
fn a_restored_store_denies_nothing_until_it_is_refilled() {
    play(setup(), async |cluster| {
        let [missed, restored, holder] = [0, 1, 2].map(|it| cluster.store(it));
        let (admin, [writer]) = team(cluster, [Writer]).await;
        admin.start_idle();
        admin.opened().await.unwrap();
        admin.sync().await.unwrap();
        let (backup, id) = (restored.backup(), restored.spec().id);
        missed.stop();
        writer.write("plan", "a source").await.unwrap();
        writer.crash();
        missed.start();
        restored.restore(backup);
        holder.stop();
        cluster.world().sleep(STALENESS).await;
        admin.space().declare_restored(id).unwrap();
        admin.call(async |space| space.refresh().await).await.unwrap_err();
        holder.start();
        admin.insist(async |space| space.mend_restored(id).await).await.unwrap();
        holder.stop();
        cluster.world().sleep(STALENESS).await;
        admin.call(async |space| space.refresh().await).await.unwrap();
        assert_eq!(admin.read("plan").await.unwrap(), b"a source");
    });
}

#[test]
fn an_old_count_withdraws_done_before_anything_else_is_asked() {
    play(setup(), async |cluster| {
        let ((admin, [lost]), store) = (team(cluster, [Writer]).await, cluster.store(0));
        let look = async || admin.insist(async |space| space.look_for_restores().await).await;
        let (backup, commit) = (store.backup(), epoch_key(&admin).commit().name);
        revoke(&admin, &lost).await;
        look().await.unwrap();
        store.restore(backup);
        let is_sign = |it: &_| is_move(it) && it.store == 0;
        let blind = on(cluster, Action::Fail(Unreachable), (&admin, Verb::Get), is_sign);
        cluster.world().sleep(STALENESS).await;
        look().await.unwrap();
        assert_eq!(blocker(&admin, &lost), Some(Blocker::Restored(store.spec().url)));
        blind.release();
        admin.reach(&lost, Stage::Done).await;
        assert!(!store.may_serve(commit));
    });
}
