//! One job's downloads, each placed soon after it is complete.

use std::{collections::HashSet, pin::pin, sync::Arc, time::Duration};

use cranny_engine::{Fetch, Obstacle};
use futures::future::{Either, maybe_done, select};

use super::{Failed, Incoming, Stuck, may_arrive, models, remember_failures};
use crate::{
    Result, SkipReason, WaitReason, database,
    disk::{FileSource, Staged, Tree},
    doubles,
    folder::Shared,
    job::{Meter, Report},
    limits::{SINGLE_FLUSHES_MAX, SMALL_FILE_BYTES_MAX},
    overruling::Planned,
    respelling::respell_folders,
    state::State,
    transfers::Fate,
    workers::offload,
};

/// How often complete files are placed while others are on their way. Each time costs a few flushes.
const PLACING_INTERVAL: Duration = Duration::from_secs(2);

const CUT_SHORT: &str = "it is lost, or cut short on its way here; try another network, or run `cranny check \
    --repair` on a device that has it";
const NOT_FETCHED: cranny_engine::Error = cranny_engine::Error::Waiting("the download was stopped");

/// A change with its download, if it needs one.
struct Arrival {
    change: Incoming,
    staged: Option<Arc<Staged>>,
    /// Its position among the fetches, unless it failed before those began.
    position: Option<usize>,
}

/// What a job's placings share.
#[derive(Clone)]
struct Site {
    shared: Arc<Shared>,
    tree: Arc<Tree>,
    flush_singly: bool,
}

/// Fetches and places files.
#[boxed]
pub async fn run(shared: &Arc<Shared>, tree: Arc<Tree>, mut all: Vec<Incoming>) -> Result<Report> {
    all.retain(|change| !change.loan.is_recalled());
    let flush_singly = all.len() <= SINGLE_FLUSHES_MAX || !tree.can_flush_disk();
    let site = Site { shared: shared.clone(), tree, flush_singly };
    let (mut arrivals, fetches) = site.stage(all)?;
    let results = match fetches.is_empty() {
        true => Vec::new(),
        false => site.fetch(fetches, &mut arrivals).await,
    };
    offload(&*shared.runtime, move || site.place(arrivals, &results)).await
}

impl Site {
    fn stage(&self, all: Vec<Incoming>) -> Result<(Vec<Arrival>, Vec<Fetch>)> {
        let (Self { shared, tree, flush_singly }, mut arrivals) = (self, Vec::new());
        for (fit, change) in models::fits(&all).into_iter().zip(all) {
            let mut staged = None;
            if let Some((version, Some(file))) = change.download().map(|it| (it.version, it.file)) {
                let old = change.similar.clone().map(|(path, stamp, _)| {
                    FileSource::new(tree.clone(), path, stamp, Meter::default())
                });
                let is_large = file.size > SMALL_FILE_BYTES_MAX;
                let blank = if is_large { shared.space.blank_size(version)? } else { 0 };
                let attributes = change.attributes(file);
                let it = Staged::new(tree.clone(), attributes, change.case.facts.known().as_ref());
                let it =
                    it.of(version.doc, file.size, blank).under(change.loan.clone()).fitting(fit);
                staged = Some(Arc::new(it.with(*flush_singly, old, shared.meter.clone())));
            }
            arrivals.push(Arrival { change, staged, position: None });
        }
        if tree.room().is_some_and(|it| it < arrivals.iter().map(|it| it.change.size()).sum()) {
            // If this fails, what does not fit is skipped as ever.
            let _ = shared.discard_outdated_downloads();
        }
        if let Some(mut room) = tree.room() {
            let mut smallest_first = Vec::from_iter(&arrivals);
            smallest_first.sort_by_key(|it| it.change.size());
            smallest_first.iter().flat_map(|it| &it.staged).for_each(|it| it.claim_room(&mut room));
        }
        let mut fetches = Vec::new();
        for Arrival { change, staged, position } in &mut arrivals {
            let staged = staged.clone().filter(|it| it.trouble().is_none());
            if let Some((entry, sink)) = change.download().zip(staged) {
                let have = change.similar.as_ref().map(|(.., version)| *version);
                *position = Some(fetches.len());
                fetches.push(Fetch { version: entry.version, have, sink });
            }
        }
        Ok((arrivals, fetches))
    }

    /// Gives each fetch's result, or none if nothing is left to wait for. It takes out what it places.
    async fn fetch(
        &self,
        fetches: Vec<Fetch>,
        arrivals: &mut Vec<Arrival>,
    ) -> Vec<cranny_engine::Result<()>> {
        let mut fetching = pin!(maybe_done(self.shared.space.fetch_to_keep(fetches)));
        loop {
            let halted = pin!(self.shared.until(State::is_halted));
            let is_due = select(self.shared.runtime.sleep(PLACING_INTERVAL), halted);
            if let Either::Left((Either::Right(_), _)) = select(is_due, fetching.as_mut()).await {
                return Vec::new();
            } else if let Some(results) = fetching.as_mut().take_output() {
                return results;
            }
            arrivals.retain(|it| !it.change.loan.is_recalled());
            if arrivals.iter().all(Arrival::is_complete) {
                return Vec::new();
            }
            let complete = arrivals.extract_if(.., |it| it.change.is_alone && it.is_complete());
            let delivery = pin!(self.deliver(complete.collect()));
            if let Either::Right(((), delivery)) = select(delivery, fetching.as_mut()).await {
                delivery.await;
            }
        }
    }

    /// Places some of the job's files, and gives their paths back.
    async fn deliver(&self, arrivals: Vec<Arrival>) {
        if arrivals.is_empty() {
            return;
        }
        let mut loans = Vec::from_iter(arrivals.iter().map(|it| it.change.loan.clone()));
        let (site, shared) = (self.clone(), &self.shared);
        let placed = offload(&*shared.runtime, move || site.place(arrivals, &[])).await;
        loans.retain(|loan| !loan.is_recalled());
        loans.iter().for_each(|loan| loan.close(Fate::Returned));
        let claimed = loans.iter().flat_map(|loan| loan.paths().cloned()).collect();
        let report = Report::of(placed, claimed);
        shared.state.lock().finish(report, shared.runtime.now());
        shared.wake.notify_waiters();
    }

    /// Makes the changes that can be made, and reports on the others.
    fn place(&self, all: Vec<Arrival>, results: &[cranny_engine::Result<()>]) -> Result<Report> {
        let Self { shared, tree, flush_singly } = self;
        let mut state = shared.state.lock();
        all.iter().for_each(|it| state.transfers.loans.end(&it.change.loan));
        drop(state);
        let all = Vec::from_iter(all.into_iter().filter(|it| !it.change.loan.is_recalled()));
        let changes = || all.iter().map(|it| &it.change);
        let cases =
            changes().flat_map(|it| it.moved_from.as_deref().into_iter().chain([&*it.case]));
        let mut report = Report::default();
        if Planned::of(cases).is_overruled(shared) {
            return Ok(Report { again: changes().flat_map(Incoming::paths).collect(), ..report });
        }
        let version = |change: &Incoming| Some(change.case.facts.entry.as_ref()?.version);
        let wanted = changes().map(|it| (it.case.path.clone(), version(it))).collect();

        let (mut items, mut stuck) = (Vec::new(), Stuck::default());
        for Arrival { mut change, staged, position } in all {
            let Some(staged) = staged else {
                items.push((change, None));
                continue;
            };
            let result = position.and_then(|at| results.get(at).cloned());
            let result = result.unwrap_or(staged.stamp().map(drop).ok_or(NOT_FETCHED));
            let failed = match (result, staged.trouble()) {
                (Ok(()), _) if !may_arrive(shared, tree, &change.case, &*staged) => {
                    report.troubles.push((change.case.path.clone(), SkipReason::WouldRun.into()));
                    // It is not coming, so nothing waits for it.
                    if let Some(case) = change.moved_from.take() {
                        items.push((Incoming { case, ..change }, None));
                    }
                    continue;
                }
                (Ok(()), _) => {
                    items.push((change, Some(staged)));
                    continue;
                }
                (Err(_), Some(trouble)) => Failed::Path(trouble),
                // This is no outage: saves, and files that need no lender, go on.
                (Err(error), _) if error == Obstacle::NoLender.error() => {
                    Failed::Path(WaitReason::Lender.into())
                }
                (Err(error), _) if error.is_transient() || error.is_fatal() => {
                    Failed::Job(error.into())
                }
                (Err(cranny_engine::Error::Missing), _)
                    if version(&change).is_some_and(|it| shared.space.is_loss_in_doubt(it)) =>
                {
                    Failed::Path(SkipReason::Failed(CUT_SHORT.into()).into())
                }
                (Err(cranny_engine::Error::Missing), _) => Failed::Path(SkipReason::Missing.into()),
                (Err(error), _) => Failed::Path(SkipReason::Failed(error.to_string()).into()),
            };
            stuck.add(shared, &change, failed, &mut report);
        }
        let mut count = usize::MAX;
        while std::mem::replace(&mut count, items.len()) != count {
            items.retain(|(change, _)| {
                let failed = stuck.stops(change);
                failed.map(|failed| stuck.add(shared, change, failed, &mut report)).is_none()
            });
            let doubles = doubles::take_doubles(tree, &mut items, |(change, _)| change);
            let given_up: HashSet<_> = doubles.iter().flat_map(|(it, _)| it.paths()).collect();
            items.retain(|(change, _)| !given_up.contains(&change.case.path));
            report.again.extend(given_up);
        }
        let mut respelled = Report::default();
        respell_folders(shared, tree, &mut items, |(change, _)| change, &mut respelled)?;
        database::place(shared, tree, items, *flush_singly, &mut report);
        report.absorb(respelled);
        remember_failures(shared, wanted, &report);
        Ok(report)
    }
}

impl Arrival {
    fn is_complete(&self) -> bool {
        self.staged.as_ref().is_none_or(|staged| staged.stamp().is_some())
    }
}
