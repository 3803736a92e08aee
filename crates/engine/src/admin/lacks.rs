//! Records that are in no store, and that another admin's disk may still have.
//!
//! An admin waits for such a record only until each other has said that it lacks it too. They say so
//! outside the logs, since one that lacks the archive cannot write its own, and where no thief can name it.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use cranny_format::{DeviceId, Hash, StoreId, manifest::Fact};
use parking_lot::Mutex;

use crate::{
    Result, Space, Traffic,
    reach::{Cover, Need},
    state::State,
    tasks::try_concurrently,
};

const ADMINS_AT_ONCE: usize = 32;
/// How long papers get to turn up. Whoever has read them may be about to publish them again.
const PAPERS_PATIENCE: Duration = Duration::from_secs(300);

type Hashes = BTreeSet<Hash>;
/// What a word is about: one closing, or else papers.
type Subject = Option<Hash>;
/// The records that an admin lacks, and the stores on which it has said so.
type Word = (Hashes, Vec<StoreId>);

/// What one run keeps about the records that it lacks.
#[derive(Default)]
pub(super) struct Lacks {
    /// What it has last told each admin of each subject.
    told: Mutex<BTreeMap<(DeviceId, Subject), Word>>,
    /// When it first missed some papers.
    missed_at: Mutex<BTreeMap<Hash, Duration>>,
    /// The papers that it has published for others.
    supplied: Mutex<Hashes>,
}

impl State {
    /// The other admins, less those that are revoked or are to be at this one's request. One that it has
    /// never heard of, and so cannot revoke, counts only while no admin is to go.
    fn fellow_admins(&self) -> Vec<DeviceId> {
        let intents = &self.local.intents;
        let any_lost =
            self.standing.top.admins.iter().any(|admin| intents.contains_key(&admin.id()));
        let stays = |admin: &DeviceId| {
            !intents.contains_key(admin) && (!any_lost || self.roster.devices.contains_key(admin))
        };
        self.acting_admins().filter(|id| *id != self.me && stays(id)).collect()
    }

    /// The devices that are in, by the hash of their papers.
    fn admitted(&self) -> impl Iterator<Item = (Hash, DeviceId)> {
        let devices = self.authority.roster().devices().iter();
        devices.filter(|(_, it)| it.revoked.is_none()).map(|(id, it)| (it.papers, *id))
    }
}

impl Space {
    /// Whether no admin could write anew a closing whose pages are gone. A device that is no admin
    /// cannot tell.
    #[boxed]
    pub(crate) async fn is_lost_to_all_admins(&self, closing: Hash) -> Result<bool> {
        if !self.with(State::is_acting_admin) {
            return Ok(false);
        }
        let (subject, admins) = (Some(closing), self.with(State::fellow_admins));
        let theirs = self.compare_lacks(subject, &[closing].into(), admins).await?;
        Ok(theirs.iter().all(|lacked| lacked.contains(&closing)))
    }

    /// Whether papers have long been missing, and no admin is left that could bring them back. Waiting
    /// would leave their thief in for good. Their device stops saving once its epoch is empty.
    #[boxed]
    pub(super) async fn gives_up_on_papers(&self) -> Result<bool> {
        let (missing, admins) = self.with(|state| {
            let is_known = |id: &DeviceId| state.roster.devices.contains_key(id);
            let missing = state.admitted().filter(|(_, id)| !is_known(id)).map(|(hash, _)| hash);
            let admins = state.acting_admins().filter(|id| *id != self.me && is_known(id));
            (Hashes::from_iter(missing), Vec::from_iter(admins))
        });
        if self.with(State::is_kit) {
            return Ok(false);
        }
        let now = self.now();
        let missed_at = {
            let mut all = self.admin.lacks.missed_at.lock();
            missing.iter().map(|hash| *all.entry(*hash).or_insert(now)).max()
        };
        let theirs = self.compare_lacks(None, &missing, admins).await?;
        self.supply_papers(theirs.iter().flatten().copied().collect()).await?;
        Ok(missed_at.is_some_and(|at| now > at + PAPERS_PATIENCE)
            && theirs.iter().all(|lacked| lacked.is_superset(&missing)))
    }

    /// Publishes those of these papers that this admin has. Two admins may each lack what the other has.
    async fn supply_papers(&self, wanted: Hashes) -> Result<()> {
        let mut wanted = &wanted - &self.admin.lacks.supplied.lock();
        let mut facts = Vec::new();
        for (hash, device) in self.with(|state| Vec::from_iter(state.admitted())) {
            if wanted.contains(&hash) {
                match State::papers(&*self.db, device, hash)? {
                    Some(papers) => facts.push(Fact::Papers(papers.into())),
                    None => _ = wanted.remove(&hash),
                }
            }
        }
        if !facts.is_empty() {
            self.reach.rare("an admin published papers that another lacked");
            self.publish(facts).await?;
            self.admin.lacks.supplied.lock().extend(wanted);
        }
        Ok(())
    }

    /// Tells these admins what this one lacks, and returns what each has said that it does.
    async fn compare_lacks(
        &self,
        subject: Subject,
        mine: &Hashes,
        admins: Vec<DeviceId>,
    ) -> Result<Vec<Hashes>> {
        let word = &(mine.clone(), self.top().stratum.homes.clone());
        let exchanges = admins.into_iter().map(|admin| async move {
            let Some(identity) = self.with(|state| state.identity(admin)) else {
                return Ok(Hashes::new());
            };
            let (pair, told) = (self.reach.pair(&self.keys, &identity), &self.admin.lacks.told);
            if told.lock().get(&(admin, subject)) != Some(word) {
                let place = pair.lacks(self.me, admin, subject);
                let sealed = place.seal(mine, &mut self.rng());
                self.reach.put_quorum(&Cover::READ_LEASE, &word.1, place.name, sealed).await?;
                told.lock().insert((admin, subject), word.clone());
            }
            let place = pair.lacks(admin, self.me, subject);
            let open = |bytes| place.open::<Hashes>(bytes).ok();
            let found = self.reach.find(&word.1, place.name, Need::Quorum, Traffic::Control, open);
            Ok(found.await?.values.into_iter().flatten().collect())
        });
        try_concurrently(ADMINS_AT_ONCE, exchanges).await
    }
}
