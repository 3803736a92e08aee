//! Makes the space and brings every device in, through invites as people do.

use std::{collections::BTreeMap, sync::Arc, thread, time::Duration};

use anyhow::Result;
use cranny_format::enrolment::Role;
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use tokio::{sync::Semaphore, time::sleep};

use super::rig::Rig;
use crate::{host::protocol::Request, trace::DeviceNo};

/// The most members that join at once on one machine.
const JOINING_MAX: usize = 256;

/// How many absent devices join at once in each process, where that makes more.
const ABSENT_PER_HOST: usize = 64;

/// The most devices that catch up at once, over all machines. Each opens dozens of connections to
/// each home store, whose ports and descriptors would run out.
const CATCHING_UP_MAX: usize = 96;

/// The most bystanders that join at once, over all machines. Each polls for its answer.
const BYSTANDERS_JOINING_MAX: usize = 3000;

/// How long the founder is given to archive each one's enrolment, once it has changed the keys.
const ARCHIVING_TIME: Duration = Duration::from_millis(4);

impl Rig {
    /// Has the founder make the space, and gives its recovery kit.
    pub(super) async fn create(self: &Arc<Self>) -> Result<String> {
        let setup = Box::new(self.trace.setup.clone());
        let stores = (0..setup.first_stores()).map(|store| self.store_url(store)).collect();
        // The real program picks the home stores by trying them, and a trace means the first ones.
        let is_probed = self.options.program.is_some();
        self.stores.iter().for_each(|store| store.set_flawless(is_probed));
        let kit = self.call(setup.founder(), Request::Create { stores, setup }).await;
        self.stores.iter().for_each(|store| store.set_flawless(false));
        kit
    }

    /// Enrols the admins, and then everybody else.
    ///
    /// A new admin brings a rotation. Among many joiners that would miss some, and their sponsors
    /// would pause for half a minute while it was mended.
    pub(super) async fn enrol(self: &Arc<Self>) -> Result<()> {
        let setup = &self.trace.setup;
        let has_admin = |devices: &[DeviceNo]| devices.iter().any(|one| setup.is_admin(*one));
        self.enrol_bystanders(self.enrol_members("admins' invites", has_admin)).await?;
        self.meeting.exchange("admins", ()).await?;
        if self.options.share.is_first() {
            self.enrol_absent().await?;
        }
        let is_left = |devices: &[DeviceNo]| !has_admin(devices) && !setup.is_bystander(devices[0]);
        self.enrol_members("invites", is_left).await
    }

    /// Has the bystanders join before a `rotation` and start after it. They then read each other's
    /// enrolments from an archive that lies on many stores, as in a space that has grown over months.
    async fn enrol_bystanders(
        self: &Arc<Self>,
        rotation: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        let setup = &self.trace.setup;
        if setup.bystanders == 0 {
            return rotation.await;
        }
        let invites =
            self.invite_members("bystanders' invites", |it| setup.is_bystander(it[0])).await?;
        let devices = || stream::iter(self.devices().filter(|it| setup.is_bystander(*it)).map(Ok));
        let join = |device| {
            let (invite, follow) = (invites[&device].clone(), setup.followed(device));
            self.call::<()>(device, Request::Join { invite, owner: device, follow })
        };
        let at_once = self.options.share.part_of(BYSTANDERS_JOINING_MAX).min(JOINING_MAX);
        devices().try_for_each_concurrent(at_once, join).await?;
        self.meeting.exchange("bystanders", ()).await?;
        rotation.await?;
        self.meeting.exchange("rotation", ()).await?;
        sleep(ARCHIVING_TIME * setup.bystanders).await;
        let catch_up = |device| self.call::<()>(device, Request::CatchUp);
        devices().try_for_each_concurrent(catching_up_here()?, catch_up).await
    }

    /// Has the founder invite one device of each chosen member.
    async fn invite_members(
        self: &Arc<Self>,
        topic: &str,
        chosen: impl Fn(&[DeviceNo]) -> bool,
    ) -> Result<BTreeMap<DeviceNo, String>> {
        let (setup, mut invites) = (&self.trace.setup, BTreeMap::new());
        if self.options.share.is_first() {
            for devices in setup.owners()[1..].iter().filter(|devices| chosen(devices)) {
                invites.insert(devices[0], self.invite(setup.founder(), devices[0], false).await?);
            }
        }
        Ok(self.meeting.exchange(topic, invites).await?.swap_remove(0))
    }

    /// Brings in one device of each chosen member, which invites the others.
    async fn enrol_members(
        self: &Arc<Self>,
        topic: &str,
        chosen: impl Fn(&[DeviceNo]) -> bool,
    ) -> Result<()> {
        let setup = &self.trace.setup;
        let chosen = |devices: &[DeviceNo]| devices[0] < setup.first_devices() && chosen(devices);
        let invites = self.invite_members(topic, chosen).await?;
        let turns = self.options.share.part_of(CATCHING_UP_MAX).min(catching_up_here()?);
        let turns = Semaphore::new(turns);
        let join = async |device, owner, invite| {
            let follow = setup.followed(device);
            self.call::<()>(device, Request::Join { invite, owner, follow }).await?;
            let _turn = turns.acquire().await?;
            self.call::<()>(device, Request::CatchUp).await
        };
        let member = async |devices: &Vec<DeviceNo>| {
            let first = devices[0];
            if let Some(invite) = invites.get(&first) {
                join(first, first, invite.clone()).await?;
            }
            let other = async |&device: &DeviceNo| {
                join(device, first, self.invite(first, device, true).await?).await
            };
            try_join_all(devices[1..].iter().map(other)).await.map(drop)
        };
        let members = self.owners.iter().filter(|devices| chosen(devices));
        stream::iter(members).map(member).buffer_unordered(JOINING_MAX).try_collect().await
    }

    async fn enrol_absent(self: &Arc<Self>) -> Result<()> {
        let founder = self.trace.setup.founder();
        let hosts = self.hosts();
        let join = async |number: u32| {
            let invite =
                self.call(founder, Request::Invite { role: Role::Writer, mine: false }).await?;
            let host = &hosts[number as usize % hosts.len()];
            host.call::<()>(host.devices[0], Request::JoinAbsent { invite }).await
        };
        let joins = stream::iter(0..self.trace.setup.absent).map(join);
        joins.buffer_unordered((ABSENT_PER_HOST * hosts.len()).max(JOINING_MAX)).try_collect().await
    }

    pub(super) async fn invite(
        self: &Arc<Self>,
        sponsor: DeviceNo,
        device: DeviceNo,
        mine: bool,
    ) -> Result<String> {
        let role = if self.trace.setup.is_admin(device) { Role::Admin } else { Role::Writer };
        self.call(sponsor, Request::Invite { role, mine }).await
    }
}

/// The most devices that catch up at once on this machine. That takes part of a core, and the devices
/// that are in must not be starved.
fn catching_up_here() -> Result<usize> {
    Ok((2 * thread::available_parallelism()?.get()).max(8))
}
