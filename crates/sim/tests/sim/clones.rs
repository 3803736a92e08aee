//! An admin and its clone. What a third device has saved must outlast their overwriting each other.

use cranny_engine::Stage;
use cranny_format::enrolment::Role::*;

use crate::script::*;

#[test]
fn a_running_device_finds_a_closing_that_a_clone_overwrote() {
    play(setup(), async |cluster| {
        let (admin, [laptop, writer, sleeper]) = team(cluster, [Writer; 3]).await;
        sleeper.crash();
        writer.write("plan", "secret").await.unwrap();
        sees(cluster, &admin, "plan").await;
        writer.crash();
        let first = epoch(&admin);
        admin.revoke(&laptop).await.unwrap();
        until(cluster, "a rotation", || epoch(&admin) != first).await;

        let clone = cluster.clone_from(admin.snapshot());
        clone.start_idle();
        clone.opened().await.unwrap();
        admin.machine().pause();
        clone.call(async |space| space.refresh().await).await.unwrap();
        admin.machine().resume();
        admin.reach(&laptop, Stage::Done).await;
        admin.go_away();
        clone.write("over the closing", "").await.unwrap();
        clone.go_away();
        cluster.world().sleep(STALENESS).await;
        sleeper.start();
        sees(cluster, &sleeper, "plan").await;
    });
}
