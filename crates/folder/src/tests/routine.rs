//! Surveys that run beside the rounds. Each test makes one by hand, and so decides how long it takes.

use std::os::unix::fs::symlink;

use super::*;
use crate::routine::{Errand, Extent, Found};

const EXTENTS: [Extent; 2] = [Extent::Disk, Extent::DiskAndSpace];

impl Desk {
    /// Runs, and begins a routine survey once all is in step.
    async fn begin_survey(&self, extent: Extent) -> Errand {
        self.start(Watch::Nudges);
        self.world.sleep(Duration::from_secs(10)).await;
        self.until("rest", || self.0.state.lock().is_idle()).await;
        let mut state = self.0.state.lock();
        state.ask_for_survey(extent);
        state.begin_routine().expect("the folder is watched")
    }

    async fn end_survey(&self, found: crate::Result<Found>) {
        self.0.state.lock().end_routine(found);
        self.0.wake.notify_waiters();
        self.until("the survey's end", || !self.status().scanning).await;
        self.world.sleep(Duration::from_secs(30)).await;
    }
}

#[test]
fn notes_go_both_ways_during_a_survey_and_nothing_is_called_checked_before_its_end() {
    for extent in EXTENTS {
        with_two(async |a, b| {
            b.start(Watch::Nudges);
            let errand = a.begin_survey(extent).await;
            a.write("missed", "1");
            let found = errand.run(&a.0);
            for (desk, name) in [(&*a, "out"), (&*b, "in")] {
                desk.write(name, name);
                desk.touch(&path(name));
            }
            a.until("the notes", || a.read("in").is_some() && b.read("out").is_some()).await;
            assert!(a.status().scanning && b.read("missed").is_none());
            a.end_survey(found).await;
            assert_eq!(b.names(), ["in", "missed", "out"]);
            assert!(a.status().is_in_sync());
        });
    }
}

#[test]
fn a_folder_that_a_survey_could_not_read_is_not_taken_for_deleted() {
    // Few enough files to pass the brake.
    for (extent, away) in EXTENTS.into_iter().flat_map(|it| ["", "a", "a/b"].map(|at| (it, at))) {
        for leaves_link in [false, true] {
            with_two(async |a, b| {
                a.write("a/b/one", "1");
                a.write("a/two", "2");
                sync_all(&[a, b]).await;
                let (errand, versions) = (a.begin_survey(extent).await, a.versions());
                let place = a.at(away).components().collect::<PathBuf>();
                let aside = a.place.path().join("aside");
                fs::rename(&place, &aside).unwrap();
                if leaves_link {
                    symlink(a.place.path(), &place).unwrap();
                }
                let found = errand.run(&a.0);
                let _ = fs::remove_file(&place);
                fs::rename(&aside, &place).unwrap();
                a.end_survey(found).await;
                assert_eq!(a.versions(), versions, "{extent:?} {away}");
                assert!(a.status().is_in_sync() && a.skipped().is_empty(), "{:?}", a.status());
            });
        }
    }
}

#[test]
fn a_survey_that_was_overtaken_brings_back_no_move_and_drops_no_bad_name() {
    for extent in EXTENTS {
        with_two(async |a, b| {
            a.write("d/old", "1");
            sync_all(&[a, b]).await;
            let (errand, doc) = (a.begin_survey(extent).await, a.doc("d/old"));
            let stamp = a.0.index.record(&path("d/old")).unwrap().unwrap().file.unwrap().stamp;
            a.rename("d/old", "d/new");
            let found = errand.run(&a.0);
            a.write("d/draft~", "2");
            a.touch(&path("d"));
            a.until("the move", || a.holds(&path("d/new")).unwrap()).await;
            let (versions, skipped) = (a.versions(), a.skipped());
            assert_eq!(skipped.len(), 1);
            a.end_survey(found).await;
            assert_eq!((a.versions(), a.doc("d/new"), a.skipped()), (versions, doc, skipped));
            assert_eq!(a.0.state.lock().shuffles.place_of(&stamp), None);
        });
    }
}

#[test]
fn a_rule_that_comes_during_a_survey_keeps_back_what_that_has_found() {
    for (extent, rules) in EXTENTS.into_iter().flat_map(|it| ["", "d/"].map(|at| (it, at))) {
        with_two(async |a, b| {
            let errand = a.begin_survey(extent).await;
            a.write("d/secret", "1");
            a.write("d/public", "2");
            let found = errand.run(&a.0);
            a.write(&format!("{rules}.crannyignore"), "secret");
            a.end_survey(found).await;
            b.sync().await;
            assert_eq!(b.names(), ["d/public"]);
        });
    }
}

#[test]
fn a_sign_of_missed_changes_gets_a_survey_before_any_further_round() {
    with_two(async |a, b| {
        a.write("old", "1");
        sync_all(&[a, b]).await;
        let (errand, doc) = (a.begin_survey(Extent::DiskAndSpace).await, a.doc("old"));
        let found = errand.run(&a.0);
        a.rename("old", "new");
        a.touch(&path("new"));
        a.rescan();
        a.until("the move", || a.holds(&path("new")).unwrap()).await;
        a.end_survey(found).await;
        assert_eq!((a.doc("new"), a.versions()), (doc, 2));
    });
}
