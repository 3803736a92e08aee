//! An admin has made its look, and waits for the report of a helper that has fallen silent.

use std::sync::Arc;

use cranny_engine::Stage;
use cranny_format::enrolment::Role::*;
use cranny_sim::{Action, Setup, Verb};

use crate::script::*;

#[test]
fn a_store_that_goes_back_while_a_report_is_missing_is_swept_before_done() {
    let setup = Setup { adapt: Arc::new(|env| env.shared_blobs_min = 4), ..setup() };
    play(setup, async |cluster| {
        let (admin, [lost, helpers @ ..]) = team(cluster, [Writer; 4]).await;
        for note in 0..40 {
            admin.write(&note.to_string(), note.to_string()).await.unwrap();
        }
        let (world, store) = (cluster.world(), cluster.store(0));
        world.sleep(secs(30)).await;
        for helper in &helpers {
            helper.write(&helper.to_string(), "awake").await.unwrap();
        }
        let (marker, entries) = (epoch_key(&admin).marker().name, log_of(&admin));
        let deletions = world.rule(Action::Defer, |it| it.verb == Verb::Delete && is_move(it));
        admin.revoke(&lost).await.unwrap();
        caught(cluster, &deletions, 1).await;
        world.sleep(secs(1)).await;
        let backup = store.backup();
        deletions.release();

        // It has said that its pieces are deleted, and has yet to read them back.
        until(cluster, "the markers go", || !is_stored(cluster, marker)).await;
        helpers[0].crash();
        world.sleep(2 * STALENESS).await;
        assert_eq!(admin.stage(&lost), Some(Stage::CutOff));
        store.restore(backup);
        until(cluster, "it is done", || admin.stage(&lost) == Some(Stage::Done)).await;
        let left = entries.iter().chain([&marker]).filter(|it| is_stored(cluster, **it));
        assert_eq!(left.count(), 0);
    });
}
