//! The checkers object to damage that is planted behind the engine's back.

use cranny_engine::Stage;
use cranny_format::enrolment::Role::Writer;
use cranny_sim::{Action, Verb};

use crate::script::*;

/// By `done` every record of that blob is deleted, so only a thief who kept reading can name it.
#[test]
#[should_panic(expected = "done, but its keys open a Blob")]
fn a_leftover_blob_that_was_written_during_the_revocation_is_found() {
    play(setup(), async |cluster| {
        let (admin, [writer, laptop]) = team(cluster, [Writer, Writer]).await;
        admin.machine().set_online(false);
        admin.revoke(&laptop).await.unwrap();
        // This uses up any upload that was reserved before the theft.
        writer.write("first", "draft").await.unwrap();
        let blob = on(cluster, Action::Watch, (&writer, Verb::Put), is_content);
        writer.write("second", "draft").await.unwrap();
        let put = blob.caught().pop().unwrap();
        cluster.world().sleep(STALENESS).await;
        let bytes = cluster.store(put.store).peek(put.name).unwrap();
        admin.machine().set_online(true);
        admin.reach(&laptop, Stage::Done).await;
        cluster.store(put.store).poke(put.name, Some(bytes));
    });
}
