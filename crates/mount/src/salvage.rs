//! Getting unsaved changes out of a spool whose device can no longer open it.

use std::{
    fs::{self, File},
    io::Write,
    os::unix::fs::FileExt,
    path::Path,
    sync::Arc,
    time::{Duration, UNIX_EPOCH},
};

use cranny_engine::{Error, Runtime};
use cranny_format::{
    DocPath,
    document::Attributes,
    envelope::unwrap,
    keys::{DeviceKeys, Secret},
};
use cranny_platform::{directory::stood_for, files};

use crate::{
    OpenDb,
    error::Result,
    places::{BLOCKS, KEY, RECORDS, spools_in},
    spool::{
        Body, KEY_NAME, Spool,
        records::{Content, Extras, Key, Pages},
    },
};

/// What the name of a file adds that holds only the pages which were written over a saved version.
const PAGES_ENDING: &str = "changed-pages";

const STEP_BYTES: u64 = 1 << 20;

/// What became of one unsaved change.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Salvaged {
    /// A file of this size was written.
    File(u64),
    /// A folder was made.
    Folder,
    /// A file had been moved here, or given another time or mode. The space has its bytes.
    Moved,
    /// What was here had been deleted, or moved away.
    Removed,
    /// It could not be written, for this reason.
    Failed(String),
}

/// Writes out the files of each spool in a home that opens with a kit. The home is only read.
pub fn salvage(
    home: &Path,
    kit: &DeviceKeys,
    into: &Path,
    open_db: OpenDb,
    runtime: &Arc<dyn Runtime>,
) -> Result<Vec<(DocPath, Salvaged)>, Error> {
    let mut spools = Vec::from_iter(spools_in(home));
    spools.sort();
    let key_of = |dir: &Path| unwrap::<Secret>(kit, KEY_NAME, &fs::read(dir.join(KEY)).ok()?).ok();
    let opened = Vec::from_iter(spools.iter().filter_map(|dir| Some((dir, key_of(dir)?))));
    let refusal = match () {
        () if spools.is_empty() => format!(
            "{home:?} holds no changes from a mount; name the device's home, such as ~/.local/state/cranny"
        ),
        () if opened.is_empty() => format!("the changes in {home:?} are not from this kit's space"),
        () if into.read_dir().is_ok_and(|mut it| it.next().is_some()) => {
            format!("{into:?} is not empty")
        }
        () => {
            let mut all = Vec::new();
            for (dir, key) in &opened {
                // A device that has joined twice may have changed a path both times.
                let own = dir.file_name().filter(|_| opened.len() > 1).unwrap_or_default();
                all.extend(empty(dir, key, &into.join(own), open_db, runtime)?);
            }
            return Ok(all);
        }
    };
    Err(Error::Invalid(refusal))
}

fn empty(
    dir: &Path,
    key: &Secret,
    into: &Path,
    open_db: OpenDb,
    runtime: &Arc<dyn Runtime>,
) -> Result<Vec<(DocPath, Salvaged)>> {
    files::create_private_dir(into)?;
    // Opening a database writes to it.
    let copy = tempfile::tempdir_in(into)?;
    for name in [RECORDS, &format!("{RECORDS}-wal")].into_iter().filter(|it| dir.join(it).exists())
    {
        std::io::copy(
            &mut File::open(dir.join(name))?,
            &mut File::create(copy.path().join(name))?,
        )?;
    }
    let blocks = File::open(dir.join(BLOCKS))?;
    let (spool, mut found) =
        Spool::load(copy.path().into(), blocks, key, open_db, runtime.clone())?;
    found.sort_by(|a, b| a.0.cmp(&b.0));
    let salvaged = found.into_iter().map(|(path, record, body)| {
        let pages = match spool.get::<Extras>(&Key::Extras(path.clone())) {
            Ok(extras) => extras.unwrap_or_default().pages,
            Err(error) => return (path, Salvaged::Failed(error.to_string())),
        };
        let marked = DocPath::new(&format!("{path}.{PAGES_ENDING}")).ok();
        let path = marked.filter(|_| !pages.is_empty()).unwrap_or(path);
        let place = into.join(stood_for(path.as_str()).unwrap_or_else(|| path.as_str().into()));
        let outcome = match (record.node, body) {
            (None, _) => Ok(Salvaged::Removed),
            (Some(node), Some(body)) => write(&body, node.attributes, &place),
            (Some(node), None) if matches!(node.content, Content::Folder) => {
                fs::create_dir_all(place).map(|()| Salvaged::Folder).map_err(Into::into)
            }
            (Some(_), None) if !pages.is_empty() => write_pages(&pages, &place),
            (Some(_), None) => Ok(Salvaged::Moved),
        };
        (path, outcome.unwrap_or_else(|error| Salvaged::Failed(error.to_string())))
    });
    let salvaged = salvaged.collect();
    spool.close();
    Ok(salvaged)
}

fn write_pages(pages: &Pages, place: &Path) -> Result<Salvaged> {
    place.parent().map(fs::create_dir_all).transpose()?;
    let file = File::create_new(place)?;
    pages.iter().try_for_each(|(offset, page)| file.write_all_at(page, *offset))?;
    file.sync_all()?;
    Ok(Salvaged::File(file.metadata()?.len()))
}

fn write(body: &Body, attributes: Attributes, place: &Path) -> Result<Salvaged> {
    place.parent().map(fs::create_dir_all).transpose()?;
    let (mut file, bytes) = (File::create_new(place)?, body.snapshot(0..body.size()));
    for start in (0..bytes.size).step_by(STEP_BYTES as usize) {
        let mut part = vec![0; STEP_BYTES.min(bytes.size - start) as usize];
        bytes.read_at(start, &mut part)?;
        file.write_all(&part)?;
    }
    // A memory stick may keep neither.
    let _ = files::set_mode(&file, attributes.mode | 0o400);
    let _ =
        file.set_modified(UNIX_EPOCH + Duration::from_nanos(attributes.modified_ns.max(0) as u64));
    file.sync_all()?;
    Ok(Salvaged::File(bytes.size))
}
