//! Saving files whose bytes the client has.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::Arc,
};

use anyhow::{Result, bail, ensure};
use cranny_api::{
    Answer, Confirmation, Question, Text,
    edits::{NewFile, Reply, Upload},
};
use cranny_device::Session;
use cranny_engine::{Source, VersionRef, Written};
use cranny_folder::{Edit, IGNORE_FILE, Job, Watchlist};
use cranny_format::DocPath;
use parking_lot::Mutex;

use crate::{context::Context, failure::Failure, passes, words};

/// The most that one question asks for.
const PART_BYTES: u64 = 1 << 20;

/// A file that comes by questions is held in memory, since a save cannot wait for its client.
const ASKED_BYTES_MAX: u64 = 256 << 20;

/// A file of the request, whose bytes are asked for when its turn comes.
struct Asked {
    position: usize,
    size: u64,
    bytes: Mutex<Vec<u8>>,
}

pub async fn upload(args: Upload, cx: &Context) -> Result<()> {
    let session = super::open(args.files.first().map(|it| &*it.path), cx).await?;
    let is_rules = |file: &NewFile| file.path.file_name().is_some_and(|it| it == IGNORE_FILE);
    ensure!(
        args.files.len() == 1 || !args.files.iter().any(is_rules),
        "nothing was uploaded, since an upload cannot follow the rules in {IGNORE_FILE}; choose the files without it, or copy the folder into a synced one"
    );
    let mut failed = 0;
    let mut fail = |path: Text, why: String| {
        failed += 1;
        cx.reply(Reply::NotSaved { path, why: Text(why) });
    };
    let (mut edits, mut replacing) = (Vec::new(), Vec::new());
    let (mut asked, mut named) = (BTreeMap::new(), BTreeSet::new());
    for (position, file) in args.files.iter().enumerate() {
        let mut plan = || {
            let path = super::path_in(&session, &file.path, cx)?;
            ensure!(named.insert(path.clone()), "it was named twice");
            if super::is_ignored(&session, &path, false)? {
                // Most folders have some litter, and leaving that out is no failure.
                ensure!(args.files.len() > 1, "{}", super::IGNORED);
                cx.reply(Reply::NotSaved { path: Text::of(path), why: Text::of(super::IGNORED) });
                return Ok(());
            }
            let source = source_of(position, file, cx)?.unwrap_or_else(|| {
                let one = Arc::new(Asked { position, size: file.size, bytes: Mutex::default() });
                asked.insert(path.clone(), one.clone());
                one
            });
            let unseen = session.space.entry(&path)?.filter(|_| file.over.is_none());
            let unseen = unseen.map(|entry| entry.version.id.to_string());
            let over = file.over.as_deref().or(unseen.as_deref());
            let edit = Edit::putting(&session.space, path, over, modified_ns(file, cx), source)?;
            if unseen.is_some() { &mut replacing } else { &mut edits }.push(edit);
            Ok(())
        };
        if let Err(error) = plan() {
            let path = file.path.strip_prefix(session.root()).unwrap_or(&file.path);
            fail(Text::of(path.display()), Failure::from(error).to_string());
        }
    }
    let paths = Vec::from_iter(replacing.iter().map(|it| Text::of(&it.path)));
    if paths.is_empty() || cx.is_told_yes(Confirmation::Replace { paths: paths.clone() }).await? {
        edits.append(&mut replacing);
    } else {
        let why = || Text::of("another file has that name");
        paths.into_iter().for_each(|path| cx.reply(Reply::NotSaved { path, why: why() }));
    }

    let (list, mut is_any_saved) = (Watchlist::of(&session.space, &edits, &[])?, false);
    let mut told = BTreeSet::new();
    let jobs = session.editor.begin(edits);
    for job in &jobs {
        let parts = Vec::from_iter(job.edits().iter().filter_map(|it| asked.get(&it.path)));
        let saved = async {
            for file in &parts {
                file.ask(cx).await?;
            }
            anyhow::Ok(super::save(&session, job, cx).await?)
        };
        let progress = || passes::in_space(&session, passes::transferring(Job::progress(&jobs)));
        for (edit, outcome) in job.edits().iter().zip(cx.showing(progress, saved).await?) {
            match outcome {
                Ok(Written { version, .. }) => {
                    let path = Text::of(&edit.path);
                    let conflict = conflict_copy(&session, &edit.path, version)?;
                    told.extend(conflict.as_ref().map(|_| path.0.clone()));
                    is_any_saved = true;
                    cx.reply(Reply::Saved { path, version: version.id.to_string(), conflict });
                }
                Err(error) => fail(Text::of(&edit.path), error.to_string()),
            }
        }
        parts.iter().for_each(|file| *file.bytes.lock() = Vec::new());
    }
    if is_any_saved {
        let mut aftermath = super::aftermath::learn(&session, &list, cx).await?;
        aftermath.conflicts.retain(|path| !told.contains(&path.0));
        cx.reply(Reply::Uploaded(aftermath));
    }
    ensure!(failed == 0, "{} could not be saved", words::count(failed, "file"));
    Ok(())
}

/// The bytes that came with the call, if any did.
fn source_of(position: usize, file: &NewFile, cx: &Context) -> Result<Option<Arc<dyn Source>>> {
    match cx.attached_file(position) {
        Some(source) if source.size() != file.size => bail!("its size has changed"),
        None if file.size > ASKED_BYTES_MAX => {
            bail!("it is larger than {}; copy it into the folder", words::size(ASKED_BYTES_MAX))
        }
        source => Ok(source),
    }
}

fn modified_ns(file: &NewFile, cx: &Context) -> i64 {
    let seconds = i64::try_from(file.modified.unwrap_or_else(|| cx.now())).unwrap_or(i64::MAX);
    seconds.saturating_mul(1_000_000_000)
}

fn conflict_copy(session: &Session, path: &DocPath, version: VersionRef) -> Result<Option<Text>> {
    let mut copies = session.space.entries_at(path)?;
    copies.retain(|entry| entry.conflict_of.is_some());
    let copy = copies.iter().find(|it| it.version == version).or(copies.first());
    Ok(copy.map(|entry| Text::of(&entry.path)))
}

impl Asked {
    async fn ask(&self, cx: &Context) -> Result<()> {
        let mut bytes = Vec::with_capacity(self.size as usize);
        for offset in (0..self.size).step_by(PART_BYTES as usize) {
            let length = PART_BYTES.min(self.size - offset);
            match cx.ask(Question::Bytes { file: self.position, offset, length }).await? {
                Answer::Bytes(part) if part.0.len() as u64 == length => bytes.extend(part.0),
                _ => bail!("a file's bytes were not given"),
            }
        }
        *self.bytes.lock() = bytes;
        Ok(())
    }
}

impl Source for Asked {
    fn size(&self) -> u64 {
        self.size
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.bytes.lock().read_at(offset, buffer)
    }
}
