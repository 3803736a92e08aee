//! A folder whose name changes only in case or accents, on a disk that takes both for one.
//!
//! Its files cannot move one by one: the old folder would have to be empty before the new one is made,
//! and an ignored file keeps it for ever. So the folder itself is renamed, with its records.

use std::collections::{BTreeSet, HashSet};

use cranny_format::DocPath;

use crate::{
    Result, SkipReason,
    disk::{Tree, Trouble},
    examine::ancestors,
    folder::Shared,
    index::Edit,
    job::Report,
    pull::Incoming,
};

impl Incoming {
    /// The first folder that its file leaves and the one that it enters, if the disk has them as one.
    pub fn respells(&self, tree: &Tree) -> Option<(DocPath, DocPath)> {
        let from = &self.moved_from.as_ref().filter(|_| tree.confuses_names())?.path;
        let [old, new] = [from, &self.case.path].map(|path| Vec::from_iter(ancestors(path)));
        let (old, new) = old.into_iter().rev().zip(new.into_iter().rev()).find(|(a, b)| a != b)?;
        tree.are_one_folder(&old, &new).then_some((old, new))
    }
}

/// Takes out the changes that respell a folder which they would not leave empty. If nothing else
/// syncs in it, it is renamed and they are looked at again. If not, they wait, and no file moves.
pub fn respell_folders<T>(
    shared: &Shared,
    tree: &Tree,
    all: &mut Vec<T>,
    change: impl Fn(&T) -> &Incoming,
    report: &mut Report,
) -> Result<()> {
    let folders = BTreeSet::from_iter(all.iter().filter_map(|one| change(one).respells(tree)));
    for (old, new) in folders {
        let is_concerned = |one: &T| change(one).paths().any(|path| path.is_within(&old));
        let own = all.iter().filter(|one| is_concerned(one));
        let own: HashSet<_> = own.flat_map(|one| change(one).paths()).collect();
        let staying = tree.names_below(&old, &|path| !own.contains(path));
        if staying.is_empty() {
            continue;
        }
        let respelled = |path: &str| format!("{new}{}", &path[old.as_str().len()..]);
        let ignores = shared.state.lock().ignores.clone();
        let stays_hidden =
            |path: &String| [path, &respelled(path)].map(|it| ignores.covers(it, false));
        let mut records = Vec::new();
        shared.index.each(Some(&old), |path, record| records.push((path, record)))?;
        let is_free = staying.iter().all(|path| stays_hidden(path) != [true, false])
            && records.iter().all(|(path, _)| own.contains(path))
            && shared.space.entries(Some(&old)).next().is_none();
        let taken = Vec::from_iter(all.extract_if(.., |one| is_concerned(one)));
        let clash = || Trouble::from(SkipReason::NameClash);
        if let Err(trouble) = if is_free { tree.respell(&old, &new) } else { Err(clash()) } {
            taken.iter().for_each(|one| change(one).fail(shared, trouble.clone(), report));
            continue;
        }
        let mut edits = Vec::new();
        for (path, record) in records {
            let to = DocPath::new(&respelled(path.as_str())).ok().filter(|to| own.contains(to));
            edits.extend(to.map(|path| Edit { path, old: None, new: Some(record.clone()) }));
            edits.push(Edit { path, old: Some(record), new: None });
        }
        shared.record(tree, &edits, None)?;
        report.edits.append(&mut edits);
        report.again.extend(own);
    }
    Ok(())
}
