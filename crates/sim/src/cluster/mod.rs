//! A space of simulated devices, watched by a checker for each promise.

mod cards;
mod forger;
pub(crate) mod history;
mod lending;
pub(crate) mod links;
mod node;
mod past;
mod repacks;
pub(crate) mod thief;
mod travel;
mod user;

use std::{collections::BTreeMap, fmt, sync::Arc, time::Duration};

use cranny_engine::{Env, InviteTerms, NewSpace, Recovery, Result, Space};
use cranny_format::{
    DeviceTag, Format,
    code::{Invite, Kit},
    enrolment::Role,
};
use history::History;
pub use node::{Node, Snapshot};
use parking_lot::{Mutex, MutexGuard};
pub use user::NOW;

use crate::{
    DiskImage, Excuse, SimStore, StoreProfile, Threat, World,
    promises::{self, Excuses},
    records::Records,
};

/// Longer than any run's faults last.
const INVITES_VALID_FOR: Duration = Duration::from_secs(3600);

/// Changes what an engine is handed, as when a test takes a safeguard out.
pub type Adapt = Arc<dyn Fn(&mut Env) + Send + Sync>;

/// How a cluster begins.
#[derive(Clone)]
pub struct Setup {
    /// The number of stores. The first three are the home stores.
    pub stores: usize,
    /// How they behave.
    pub profile: StoreProfile,
    /// Further stores, for content only.
    pub drives: Vec<StoreProfile>,
    /// The space's read lease.
    pub lease: Duration,
    /// The space's history period.
    pub history: Duration,
    /// The format that the space begins in, and stays in until an admin is [updated](Node::update_program).
    pub format: Format,
    /// Whether a disk can tell that it was copied or restored. An image of a whole machine cannot.
    pub notices_copies: bool,
    /// Whether every second device, but not the founder, runs in a browser.
    pub browsers: bool,
    /// Whether those may clear their storage.
    pub evictions: bool,
    /// Limits the excuses to those of one threat. A script may meet any stated limit.
    pub threat: Option<Threat>,
    /// Prints what happens to standard error.
    pub narrate: bool,
    /// Applies to each engine.
    pub adapt: Adapt,
}

impl Default for Setup {
    fn default() -> Self {
        Self {
            stores: 3,
            profile: StoreProfile::default(),
            drives: Vec::new(),
            lease: Duration::from_secs(2),
            history: Duration::from_secs(30 * 86_400),
            format: Format::LATEST,
            notices_copies: false,
            browsers: false,
            evictions: false,
            threat: None,
            narrate: false,
            adapt: Arc::new(|_| {}),
        }
    }
}

impl Setup {
    fn tell(&self, world: &World, what: fmt::Arguments<'_>) {
        if self.narrate {
            eprintln!("{:9.3} {what}", world.now().as_secs_f64());
        }
    }
}

/// One space and its devices. A broken promise ends the simulation with a panic that names it.
#[derive(Clone)]
pub struct Cluster {
    world: World,
    setup: Setup,
    history: Arc<Mutex<History>>,
    nodes: Arc<Mutex<Vec<Node>>>,
    excuses: Arc<Excuses>,
}

impl Cluster {
    /// Starts the stores, and a first device that creates the space and runs as its admin.
    pub async fn create(world: &World, setup: Setup) -> Self {
        let profiles = (0..setup.stores).map(|_| &setup.profile).chain(&setup.drives);
        let new = NewSpace {
            stores: profiles.map(|profile| world.add_store(*profile).spec()).collect(),
            lease: setup.lease,
            history: setup.history,
        };
        let ((history, nodes), excuses) = (Default::default(), Excuses::new(setup.threat).into());
        let cluster = Self { world: world.clone(), setup, history, nodes, excuses };
        let founder = cluster.add_node();
        founder.launch(true, move |node, env| {
            let new = new.clone();
            async move {
                let (space, kit) = Space::create(env, node.profile(), new).await?;
                node.history().kit = Some(kit);
                Ok(space)
            }
        });
        founder.opened().await.expect("a space can be created on healthy stores");
        world.spawn(promises::watch(cluster.clone()));
        cluster
    }

    /// The world that it lives in.
    pub fn world(&self) -> &World {
        &self.world
    }

    /// How it began.
    pub fn setup(&self) -> &Setup {
        &self.setup
    }

    /// A device, counted from the founder at 0.
    pub fn node(&self, index: usize) -> Node {
        self.nodes.lock()[index].clone()
    }

    /// Every device, running or not.
    pub fn nodes(&self) -> Vec<Node> {
        self.nodes.lock().clone()
    }

    /// A store.
    pub fn store(&self, index: usize) -> SimStore {
        self.world.store(index)
    }

    /// Enrols a running device of a new member, and waits until it has caught up.
    ///
    /// # Panics
    ///
    /// If the device is refused.
    pub async fn join(&self, sponsor: &Node, role: Role) -> Node {
        self.join_as(sponsor, role, false).await
    }

    /// As [`Self::join`], for another device of the sponsor's owner.
    pub async fn join_mine(&self, sponsor: &Node, role: Role) -> Node {
        self.join_as(sponsor, role, true).await
    }

    /// Has `sponsor` make an invite, and starts a device that uses it.
    pub async fn begin_join(&self, sponsor: &Node, role: Role, mine: bool) -> Result<Node> {
        let terms = InviteTerms { role, mine, valid_for: INVITES_VALID_FOR };
        Ok(self.accept(sponsor.call(async |space| space.invite(terms)).await?))
    }

    /// Starts a device that uses an invite.
    pub fn accept(&self, invite: Invite) -> Node {
        self.accept_as(invite, None)
    }

    /// As [`Self::accept`], under the tag of an earlier device if one is given.
    pub fn accept_as(&self, invite: Invite, tag: Option<DeviceTag>) -> Node {
        let joiner = self.add_node();
        joiner.state().tag = tag;
        self.history().sponsors.insert(joiner.machine().id(), invite.sponsor);
        joiner.launch(true, move |node, env| {
            let invite = invite.clone();
            async move {
                if node.machine().with_disk(|disk| disk.anchor.is_none()) {
                    Space::request_entry(&env, node.profile(), invite).await?;
                }
                node::open(node, env).await
            }
        });
        joiner
    }

    /// Starts a device that enters with the recovery kit.
    pub fn recover(&self) -> Node {
        self.recover_with(Recovery::default())
    }

    /// The same, with its user's word on the stores.
    pub fn recover_with(&self, recovery: Recovery) -> Node {
        let (node, kit) = (self.add_node(), self.kit());
        node.launch(true, move |node, env| {
            // Each attempt needs an empty disk.
            node.machine().with_disk(|disk| *disk = DiskImage::default());
            Space::recover_with(env, node.profile(), kit.clone(), recovery.clone())
        });
        node
    }

    /// Whether a device is entering with the kit. Like a device, it is for one machine at a time.
    pub(crate) fn is_recovering(&self) -> bool {
        self.nodes().iter().any(|node| {
            let invited = self.history().sponsors.contains_key(&node.machine().id());
            !invited && node.device().is_none() && node.fate().is_none()
        })
    }

    /// Starts a second machine from a device's backup.
    pub fn clone_from(&self, snapshot: Snapshot) -> Node {
        let node = self.add_node();
        node.restore(snapshot);
        self.history().cloned.insert(node.id());
        self.history().cloned_at.entry(node.id()).or_insert(self.world.now());
        node.start();
        node
    }

    /// The recovery kit.
    pub fn kit(&self) -> Kit {
        self.history().kit.clone().expect("the space has been created")
    }

    /// How often the engines took each uncommon path.
    pub fn rare_paths(&self) -> BTreeMap<&'static str, u64> {
        self.history().rare.clone()
    }

    /// How often the checkers have granted each excuse.
    pub fn excuses_used(&self) -> BTreeMap<Excuse, u64> {
        self.excuses.used()
    }

    /// Narrates every epoch and log entry that reached a store.
    pub(crate) fn tell_records(&self) {
        if self.setup.narrate {
            let sources = self.history().sources();
            self.world.with_ledger(|ledger| {
                let records = Records::read(ledger, &sources);
                eprint!("{records}");
                records.spoilings(ledger, &sources).iter().for_each(|line| eprintln!("{line}"));
            });
        }
    }

    pub(crate) fn tell(&self, what: fmt::Arguments<'_>) {
        self.setup.tell(&self.world, what);
    }

    pub(crate) fn history(&self) -> MutexGuard<'_, History> {
        self.history.lock()
    }

    async fn join_as(&self, sponsor: &Node, role: Role, mine: bool) -> Node {
        let node = self.begin_join(sponsor, role, mine).await.expect("the sponsor may invite");
        node.opened().await.expect("the sponsor admits the device");
        node.insist(async |space| space.refresh().await).await.expect("the device catches up");
        node
    }

    fn add_node(&self) -> Node {
        let node = Node::new(self);
        if self.setup.browsers && self.nodes.lock().len() % 2 == 1 {
            node.machine().use_browser(crate::Browser { is_persistent: !self.setup.evictions });
        }
        self.nodes.lock().push(node.clone());
        node
    }
}
