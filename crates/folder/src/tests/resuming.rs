//! Large downloads that are interrupted.

use super::*;

const SIZE: usize = 32 << 20;

/// Lets a device fetch four blobs of a film, and fails its other requests for content.
async fn fetch_half(a: &Desk, b: &Desk) -> Rule {
    a.write("film", noise(1, SIZE));
    a.sync().await;
    let (machine, mut allowed) = (b.machine.id(), 4);
    b.world.rule(Action::Fail(cranny_engine::StoreErrorKind::Unreachable), move |sent| {
        let is_content = sent.from == machine && sent.traffic == Traffic::Content;
        allowed -= i32::from(is_content);
        is_content && allowed < 0
    })
}

fn staged(desk: &Desk) -> Vec<PathBuf> {
    fs::read_dir(desk.at(".cranny/staging")).unwrap().map(|entry| entry.unwrap().path()).collect()
}

#[test]
fn a_download_goes_on_after_an_outage_a_restart_or_a_kill() {
    for (restarts, is_killed) in [(false, false), (true, false), (true, true)] {
        with_two(async |a, b| {
            let outage = fetch_half(a, b).await;
            b.folder.sync().await.unwrap_err();
            outage.release();
            if is_killed {
                // A run that is killed leaves the file under a name of its own.
                let [kept] = &staged(b)[..] else { panic!("one file is kept") };
                let name = format!("0.0.{}", kept.file_name().unwrap().display());
                fs::rename(kept, kept.with_file_name(name)).unwrap();
            }
            if restarts {
                b.restart().await;
            }
            let mut meter = b.meter();
            b.sync().await;
            assert!(fs::read(b.at("film")).unwrap() == noise(1, SIZE));
            assert!(meter().1 <= SIZE as u64 * 3 / 4);
            assert_eq!(staged(b), [] as [PathBuf; 0]);
        });
    }
}

#[test]
fn what_has_arrived_of_a_file_does_not_outlast_its_deletion_or_eviction() {
    for is_deleted in [true, false] {
        with_two(async |a, b| {
            let outage = fetch_half(a, b).await;
            b.folder.sync().await.unwrap_err();
            b.folder.discard_outdated_downloads().unwrap();
            assert_eq!(staged(b).len(), 1);
            if is_deleted {
                a.remove("film");
                sync_all(&[a, b]).await;
                b.folder.discard_outdated_downloads().unwrap();
            } else {
                b.folder.evict(&path("film")).await.unwrap();
            }
            assert_eq!(staged(b), [] as [PathBuf; 0]);
            outage.release();
        });
    }
}
