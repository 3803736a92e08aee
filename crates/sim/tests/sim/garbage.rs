//! What compaction frees, when, and what it says about that.

use cranny_format::enrolment::Role::*;
use cranny_sim::Setup;

use crate::script::*;

const HOUR: u64 = 3600;
const YEAR: i64 = 365 * 24 * 3600;

#[test]
fn no_single_clock_shortens_the_history_period() {
    // The admin's clock when the file is deleted, and when it compacts.
    for offsets in [[0, YEAR], [-YEAR, 0]] {
        for restarts in [false, true] {
            play(Setup { history: secs(HOUR), ..setup() }, async |cluster| {
                let (admin, [writer]) = team(cluster, [Writer]).await;
                let draft = writer.write("story", "draft").await.unwrap();
                admin.machine().set_wall_offset(offsets[0]);
                writer.delete("story").await.unwrap();
                admin.sync().await.unwrap();
                admin.machine().set_wall_offset(offsets[1]);
                if restarts {
                    admin.start();
                    admin.opened().await.unwrap();
                }
                assert_eq!(compact(cluster, &admin).await.versions_dropped, 0);
                cluster.world().sleep(secs(HOUR / 2)).await;
                writer.write("later", "").await.unwrap();
                assert_eq!(compact(cluster, &admin).await.versions_dropped, 0);
                assert_eq!(writer.read_version(draft).await.unwrap(), b"draft");
                cluster.world().sleep(secs(HOUR / 2 + 60)).await;
                assert_eq!(compact(cluster, &admin).await.versions_dropped, 1);
            });
        }
    }
}

#[test]
fn the_history_period_passes_while_an_admin_is_off_if_another_clock_says_so() {
    play(Setup { history: secs(HOUR), ..setup() }, async |cluster| {
        let (admin, [writer]) = team(cluster, [Writer]).await;
        admin.write("story", "draft").await.unwrap();
        admin.write("story", "final").await.unwrap();
        admin.crash();
        cluster.world().sleep(secs(HOUR + 60)).await;
        writer.write("later", "").await.unwrap();
        admin.start();
        admin.opened().await.unwrap();
        assert_eq!(compact(cluster, &admin).await.versions_dropped, 1);
    });
}
