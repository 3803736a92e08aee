use parking_lot::Mutex;

use super::*;

const STORES: [StoreId; 2] = [StoreId([1; 4]), StoreId([2; 4])];
const NAMES: [&str; 4] = ["blob", "marker", "member", "entry"];

/// One epoch on two stores. Its log's last entry is unknown until it is measured.
#[derive(Default)]
struct Fake {
    held: Mutex<BTreeSet<(StoreId, &'static str)>>,
    is_measured: Mutex<bool>,
    is_lazy: bool,
    refuses_deletions: bool,
    unfinished: Vec<(EpochId, StoreId)>,
}

fn on_each(stores: &[StoreId], names: &[&'static str]) -> ByStore<&'static str> {
    stores.iter().map(|store| (*store, names.to_vec())).collect()
}

#[async_trait]
impl Stores for Fake {
    type Name = &'static str;
    type Batch = ();
    type Error = ();

    fn names(&self, _: EpochId) -> Result<ByStore<Self::Name>, ()> {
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

    async fn measure_logs(&self, _: EpochId, stores: &[StoreId]) -> Result<Vec<StoreId>, ()> {
        let is_longer = self.held.lock().iter().any(|(_, name)| *name == "entry");
        *self.is_measured.lock() |= is_longer;
        Ok(if is_longer { stores.to_vec() } else { Vec::new() })
    }

    fn unfinished_sweeps(&self) -> Vec<(EpochId, StoreId)> {
        self.unfinished.clone()
    }

    async fn served(&self, names: ByStore<Self::Name>) -> Result<Vec<(StoreId, Self::Name)>, ()> {
        let is_asked =
            |(store, name): &(StoreId, &str)| names.get(store).is_some_and(|it| it.contains(name));
        Ok(self.held.lock().iter().copied().filter(is_asked).collect())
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
        self.held.lock().retain(|it| self.is_lazy || it.0 != store);
        Ok(())
    }

    async fn sweep_batch(&self, (): &(), stores: &[StoreId]) -> Result<(), ()> {
        self.held.lock().retain(|it| self.is_lazy || !stores.contains(&it.0));
        Ok(())
    }
}

fn holding(name: &'static str) -> Fake {
    Fake { held: Mutex::new([(STORES[1], name)].into()), ..Fake::default() }
}

fn whole(epochs: &BTreeSet<EpochId>) -> Scope<'_> {
    Scope { epochs, stores: &STORES, leaving: &[] }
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
