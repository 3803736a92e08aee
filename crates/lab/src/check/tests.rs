//! An honest record passes, and each way of doctoring it is caught.

use cranny_format::DocPath;

use super::{Breach, Report, check};
use crate::{
    record::{
        Audit, Entry, Errand, Fact, Fault, Haul, Id, Kind, Listing, Manner, Outcome, SECOND, Stage,
        Status, Taken, Version, Who,
    },
    trace::{DeviceNo, Setup},
};

const OLD: Id = 101;
const NEW: Id = 102;
const BLOB: Id = 201;
const NOTICE: Id = 202;
const LOG: Id = 203;

/// A record that can be edited by the second.
struct Story(Vec<Entry>);

fn path() -> DocPath {
    DocPath::new("a.txt").unwrap()
}

fn version(id: Id, parents: &[Id], content: Id) -> Version {
    Version { id, parents: parents.to_vec(), path: Some(path()), content: Some(content), size: 9 }
}

fn authored(device: DeviceNo, sequence: u32, version: Version) -> Fact {
    Fact::Authored { device, sequence, versions: vec![version] }
}

fn changed(device: DeviceNo, before: Option<Id>, after: Id) -> Fact {
    Fact::Changed { device, path: path(), before, after: Some(after) }
}

fn placed(device: DeviceNo, content: Id) -> Fact {
    Fact::Placed { device, path: path(), content }
}

fn served(who: Who, name: Id) -> Fact {
    Fact::Served { store: 0, who, name, content: name == BLOB }
}

fn haul(who: Who, second: i64, objects: &[Taken]) -> Haul {
    let (began, objects) = (second * SECOND, objects.to_vec());
    Haul { who, began, finished: true, pickup_opened: false, documents: 0, objects }
}

fn audit(read: &[(Id, Id)]) -> Fact {
    let heads = vec![(0, 1), (1, 1)];
    Fact::Audited(Box::new(Audit { heads, read: read.to_vec(), ..Audit::default() }))
}

/// Device 0 writes a file and device 1 replaces it. Device 2 is away through a compaction, and
/// device 3 is revoked.
fn honest() -> Story {
    let mut story = Story(Vec::new());
    let setup = Setup { stores: 3, devices: 4, ..Setup::default() };
    story.add(0, Fact::Started(Box::new(setup)));
    story.add(1, changed(0, None, OLD)).add(2, authored(0, 1, version(1, &[], OLD)));
    story.add(2, Fact::Stored { store: 0, by: Some(0), name: BLOB, content: true, bytes: 2000 });
    story.add(2, Fact::Seen(0, vec![(0, 1)])).add(3, Fact::Saved { device: 0, sequence: 1 });
    for reader in 1..4 {
        story.add(5, Fact::Seen(reader, vec![(0, 1)]));
    }
    story.add(6, placed(1, OLD)).add(6, placed(2, OLD)).add(27, placed(0, NEW));
    story.add(66, placed(2, NEW));
    story.add(6, served(Who::Device(3), BLOB));
    story.add(8, Fact::Fault { fault: Fault::Offline(2), on: true });
    story.add(9, Fact::Pickup { device: 3, names: vec![NOTICE] });
    story.add(10, Fact::Revoking { by: 0, device: 3 });
    story.add(15, Fact::Told { by: 0, device: 3, stage: Stage::CutOff });
    story.add(16, served(Who::Device(3), NOTICE));
    story.add(20, changed(1, Some(OLD), NEW)).add(21, authored(1, 1, version(2, &[1], NEW)));
    story.add(21, Fact::Seen(1, vec![(1, 1)])).add(22, Fact::Saved { device: 1, sequence: 1 });
    story.add(26, Fact::Seen(0, vec![(1, 1)]));
    story.add(30, Fact::Deleted { store: 0, name: BLOB });
    story.add(40, Fact::Told { by: 0, device: 3, stage: Stage::Done });
    story.add(50, audit(&[(1, OLD), (2, NEW)]));
    story.add(60, Fact::Fault { fault: Fault::Offline(2), on: false });
    story.add(65, Fact::Seen(2, vec![(1, 1)])).add(100, Fact::Stopped).add(120, Fact::Ended);
    for device in 0..3 {
        let heads = vec![(0, 1), (1, 1)];
        story.add(121, Fact::Showed { device, heads, catalogue: 7, last: true });
        story.add(121, Fact::Held { device, files: vec![(path(), NEW)] });
    }
    let entries = vec![Listing { path: path(), content: NEW, versions: vec![2] }];
    story.add(122, Fact::Listed { device: 0, heads: None, entries }).add(123, audit(&[(2, NEW)]));
    story
}

impl Story {
    fn add(&mut self, second: i64, fact: Fact) -> &mut Self {
        self.0.push(Entry { t: second * SECOND, fact });
        self
    }

    /// Removes the facts of one second that `doomed` picks.
    fn remove(&mut self, second: i64, doomed: impl Fn(&Fact) -> bool) -> &mut Self {
        let before = self.0.len();
        self.0.retain(|entry| entry.t != second * SECOND || !doomed(&entry.fact));
        assert!(self.0.len() < before, "nothing matched at {second} s");
        self
    }

    fn clear(&mut self, second: i64) -> &mut Self {
        self.remove(second, |_| true)
    }

    fn check(&mut self) -> Report {
        self.0.sort_by_key(|entry| entry.t);
        check(&self.0).unwrap()
    }

    #[track_caller]
    fn shows(&mut self, breaches: &[Breach]) {
        let report = self.check();
        assert_eq!(report.breaches(), breaches, "{:#?}", report.findings().collect::<Vec<_>>());
    }
}

#[test]
fn honest_record_passes_and_is_measured() {
    honest().shows(&[]);
    let report = honest().check();
    assert_eq!((report.saved, report.queued, report.sightings), (2, 0, 5));
    let about = |measured: f64, expected: f64| (measured - expected).abs() < 0.05;
    // Device 2's late sighting is left out, as it was offline.
    assert!(about(report.seen_s.max, 6.0) && about(report.seen_after_saved_s.max, 4.0));
    // Only device 0's user had done anything before a save that it saw.
    assert!(about(report.seen_attentive_s.p50, 6.0) && about(report.seen_background_s.max, 4.0));
    assert!(about(report.cut_off_s.max, 5.0) && about(report.done_s.max, 30.0));
}

#[test]
fn record_cut_short_is_refused() {
    assert!(check(&honest().clear(120).0).is_err());
}

#[test]
fn write_that_vanishes_is_lost() {
    honest().add(70, changed(2, Some(NEW), 103)).shows(&[Breach::Lost]);
}

#[test]
fn write_that_its_user_replaces_is_not_lost() {
    let mut story = honest();
    story.clear(20).add(19, changed(1, Some(OLD), 103)).add(20, changed(1, Some(103), NEW));
    story.shows(&[]);
    assert_eq!(story.check().saved, 3);
}

#[test]
fn write_that_the_client_replaces_is_lost() {
    honest().add(19, changed(1, Some(OLD), 103)).shows(&[Breach::Lost]);
}

#[test]
fn write_left_on_disk_is_queued_if_offline_and_stuck_if_not() {
    let mut story = honest();
    story.remove(121, |fact| matches!(fact, Fact::Held { device: 2, .. }));
    story.add(70, changed(2, Some(NEW), 103));
    story.add(121, Fact::Held { device: 2, files: vec![(path(), 103)] });
    story.shows(&[Breach::Diverged, Breach::Stuck]);
    story.add(69, Fact::Fault { fault: Fault::Offline(2), on: true }).shows(&[]);
    assert_eq!(story.check().queued, 1);
}

#[test]
fn saved_version_missing_from_the_catalogue_is_lost() {
    let mut story = honest();
    story.clear(122).add(122, Fact::Listed { device: 0, heads: None, entries: vec![] });
    story.shows(&[Breach::Lost, Breach::Diverged]);
}

/// Device 1 repacks the file, and device 0 then lists one version under these heads.
fn repacked(saved: i64, head: u32, listed: Id) -> Story {
    let mut story = honest();
    story.clear(122).clear(123).add(saved, authored(1, 2, version(3, &[2], NEW)));
    story.add(saved, Fact::Saved { device: 1, sequence: 2 });
    let entries = vec![Listing { path: path(), content: NEW, versions: vec![listed] }];
    story.add(124, Fact::Listed { device: 0, heads: Some(vec![(0, 1), (1, head)]), entries });
    story
}

#[test]
fn version_that_comes_during_the_inspection_fails_and_is_not_lost() {
    repacked(122, 2, 3).shows(&[Breach::Diverged]);
    repacked(125, 1, 2).shows(&[Breach::Stuck]);
}

#[test]
fn saved_version_that_the_listing_lacks_is_lost_whatever_its_heads() {
    repacked(122, 1, 2).shows(&[Breach::Lost]);
    repacked(122, 2, 2).shows(&[Breach::Lost, Breach::Diverged]);
}

#[test]
fn deletion_that_no_user_made_is_a_loss() {
    let deletion = Version { id: 3, parents: vec![2], path: None, content: None, size: 0 };
    assert_eq!(honest().add(70, authored(2, 1, deletion)).check().lost, 1);
}

#[test]
fn sighting_after_thirty_seconds_is_late() {
    honest().clear(26).add(52, Fact::Seen(0, vec![(1, 1)])).shows(&[]);
    honest().clear(26).add(53, Fact::Seen(0, vec![(1, 1)])).shows(&[Breach::Late]);
    assert_eq!(honest().clear(26).check().late, 1);
}

#[test]
fn returning_device_gets_thirty_seconds_and_no_more() {
    honest().clear(65).add(90, Fact::Seen(2, vec![(1, 1)])).shows(&[]);
    honest().clear(65).add(91, Fact::Seen(2, vec![(1, 1)])).shows(&[Breach::Late]);
}

#[test]
fn only_a_majority_of_home_stores_excuses_delay() {
    let mut story = honest();
    story.clear(26).add(55, Fact::Seen(0, vec![(1, 1)]));
    for (store, breaches) in [(0, &[Breach::Late][..]), (1, &[])] {
        story.add(23, Fact::Fault { fault: Fault::StoreDown(store), on: true });
        story.add(45, Fact::Fault { fault: Fault::StoreDown(store), on: false }).shows(breaches);
    }
}

#[test]
fn head_that_drops_went_back() {
    honest().add(70, Fact::Seen(2, vec![(0, 0)])).shows(&[Breach::WentBack]);
    honest().add(70, Fact::Opened { device: 2, heads: vec![(0, 1)] }).shows(&[Breach::WentBack]);
}

#[test]
fn hold_on_what_no_user_did_is_stuck() {
    honest().add(70, Fact::Disowned { device: 1, path: path() }).shows(&[Breach::Stuck]);
}

#[test]
fn restored_disk_may_forget_but_not_reuse_a_sequence() {
    let mut story = honest();
    story.add(10, Fact::Copied { device: 1 }).add(70, Fact::Restored { device: 1 });
    story.add(71, Fact::Opened { device: 1, heads: vec![(0, 1)] }).shows(&[]);
    story.add(72, authored(1, 1, version(3, &[1], 103))).shows(&[Breach::WentBack]);
}

#[test]
fn unsaved_write_that_a_restore_brings_back_is_lost_unless_its_user_replaces_it_again() {
    for restores in [&[76][..], &[76, 80]] {
        let restored = || {
            let mut story = honest();
            story.add(70, changed(2, Some(NEW), 103)).add(72, Fact::Copied { device: 2 });
            for second in restores {
                story.add(second - 2, changed(2, Some(103), 104));
                story.add(*second, Fact::Restored { device: 2 });
            }
            story
        };
        restored().add(85, changed(2, Some(103), NEW)).shows(&[]);
        restored().shows(&[Breach::Lost]);
        // Its client, and not its user, has replaced it.
        restored().add(85, changed(2, Some(OLD), NEW)).shows(&[Breach::Lost]);
    }
}

#[test]
fn same_manifests_with_other_catalogues_diverged() {
    let showed =
        |device, catalogue| Fact::Showed { device, heads: vec![(0, 1)], catalogue, last: false };
    honest().add(7, showed(1, 8)).add(7, showed(2, 8)).shows(&[]);
    honest().add(7, showed(1, 8)).add(7, showed(2, 9)).shows(&[Breach::Diverged]);
}

#[test]
fn catalogue_with_a_queued_manifest_that_a_restore_forgot_is_like_no_other() {
    let with = |heads: &[_]| {
        let showed = |device, heads: &[_], catalogue| Fact::Showed {
            device,
            heads: heads.to_vec(),
            catalogue,
            last: false,
        };
        let mut story = honest();
        story.add(60, Fact::Copied { device: 1 }).add(65, showed(2, &[(0, 1), (1, 1)], 7));
        story.add(66, authored(1, 2, version(3, &[2], 103))).add(67, showed(1, heads, 9));
        story.add(70, Fact::Restored { device: 1 });
        story
    };
    with(&[(0, 1), (1, 2)]).shows(&[]);
    with(&[(0, 1), (1, 1)]).shows(&[Breach::Diverged]);
}

#[test]
fn restored_device_that_is_still_behind_is_compared_by_all_its_manifests() {
    let restored = |heads: &[_]| {
        let showed = |heads: &[_], catalogue| Fact::Showed {
            device: 1,
            heads: heads.to_vec(),
            catalogue,
            last: false,
        };
        let mut story = honest();
        story.add(7, showed(&[(0, 1)], 8)).add(10, Fact::Copied { device: 1 });
        story.add(70, Fact::Restored { device: 1 }).add(71, showed(heads, 9));
        story
    };
    restored(&[(0, 2)]).shows(&[]);
    restored(&[(0, 1)]).shows(&[Breach::Diverged]);
    restored(&[(0, 2), (1, 1)]).shows(&[Breach::Diverged]);
}

#[test]
fn folder_that_is_stale_or_lacks_a_file_diverged() {
    for files in [vec![(path(), OLD)], vec![]] {
        let mut story = honest();
        story.remove(121, |fact| matches!(fact, Fact::Held { device: 2, .. }));
        story.add(121, Fact::Held { device: 2, files }).shows(&[Breach::Diverged]);
    }
}

#[test]
fn version_freed_under_an_absent_device_is_missing() {
    honest().clear(50).add(50, audit(&[(2, NEW)])).shows(&[Breach::MissingChunks]);
}

#[test]
fn version_with_other_bytes_is_missing() {
    honest().clear(123).add(123, audit(&[(2, OLD)])).shows(&[Breach::MissingChunks]);
}

#[test]
fn anything_served_after_cut_off_counts() {
    for who in [Who::Device(3), Who::Disk(3)] {
        honest().add(17, served(who, LOG)).shows(&[Breach::FetchedAfterRevoke]);
    }
    let empty = haul(Who::Disk(3), 16, &[]);
    for haul in [Haul { documents: 1, ..empty.clone() }, Haul { pickup_opened: true, ..empty }] {
        honest().add(17, Fact::Cracked(haul.into())).shows(&[Breach::FetchedAfterRevoke]);
    }
}

#[test]
fn cracker_that_was_stopped_proves_no_done() {
    let stopped = Haul { finished: false, ..haul(Who::Keys(3), 41, &[]) };
    honest().add(43, Fact::Cracked(stopped.into())).shows(&[Breach::Stuck]);
}

#[test]
fn reply_in_flight_is_excused_only_if_asked_before_and_discarded() {
    let in_flight = |began| {
        let mut story = honest();
        story.add(23, served(Who::Device(3), LOG));
        story.add(began, Fact::Asked { device: 3, name: LOG });
        story
    };
    in_flight(14).shows(&[]);
    in_flight(16).shows(&[Breach::FetchedAfterRevoke]);
    in_flight(14)
        .add(22, Fact::Asked { device: 3, name: LOG })
        .shows(&[Breach::FetchedAfterRevoke]);
    in_flight(14).add(25, Fact::Seen(3, vec![(1, 1)])).shows(&[Breach::FetchedAfterRevoke]);
}

#[test]
fn live_keys_are_barred_by_done_and_not_before() {
    honest().add(39, served(Who::Keys(3), LOG)).shows(&[]);
    honest().add(41, served(Who::Keys(3), LOG)).shows(&[Breach::FalseDone]);
}

#[test]
fn what_may_be_served_after_done_depends_on_its_kind() {
    for (kind, outcome, breaches) in [
        (Kind::Notice, Outcome::New, &[][..]),
        (Kind::Share, Outcome::Sealed, &[]),
        (Kind::Grant, Outcome::Known, &[]),
        (Kind::Grant, Outcome::New, &[Breach::FalseDone]),
        (Kind::Log, Outcome::Known, &[Breach::FalseDone]),
        (Kind::Blob, Outcome::Unanswered, &[Breach::FalseDone]),
    ] {
        let (mut story, who) = (honest(), Who::Keys(3));
        let haul = haul(who, 41, &[Taken { name: LOG, kind, outcome, bytes: Some(2000) }]);
        story.add(9, served(who, LOG)).add(42, served(who, LOG));
        story.add(43, Fact::Cracked(haul.into())).shows(breaches);
    }
}

#[test]
fn share_that_live_keys_may_see_is_still_barred_to_the_client() {
    let share = Taken { name: LOG, kind: Kind::Share, outcome: Outcome::Sealed, bytes: Some(2000) };
    let mut story = honest();
    story.add(43, Fact::Cracked(haul(Who::Keys(3), 41, &[share]).into()));
    story.add(42, served(Who::Device(3), LOG)).shows(&[Breach::FetchedAfterRevoke]);
}

#[test]
fn object_served_after_done_is_identified() {
    let taken = Taken { name: LOG, kind: Kind::Log, outcome: Outcome::Known, bytes: Some(2000) };
    let mut story = honest();
    story.add(39, Fact::Stored { store: 0, by: Some(1), name: LOG, content: false, bytes: 2000 });
    story.add(42, served(Who::Keys(3), LOG));
    story.add(43, Fact::Cracked(haul(Who::Keys(3), 41, &[taken]).into()));
    let finding = story.check().findings().next().unwrap();
    assert!(
        finding.contains("Log (Known)") && finding.contains("device 1 at 39.00 s"),
        "{finding}"
    );
}

#[test]
fn done_with_an_old_blob_in_place_is_false() {
    honest().clear(30).shows(&[Breach::FalseDone]);
}

#[test]
fn revocation_may_stay_pending_only_while_a_store_is_out() {
    let mut story = honest();
    story.clear(40).shows(&[Breach::Stuck]);
    story.add(12, Fact::Fault { fault: Fault::StoreDown(2), on: true }).shows(&[]);
}

#[test]
fn blob_put_back_after_done_is_found_at_the_end() {
    let late = Fact::Stored { store: 1, by: Some(1), name: BLOB, content: true, bytes: 2000 };
    honest().add(45, late).shows(&[Breach::FalseDone]);
}

#[test]
fn restored_store_is_excused_only_for_what_it_brought_back_and_until_a_repair() {
    let restored = || {
        let mut story = honest();
        story.add(7, Fact::StoreCopied { store: 0 }).add(70, Fact::StoreRestored { store: 0 });
        story.add(72, served(Who::Keys(3), BLOB));
        story.add(80, Fact::Repaired { by: 0, began: 75 * SECOND });
        story
    };
    restored().shows(&[Breach::FalseDone]);
    let swept = || {
        let mut story = restored();
        story.add(78, Fact::Deleted { store: 0, name: BLOB });
        story
    };
    swept().shows(&[]);
    swept().add(72, served(Who::Keys(3), LOG)).shows(&[Breach::FalseDone]);
    swept().add(81, served(Who::Keys(3), BLOB)).shows(&[Breach::FalseDone]);
}

#[test]
fn link_shows_its_document_until_it_ends() {
    let visited = |second, objects, content| {
        let mut story = honest();
        story.add(4, Fact::Shared { by: 1, link: 9, version: 1 });
        story.add(second + 1, Fact::Visited { link: 9, began: second * SECOND, objects, content });
        story
    };
    visited(25, 2, Some(OLD)).shows(&[]);
    visited(25, 2, Some(103)).shows(&[Breach::Diverged]);
    visited(90, 2, Some(NEW)).shows(&[]);
    visited(90, 2, Some(OLD)).shows(&[Breach::Late]);
    visited(90, 0, None).shows(&[Breach::Late]);
    let (asked, ended) = (Fact::Unsharing { by: 1, link: 9 }, Fact::Unshared { link: 9 });
    visited(90, 0, None).add(70, asked.clone()).shows(&[Breach::Stuck]);
    for (objects, breaches) in [(0, &[][..]), (1, &[Breach::FalseDone])] {
        visited(90, objects, None).add(70, asked.clone()).add(80, ended.clone()).shows(breaches);
    }
}

#[test]
fn unfinished_recovery_is_stuck() {
    let (errand, mut story) = (Errand::Enter(1), honest());
    story.add(1, Fact::Began { by: 1, errand }).shows(&[Breach::Stuck]);
    story.add(2, Fact::Finished { errand }).shows(&[]);
}

#[test]
fn removed_store_must_hold_no_blob() {
    let errand = Errand::Remove(0);
    for (second, breaches) in [(31, &[][..]), (29, &[Breach::FalseDone])] {
        let mut story = honest();
        story.add(25, Fact::Began { by: 0, errand }).add(second, Fact::Finished { errand });
        story.shows(breaches);
    }
}

#[test]
fn destroyed_store_excuses_no_lateness() {
    let mut story = honest();
    story.clear(26).add(53, Fact::Seen(0, vec![(1, 1)]));
    for store in [1, 2] {
        story.add(1, Fact::Fault { fault: Fault::StoreDown(store), on: true });
    }
    story.shows(&[]);
    story.add(1, Fact::Began { by: 0, errand: Errand::Destroy(2) }).shows(&[Breach::Late]);
}

#[test]
fn unread_grant_may_stay_only_if_its_issuer_is_gone() {
    const GRANT: Id = 204;
    let with_grant_by = |by| {
        let (mut story, who) = (honest(), Who::Keys(3));
        let taken =
            Taken { name: GRANT, kind: Kind::Grant, outcome: Outcome::New, bytes: Some(2000) };
        story.add(
            7,
            Fact::Stored { store: 0, by: Some(by), name: GRANT, content: false, bytes: 2000 },
        );
        story.add(42, served(who, GRANT)).add(43, Fact::Cracked(Box::new(haul(who, 41, &[taken]))));
        story
    };
    with_grant_by(3).shows(&[]);
    with_grant_by(1).shows(&[Breach::FalseDone]);
    let errand = Errand::Enter(1);
    with_grant_by(1)
        .add(6, Fact::Began { by: 1, errand })
        .add(8, Fact::Finished { errand })
        .shows(&[]);
}

fn status(device: DeviceNo, second: i64, withheld: &[DocPath]) -> Fact {
    let (began, withheld) = (second * SECOND, withheld.to_vec());
    Fact::Status(Box::new(Status { device, began, withheld, ..Status::default() }))
}

fn safe(device: DeviceNo, second: i64) -> Fact {
    let began = second * SECOND;
    Fact::Status(Box::new(Status { device, began, all_saved: true, ..Status::default() }))
}

/// The honest story as the real program shows it: no sightings, and the stores' word on each save.
fn with_the_program() -> Story {
    let mut story = honest();
    story.0.retain(|entry| !matches!(entry.fact, Fact::Seen(..) | Fact::Saved { .. }));
    story.add(0, Fact::RanProgram).add(2, Fact::Landed { device: 0, sequence: 1 });
    story.add(3, Fact::SaidSaved { device: 0, path: path() });
    story.add(22, Fact::Landed { device: 1, sequence: 1 }).add(23, safe(1, 23));
    story
}

/// Device 0 gets the second version 40 s after it was saved.
fn with_a_slow_file(mut story: Story) -> Story {
    story.clear(27).add(63, placed(0, NEW));
    story
}

#[test]
fn safe_is_false_until_the_stores_have_the_edit() {
    with_the_program().shows(&[]);
    assert_eq!(with_the_program().check().saved, 2);
    with_the_program().add(21, safe(1, 21)).shows(&[Breach::FalseSafe]);
    with_the_program().add(21, safe(1, 19)).shows(&[]);
    with_the_program().add(21, status(1, 21, &[])).shows(&[]);
    let mut on_one_store = with_the_program();
    on_one_store.remove(22, |fact| matches!(fact, Fact::Landed { .. }));
    on_one_store.shows(&[Breach::FalseSafe, Breach::Stuck]);
}

#[test]
fn file_that_is_seen_and_not_placed_is_late() {
    for story in [honest(), with_the_program()] {
        let report = with_a_slow_file(story).check();
        assert_eq!((report.breaches(), report.late_files), (vec![Breach::Late], 1));
    }
}

#[test]
fn large_file_may_take_longer() {
    let mut story = with_a_slow_file(honest());
    story.remove(21, |fact| matches!(fact, Fact::Authored { .. }));
    story.add(21, authored(1, 1, Version { size: 1_000_001, ..version(2, &[1], NEW) })).shows(&[]);
}

#[test]
fn file_may_wait_only_while_status_names_it() {
    let named = |second, path| {
        let mut story = with_a_slow_file(with_the_program());
        story.add(second, status(0, second, &[path]));
        story
    };
    named(45, path()).shows(&[]);
    named(25, path()).shows(&[Breach::Late]);
    named(60, path()).shows(&[Breach::Late]);
    named(45, DocPath::new("other.txt").unwrap()).shows(&[Breach::Late]);
}

#[test]
fn only_stores_that_cannot_be_read_excuse_a_slow_file() {
    for (manner, stores, only, is_excused) in [
        (Manner::Silent, 0..1, None, false),
        (Manner::Silent, 0..2, None, true),
        (Manner::Busy(1), 0..2, Some(0), true),
        (Manner::Busy(1), 0..2, Some(1), false),
        (Manner::Rationed(10), 0..3, None, false),
        (Manner::Full, 0..3, None, false),
    ] {
        let mut story = with_a_slow_file(honest());
        for fault in stores.map(|store| Fault::StoreTroubled(store, manner, only)) {
            story.add(25, Fact::Fault { fault, on: true });
            story.add(50, Fact::Fault { fault, on: false });
        }
        story.shows(if is_excused { &[] } else { &[Breach::Late] });
    }
}

#[test]
fn folder_holds_only_written_bytes_and_never_goes_back() {
    honest().add(28, placed(0, 999)).add(29, placed(0, NEW)).shows(&[Breach::Diverged]);
    honest().add(28, placed(0, OLD)).add(29, placed(0, NEW)).shows(&[Breach::WentBack]);
}

#[test]
fn damaged_file_is_missing() {
    let damaged = Fact::Damaged { device: 0, path: path() };
    with_the_program().add(55, damaged).shows(&[Breach::MissingChunks]);
}

/// Device 0 lends, and device 3 has fetched a blob that stays until it is moved at 45 s.
fn with_a_lender() -> Story {
    let mut story = honest();
    story.add(0, Fact::Lends { device: 0 }).clear(30);
    story.add(44, Fact::Deleted { store: 0, name: BLOB }).add(45, Fact::Moved { by: 0, device: 3 });
    story
}

/// Has the thief of device 3 open a blob of this kind.
fn fetch_again(story: &mut Story, second: i64, name: Id, kind: Kind) -> &mut Story {
    let haul = haul(
        Who::Keys(3),
        second,
        &[Taken { name, kind, outcome: Outcome::New, bytes: Some(2000) }],
    );
    story.add(second, served(Who::Keys(3), name)).add(second, Fact::Cracked(Box::new(haul)))
}

#[test]
fn done_leaves_a_borrower_only_what_it_had_and_moved_nothing() {
    fetch_again(&mut with_a_lender(), 42, BLOB, Kind::Lent).shows(&[]);
    for (second, name, kind) in
        [(42, LOG, Kind::Lent), (42, BLOB, Kind::Blob), (46, BLOB, Kind::Lent)]
    {
        fetch_again(&mut with_a_lender(), second, name, kind).shows(&[Breach::FalseDone]);
    }
    with_a_lender().clear(44).shows(&[Breach::FalseDone]);
    with_a_lender().clear(45).shows(&[Breach::Stuck]);
    // A lender had the keys to everything, and a space with none keeps the stricter rule.
    with_a_lender().add(0, Fact::Lends { device: 3 }).shows(&[Breach::FalseDone]);
    with_a_lender().remove(0, |it| matches!(it, Fact::Lends { .. })).shows(&[Breach::FalseDone]);
}

#[test]
fn cut_off_that_takes_over_30_s_is_stuck() {
    let mut story = honest();
    story.clear(15).clear(40).add(41, Fact::Told { by: 0, device: 3, stage: Stage::Done });
    story.shows(&[Breach::Stuck]);
}

#[test]
fn programs_get_after_the_cut_off_counts_unless_a_freeze_held_it() {
    let mut story = with_the_program();
    story.add(18, Fact::Requested { device: 3, store: 0, name: LOG });
    story.add(18, served(Who::Device(3), LOG)).shows(&[Breach::FetchedAfterRevoke]);
    let fault = Fault::Paused(3);
    story.add(9, Fact::Fault { fault, on: true }).add(18, Fact::Fault { fault, on: false });
    story.shows(&[]);
}

#[test]
fn another_admin_must_finish_what_a_dead_revoker_began() {
    let mut story = honest();
    story.clear(10).add(10, Fact::Revoking { by: 2, device: 3 }).clear(40);
    story.add(70, Fact::Fault { fault: Fault::Killed(2), on: true }).shows(&[Breach::Stuck]);
    story.clear(15).shows(&[]);
}

#[test]
fn only_the_library_may_tell_of_a_file_just_after_its_user_replaced_it() {
    honest().add(20, placed(1, OLD)).shows(&[]);
    honest().add(22, placed(1, OLD)).shows(&[Breach::WentBack]);
    with_the_program().add(20, placed(1, OLD)).shows(&[Breach::WentBack]);
}

#[test]
fn a_busy_library_may_tell_late_of_a_file_that_its_user_has_found_but_only_once() {
    let mut story = honest();
    story.remove(6, |fact| *fact == placed(1, OLD)).add(23, placed(1, OLD)).shows(&[]);
    story.add(24, placed(1, OLD)).shows(&[Breach::WentBack]);
    let mut story = honest();
    story.remove(6, |fact| *fact == placed(1, OLD)).add(58, placed(1, OLD));
    story.shows(&[Breach::WentBack]);
}

#[test]
fn report_with_a_key_may_stay_only_if_it_was_put_before_done() {
    const REPORT: Id = 205;
    for outcome in [Outcome::New, Outcome::Known] {
        let with_report_at = |second| {
            let (mut story, who) = (honest(), Who::Keys(3));
            let haul = haul(
                who,
                42,
                &[Taken { name: REPORT, kind: Kind::Report, outcome, bytes: Some(2000) }],
            );
            story.add(
                second,
                Fact::Stored { store: 0, by: Some(1), name: REPORT, content: false, bytes: 2000 },
            );
            story.add(43, served(who, REPORT)).add(44, Fact::Cracked(Box::new(haul)));
            story
        };
        with_report_at(7).shows(&[]);
        with_report_at(41).shows(&[Breach::FalseDone]);
    }
}

#[test]
fn old_report_may_be_served_while_a_blank_one_replaces_it() {
    const REPORT: Id = 205;
    let put =
        |store, bytes| Fact::Stored { store, by: Some(1), name: REPORT, content: false, bytes };
    let replaced = |by_bytes, bytes| {
        let (mut story, who) = (honest(), Who::Keys(3));
        let taken = Taken { name: REPORT, kind: Kind::Report, outcome: Outcome::Known, bytes };
        story.add(7, put(0, 2000)).add(41, put(1, by_bytes)).add(42, put(1, 300));
        story
            .add(43, served(who, REPORT))
            .add(44, Fact::Cracked(Box::new(haul(who, 42, &[taken]))));
        story
    };
    replaced(300, Some(2000)).shows(&[]);
    // A late key counts though a blank one has followed it, and so does a reply of unknown size.
    replaced(2000, Some(2000)).shows(&[Breach::FalseDone]);
    replaced(300, None).shows(&[Breach::FalseDone]);
}

#[test]
fn a_file_that_a_device_can_see_and_reach_must_open() {
    let failed = |device, seconds| Fact::NotOpened { device, path: path(), wait: seconds * SECOND };
    honest().add(90, failed(1, 20)).shows(&[Breach::NotOpened]);
    assert_eq!(honest().add(90, failed(1, 20)).add(91, failed(2, 0)).check().opens_failed, 2);
    // It had not seen the file yet, was offline, or was being revoked.
    for (second, device) in [(6, 1), (61, 2), (90, 3)] {
        honest().add(second, failed(device, 2)).shows(&[]);
    }
    // It takes a lender that is up.
    let lent = |lender| {
        let mut story = honest();
        story.add(0, Fact::Lends { device: lender }).add(50, failed(1, 20)).check().opens_failed
    };
    assert_eq!([lent(0), lent(2)], [1, 0]);
}
