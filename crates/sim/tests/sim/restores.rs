//! A device whose disk is put back from a backup.

use cranny_format::enrolment::Role::*;
use cranny_sim::{Action, Verb};

use crate::script::*;

#[test]
fn a_put_from_before_a_restore_does_not_replace_a_write_that_is_saved_after_it() {
    for shows_restore in [true, false] {
        play(setup(), async |cluster| {
            let (admin, [writer]) = team(cluster, [Writer]).await;
            admin.crash();
            let backup = writer.snapshot();
            if shows_restore {
                writer.write("forgotten", "").await.unwrap();
            }
            let late = on(cluster, Action::Late, (&writer, Verb::Put), named(log_of(&writer)));
            writer.write("queued", "").await.unwrap_err();
            late.disarm();
            writer.restore(backup);
            writer.start();
            writer.opened().await.unwrap();
            writer.write("saved", "").await.unwrap();
            writer.crash();
            late.release();
            cluster.world().sleep(2 * STALENESS).await;
            admin.start();
            sees(cluster, &admin, "saved").await;
        });
    }
}
