//! Two devices that take turns to work, and are killed, lose power or go back in time at random.
//!
//! No two changes clash, so after each turn both folders must be exactly as the users left them.

use std::{os::unix::fs::PermissionsExt, sync::Arc};

use cranny_sim::{DiskImage, Fault, SimRng};
use rand::{RngExt, seq::IndexedRandom};

use super::{backups::copy, drive::Drive, *};

const NAMES: [&str; 9] = ["a", "b", "c", "e", "a/x", "a/y", "b/x", "d/e/x", "d/e"];

/// More files than either brake lets pass.
const BULK: usize = 24;

/// Each file's content and permissions.
type Files = BTreeMap<String, (String, u32)>;

/// Seed 22080 of the random test.
#[test]
fn a_folder_that_goes_back_after_a_power_cut_publishes_no_deleted_file() {
    for acts in 0..30 {
        with_two(async |a, b| {
            a.write("story", "1");
            sync_all(&[a, b]).await;
            let backup = scratch();
            copy(&b.at(""), &backup.path().join("folder"));
            a.remove("story");
            a.sync().await;
            b.sync_until_killed(acts).await;
            b.remove("");
            copy(&backup.path().join("folder"), &b.place.path().join("folder"));
            b.restart().await;
            sync_all(&[b, a]).await;
            assert_eq!([a.names(), b.names()], [[""; 0]; 2], "after {acts} acts");
        });
    }
}

/// Seed 22406 of the random test.
#[test]
fn a_kill_before_a_copied_file_is_removed_does_not_make_it_new() {
    for acts in 0..30 {
        with_two(async |a, b| {
            a.write("story", "1");
            sync_all(&[a, b]).await;
            copy(&b.at("story"), &b.at("copy"));
            b.rename("copy", "story");
            a.remove("story");
            a.write("notes", "2");
            a.sync().await;
            b.sync_until_killed(acts).await;
            b.restart().await;
            sync_all(&[b, a]).await;
            assert_eq!([a.names(), b.names()], [["notes"]; 2], "after {acts} acts");
        });
    }
}

/// A power cut brought back an old age or a leftover, one file had another's size and time, and a
/// moved one kept its old permissions. Files that were compared one by one passed the brake.
#[test]
fn mishaps_that_once_failed_change_nothing() {
    for seed in [22080, 23136, 23474, 23846, 23969, 70289, 730204] {
        simulate(seed, async |world| work(&world, seed).await);
    }
}

#[test]
fn a_kill_in_a_move_over_another_file_does_not_bring_that_one_back() {
    for acts in 0..30 {
        with_two(async |a, b| {
            ["story", "draft"].iter().for_each(|name| a.write(name, format!("the {name}'s text")));
            sync_all(&[a, b]).await;
            a.rename("draft", "story");
            a.sync().await;
            b.sync_until_killed(acts).await;
            b.restart().await;
            sync_all(&[b, a]).await;
            assert_eq!([a.names(), b.names()], [["story"]; 2], "after {acts} acts");
        });
    }
}

#[test]
fn random_mishaps_change_nothing_that_the_users_did_not() {
    random::seeds().for_each(|seed| simulate(seed, async |world| work(&world, seed).await));
}

struct Seat {
    desk: Desk,
    drive: Arc<Drive>,
    folders: Vec<TempDir>,
    homes: Vec<DiskImage>,
    /// The names that its user has taken away.
    removed: Vec<String>,
    has_gone_back: bool,
}

async fn work(world: &World, seed: u64) {
    let rng = &mut world.fork_rng();
    let first = Desk::create(world).await;
    let second = first.invite(Role::Writer, Selection::all()).await;
    let [mut writer, mut reader] = [first, second].map(|desk| Seat {
        drive: Drive::of(&desk),
        desk,
        folders: Vec::new(),
        homes: Vec::new(),
        removed: Vec::new(),
        has_gone_back: false,
    });
    sync_all(&[&writer.desk, &reader.desk]).await;
    for turn in 0..10 {
        if rng.random_bool(0.5) {
            std::mem::swap(&mut writer, &mut reader);
        }
        let at = format!("seed {seed}, turn {turn}");
        [&mut writer, &mut reader].into_iter().for_each(|seat| seat.back_up(rng));
        let before = writer.files();
        (0..rng.random_range(1..7)).for_each(|step| writer.change(rng, &format!("{turn}.{step}")));
        writer.note_removed(before);
        let mut expected = writer.files();
        println!("{at}: {:.4} has {expected:?}", writer.desk.space().device());
        writer.sync_and_die(rng).await;
        writer.desk.restart().await;
        writer.desk.sync().await;
        if rng.random_bool(0.3) {
            writer.drive.cut_power();
            println!("power cut leaves the writer {:?}", writer.files());
            writer.desk.restart().await;
        }

        for _ in 0..rng.random_range(1..3) {
            reader.desk.restart().await;
            reader.sync_and_die(rng).await;
            println!("killed with {:?}", reader.files());
            if rng.random_bool(0.4) {
                reader.drive.cut_power();
                println!("power cut leaves {:?}", reader.files());
            }
            reader.homes.extend(rng.random_bool(0.1).then(|| reader.desk.machine.snapshot()));
        }
        let (event, before) = (rng.random_range(0..10), reader.files());
        match event {
            0..4 => reader.go_back(rng).await,
            4..8 => {
                reader.change_what_has_arrived(rng, &writer, &mut expected, &format!("late{turn}"));
                reader.note_removed(before);
            }
            _ => {}
        }
        reader.desk.restart().await;
        reader.has_gone_back = event < 4;
        settle(&[&reader, &writer], &expected, &at).await;
        reader.has_gone_back = false;
        if rng.random_bool(0.1) {
            try_a_brake(rng, &mut writer, &reader, &at).await;
        }
        // The brakes count what passed lately.
        world.sleep(PATIENCE).await;
    }
}

async fn settle(seats: &[&Seat; 2], expected: &Files, at: &str) {
    sync_all(&seats.map(|seat| &seat.desk)).await;
    for space in seats.iter().map(|seat| seat.desk.space()) {
        // What a restored home had queued counts as saved after a duty, which `cranny sync` does too.
        if space.status().saved < space.status().written {
            space.tend().await.unwrap();
            sync_all(&seats.map(|seat| &seat.desk)).await;
        }
    }
    for seat in seats {
        assert_eq!(seat.files(), *expected, "{at}: {}", seat.desk.chronicle());
        if seat.has_gone_back {
            seat.own_up_to_deletions(at).await;
            assert_eq!(seat.files(), *expected, "{at}: {}", seat.desk.chronicle());
        }
        assert!(seat.desk.status().is_in_sync(), "{at}: {:?}", seat.desk.status());
    }
}

/// Destroys many files, and checks that nothing but the user's word lets any of that go.
async fn try_a_brake(rng: &mut SimRng, victim: &mut Seat, other: &Seat, at: &str) {
    let before = victim.files();
    let names = Vec::from_iter((0..BULK).map(|number| format!("bulk/{number}")));
    names.iter().for_each(|name| victim.desk.write(name, format!("{name} of {at}. ").repeat(40)));
    let sound = victim.files();
    settle(&[victim, other], &sound, at).await;
    let deletes = rng.random_bool(0.5);
    match deletes {
        true => victim.desk.remove("bulk"),
        false => names.iter().for_each(|name| victim.desk.write(name, noise(1, 900))),
    }
    _ = if rng.random_bool(0.5) {
        victim.desk.scan().await
    } else {
        victim.desk.folder.sync().await
    };
    for name in &names[..6] {
        victim.desk.write(name, &sound[name].0);
        victim.sync_and_die(rng).await;
        victim.desk.world.sleep(Duration::from_secs(rng.random_range(0..100))).await;
        victim.desk.restart().await;
    }
    sync_all(&[&victim.desk, &other.desk]).await;
    assert_eq!(other.files(), sound, "{at}");
    let undone = match deletes {
        true => victim.desk.undo_deletions().await,
        false => victim.desk.undo_overwrites().await,
    };
    assert_eq!(undone, Ok(BULK as u64 - 6), "{at}");
    settle(&[victim, other], &sound, at).await;
    victim.desk.remove("bulk");
    victim.desk.sync().await;
    victim.desk.confirm_deletions().await.unwrap();
    settle(&[victim, other], &before, at).await;
}

impl Seat {
    /// The users leave no empty folder, so one that shows here is a stray.
    fn files(&self) -> Files {
        let mode = |name: &str| self.desk.at(name).metadata().unwrap().permissions().mode();
        let tree = self.desk.tree().into_iter();
        tree.map(|(name, content)| (name.clone(), (content, mode(&name) & 0o777))).collect()
    }

    fn note_removed(&mut self, before: Files) {
        let now = self.files();
        self.removed.extend(before.into_keys().filter(|name| !now.contains_key(name)));
    }

    /// A restore may ask whether its user meant her last deletions, and about nothing else.
    async fn own_up_to_deletions(&self, at: &str) {
        let holds = Vec::from_iter(self.desk.status().holds());
        for hold in &holds {
            assert_eq!(hold.reason, crate::WaitReason::DeletedBeforeRestore, "{at}: {hold:?}");
            assert!(self.removed.contains(&hold.path.to_string()), "{at}: {hold:?}");
        }
        if !holds.is_empty() {
            self.desk.confirm_deletions().await.unwrap();
        }
    }

    fn change(&self, rng: &mut SimRng, stamp: &str) {
        let known = [NAMES.map(String::from).to_vec(), self.desk.names()].concat();
        let [name, other] = [(); 2].map(|()| self.desk.at(known.choose(rng).unwrap()));
        let make_parent = |path: &Path| fs::create_dir_all(path.parent().unwrap());
        let content = format!("\0{stamp}");
        // Many of these fail, as when a folder is in the way.
        _ = match rng.random_range(0..12) {
            0..4 => make_parent(&name).and_then(|()| fs::write(&name, content)),
            4..7 => make_parent(&other).and_then(|()| fs::rename(&name, &other)),
            7 => fs::rename(&name, &other).and_then(|()| fs::write(&other, content)),
            8 if name != other => fs::read(&name)
                .and_then(|bytes| fs::write(&other, bytes))
                .and_then(|()| fs::remove_file(&name)),
            9 if name.is_file() => {
                let mode = *[0o600, 0o644, 0o755].choose(rng).unwrap();
                fs::set_permissions(&name, PermissionsExt::from_mode(mode))
            }
            _ => fs::remove_file(&name).or_else(|_| fs::remove_dir_all(&name)),
        };
        while let Some(empty) = self.desk.names().into_iter().find(|name| name.ends_with('/')) {
            fs::remove_dir(self.desk.at(&empty)).unwrap();
        }
    }

    /// Deletes, renames or replaces a file at the top that is already as it should be.
    fn change_what_has_arrived(
        &self,
        rng: &mut SimRng,
        author: &Self,
        expected: &mut Files,
        fresh: &str,
    ) {
        let time = |seat: &Self, name: &str| seat.desk.at(name).metadata().unwrap().modified().ok();
        let mut here = self.files();
        here.retain(|name, file| expected.get(name) == Some(file) && !name.contains('/'));
        here.retain(|name, _| time(self, name) == time(author, name));
        let Some((name, file)) = Vec::from_iter(here).choose(rng).cloned() else { return };
        println!("its user changes {name}");
        expected.remove(&name);
        match rng.random_range(0..3) {
            0 => self.desk.remove(&name),
            1 => {
                self.desk.rename(&name, fresh);
                expected.insert(fresh.into(), file);
            }
            _ => {
                self.desk.write(fresh, fresh);
                fs::set_permissions(self.desk.at(fresh), PermissionsExt::from_mode(file.1))
                    .unwrap();
                self.desk.rename(fresh, &name);
                expected.insert(name, (fresh.into(), file.1));
            }
        }
    }

    /// Syncs, and is killed at some act on the folder, at some other step, or afterwards.
    async fn sync_and_die(&self, rng: &mut SimRng) {
        match rng.random_bool(0.7) {
            true => self.drive.kill_after(Some(rng.random_range(0..40))),
            false => self.desk.machine.fault_after(rng.random_range(0..20), Fault::Crash),
        }
        self.desk.process.run(self.desk.folder.sync()).await;
        self.desk.machine.crash();
        self.drive.kill_after(None);
        // Its tasks end.
        self.desk.world.sleep(Duration::from_secs(1)).await;
    }

    fn back_up(&mut self, rng: &mut SimRng) {
        if rng.random_bool(0.3) {
            let place = scratch();
            copy(&self.desk.at(""), &place.path().join("folder"));
            self.folders.push(place);
        }
        self.homes.extend(rng.random_bool(0.3).then(|| self.desk.machine.snapshot()));
    }

    /// Restores the folder, the home or both, each from any of its backups.
    async fn go_back(&mut self, rng: &mut SimRng) {
        let which = rng.random_range(0..5);
        if let Some(backup) = self.folders.choose(rng).filter(|_| which <= 2) {
            self.desk.remove("");
            copy(&backup.path().join("folder"), &self.desk.place.path().join("folder"));
            self.drive.flush_all();
        }
        if let Some(image) = self.homes.choose(rng).filter(|_| which >= 2) {
            self.desk.machine.restore(image.clone());
        }
        println!("went back in way {which} to {:?}", self.files());
        self.desk.restart().await;
        self.sync_and_die(rng).await;
    }
}
