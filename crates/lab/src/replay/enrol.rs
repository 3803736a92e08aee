//! Makes the space and brings every device in, through invites as people do.

use std::{collections::BTreeMap, thread};

use anyhow::Result;
use cranny_format::enrolment::Role;
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use tokio::sync::Semaphore;

use super::rig::Rig;
use crate::{host::protocol::Request, trace::DeviceNo};

/// The most members that join at once on one machine.
const JOINING_MAX: usize = 256;

/// The most devices that catch up at once, over all machines. Each opens dozens of connections to
/// each home store, whose ports and descriptors would run out.
const CATCHING_UP_MAX: usize = 96;

impl Rig {
    /// Has the founder make the space.
    pub(super) async fn create(&self) -> Result<()> {
        let setup = Box::new(self.trace.setup.clone());
        let own = self.stores.iter().map(|store| store.url());
        let stores = own.chain(self.options.stores.iter().cloned()).collect();
        self.call(setup.founder(), Request::Create { stores, setup }).await
    }

    /// Has the founder invite one device of each member, which invites the others.
    pub(super) async fn enrol(&self) -> Result<()> {
        let (setup, mut invites) = (&self.trace.setup, BTreeMap::new());
        if self.options.share.is_first() {
            self.enrol_absent().await?;
            for devices in &setup.owners()[1..] {
                invites.insert(devices[0], self.invite(setup.founder(), devices[0], false).await?);
            }
        }
        let invites = self.meeting.exchange("invites", invites).await?.swap_remove(0);
        // Catching up takes about a core, and the devices that are in must not be starved.
        let cores = thread::available_parallelism()?.get();
        let turns = Semaphore::new(self.options.share.part_of(CATCHING_UP_MAX).min(cores.max(8)));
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
        stream::iter(&self.owners).map(member).buffer_unordered(JOINING_MAX).try_collect().await
    }

    async fn enrol_absent(&self) -> Result<()> {
        let founder = self.trace.setup.founder();
        let join = async |_| {
            let invite =
                self.call(founder, Request::Invite { role: Role::Writer, mine: false }).await?;
            self.call::<()>(founder, Request::JoinAbsent { invite }).await
        };
        let joins = stream::iter(0..self.trace.setup.absent).map(join);
        joins.buffer_unordered(JOINING_MAX).try_collect().await
    }

    async fn invite(&self, sponsor: DeviceNo, device: DeviceNo, mine: bool) -> Result<String> {
        let role = if self.trace.setup.is_admin(device) { Role::Admin } else { Role::Writer };
        self.call(sponsor, Request::Invite { role, mine }).await
    }
}
