use cranny_format::keys::Secret;
use parking_lot::Mutex;

use super::*;

const HOMES: [StoreId; 3] = [StoreId([1; 4]), StoreId([2; 4]), StoreId([3; 4])];
const STALENESS: Duration = Duration::from_secs(3);
const LEASE: Duration = Duration::from_secs(2);

/// Three homes, on a clock that only sleeping and a second deletion advance.
#[derive(Default)]
struct Fake {
    now: Mutex<Duration>,
    /// When it looked for moves.
    looks: Mutex<Vec<Duration>>,
    out: Vec<StoreId>,
    is_full: bool,
    share_comes_back: bool,
    can_undelete: bool,
    has_moved: bool,
    finds_more: bool,
}

fn outcome(fails: bool) -> Result<(), ()> {
    if fails { Err(()) } else { Ok(()) }
}

#[async_trait]
impl Revoker for Fake {
    type Error = ();

    fn now(&self) -> Duration {
        *self.now.lock()
    }

    async fn sleep_until(&self, time: Duration) {
        let mut now = self.now.lock();
        *now = time.max(*now);
    }

    fn note(&self, _: &'static str) {}

    fn is_fatal((): &()) -> bool {
        false
    }

    fn homes(&self, ticket: &Ticket) -> Vec<StoreId> {
        ticket.homes.clone()
    }

    fn shed_homes(&self, _: &Ticket) -> Vec<StoreId> {
        Vec::new()
    }

    async fn homes_to_count_on(
        &self,
        _: &Ticket,
        homes: Vec<StoreId>,
        _: usize,
    ) -> Result<Vec<StoreId>, ()> {
        Ok(homes)
    }

    async fn put_notice(&self, _: &Ticket, _: &[StoreId], _: usize) -> Result<(), ()> {
        outcome(self.is_full)
    }

    async fn put_notice_everywhere(&self, _: &Ticket, _: &[StoreId]) -> Result<(), ()> {
        outcome(self.is_full)
    }

    async fn erase_shares(
        &self,
        ticket: &Ticket,
        homes: &[StoreId],
        needed: usize,
    ) -> Result<Vec<Share>, ()> {
        let up = homes.iter().enumerate().filter(|(_, home)| !self.out.contains(home));
        let deleted =
            Vec::from_iter(up.map(|(at, home)| (*home, ticket.share_name(at))).take(needed));
        outcome(deleted.len() < needed).map(|()| deleted)
    }

    async fn withdraw_keys(&self, _: &Pickups) -> Result<(), ()> {
        Ok(())
    }

    fn staleness(&self, _: &BTreeSet<StoreId>) -> Duration {
        STALENESS
    }

    async fn look_for_moves(&self, _: &Pickups, _: Pass) -> Result<bool, ()> {
        self.looks.lock().push(self.now());
        Ok(self.has_moved)
    }

    async fn ask_every_home(&self, _: Duration) -> Result<(), ()> {
        Ok(())
    }

    fn has_found_more(&self, _: &Pickups) -> Result<bool, ()> {
        Ok(self.finds_more)
    }

    async fn read_back(&self, _: &Pickups, _: &[Share]) -> Result<ReadBack, ()> {
        *self.now.lock() += STALENESS * u32::from(self.share_comes_back);
        Ok(ReadBack { was_any: self.share_comes_back, reopens: false })
    }

    async fn lease_of(&self, _: &Ticket) -> Result<Duration, ()> {
        Ok(LEASE)
    }

    async fn confirm_no_undelete(&self, _: &BTreeSet<StoreId>) -> Result<(), ()> {
        outcome(self.can_undelete)
    }

    async fn try_former_homes(&self, stores: BTreeSet<StoreId>) -> Result<BTreeSet<StoreId>, ()> {
        Ok(stores)
    }

    async fn look_at_places(&self, _: &BTreeSet<StoreId>) -> Result<(), ()> {
        Ok(())
    }

    async fn require_removed_homes(&self, _: &BTreeSet<StoreId>) -> Result<(), ()> {
        Ok(())
    }
}

fn one_pickup() -> Pickups {
    let due =
        vec![Ticket { seed: Secret::from_bytes([1; 32]), homes: HOMES.to_vec(), lease: LEASE }];
    Pickups { device: DeviceId([9; 16]), announced: 1, opened: due.clone(), unannounced: 0, due }
}

async fn cut(fake: &Fake) -> Result<Option<CutOff>, ()> {
    cut_on_quorum(fake, &one_pickup()).await
}

#[tokio::test]
async fn a_cut_off_looks_after_staleness_and_ends_a_lease_later() {
    let fake = Fake::default();
    assert!(!cut(&fake).await.unwrap().unwrap().destroyed.may_remain);
    assert_eq!((fake.looks.lock().clone(), fake.now()), (vec![STALENESS], STALENESS + LEASE));
}

#[tokio::test]
async fn the_lease_counts_from_the_second_deletion_of_a_share_that_came_back() {
    let fake = Fake { share_comes_back: true, ..Fake::default() };
    cut(&fake).await.unwrap();
    assert_eq!(fake.now(), 2 * STALENESS + LEASE);
}

#[tokio::test]
async fn with_no_notice_it_looks_again_once_the_lease_is_over() {
    let fake = Fake { is_full: true, ..Fake::default() };
    assert!(cut(&fake).await.unwrap().is_some());
    assert_eq!(*fake.looks.lock(), [STALENESS, STALENESS + LEASE]);
}

#[tokio::test]
async fn a_cut_off_needs_a_quorum_and_clearing_needs_every_home() {
    let out = |count: usize| Fake { out: HOMES[..count].to_vec(), ..Fake::default() };
    assert_eq!(cut(&out(1)).await.unwrap().unwrap().homes(), &[HOMES[1], HOMES[2]].into());
    assert!(cut(&out(2)).await.is_err());
    assert!(clear_everywhere(&out(1), &one_pickup()).await.is_err());
    let all_up = out(0);
    assert!(clear_everywhere(&all_up, &one_pickup()).await.unwrap().is_some());
    assert_eq!(*all_up.looks.lock(), [STALENESS]);
}

#[tokio::test]
async fn neither_pass_gives_a_proof_beside_an_undelete_or_a_new_pickup() {
    let fakes = [
        Fake { can_undelete: true, ..Fake::default() },
        Fake { finds_more: true, ..Fake::default() },
    ];
    for fake in fakes {
        assert!(cut(&fake).await.ok().flatten().is_none());
        assert!(clear_everywhere(&fake, &one_pickup()).await.ok().flatten().is_none());
    }
}

#[tokio::test]
async fn a_pickup_may_remain_if_its_ticket_is_unknown_or_does_not_open() {
    let moved = cut(&Fake { has_moved: true, ..Fake::default() }).await;
    let sealed = cut_on_quorum(&Fake::default(), &Pickups { announced: 2, ..one_pickup() }).await;
    assert!([moved, sealed].into_iter().all(|it| it.unwrap().unwrap().destroyed.may_remain));
}
