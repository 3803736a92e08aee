//! What a snapshot holds: one file's bytes, or a ZIP file of a folder.

use std::io::Write;

use bytes::Bytes;
use cranny_format::{
    DocId, DocPath,
    document::Chunk,
    limits::LINK_PART_BYTES,
    link::{Edition, LinkId},
    manifest::Fact,
    snapshot::{Inventory, Mark, Packed},
};
use rawzip::{ZipArchiveWriter, time::UtcDateTime};

use super::snapshot::Parts;
use crate::{Entry, Error, FileInfo, LinkTerms, Result, Space, VersionRef};

/// More than a ZIP file spends on a file, beside its path twice.
const HEADER_BYTES: u64 = 160;

/// The most that it may spend on all. The pass lists them too, and is read whole.
const HEADERS_BYTES_MAX: u64 = 16 << 20;

/// What is to be shared, which is known to fit in a link.
pub struct Selection {
    pub(super) path: DocPath,
    /// `None` for a folder.
    pub(super) doc: Option<DocId>,
    files: Vec<(DocPath, VersionRef, FileInfo)>,
    /// The documents that its conflict copies become if they are moved.
    offshoots: Vec<DocId>,
}

impl Selection {
    /// How many files it has.
    pub fn count(&self) -> usize {
        self.files.len()
    }

    pub(super) fn size(&self) -> u64 {
        self.files.iter().map(|(.., file)| file.size).sum()
    }

    /// The facts that tell other devices what it has.
    pub(super) fn inventories(&self, link: LinkId, is_presigned: bool) -> Vec<Fact> {
        let docs = self.files.iter().map(|(_, version, _)| &version.doc).chain(&self.offshoots);
        let contents = self.files.iter().map(|(.., file)| Mark::of_content(file.hash));
        let marks = Vec::from_iter(docs.copied().map(Mark::of_doc).chain(contents));
        let version = self.doc.and(self.files.first()).map(|(_, version, _)| version.id);
        let pieces = marks.chunks(Inventory::MARKS_MAX);
        pieces
            .map(|it| Fact::remark(&Inventory { link, version, is_presigned, marks: it.to_vec() }))
            .collect()
    }
}

/// The bytes of several files, end to end. Small ones share blobs, so they are fetched together.
struct Contents<'a> {
    space: &'a Space,
    chunks: &'a [Chunk],
    ready: Bytes,
}

impl Contents<'_> {
    async fn take_up_to(&mut self, most: u64) -> Result<Bytes> {
        while self.ready.is_empty() {
            let mut bytes = 0;
            let fits = |chunk: &&Chunk| {
                bytes += chunk.size as usize;
                bytes <= 2 * LINK_PART_BYTES
            };
            let count = self.chunks.iter().take_while(fits).count().max(1);
            let batch = self.chunks.split_off(..count).ok_or(Error::Missing)?;
            self.ready = self.space.read_chunks(batch).await?.into();
        }
        Ok(self.ready.split_to(most.min(self.ready.len() as u64) as usize))
    }

    async fn copy(
        &mut self,
        mut size: u64,
        to: &mut (impl Write + Send),
        parts: &Parts<'_>,
    ) -> Result<()> {
        while size > 0 {
            let bytes = self.take_up_to(size).await?;
            to.write_all(&bytes).map_err(unpackable)?;
            size -= bytes.len() as u64;
            parts.put_full_ones().await?;
        }
        Ok(())
    }
}

impl Space {
    /// Selects a version of a file.
    pub fn select_file(&self, version: VersionRef) -> Result<Selection> {
        let one = self.shareable(version, LinkTerms::default())?;
        let (path, file) = one.path.zip(one.file).ok_or(Error::Missing)?;
        let files = vec![(path.clone(), version, file)];
        Ok(Selection { doc: Some(version.doc), files, path, offshoots: Vec::new() })
    }

    /// Selects those of these entries that are files below a folder.
    pub fn select_folder(&self, folder: &DocPath, entries: Vec<Entry>) -> Result<Selection> {
        self.with(|state| state.require_writer())?;
        let copies = entries.iter().filter(|it| it.conflict_of.is_some());
        let offshoots = copies.map(|it| it.version.offshoot().doc).collect();
        let below =
            entries.into_iter().filter(|it| it.path.is_within(folder) && it.path != *folder);
        let files = Vec::from_iter(below.filter_map(|it| Some((it.path, it.version, it.file?))));
        let headers: u64 =
            files.iter().map(|it| HEADER_BYTES + 2 * it.0.as_str().len() as u64).sum();
        let size = files.iter().fold(headers, |sum, (.., file)| sum.saturating_add(file.size));
        let refuse = |why| Err(Error::Invalid(format!("{folder} {why}")));
        if files.is_empty() {
            refuse("has no saved files")
        } else if headers > HEADERS_BYTES_MAX {
            refuse("has too many files for one link; share its folders one by one")
        } else if size > Edition::FILE_BYTES_MAX {
            refuse("is larger than the 1 GiB that a link can hold; share it in parts")
        } else {
            Ok(Selection { path: folder.clone(), doc: None, files, offshoots })
        }
    }

    /// Writes a selection to a link's parts. For a folder it says where each file is.
    #[boxed]
    pub(super) async fn pack(
        &self,
        selection: &Selection,
        mut parts: &Parts<'_>,
    ) -> Result<Option<Vec<Packed>>> {
        let mut chunks = Vec::new();
        for (_, version, _) in &selection.files {
            chunks.extend_from_slice(
                &self.version_row(*version)?.content().ok_or(Error::Missing)?.chunks,
            );
        }
        let mut contents = Contents { space: self, chunks: &chunks, ready: Bytes::new() };
        if let (Some(_), [(.., file)]) = (selection.doc, &selection.files[..]) {
            let all = parts;
            return contents.copy(file.size, &mut parts, all).await.map(|()| None);
        }
        let (mut zip, mut index) = (ZipArchiveWriter::new(parts), Vec::new());
        for (path, _, file) in &selection.files {
            let path = &path.as_str()[selection.path.as_str().len() + 1..];
            let name = name_in_zip(&format!("{}/{path}", selection.path.file_name()));
            let modified = UtcDateTime::from_unix(file.attributes.modified_ns / 1_000_000_000);
            let begun =
                zip.new_file(&name).last_modified(modified).unix_permissions(0o100644).start();
            let (mut entry, config) = begun.map_err(unpackable)?;
            index.push(Packed {
                path: path.to_owned(),
                offset: entry.stream_offset(),
                size: file.size,
            });
            let mut writer = config.wrap(&mut entry);
            contents.copy(file.size, &mut writer, parts).await?;
            let (_, sums) = writer.finish().map_err(unpackable)?;
            entry.finish(sums).map_err(unpackable)?;
        }
        zip.finish().map_err(unpackable)?;
        Ok(Some(index))
    }
}

/// Escapes what would mean a folder or a drive in a ZIP file. No two names come out the same.
pub fn name_in_zip(path: &str) -> String {
    let kept_apart = path.replace("%25", "%2525").replace("%5C", "%255C").replace("%3A", "%253A");
    kept_apart.replace('\\', "%5C").replace(':', "%3A")
}

fn unpackable(error: impl std::fmt::Display) -> Error {
    Error::Invalid(format!("the folder cannot be packed: {error}"))
}
