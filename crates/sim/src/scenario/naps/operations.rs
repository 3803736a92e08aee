//! What the users of a run with naps do, each from its beginning to its end.

use std::{sync::Arc, time::Duration};

use cranny_engine::{Result, Stage, StoreErrorKind, Traffic};
use cranny_format::enrolment::Role;
use futures::{
    FutureExt,
    future::{BoxFuture, Shared, join_all},
};
use parking_lot::Mutex;
use rand::{RngExt, seq::IndexedRandom};
use tokio::{sync::oneshot, time::timeout};

use crate::{
    Action, Backup, Cluster, Node, SimRng, SimStore, Verb, World, scenario::is_ready,
    world::Finally,
};

/// As [`cranny_engine::Env::loose_max`].
pub(super) const LOOSE_MAX: u64 = 40;
/// As [`cranny_engine::Env::bulk_bytes`].
pub(super) const BULK_BYTES: u64 = 2000;
/// Just over one large blob.
const FILM_BYTES: usize = (4 << 20) + 1000;
/// The number of the writer. The two devices before it begin as admins, and those after it are spare.
pub(super) const WRITER: usize = 2;
const PATHS: usize = 24;
/// How many read-only devices are kept at hand to be revoked.
const SPARE_DEVICES: usize = 2;
/// An operation that waits for the sleeper is left to go on by itself after this long.
const OPERATION_TIME_MAX: Duration = Duration::from_secs(90);
/// Enough for a drain and a closing.
const REST: Duration = Duration::from_secs(15);
const BUNDLED: &str = "small blobs were bundled";

/// Something that users do, with all that the engines do about it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Operation {
    /// Some files are written, mostly over others.
    Save,
    /// An upload breaks off. The next save goes on with it, unless the file has just gone.
    Resume,
    /// A device is revoked.
    Revoke,
    /// An admin, the sleeper if it is one, is made a writer.
    Demote,
    /// The keys change, and the admins bundle the small files.
    Bundle,
    /// An admin compacts.
    Compact,
    /// An admin compacts and changes the keys, which rewrites the archive. A writer saves meanwhile.
    Rewrite,
    /// A device runs `check --repair`.
    Repair,
    /// Files are bundled, and a store later gets some of its deleted content back unnoticed.
    Undelete,
    /// Every store goes back to a backup, unless that would lose a save.
    GoBack,
}

impl Operation {
    /// Those in which a device falls asleep.
    pub(super) const INTERRUPTED: &[Self] = {
        use Operation::*;
        &[Save, Resume, Revoke, Revoke, Revoke, Demote, Bundle, Bundle, Compact, Rewrite, Repair]
    };

    /// Those that it sleeps across.
    pub(super) const MEANWHILE: &[Self] = {
        use Operation::*;
        &[Save, Resume, Revoke, Revoke, Demote, Bundle, Compact, Rewrite, Repair, Undelete, GoBack]
    };
}

/// Ends when an operation does.
pub(super) type Running = Shared<BoxFuture<'static, ()>>;

/// The users of one space.
#[derive(Clone)]
pub(super) struct Office {
    cluster: Cluster,
    rng: Arc<Mutex<SimRng>>,
    /// How many writes there had been, and what each store held then.
    backups: Arc<Mutex<(usize, Vec<Backup>)>>,
}

impl Office {
    pub fn new(cluster: &Cluster) -> Self {
        let rng = Arc::new(Mutex::new(cluster.world().fork_rng()));
        Self { cluster: cluster.clone(), rng, backups: Arc::default() }
    }

    pub fn cluster(&self) -> &Cluster {
        &self.cluster
    }

    /// Sees that there are two admins again, and devices to revoke.
    pub async fn restaff(&self) {
        let Some(admin) = self.pick(Role::Admin) else { return };
        for founder in [self.cluster.node(0), self.cluster.node(1)] {
            if !is_ready(&founder, Role::Admin) {
                self.bounded(self.set_role(&admin, &founder, Role::Admin)).await;
            }
        }
        for _ in self.spare_devices().len()..SPARE_DEVICES {
            let join = async {
                self.cluster.begin_join(&admin, Role::ReadOnly, false).await?.opened().await?;
                Ok(())
            };
            self.bounded(join).await;
        }
    }

    /// Does what an operation needs first, in which nobody need fall asleep.
    pub async fn prepare(&self, operation: Operation) {
        let Some(writer) = self.pick(Role::Writer) else { return };
        match operation {
            Operation::Revoke | Operation::Bundle | Operation::Repair | Operation::Undelete => {
                self.bounded(self.save(&writer, 8)).await
            }
            Operation::Compact | Operation::Rewrite => {
                self.bounded(self.make_garbage(&writer)).await
            }
            Operation::GoBack => {
                self.rest().await;
                let backups = self.world().stores().iter().map(SimStore::backup).collect();
                *self.backups.lock() = (self.cluster.history().writes.len(), backups);
            }
            _ => {}
        }
    }

    pub fn start(&self, operation: Operation, sleeper: Option<&Node>) -> Running {
        let (office, sleeper, (running, ended)) =
            (self.clone(), sleeper.cloned(), oneshot::channel::<()>());
        self.world().spawn(async move {
            office.cluster.tell(format_args!("{operation:?} begins"));
            office.bounded(office.act(operation, sleeper)).await;
            office.cluster.tell(format_args!("{operation:?} is over"));
            drop(running);
        });
        ended.map(drop).boxed().shared()
    }

    pub async fn perform(&self, operation: Operation, sleeper: Option<&Node>) {
        self.start(operation, sleeper).await;
    }

    pub async fn rest(&self) {
        self.world().sleep(REST).await;
    }

    /// Has each admin run `store restored`, as the manual says, for every store that has gone back.
    pub fn declare_restores(&self) {
        for store in self.world().stores().iter().filter(|it| it.damage().restored_at.is_some()) {
            for admin in self.awake(Role::Admin) {
                let outcome = admin.space().declare_restored(store.spec().id);
                admin.tell(format_args!(
                    "says that store {} was restored: {outcome:?}",
                    store.index()
                ));
            }
        }
    }

    /// The checkers judge the outcome.
    async fn bounded(&self, act: impl Future<Output = Result<()>>) {
        match timeout(OPERATION_TIME_MAX, act).await {
            Ok(Ok(())) => {}
            outcome => self.cluster.tell(format_args!("  an attempt failed: {outcome:?}")),
        }
    }

    async fn act(&self, operation: Operation, sleeper: Option<Node>) -> Result<()> {
        let (Some(admin), Some(writer)) = (self.pick(Role::Admin), self.pick(Role::Writer)) else {
            return Ok(());
        };
        match operation {
            Operation::Save => self.save(&writer, 12).await,
            Operation::Resume => self.resume(&writer).await,
            Operation::Revoke => {
                let Some(lost) = self.spare_devices().pop() else { return Ok(()) };
                admin.insist(async |space| space.refresh().await).await?;
                admin.revoke(&lost).await?;
                self.until(|| admin.stage(&lost) == Some(Stage::Done)).await
            }
            Operation::Demote => {
                let other = self.cluster.node(usize::from(admin.machine().id() == 0));
                let target = sleeper.filter(|it| it.state().is_admin).unwrap_or(other);
                self.set_role(&admin, &target, Role::Writer).await
            }
            Operation::Bundle => self.bundle(&admin).await,
            Operation::Compact if self.draw(SimRng::random) => self.compact_once(&admin).await,
            Operation::Compact => admin.compact().await.map(drop),
            Operation::Rewrite => self.rewrite(&admin).await,
            Operation::Repair => writer.call(async |space| space.check(true).await).await.map(drop),
            Operation::Undelete => {
                self.bundle(&admin).await?;
                self.undelete();
                self.rest().await;
                Ok(())
            }
            Operation::GoBack => {
                self.go_back();
                Ok(())
            }
        }
    }

    /// Saves files one by one. A few have large blobs.
    async fn save(&self, writer: &Node, count: usize) -> Result<()> {
        for _ in 0..count {
            let (path, size) = self.draw(|rng| {
                let extra = if rng.random_ratio(1, 5) { BULK_BYTES as usize } else { 0 };
                (
                    format!("desk/{}.txt", rng.random_range(0..PATHS)),
                    rng.random_range(1..900) + extra,
                )
            });
            writer.write(&path, self.draw_bytes(size)).await?;
        }
        Ok(())
    }

    async fn make_garbage(&self, writer: &Node) -> Result<()> {
        self.save(writer, 12).await?;
        self.world().sleep(Duration::from_secs(2)).await;
        let nodes = self.awake(Role::ReadOnly);
        join_all(nodes.iter().map(Node::sync)).await.into_iter().collect()
    }

    async fn resume(&self, writer: &Node) -> Result<()> {
        let (from, mut names) = (writer.machine().id(), Vec::new());
        // Two of the three blobs get through.
        let outage = self.world().rule(Action::Fail(StoreErrorKind::Unreachable), move |it| {
            let is_upload = (it.from, it.verb, it.traffic) == (from, Verb::Put, Traffic::Content);
            if is_upload && names.len() < 2 && !names.contains(&it.name) {
                names.push(it.name);
            }
            is_upload && !names.contains(&it.name)
        });
        let (film, stays) = (Arc::new(self.draw_bytes(FILM_BYTES)), self.draw(SimRng::random));
        let path = format!("film of {:?}", self.world().now());
        let outcome = timeout(REST, writer.write_resumably(&path, &film, true)).await;
        outage.release();
        if matches!(outcome, Ok(Ok(()))) {
            return Ok(());
        }
        writer.write_resumably(&path, &film, stays).await
    }

    /// Admins bundle after any change of keys.
    async fn bundle(&self, admin: &Node) -> Result<()> {
        let count = || self.cluster.history().rare.get(BUNDLED).copied();
        // What a move is still to copy lies in no closed epoch.
        self.until(|| {
            admin
                .try_space()
                .is_some_and(|it| it.status().revocations.iter().all(|it| it.stage == Stage::Done))
        })
        .await?;
        let before = count();
        self.change_keys(admin).await?;
        self.until(|| count() != before).await?;
        // Their names are deleted and swept meanwhile.
        self.world().sleep(REST / 2).await;
        Ok(())
    }

    /// Without a service, as `cranny compact` may be run.
    async fn compact_once(&self, admin: &Node) -> Result<()> {
        admin.start_idle();
        admin.opened().await?;
        let compacted = admin.compact().await;
        admin.start();
        admin.opened().await.and(compacted).map(drop)
    }

    async fn rewrite(&self, admin: &Node) -> Result<()> {
        admin.compact().await?;
        let from = admin.machine().id();
        let slow_link = self.world().rule(Action::Defer, move |it| {
            (it.from, it.verb, it.traffic) == (from, Verb::Put, Traffic::Content)
        });
        let _at_the_end = Finally(|| slow_link.release());
        let saves = async {
            if timeout(REST, slow_link.wait_for(1)).await.is_ok() {
                self.save(&self.cluster.node(WRITER), 3).await?;
                self.world().sleep(REST / 3).await;
            }
            slow_link.release();
            Ok(())
        };
        tokio::try_join!(biased; self.change_keys(admin), saves).map(drop)
    }

    async fn change_keys(&self, admin: &Node) -> Result<()> {
        let Some(spare) = self.spare_devices().pop() else { return Ok(()) };
        let writes =
            admin.space().devices().iter().any(|it| it.id == spare.id() && it.role == Role::Writer);
        self.set_role(admin, &spare, if writes { Role::ReadOnly } else { Role::Writer }).await
    }

    /// It is over once the old epoch is closed, and the admin begins to delete its logs.
    async fn set_role(&self, admin: &Node, target: &Node, role: Role) -> Result<()> {
        let (before, from) = (admin.space().status().epoch, admin.machine().id());
        self.cluster.tell(format_args!("{admin} makes {target} {role:?}"));
        admin.call(async |space| space.set_role(target.id(), role)).await?;
        self.until(|| admin.try_space().is_some_and(|it| it.status().epoch != before)).await?;
        let purge = self.world().rule(Action::Watch, move |it| {
            (it.from, it.verb, it.traffic) == (from, Verb::Delete, Traffic::Move)
        });
        let _has_begun = timeout(REST, purge.wait_for(1)).await;
        purge.release();
        Ok(())
    }

    /// Brings back content that no revoked device can name, since `done` cannot cover what comes later.
    fn undelete(&self) {
        let cases = self.cluster.history().cases.values().map(|it| it.done_at).collect();
        let Some::<Vec<_>>(done) = cases else { return };
        let (world, since) = (self.world(), done.into_iter().max().unwrap_or_default());
        let store = self.draw(|rng| world.store(rng.random_range(0..world.stores().len())));
        for (name, bytes) in store.deleted() {
            let first = world.with_ledger(|ledger| ledger.of(name).first().cloned());
            let is_new =
                first.is_some_and(|it| it.request.traffic == Traffic::Content && it.at > since);
            if is_new && self.draw(SimRng::random) {
                store.poke(name, Some(bytes));
            }
        }
        world.remark("a store got deleted content back".into());
    }

    fn go_back(&self) {
        let (writes, backups) = std::mem::take(&mut *self.backups.lock());
        if writes == self.cluster.history().writes.len() {
            self.world().stores().iter().zip(backups).for_each(|(store, it)| store.restore(it));
            self.world().remark("every store went back".into());
        }
    }

    async fn until(&self, condition: impl FnMut() -> bool) -> Result<()> {
        let _is_met = self.world().until(OPERATION_TIME_MAX, condition).await;
        Ok(())
    }

    fn awake(&self, role: Role) -> Vec<Node> {
        let mut nodes = self.cluster.nodes();
        nodes.retain(|node| is_ready(node, role) && !node.is_leaving());
        nodes
    }

    fn pick(&self, role: Role) -> Option<Node> {
        let nodes = self.awake(role);
        self.draw(|rng| nodes.choose(rng).cloned())
    }

    fn spare_devices(&self) -> Vec<Node> {
        let mut nodes = self.cluster.nodes().split_off(WRITER + 1);
        nodes.retain(|node| node.try_space().is_some() && !node.is_leaving());
        nodes
    }

    fn draw<T>(&self, draw: impl FnOnce(&mut SimRng) -> T) -> T {
        draw(&mut self.rng.lock())
    }

    fn draw_bytes(&self, size: usize) -> Vec<u8> {
        let mut bytes = vec![0; size];
        self.draw(|rng| rng.fill(&mut bytes[..]));
        bytes
    }

    fn world(&self) -> &World {
        self.cluster.world()
    }
}
