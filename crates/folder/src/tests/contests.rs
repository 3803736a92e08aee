//! Colleagues' files arrive while this device's own changes cannot be saved.

use std::sync::Arc;

use cranny_engine::{Change, StoreErrorKind, Target};
use cranny_sim::Verb;

use super::*;

const PROMISE: Duration = Duration::from_secs(30);

/// Puts that fail at once, as on full stores, and puts that hang.
const OBSTACLES: [Action; 2] = [Action::Fail(StoreErrorKind::Full), Action::Defer];

impl Desk {
    fn obstruct_uploads(&self, action: Action) -> Rule {
        let machine = self.machine.id();
        self.world.rule(action, move |sent| {
            (sent.from, sent.verb, sent.traffic) == (machine, Verb::Put, Traffic::Content)
        })
    }

    async fn edit(&self, name: &str, text: &str) {
        self.write(name, text);
        self.touch(&path(name));
        self.world.sleep(Duration::from_secs(1)).await;
    }

    async fn comes_to_hold(&self, contents: &[&str]) {
        let arrived = self.world.until(PROMISE, || self.contents() == contents).await;
        assert!(arrived, "{:?} is not {contents:?}: {:?}", self.tree(), self.status());
    }
}

async fn run_both(a: &Desk, b: &Desk, files: &[(&str, &str)]) {
    files.iter().for_each(|(name, text)| a.write(name, text));
    sync_all(&[a, b]).await;
    a.start(Watch::Nudges);
    b.start(Watch::Nudges);
    a.world.sleep(PROMISE).await;
}

async fn converge(a: &Desk, b: &Desk, contents: &[&str]) {
    let is_done = || a.contents() == contents && a.tree() == b.tree() && a.status().is_in_sync();
    a.until("both have the same", is_done).await;
}

#[test]
fn a_colleagues_version_arrives_beside_an_edit_that_cannot_be_saved() {
    for action in OBSTACLES {
        with_two(async |a, b| {
            run_both(a, b, &[("plan.doc", "first")]).await;
            let obstacle = a.obstruct_uploads(action);
            a.edit("plan.doc", "mine").await;
            for theirs in ["theirs", "theirs again"] {
                b.edit("plan.doc", theirs).await;
                a.comes_to_hold(&["mine", theirs]).await;
                assert_eq!(a.read("plan.doc").unwrap(), "mine");
                assert_eq!((a.status().queued, a.status().conflicts.len()), (1, 1));
            }
            obstacle.release();
            converge(a, b, &["mine", "theirs again"]).await;
        });
    }
}

#[test]
fn the_copy_outlasts_a_restart_and_goes_when_the_edit_is_taken_back() {
    with_two(async |a, b| {
        run_both(a, b, &[("plan.doc", "first")]).await;
        let _obstacle = a.obstruct_uploads(OBSTACLES[0]);
        a.edit("plan.doc", "mine").await;
        b.edit("plan.doc", "theirs").await;
        a.comes_to_hold(&["mine", "theirs"]).await;

        a.restart().await;
        a.start(Watch::Nudges);
        assert!(!a.world.until(PROMISE, || a.contents() != ["mine", "theirs"]).await);
        a.edit("plan.doc", "first").await;
        converge(a, b, &["theirs"]).await;
        assert_eq!(a.names(), ["plan.doc"]);
    });
}

#[test]
fn prose_is_still_merged_once_the_edit_is_saved() {
    // The seed decides which side keeps the name.
    for (seed, action) in (0..8).flat_map(|seed| OBSTACLES.map(|action| (seed, action))) {
        simulate(seed, async |world| {
            let a = &Desk::create(&world).await;
            let b = &a.invite(Role::Writer, Selection::all()).await;
            run_both(a, b, &[("story.txt", "1\n2\n3\n4\n5\n")]).await;
            let obstacle = a.obstruct_uploads(action);
            a.edit("story.txt", "a\n2\n3\n4\n5\n").await;
            b.edit("story.txt", "1\n2\n3\n4\nb\n").await;
            a.comes_to_hold(&["1\n2\n3\n4\nb\n", "a\n2\n3\n4\n5\n"]).await;
            // The colleague does not merge for it.
            b.machine.pause();
            obstacle.release();
            a.until("it is merged", || a.contents() == ["a\n2\n3\n4\nb\n"]).await;
        });
    }
}

#[test]
fn a_merge_that_cannot_be_saved_shows_both_sides() {
    for action in OBSTACLES {
        with_two(async |a, b| {
            a.write("story.txt", "1\n2\n3\n4\n5\n");
            sync_all(&[a, b]).await;
            a.write("story.txt", "a\n2\n3\n4\n5\n");
            a.sync().await;
            let (base, source) = (b.space().entry(&path("story.txt")), b"1\n2\n3\n4\nb\n");
            let (attributes, source) = (Default::default(), Arc::new(source.to_vec()));
            let target = Target::File { path: path("story.txt"), attributes, source };
            let change = Change { base: vec![base.unwrap().unwrap().version], target };
            b.space().save(vec![change], |_| Default::default()).await.unwrap();

            let _obstacle = a.obstruct_uploads(action);
            a.start(Watch::Nudges);
            a.comes_to_hold(&["1\n2\n3\n4\nb\n", "a\n2\n3\n4\n5\n"]).await;
        });
    }
}

#[test]
fn saves_that_hang_keep_no_other_file_from_arriving() {
    with_two(async |a, b| {
        run_both(a, b, &[]).await;
        let _obstacle = a.obstruct_uploads(Action::Defer);
        for number in 0..12 {
            a.edit(&format!("mine-{number}"), "mine").await;
        }
        b.edit("theirs", "theirs").await;
        assert!(a.world.until(PROMISE, || a.read("theirs").is_some()).await);
    });
}

#[test]
fn a_version_that_becomes_a_conflict_copy_never_shows_under_both_names() {
    with_two(async |a, b| {
        a.write("plan.doc", "first");
        sync_all(&[a, b]).await;
        a.write("plan.doc", "mine");
        a.sync().await;
        // The longer line of edits takes the name. This device has not read the other's.
        let mut base = b.space().entry(&path("plan.doc")).unwrap().unwrap().version;
        for text in ["theirs", "theirs again"] {
            let (attributes, source) = (Default::default(), Arc::new(text.as_bytes().to_vec()));
            let target = Target::File { path: path("plan.doc"), attributes, source };
            let saved = b.space().save(vec![Change { base: vec![base], target }], |_| [].into());
            base = saved.await.unwrap().remove(0).unwrap().version;
        }
        let (machine, outage) = (a.machine.id(), Action::Fail(StoreErrorKind::Unreachable));
        let outage =
            a.world.rule(outage, move |it| (it.from, it.traffic) == (machine, Traffic::Content));
        a.folder.sync().await.unwrap_err();
        assert_eq!(a.contents(), ["mine"]);

        outage.release();
        a.sync().await;
        assert_eq!(a.contents(), ["mine", "theirs again"]);
    });
}

#[test]
fn a_colleagues_version_does_not_wait_anew_for_each_of_many_slow_saves() {
    with_two(async |a, b| {
        run_both(a, b, &[("plan.doc", "first")]).await;
        let machine = a.machine.id();
        let slow = |verb| {
            a.world.rule(Action::Defer, move |sent| {
                (sent.from, sent.verb, sent.traffic) == (machine, verb, Traffic::Content)
            })
        };
        // With the longer line of edits, theirs is due at the very path that is being edited.
        a.machine.pause();
        for turn in 0..10 {
            b.edit("plan.doc", &format!("theirs {turn}")).await;
        }
        let (mut fetches, mut has_arrived) = (slow(Verb::Get), false);
        a.write("plan.doc", "mine");
        a.machine.resume();
        for turn in 0..5 {
            let uploads = slow(Verb::Put);
            a.edit("plan.doc", &format!("mine {turn}")).await;
            fetches.release();
            let is_there = || a.contents().iter().any(|it| it == "theirs 9");
            has_arrived |= a.world.until(Duration::from_secs(4), is_there).await;
            fetches = slow(Verb::Get);
            uploads.release();
            a.world.sleep(Duration::from_secs(1)).await;
        }
        assert!(has_arrived, "{:?}", a.tree());
    });
}
