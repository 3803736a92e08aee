//! Choosing the local file that an arriving one takes its group, access list and attributes from.
//! Nothing here does I/O.
//!
//! What its user set on a file follows the document: through edits, renames and swaps, to the sides of
//! a conflict, and to a database's logs. What she set on a file that another is moved over stays at its path.

use std::collections::{HashMap, HashSet};

use cranny_format::{DocId, DocPath};

use crate::{
    examine::Case,
    index::{LocalCopy, Record},
    pull::Incoming,
    vetting,
};

/// Where a download is going, and the files that it takes after. The first that is there counts.
pub struct Fit {
    pub path: DocPath,
    pub models: Vec<Model>,
    /// The file of another document, which ends here. What its user has set on it goes before the rest.
    pub replaced: Option<Model>,
}

/// A file that an arriving one replaces, continues or accompanies.
#[derive(Clone)]
pub struct Model {
    pub path: DocPath,
    /// The permissions of its version, if the arriving one follows that.
    pub synced_mode: Option<u16>,
}

/// How each of a job's changes is fitted, in their order.
pub fn fits(all: &[Incoming]) -> Vec<Fit> {
    let cases = all.iter().flat_map(|one| one.moved_from.iter().chain([&one.case]));
    let leaving: HashMap<_, _> = cases.filter_map(|case| model(case)).collect();
    let databases = all.iter().filter(|one| one.case.main() == Some(&one.case.path));
    let databases: HashMap<_, _> = databases.map(|one| (&one.case.path, one)).collect();
    let fit = |(change, replaced): (&Incoming, _)| {
        let mut all = models(change, &leaving);
        if let Some(main) = change.case.main() {
            all.extend(databases.get(main).into_iter().flat_map(|one| models(one, &leaving)));
            all.push(Model { path: main.clone(), synced_mode: None });
        }
        Fit { path: change.case.path.clone(), models: all, replaced }
    };
    all.iter().zip(replaced(all)).map(fit).collect()
}

/// For each change, the file at its path if no change takes that document anywhere.
pub fn replaced(all: &[Incoming]) -> Vec<Option<Model>> {
    let going_on: HashSet<_> = all.iter().filter_map(|one| Some(one.brings()?.doc)).collect();
    let ending = |one: &Incoming| model(&one.case).filter(|(doc, _)| !going_on.contains(doc));
    all.iter().map(|one| Some(ending(one)?.1)).collect()
}

/// Its own document's file comes first, wherever the job has that `leaving`.
fn models(change: &Incoming, leaving: &HashMap<DocId, Model>) -> Vec<Model> {
    let case = &change.case;
    let Some(entry) = &case.facts.entry else { return Vec::new() };
    let (doc, origin) = (entry.version.doc, entry.conflict_of.as_ref());
    let (here, moved) = (model(case), change.moved_from.as_deref().and_then(model));
    let own = here.iter().chain(&moved).find(|(of, _)| *of == doc).map(|(_, model)| model);
    let others = moved.iter().chain(&here).map(|(_, model)| model);
    let forerunners = own.or(leaving.get(&doc)).into_iter().chain(others).cloned();
    let origin = origin.map(|path| Model { path: path.clone(), synced_mode: None });
    forerunners.chain(origin).collect()
}

impl LocalCopy {
    /// The permissions with which its version may arrive at a path.
    pub fn synced_mode(&self, path: &DocPath) -> u16 {
        vetting::attributes(path, self.info.attributes).mode
    }
}

fn model(case: &Case) -> Option<(DocId, Model)> {
    let Record { version, file, .. } = case.facts.stamp().and(case.facts.record.as_ref())?;
    let synced_mode = file.map(|copy| copy.synced_mode(&case.path));
    Some((version.doc, Model { path: case.path.clone(), synced_mode }))
}
