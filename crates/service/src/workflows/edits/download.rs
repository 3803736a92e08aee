//! Sending files to the client in order, and only as fast as it takes them.

use std::io::{self, Write};

use anyhow::{Context as _, Result};
use bytes::Bytes;
use cranny_api::{
    Text,
    edits::{Download, Reply},
};
use cranny_device::Session;
use cranny_engine::{FileInfo, Space, VersionRef, name_in_zip};
use cranny_format::{
    DocPath,
    document::{BlobId, Chunk},
};
use futures::{FutureExt, StreamExt, stream};
use parking_lot::Mutex;
use rawzip::{ZipArchiveWriter, time::UtcDateTime};
use tokio::sync::mpsc;

use crate::{context::Context, workflows::browse::content::kept_version};

/// How many blobs are on their way at once.
const BLOBS_AHEAD: usize = 3;

/// The client is sent about this much at a time.
const PART_BYTES: usize = 2 << 20;

/// One file to send.
struct Wanted {
    /// Its path, from the folder that was asked for.
    name: String,
    info: FileInfo,
    chunks: Vec<Chunk>,
}

/// Turns blobs, which come in the order that they are needed, into the bytes of chunks.
struct Reader<'a> {
    space: &'a Space,
    blobs: mpsc::Receiver<Result<Bytes>>,
    present: Option<(BlobId, Bytes)>,
}

/// What has yet to go to the client.
#[derive(Default)]
struct Outbox(Mutex<Vec<u8>>);

pub async fn download(args: Download, cx: &Context) -> Result<()> {
    let (session, path) = cx.locate(&args.path).await?;
    let space = &session.space;
    cx.catch_up(&session).await?;
    let file = match &path {
        Some(path) if args.version.is_some() || !is_folder(space, path)? => Some(path),
        _ => None,
    };
    let (name, files, held) = match file {
        Some(path) => {
            let (kept, info) = kept_version(&session, path, args.version.as_deref()).await?;
            let name = path.file_name().to_owned();
            (name.clone(), vec![wanted(space, name, kept.version, info)?], kept.path)
        }
        None => {
            let name = folder_name(&session, path.as_ref());
            (format!("{name}.zip"), files_below(space, path.as_ref(), &name)?, path.clone())
        }
    };
    // The bytes leave Cranny's protection, so whoever takes the device may find them.
    cx.retry(|| space.declare_path(held.clone())).await?;
    let (size, is_zip) = (files.iter().map(|it| it.info.size).sum(), file.is_none());
    cx.reply(Reply::Downloading { name: Text(name), size, is_zip });

    let mut needed = Vec::from_iter(files.iter().flat_map(|it| &it.chunks).flat_map(Chunk::blobs));
    needed.dedup();
    let (sender, blobs) = mpsc::channel(1);
    let fetch = |blob| async move { Ok(cx.retry(|| space.fetch_one_blob(blob, size)).await?) };
    let fetching = async move {
        let mut fetched = stream::iter(needed).map(fetch).buffered(BLOBS_AHEAD).boxed();
        while let Some(blob) = fetched.next().await
            && sender.send(blob).await.is_ok()
        {}
        std::future::pending().await
    };
    let reader = Reader { space, blobs, present: None };
    tokio::select! {
        sent = send(&files, is_zip, reader, cx).boxed() => sent,
        never = fetching.boxed() => never,
    }
}

fn is_folder(space: &Space, path: &DocPath) -> Result<bool> {
    Ok(space.has_below(path)? || space.entry(path)?.is_some_and(|it| it.file.is_none()))
}

fn folder_name(session: &Session, folder: Option<&DocPath>) -> String {
    let own = || session.root().file_name().unwrap_or_default().to_string_lossy().into_owned();
    folder.map_or_else(own, |folder| folder.file_name().to_owned())
}

/// They come in the order in which they are stored, since small ones share blobs.
fn files_below(space: &Space, folder: Option<&DocPath>, name: &str) -> Result<Vec<Wanted>> {
    let (prefix, mut files) = (folder.map(|it| format!("{it}/")).unwrap_or_default(), Vec::new());
    for entry in space.entries(folder) {
        let entry = entry?;
        if let Some((info, rest)) = entry.file.zip(entry.path.as_str().strip_prefix(&prefix)) {
            files.push(wanted(space, format!("{name}/{rest}"), entry.version, info)?);
        }
    }
    files.sort_by_key(|it| it.chunks.first().map(|chunk| (chunk.upload, chunk.offset)));
    Ok(files)
}

fn wanted(space: &Space, name: String, version: VersionRef, info: FileInfo) -> Result<Wanted> {
    Ok(Wanted { name, info, chunks: space.chunks_of(version)? })
}

async fn send(files: &[Wanted], is_zip: bool, mut reader: Reader<'_>, cx: &Context) -> Result<()> {
    let outbox = &Outbox::default();
    if !is_zip {
        reader.copy(&files[0].chunks, &mut &*outbox, outbox, cx).await?;
        return outbox.send_from(1, cx).await;
    }
    let mut zip = ZipArchiveWriter::new(outbox);
    for Wanted { name, info, chunks } in files {
        let modified = UtcDateTime::from_unix(info.attributes.modified_ns / 1_000_000_000);
        let name = name_in_zip(name);
        let (mut entry, config) =
            zip.new_file(&name).last_modified(modified).unix_permissions(0o100644).start()?;
        let mut writer = config.wrap(&mut entry);
        reader.copy(chunks, &mut writer, outbox, cx).await?;
        let (_, sums) = writer.finish()?;
        entry.finish(sums)?;
    }
    zip.finish()?;
    outbox.send_from(1, cx).await
}

impl Reader<'_> {
    /// Writes chunks to what fills the outbox.
    async fn copy(
        &mut self,
        chunks: &[Chunk],
        to: &mut (impl Write + Send),
        outbox: &Outbox,
        cx: &Context,
    ) -> Result<()> {
        for chunk in chunks {
            to.write_all(&self.read(chunk).await?)?;
            outbox.send_from(PART_BYTES, cx).await?;
        }
        Ok(())
    }

    async fn read(&mut self, chunk: &Chunk) -> Result<Bytes> {
        let mut parts = Vec::new();
        for blob in chunk.blobs() {
            let bytes = match self.present.take_if(|(id, _)| *id == blob) {
                Some((_, bytes)) => bytes,
                None => self.blobs.recv().await.context("a blob was not fetched")??,
            };
            let start = u64::from(blob.index) * blob.upload.blob_size() as u64;
            let within = |at: u64| at.saturating_sub(start).min(bytes.len() as u64) as usize;
            parts.push(bytes.slice(within(chunk.span().start)..within(chunk.span().end)));
            self.present = Some((blob, bytes));
        }
        let stored = if parts.len() == 1 { parts.remove(0) } else { parts.concat().into() };
        Ok(self.space.open_chunk(chunk, stored)?)
    }
}

impl Outbox {
    /// If it holds at least so much, sends that and waits until the client wants more.
    async fn send_from(&self, least: usize, cx: &Context) -> Result<()> {
        if self.0.lock().len() < least {
            return Ok(());
        }
        let bytes = std::mem::take(&mut *self.0.lock());
        cx.reply(Reply::Bytes(cranny_api::Bytes(bytes)));
        cx.let_output_drain().await
    }
}

impl Write for &Outbox {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.lock().write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
