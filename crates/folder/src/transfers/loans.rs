//! Paths that a job has only borrowed. Nothing here does I/O.
//!
//! A job that waits for the stores may take hours, and the user's edit must not wait with it. So
//! until the job is ready to touch the disk, a local change takes its paths back.

use std::{
    collections::HashMap,
    sync::{Arc, OnceLock},
};

use cranny_engine::FileInfo;
use cranny_format::{DocId, DocPath};

use crate::{disk::Local, examine::Case};

/// Paths that are lent together, each with what it held when the work was planned.
pub struct Loan {
    paths: Vec<(DocPath, Local)>,
    /// What is fetched, and to which of the paths.
    download: Option<(usize, DocId, FileInfo)>,
    fate: OnceLock<Fate>,
}

/// How a job has come to be without a loan's paths before its end.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Fate {
    /// Its work on them is done.
    Returned,
    /// They were taken back. What has arrived may serve the next try.
    Recalled,
    /// They were taken back, and there will be no other try.
    Unwanted,
}

impl Loan {
    /// `fetch` is the one among the cases that needs a download.
    pub fn of<'a>(cases: impl IntoIterator<Item = &'a Case>, fetch: Option<&Case>) -> Arc<Self> {
        let paths = cases.into_iter().map(|case| (case.path.clone(), case.facts.local.clone()));
        let paths = Vec::from_iter(paths);
        let download = fetch.and_then(|case| {
            let entry = case.facts.entry.as_ref()?;
            Some((paths.iter().position(|it| it.0 == case.path)?, entry.version.doc, entry.file?))
        });
        Arc::new(Self { paths, download, fate: OnceLock::new() })
    }

    pub fn paths(&self) -> impl Iterator<Item = &DocPath> {
        self.paths.iter().map(|(path, _)| path)
    }

    pub fn fate(&self) -> Option<Fate> {
        self.fate.get().copied()
    }

    pub fn close(&self, fate: Fate) {
        self.fate.get_or_init(|| fate);
    }

    /// Whether the job has lost the paths. The answer is final once the loan has ended.
    pub fn is_recalled(&self) -> bool {
        self.fate().is_some_and(|fate| fate != Fate::Returned)
    }
}

/// The loans that can be recalled, by path.
#[derive(Default)]
pub struct Loans(HashMap<DocPath, Arc<Loan>>);

impl Loans {
    pub fn lend(&mut self, loan: &Arc<Loan>) {
        self.0.extend(loan.paths().map(|path| (path.clone(), loan.clone())));
    }

    /// Lets the job keep the paths until it finishes, unless they were recalled.
    pub fn end(&mut self, loan: &Loan) {
        if loan.fate().is_none() {
            loan.paths().for_each(|path| drop(self.0.remove(path)));
        }
    }

    /// What a lent path held when it was lent.
    pub fn expected(&self, path: &DocPath) -> Option<&Local> {
        let mut paths = self.0.get(path)?.paths.iter();
        paths.find(|(lent, _)| lent == path).map(|(_, local)| local)
    }

    pub fn paths(&self) -> impl Iterator<Item = &DocPath> {
        self.0.keys()
    }

    /// What is being fetched to a path.
    pub fn download(&self, path: &DocPath) -> Option<(DocId, FileInfo)> {
        let loan = self.0.get(path)?;
        let (at, doc, file) = loan.download?;
        (loan.paths[at].0 == *path).then_some((doc, file))
    }

    /// Takes back a path, with those that were lent beside it.
    pub fn recall(&mut self, path: &DocPath, fate: Fate) -> Option<Arc<Loan>> {
        let loan = self.0.remove(path)?;
        self.end(&loan);
        loan.close(fate);
        Some(loan)
    }
}
