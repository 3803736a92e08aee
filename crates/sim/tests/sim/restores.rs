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

/// The last write missed one store, and another is then put back from a backup too.
#[test]
fn a_restored_device_does_not_write_over_an_entry_that_one_store_has_left() {
    let cases = [(true, false), (false, false), (true, true)];
    for ((shows_restore, holder_is_out), turn) in
        cases.into_iter().flat_map(|it| [(it, 0), (it, 1), (it, 2)])
    {
        play(setup(), async |cluster| {
            let [missed, restored, holder] = [0, 1, 2].map(|it| cluster.store((it + turn) % 3));
            let (admin, [writer]) = team(cluster, [Writer]).await;
            admin.crash();
            let early = writer.snapshot();
            writer.write("first", "").await.unwrap();
            cluster.world().sleep(2 * STALENESS).await;
            let (late, disk) = (writer.snapshot(), restored.backup());
            missed.stop();
            writer.delete("first").await.unwrap();
            writer.restore(if shows_restore { early } else { late });
            missed.start();
            restored.restore(disk);
            if holder_is_out {
                holder.stop();
            }
            cluster.world().sleep(STALENESS).await;
            writer.start();
            writer.opened().await.unwrap();
            assert_eq!(writer.write("second", "").await.is_err(), holder_is_out);
            holder.start();
            writer.insist(async |space| space.refresh().await).await.unwrap();
            writer.write("third", "").await.unwrap();
            assert_eq!(writer.entry("first"), None);
        });
    }
}
