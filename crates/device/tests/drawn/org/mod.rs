//! An organisation of whole devices.

mod costs;
mod drawn;
mod orders;
mod thieves;

use std::{collections::BTreeMap, time::Duration};

use cranny_device::{Result, Session, org::Pursuit};
use cranny_engine::{InviteTerms, NewSpace, Stage};
use cranny_folder::Selection;
use cranny_format::{code::Kit, enrolment::Role};
use cranny_org::{Code, Label, Summary, Why};
use cranny_sim::{StoreProfile, World};

use crate::computer::Computer;

const NOW: u64 = u64::MAX;
const MINUTE: Duration = Duration::from_secs(60);
/// The first three stores are the spaces', and the next three the office's.
const OFFICE_STORES: std::ops::Range<usize> = 3..6;

struct Org {
    world: World,
    operator: Computer,
    office: Session,
    kit: Kit,
    codes: BTreeMap<&'static str, Code>,
}

/// Runs the work as a command on a computer would be run: again and again while its failure may pass.
async fn patiently<T>(world: &World, work: impl AsyncFn() -> Result<T>) -> T {
    for _ in 0..1000 {
        match work().await {
            Err(error) if error.is_transient() => world.sleep(MINUTE / 60).await,
            outcome => return outcome.unwrap(),
        }
    }
    panic!("a command never finishes");
}

fn terms(role: Role) -> InviteTerms {
    InviteTerms { role, mine: false, valid_for: Duration::from_hours(24) }
}

fn new_space(world: &World, stores: std::ops::Range<usize>) -> NewSpace {
    let stores = world.stores()[stores].iter().map(|store| store.spec()).collect();
    NewSpace { stores, lease: Duration::from_secs(2), history: Duration::ZERO }
}

/// Each space's stage, and what it waits for.
fn states(summary: &Summary) -> Vec<(Stage, Option<Why>)> {
    summary.spaces.iter().map(|it| (it.answer.stage, it.answer.why)).collect()
}

impl Org {
    async fn found(world: &World, people: &[&'static str]) -> Self {
        (0..OFFICE_STORES.end).for_each(|_| _ = world.add_store(StoreProfile::default()));
        let operator = Computer::new(world, "operator", "Olga").await;
        let (device, new) = (operator.device(), new_space(world, OFFICE_STORES));
        let (office, kit) = device.create(&operator.path("office"), new).await.unwrap();
        device.found_office(&office, &kit).await.unwrap();
        let names = Vec::from_iter(people.iter().map(ToString::to_string));
        let mut desk = device.desk(&office).await.unwrap();
        let codes = people.iter().copied().zip(desk.add(&names, false).unwrap()).collect();
        desk.file().await.unwrap();
        drop(desk);
        Self { world: world.clone(), operator, office, kit, codes }
    }

    async fn enrol(&self, person: &'static str, name: &'static str) -> Computer {
        let computer = Computer::new(&self.world, name, person).await;
        computer.device().enrol(self.codes[person].clone()).unwrap();
        patiently(&self.world, async || computer.device().announce_enrolment().await).await;
        computer
    }

    async fn attached(&self, admin: &Computer, name: &str) -> (Session, Label) {
        let (session, _) =
            admin.device().create(&admin.path(name), new_space(&self.world, 0..3)).await.unwrap();
        let label =
            patiently(&self.world, async || admin.device().attach_space(&session).await).await;
        (session, label)
    }

    async fn admit(&self, sponsor: &Session, joiner: &Computer, name: &str, role: Role) -> Session {
        let invite = sponsor.space.invite(terms(role)).unwrap();
        let join = async || {
            joiner.device().join(invite.clone(), &joiner.path(name), Selection::all()).await
        };
        patiently(&self.world, join).await
    }

    async fn order(&self, person: &str, device: Option<&str>, since: u64) -> Pursuit {
        let order =
            async || self.operator.device().order_out(&self.office, person, device, since).await;
        patiently(&self.world, order).await
    }

    /// Watches until all is done, or for this long.
    async fn watch(&self, pursuit: &Pursuit, limit: Duration) -> Summary {
        let end = self.world.now() + limit;
        loop {
            let pursue =
                async || self.operator.device().pursue(&self.office, pursuit, &|_| false).await;
            let summary = patiently(&self.world, pursue).await;
            if self.world.now() >= end
                || summary.spaces.iter().all(|it| it.answer.stage == Stage::Done)
            {
                return summary;
            }
            self.world.sleep(MINUTE / 60).await;
        }
    }
}

/// Whether a device that runs is still in a space.
fn is_in(computer: &Computer, session: &Session) -> bool {
    computer.slots().iter().any(|it| it.space() == Some(session.space.id()))
}
