//! Lists of a space's files that a window can show, and what those files hold ([`content`]).

pub mod content;

use std::cmp::Reverse;

use anyhow::Result;
use cranny_api::{
    Text,
    browse::{Children, Deleted, Entry, File, ListDeleted, Reply, Search},
};
use cranny_device::Session;
use cranny_engine::Child;
use tokio::task::coop::consume_budget;
use unicode_normalization::{UnicodeNormalization, char::is_combining_mark};

use crate::{context::Context, describe};

/// In a browser, asking whether to pause reads the clock, which takes longer than looking at a row.
const ROWS_AT_ONCE: usize = 16;

pub async fn children(args: Children, cx: &Context) -> Result<()> {
    let (session, folder) = cx.locate(&args.folder).await?;
    let after = args.after.as_ref().map(|after| &*after.0);
    let children = session.space.children(folder.as_ref(), after, args.limit)?;
    let selection = session.folder.selection();
    for child in children.page {
        cx.reply(Reply::Entry(match child {
            Child::File(entry) => describe_entry(&session, *entry)?,
            Child::Folder(path) => {
                Entry { is_here: selection.contains(&path), path: Text::of(path), file: None }
            }
        }));
    }
    if let Some(after) = children.after {
        cx.reply(Reply::More { after: Some(Text(after)) });
    }
    Ok(())
}

pub async fn search(args: Search, cx: &Context) -> Result<()> {
    let (session, under) = cx.locate(&args.folder).await?;
    let mut room = 0..args.limit;
    for (row, found) in session.space.search(under.as_ref(), has_all(&args.words)).enumerate() {
        for entry in found?.into_iter().filter(|entry| entry.file.is_some()) {
            if room.next().is_none() {
                cx.reply(Reply::More { after: None });
                return Ok(());
            }
            cx.reply(Reply::Entry(describe_entry(&session, entry)?));
        }
        // The user's next letter ends this search.
        if row % ROWS_AT_ONCE == 0 {
            consume_budget().await;
        }
    }
    Ok(())
}

pub async fn deleted(args: ListDeleted, cx: &Context) -> Result<()> {
    let (session, under) = cx.locate(&args.folder).await?;
    if session.me().is_none() {
        cx.catch_up(&session).await?;
    }
    let (is_wanted, mut all) = (has_all(&args.words), Vec::new());
    for found in session.space.deleted_files(args.all) {
        all.extend(found?.filter(|it| {
            is_wanted(it.path.as_str()) && under.as_ref().is_none_or(|up| it.path.is_within(up))
        }));
        consume_budget().await;
    }
    all.sort_by(|a, b| (&a.path, b.time).cmp(&(&b.path, a.time)));
    if !args.all {
        // Of the files that have had one name, `restore` brings back the last.
        all.dedup_by(|a, b| a.path == b.path);
    }
    all.sort_by_key(|it| Reverse(it.time));
    let (roster, limit) = (session.space.devices(), args.limit.unwrap_or(usize::MAX));
    for it in all.iter().take(limit) {
        cx.reply(Reply::Deleted(Deleted {
            path: Text::of(&it.path),
            size: it.size,
            version: it.last.id.to_string(),
            time: it.time,
            is_name_taken: session.space.entry(&it.path)?.is_some(),
            by: describe::name_in(&roster, it.by),
        }));
    }
    if all.len() > limit {
        cx.reply(Reply::More { after: None });
    }
    Ok(())
}

/// Whether a path holds each of the words, in any case and with any accents.
fn has_all(words: &str) -> impl Fn(&str) -> bool + use<> {
    let words = Vec::from_iter(words.split_whitespace().map(bare));
    move |path| {
        let path = bare(path);
        words.iter().all(|word| path.contains(word))
    }
}

fn bare(text: &str) -> String {
    if text.is_ascii() {
        return text.to_ascii_uppercase();
    }
    // Capitals also bring "ı" and "i" together, and both forms of sigma.
    text.nfkd().filter(|it| !is_combining_mark(*it)).flat_map(char::to_uppercase).collect()
}

fn describe_entry(session: &Session, entry: cranny_engine::Entry) -> Result<Entry> {
    let file = entry.file.map(|file| File {
        size: file.size,
        modified: modified(file.attributes),
        is_conflict_copy: entry.conflict_of.is_some(),
        version: entry.version.id.to_string(),
    });
    Ok(Entry { is_here: session.folder.holds(&entry.path)?, path: Text::of(entry.path), file })
}

/// When a file was last edited, in seconds from 1970.
fn modified(attributes: cranny_format::document::Attributes) -> u64 {
    (attributes.modified_ns / 1_000_000_000).try_into().unwrap_or(0)
}
