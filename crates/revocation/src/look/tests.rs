use parking_lot::Mutex;

use super::*;
use crate::ledger::Looks;

const STORES: [StoreId; 2] = [StoreId([1; 4]), StoreId([2; 4])];
const SECOND: Duration = Duration::from_secs(1);
const NAMES: [&str; 4] = ["blob", "marker", "member", "entry"];

/// One epoch on two stores. Its log's last entry is unknown until it is measured.
#[derive(Default)]
struct Fake {
    held: Mutex<BTreeSet<(StoreId, &'static str)>>,
    is_measured: Mutex<bool>,
    clock: Mutex<Duration>,
    /// Until then the stores give stale answers, and serve nothing.
    shown_at: Duration,
    is_lazy: bool,
    refuses_deletions: bool,
    unfinished: Vec<(EpochId, StoreId)>,
    /// For how long the device sleeps after the first answers for blobs. A store goes back meanwhile.
    sleep: Mutex<Option<Duration>>,
}

fn on_each(stores: &[StoreId], names: &[&'static str]) -> ByStore<&'static str> {
    stores.iter().map(|store| (*store, names.to_vec())).collect()
}

#[async_trait]
impl Stores for Fake {
    type Name = &'static str;
    type Batch = ();
    type Error = ();

    fn now(&self) -> Duration {
        *self.clock.lock()
    }

    async fn sleep_until(&self, moment: Duration) {
        let mut clock = self.clock.lock();
        *clock = moment.max(*clock);
    }

    fn names(&self, _: EpochId, _: Option<&Pieces>) -> Result<ByStore<Self::Name>, ()> {
        Ok(on_each(&STORES, if *self.is_measured.lock() { &["blob", "entry"] } else { &["blob"] }))
    }

    fn marker(&self, _: EpochId) -> (Self::Name, Vec<StoreId>) {
        ("marker", STORES.to_vec())
    }

    async fn batches(&self, _: &BTreeSet<EpochId>) -> Result<Vec<()>, ()> {
        Ok(vec![()])
    }

    async fn names_in(&self, (): &(), stores: &[StoreId]) -> Result<ByStore<Self::Name>, ()> {
        Ok(on_each(stores, &["member"]))
    }

    fn homes(&self, _: EpochId) -> Vec<StoreId> {
        STORES.to_vec()
    }

    fn log_lengths(&self, _: EpochId) -> Result<Vec<(DeviceId, Option<u64>)>, ()> {
        Ok(vec![(DeviceId([1; 16]), self.is_measured.lock().then_some(1))])
    }

    fn entry(&self, _: EpochId, _: DeviceId, position: u64) -> Self::Name {
        if position == 0 { "entry" } else { "later entry" }
    }

    fn lengthen_logs(&self, _: EpochId, lengths: &Vector) -> Result<(), ()> {
        *self.is_measured.lock() = lengths.values().eq(&[1]);
        Ok(())
    }

    fn unfinished_sweeps(&self) -> Vec<(EpochId, StoreId)> {
        self.unfinished.clone()
    }

    async fn served(&self, names: ByStore<Self::Name>) -> Result<Vec<(StoreId, Self::Name)>, ()> {
        if self.now() < self.shown_at {
            return Ok(Vec::new());
        }
        *self.clock.lock() += SECOND;
        let is_asked =
            |(store, name): &(StoreId, &str)| names.get(store).is_some_and(|it| it.contains(name));
        let served = self.held.lock().iter().copied().filter(is_asked).collect();
        if let Some(sleep) = self.sleep.lock().take_if(|_| is_asked(&(STORES[1], "blob"))) {
            *self.clock.lock() += sleep;
            self.held.lock().extend([(STORES[1], "blob"), (STORES[1], "marker")]);
        }
        Ok(served)
    }

    async fn read_back(&self, copies: Vec<(StoreId, Self::Name)>) -> Result<(), ()> {
        let mut held = self.held.lock();
        held.retain(|it| self.refuses_deletions || !copies.contains(it));
        if copies.iter().any(|it| held.contains(it)) { Err(()) } else { Ok(()) }
    }
}

#[async_trait]
impl Sweeper for Fake {
    async fn sweep_epoch(&self, _: EpochId, store: StoreId) -> Result<(), ()> {
        *self.clock.lock() += 60 * SECOND;
        self.held.lock().retain(|it| self.is_lazy || it.0 != store);
        Ok(())
    }

    async fn delete_of_batch(&self, (): &(), copies: Vec<(StoreId, Self::Name)>) -> Result<(), ()> {
        self.held.lock().retain(|it| self.is_lazy || !copies.contains(it));
        Ok(())
    }

    async fn secure_batch(&self, (): &()) -> Result<(), ()> {
        Ok(())
    }
}

fn holding(name: &'static str) -> Fake {
    Fake { held: Mutex::new([(STORES[1], name)].into()), ..Fake::default() }
}

fn whole(epochs: &BTreeSet<EpochId>) -> Scope<'_> {
    Scope { epochs, stores: &STORES, leaving: &[], shown_at: Duration::ZERO }
}

#[tokio::test]
async fn any_one_name_that_is_served_denies_the_proof() {
    let epochs = [EpochId::default()].into();
    let empty = look(&Fake::default(), whole(&epochs)).await.unwrap().ok().unwrap();
    assert_eq!(empty.epochs(), &epochs);
    for name in NAMES {
        let shown = look(&holding(name), whole(&epochs)).await.unwrap().unwrap_err();
        assert_eq!(shown.copies, [(STORES[1], name)].into());
    }
}

#[tokio::test]
async fn an_unfinished_sweep_is_taken_up_although_nothing_shows() {
    let epochs = [EpochId::default()].into();
    let fake = Fake { unfinished: vec![(EpochId::default(), STORES[0])], ..Fake::default() };
    assert_eq!(look_and_sweep(&fake, whole(&epochs)).await.unwrap().swept(), [STORES[0]]);
}

#[tokio::test]
async fn a_sweeper_that_deletes_nothing_gets_no_false_proof() {
    let epochs = [EpochId::default()].into();
    for name in NAMES {
        let lazy = Fake { is_lazy: true, ..holding(name) };
        assert!(look_and_sweep(&lazy, whole(&epochs)).await.is_ok() && lazy.held.lock().is_empty());
        let stuck = Fake { is_lazy: true, refuses_deletions: true, ..holding(name) };
        assert!(look_and_sweep(&stuck, whole(&epochs)).await.is_err(), "{name}");
    }
}

#[tokio::test]
async fn a_sweep_is_not_confirmed_while_its_marker_or_a_blob_stays() {
    for name in ["blob", "marker"] {
        let stuck = Fake { refuses_deletions: true, ..holding(name) };
        assert!(confirm_sweep(&stuck, EpochId::default(), STORES[1]).await.is_err());
    }
}

#[tokio::test]
async fn a_look_serves_only_requests_from_before_it_began_and_is_dated_before_its_sweep() {
    let (epoch, fake, mut looks) = (EpochId::default(), holding("blob"), Looks::default());
    *fake.clock.lock() = 10 * SECOND;
    let epochs = [epoch].into();
    let scope = Scope { stores: &STORES[1..], ..whole(&epochs) };
    looks.record(&look_and_sweep(&fake, scope).await.unwrap());
    let serves = |store, since, now| looks.serves((epoch, store), since * SECOND, now * SECOND);
    assert!(serves(STORES[1], 10, 80));
    assert!(
        !serves(STORES[0], 10, 80) && !serves(STORES[1], 11, 80) && !serves(STORES[1], 10, 140)
    );
}

#[tokio::test]
async fn no_deleted_name_is_asked_for_before_a_restore_must_show() {
    let (epochs, shown_at) = ([EpochId::default()].into(), 3 * SECOND);
    for name in ["blob", "member"] {
        let fake = Fake { shown_at, ..holding(name) };
        assert!(
            look(&fake, Scope { shown_at, ..whole(&epochs) }).await.unwrap().is_err(),
            "{name}"
        );
    }
}

#[tokio::test]
async fn a_restore_during_a_long_look_is_swept() {
    let epoch = EpochId::default();
    for leaving in [&[][..], &[epoch]] {
        let (fake, epochs) =
            (Fake { sleep: Mutex::new(Some(LONG_ASKING)), ..Fake::default() }, [epoch].into());
        let empty = look_and_sweep(&fake, Scope { leaving, ..whole(&epochs) }).await.unwrap();
        assert!(empty.swept() == [STORES[1]] && fake.held.lock().is_empty());
    }
}

#[tokio::test]
async fn a_look_at_pieces_or_a_batch_takes_no_sweepers_word() {
    let stuck = |name| Fake { is_lazy: true, refuses_deletions: true, ..holding(name) };
    let (epoch, pieces) = (EpochId::default(), [7].into());
    assert!(look_at_pieces(&stuck("blob"), epoch, &pieces, &STORES).await.is_err());
    assert!(sweep_batch(&stuck("member"), &(), &STORES).await.is_err());
    assert!(look_at_pieces(&holding("blob"), epoch, &pieces, &STORES).await.unwrap().was_swept());
}

impl Empty {
    /// One of no epoch, for the tests of other steps.
    pub(crate) fn of_nothing() -> Self {
        Self::new(whole(&BTreeSet::new()), Duration::ZERO..Duration::ZERO, Vec::new())
    }
}
