//! A folder's drive that can lose its power, and whose process can die at any act on it.
//!
//! A file's bytes and attributes last once it is flushed, and its name once the directory that it
//! left or came to is. A rename lasts whole or not at all.

use std::{
    fs::Metadata,
    io,
    os::unix::fs::{MetadataExt, PermissionsExt},
    sync::Arc,
    time::SystemTime,
};

use cranny_platform::quirks::{Act, Observer, observe};
use parking_lot::Mutex;

use super::*;

type Inode = (u64, Option<SystemTime>);

pub struct Drive {
    root: PathBuf,
    machine: Machine,
    durable: Mutex<Durable>,
    /// How many more acts the process lives to do.
    fuse: Mutex<Option<u32>>,
}

#[derive(Default)]
struct Durable {
    places: BTreeMap<Inode, PathBuf>,
    contents: BTreeMap<Inode, Content>,
}

#[derive(PartialEq)]
struct Content(Vec<u8>, SystemTime, u32);

impl Drive {
    pub fn of(desk: &Desk) -> Arc<Self> {
        let (root, machine) = (desk.at("").canonicalize().unwrap(), desk.machine.clone());
        let drive = Arc::new(Self { root, machine, durable: Mutex::default(), fuse: None.into() });
        drive.flush_all();
        observe(drive.root.clone(), &drive);
        drive
    }

    pub fn kill_after(&self, acts: Option<u32>) {
        *self.fuse.lock() = acts;
    }

    pub fn flush_all(&self) {
        let places = self.places();
        let contents = places.iter().filter_map(|(inode, path)| Some((*inode, content(path)?)));
        *self.durable.lock() = Durable { contents: contents.collect(), places };
    }

    /// Stops the machine, and takes back all that was not flushed.
    pub fn cut_power(&self) {
        self.machine.crash();
        let (now, durable) = (self.places(), self.durable.lock());
        let limbo = TempDir::new_in(self.root.parent().unwrap()).unwrap();
        let aside = |inode: &Inode| limbo.path().join(inode.0.to_string());
        for (inode, path) in now.iter().filter(|(inode, at)| durable.places.get(inode) != Some(at))
        {
            fs::rename(path, aside(inode)).unwrap();
            let is_users = |folder: &&Path| !folder.starts_with(self.root.join(".cranny"));
            _ = path.ancestors().skip(1).take_while(is_users).try_for_each(fs::remove_dir);
        }
        for (inode, path) in &durable.places {
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            _ = fs::remove_dir_all(path);
            _ = fs::rename(aside(inode), path);
            let kept @ Content(bytes, modified, mode) = &durable.contents[inode];
            if content(path).as_ref() != Some(kept) {
                fs::write(path, bytes).unwrap();
                fs::set_permissions(path, PermissionsExt::from_mode(*mode)).unwrap();
                fs::File::open(path).unwrap().set_modified(*modified).unwrap();
            }
        }
        drop(durable);
        self.flush_all();
    }

    fn flush_folder(&self, folder: &Path) {
        let (now, durable) = (self.places(), &mut *self.durable.lock());
        // The files of a folder that is gone went before it did.
        let is_in =
            |path: &PathBuf| path.ancestors().skip(1).find(|it| it.is_dir()) == Some(folder);
        let all = now.iter().chain(&durable.places);
        let mut due = Vec::from_iter(all.filter(|(_, path)| is_in(path)).map(|(inode, _)| *inode));
        while let Some(inode) = due.pop() {
            durable.places.remove(&inode);
            let Some((path, content)) = now.get(&inode).and_then(|it| Some((it, content(it)?)))
            else {
                continue;
            };
            let in_the_way = |old: &PathBuf| old.starts_with(path) || path.starts_with(old);
            due.extend(durable.places.iter().filter(|(_, old)| in_the_way(old)).map(|(it, _)| it));
            durable.places.insert(inode, path.clone());
            durable.contents.entry(inode).or_insert(content);
        }
    }

    fn places(&self) -> BTreeMap<Inode, PathBuf> {
        let (mut places, mut folders) = (BTreeMap::new(), vec![self.root.clone()]);
        while let Some(folder) = folders.pop() {
            for entry in fs::read_dir(folder).into_iter().flatten().flatten() {
                match entry.metadata() {
                    Ok(found) if found.is_dir() => folders.push(entry.path()),
                    found => places.extend(found.map(|found| (inode(&found), entry.path()))),
                }
            }
        }
        places
    }
}

impl Desk {
    /// Syncs, and is killed after so many acts on the folder, or at the end.
    pub(super) async fn sync_until_killed(&self, acts: u32) {
        let drive = Drive::of(self);
        drive.kill_after(Some(acts));
        self.process.run(self.folder.sync()).await;
        self.machine.crash();
        drive.kill_after(None);
        // Its tasks end.
        self.world.sleep(Duration::from_secs(1)).await;
    }
}

impl Observer for Drive {
    fn before(&self, act: Act, path: &Path) -> io::Result<()> {
        let mut fuse = self.fuse.lock();
        if *fuse == Some(0) {
            self.machine.crash();
        }
        *fuse = fuse.and_then(|acts| acts.checked_sub(1));
        if !self.machine.is_running() {
            return Err(io::Error::other("the process is dead"));
        }
        match (act, path.metadata()) {
            (Act::FlushDisk, _) => self.flush_all(),
            (Act::Flush, Ok(found)) if found.is_dir() => self.flush_folder(path),
            (Act::Flush, Ok(found)) => {
                self.durable.lock().contents.extend(content(path).map(|it| (inode(&found), it)));
            }
            _ => {}
        }
        Ok(())
    }
}

fn inode(found: &Metadata) -> Inode {
    (found.ino(), found.created().ok())
}

fn content(path: &Path) -> Option<Content> {
    let found = path.metadata().ok()?;
    Some(Content(fs::read(path).ok()?, found.modified().ok()?, found.mode()))
}
