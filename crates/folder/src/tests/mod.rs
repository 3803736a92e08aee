//! Real directories and the real engine, on simulated stores and time.

mod ages;
mod alone;
mod backups;
mod bare;
mod basics;
mod brakes;
mod browsing;
mod choices;
mod contests;
mod databases;
mod drive;
mod escapes;
mod halves;
mod holds;
mod in_use;
mod merging;
mod mishaps;
mod moves;
mod names;
mod parting;
mod past;
mod races;
mod random;
mod rejoining;
mod resuming;
mod routine;
mod settling;
mod swaps;
mod traps;
mod verdicts;

use std::{
    collections::BTreeMap,
    fs,
    ops::Deref,
    path::{Path, PathBuf},
    time::Duration,
};

use cranny_engine::{InviteTerms, NewSpace, Space, Traffic};
use cranny_format::{
    DeviceTag, DocId, DocPath,
    enrolment::{Profile, Role},
};
use cranny_platform::quirks::{MEMORY_IS_A_DISK, run};
use cranny_sim::{Action, Machine, Process, Rule, StoreProfile, World, simulate};
use tempfile::TempDir;

use crate::{Answer, Folder, FolderStatus, Selection, SkipReason, WaitReason, Watch};

/// Longer than anything takes on healthy stores.
const PATIENCE: Duration = Duration::from_secs(120);

/// A device with its folder.
struct Desk {
    world: World,
    machine: Machine,
    process: Process,
    folder: Folder,
    place: TempDir,
}

/// Runs a test with two writers that follow everything.
fn with_two(test: impl AsyncFnOnce(&mut Desk, &mut Desk)) {
    simulate(1, async |world| {
        let mut a = Desk::create(&world).await;
        let mut b = a.invite(Role::Writer, Selection::all()).await;
        test(&mut a, &mut b).await;
    });
}

/// Syncs each in turn until all have everything.
async fn sync_all(desks: &[&Desk]) {
    for _ in 0..3 {
        for desk in desks {
            desk.sync().await;
        }
    }
}

fn path(text: &str) -> DocPath {
    DocPath::new(text).unwrap()
}

impl Desk {
    async fn create(world: &World) -> Self {
        Self::create_in(cranny_format::Format::LATEST, world).await
    }

    async fn create_in(format: cranny_format::Format, world: &World) -> Self {
        let stores = (0..3).map(|_| world.add_store(StoreProfile::default()).spec()).collect();
        let new = NewSpace { stores, lease: Duration::from_secs(2), history: PATIENCE * 1000 };
        let machine = world.add_machine();
        let process = machine.boot();
        let mut env = process.env();
        env.newest_format = format;
        let (space, _) = Space::create(env, profile(&machine), new).await.unwrap();
        Self::attach(world, machine, process, space, Selection::all())
    }

    async fn invite(&self, role: Role, selection: Selection) -> Self {
        let invite = self.space().invite(InviteTerms { role, mine: false, valid_for: PATIENCE });
        let machine = self.world.add_machine();
        let process = machine.boot();
        let env = process.env();
        let anchor = Space::request_entry(&env, profile(&machine), invite.unwrap()).await.unwrap();
        self.world.sleep(Duration::from_secs(2)).await;
        self.space().tend().await.unwrap();
        self.world.sleep(Duration::from_secs(2)).await;
        let space = Space::open(env, anchor).await.unwrap();
        Self::attach(&self.world, machine, process, space, selection)
    }

    fn attach(
        world: &World,
        machine: Machine,
        process: Process,
        space: Space,
        selection: Selection,
    ) -> Self {
        let place = scratch();
        let folder = Folder::attach(space, &place.path().join("folder"), selection).unwrap();
        Self { world: world.clone(), machine, process, folder, place }
    }

    /// Cuts the power, and starts again.
    async fn restart(&mut self) {
        self.process = self.machine.boot();
        let anchor = self.machine.with_disk(|disk| disk.anchor.clone()).unwrap();
        let space = Space::open(self.process.env(), anchor).await.unwrap();
        self.folder = Folder::open(space, &self.at("")).unwrap();
    }

    /// Runs the space and the folder in the background.
    fn start(&self, watch: Watch) {
        let (space, folder) = (self.space().clone(), self.folder.clone());
        self.process.start(async move { drop(space.run().await) });
        self.process.start(async move { drop(folder.run(watch).await) });
    }

    async fn sync(&self) -> FolderStatus {
        self.folder.sync().await.unwrap()
    }

    async fn until(&self, what: &str, condition: impl FnMut() -> bool) {
        assert!(self.world.until(PATIENCE, condition).await, "{what}: {:?}", self.status());
    }

    fn at(&self, path: &str) -> PathBuf {
        self.place.path().join("folder").join(path)
    }

    fn write(&self, path: &str, bytes: impl AsRef<[u8]>) {
        fs::create_dir_all(self.at(path).parent().unwrap()).unwrap();
        fs::write(self.at(path), bytes).unwrap();
    }

    fn rename(&self, from: &str, to: &str) {
        fs::create_dir_all(self.at(to).parent().unwrap()).unwrap();
        fs::rename(self.at(from), self.at(to)).unwrap();
    }

    fn remove(&self, path: &str) {
        fs::remove_file(self.at(path)).or_else(|_| fs::remove_dir_all(self.at(path))).unwrap();
    }

    fn read(&self, path: &str) -> Option<String> {
        fs::read(self.at(path)).ok().map(|bytes| String::from_utf8_lossy(&bytes).into_owned())
    }

    /// Every file with its content. An empty folder is a name that ends with `/`.
    fn tree(&self) -> BTreeMap<String, String> {
        let mut tree = BTreeMap::new();
        list(&self.at(""), "", &mut tree);
        tree
    }

    fn names(&self) -> Vec<String> {
        self.tree().into_keys().collect()
    }

    /// The files' contents, in order.
    fn contents(&self) -> Vec<String> {
        let mut contents: Vec<_> = self.tree().into_values().collect();
        contents.sort();
        contents
    }

    fn doc(&self, at: &str) -> DocId {
        self.space().entry(&path(at)).unwrap().expect("a document").version.doc
    }

    /// How many versions the space holds.
    fn versions(&self) -> usize {
        self.space().revisions().count()
    }

    /// Who saved what, for a failure's message.
    fn chronicle(&self) -> String {
        let mut all = Vec::from_iter(self.space().revisions().map(Result::unwrap));
        all.sort_by_key(|one| (one.time, one.sequence));
        let line = |one: &cranny_engine::Revision| {
            let file = one.file.map(|it| it.hash.to_string()).unwrap_or_default();
            let path = one.path.as_ref().map_or("-", DocPath::as_str);
            let (time, author, doc, id) = (one.time, one.author, one.version.doc, one.version.id);
            let parents = String::from_iter(one.parents.iter().map(|id| format!(" {id:.4}")));
            format!("\n{time} {author:.4} {doc} {id:.4} {path} {file:.4} after{parents}")
        };
        all.iter().map(line).collect()
    }

    fn skipped(&self) -> Vec<(String, SkipReason)> {
        self.status().skipped.into_iter().map(|one| (one.path, one.reason)).collect()
    }

    fn waiting(&self) -> Vec<(String, WaitReason)> {
        self.status().waiting.into_iter().map(|one| (one.path.to_string(), one.reason)).collect()
    }

    /// Syncs, and then has every store lose the content that was uploaded.
    async fn sync_and_lose_content(&self) {
        let uploads = self.world.rule(Action::Watch, |sent| sent.traffic == Traffic::Content);
        self.sync().await;
        self.world.sleep(PATIENCE).await;
        uploads.release();
        uploads.caught().iter().for_each(|blob| self.world.store(blob.store).poke(blob.name, None));
        self.world.sleep(PATIENCE).await;
    }

    /// Holds this device's requests for content.
    fn hold_content(&self) -> Rule {
        let machine = self.machine.id();
        self.world.rule(Action::Hold, move |sent| {
            sent.from == machine && sent.traffic == Traffic::Content
        })
    }

    /// Counts the bytes of content that go up and down from now on.
    fn meter(&self) -> impl FnMut() -> (u64, u64) + use<> {
        let (mut events, mut total) = (self.space().subscribe(), (0, 0));
        move || {
            while let Ok(event) = events.try_recv() {
                if let cranny_engine::Event::Transferred { up, down, .. } = event {
                    total = (total.0 + up, total.1 + down);
                }
            }
            total
        }
    }
}

impl Deref for Desk {
    type Target = Folder;

    fn deref(&self) -> &Folder {
        &self.folder
    }
}

/// A directory in memory, if there is room: flushing a busy real disk would slow the tests.
fn scratch() -> TempDir {
    // Or every file would be read again, and no test would depend on its stamp.
    MEMORY_IS_A_DISK.store(true, std::sync::atomic::Ordering::Relaxed);
    let memory = "/dev/shm";
    let has_room =
        rustix::fs::statvfs(memory).is_ok_and(|disk| disk.f_bavail * disk.f_frsize > 2 << 30);
    has_room
        .then(|| TempDir::new_in(memory).ok())
        .flatten()
        .unwrap_or_else(|| TempDir::new().unwrap())
}

fn profile(machine: &Machine) -> Profile {
    let name = format!("desk-{}", machine.id());
    Profile { device: name.clone(), member: name, tag: DeviceTag([machine.id() as u8; 8]) }
}

fn list(directory: &Path, prefix: &str, tree: &mut BTreeMap<String, String>) {
    let entries: Vec<_> = fs::read_dir(directory).unwrap().map(Result::unwrap).collect();
    if entries.is_empty() && !prefix.is_empty() {
        tree.insert(prefix.to_owned(), String::new());
    }
    for entry in entries {
        let name = format!("{prefix}{}", entry.file_name().to_string_lossy());
        let kind = entry.file_type().unwrap();
        if name.starts_with(".cranny") {
            continue;
        } else if kind.is_dir() {
            list(&entry.path(), &format!("{name}/"), tree);
        } else if kind.is_file() {
            let bytes = fs::read(entry.path()).unwrap();
            tree.insert(name, String::from_utf8_lossy(&bytes).into_owned());
        }
    }
}

/// Bytes that neither compress nor merge.
pub fn noise(seed: u8, size: usize) -> Vec<u8> {
    let mut bytes = vec![0; size];
    blake3::Hasher::new().update(&[seed]).finalize_xof().fill(&mut bytes);
    bytes
}
