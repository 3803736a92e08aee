//! Paths that a job has only borrowed. Nothing here does I/O.
//!
//! A job that waits for the stores may take hours, and the user's edit must not wait with it. So
//! until the job is ready to touch the disk, a local change takes its paths back.

use std::{
    collections::HashMap,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use cranny_format::DocPath;

use crate::{disk::Local, examine::Case};

/// Paths that are lent together, each with what it held when the work was planned.
pub struct Loan {
    paths: Vec<(DocPath, Local)>,
    recalled: AtomicBool,
}

impl Loan {
    pub fn of<'a>(cases: impl IntoIterator<Item = &'a Case>) -> Arc<Self> {
        let paths = cases.into_iter().map(|case| (case.path.clone(), case.facts.local.clone()));
        Arc::new(Self { paths: paths.collect(), recalled: false.into() })
    }

    pub fn paths(&self) -> impl Iterator<Item = &DocPath> {
        self.paths.iter().map(|(path, _)| path)
    }

    /// Whether the job has lost the paths. The answer is final once the loan has ended.
    pub fn is_recalled(&self) -> bool {
        self.recalled.load(Relaxed)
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
        if !loan.is_recalled() {
            loan.paths().for_each(|path| drop(self.0.remove(path)));
        }
    }

    /// What a lent path held when it was lent.
    pub fn expected(&self, path: &DocPath) -> Option<&Local> {
        let mut paths = self.0.get(path)?.paths.iter();
        paths.find(|(lent, _)| lent == path).map(|(_, local)| local)
    }

    /// Takes back a path, with those that were lent beside it.
    pub fn recall(&mut self, path: &DocPath) -> Option<Arc<Loan>> {
        let loan = self.0.remove(path)?;
        self.end(&loan);
        loan.recalled.store(true, Relaxed);
        Some(loan)
    }
}
