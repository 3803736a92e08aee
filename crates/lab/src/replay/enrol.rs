//! Makes the space and brings every device in, through invites as people do.

use std::{collections::BTreeMap, time::Duration};

use anyhow::Result;
use cranny_format::enrolment::Role;
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use tokio::time::{Instant, sleep};

use super::rig::Rig;
use crate::{host::protocol::Request, trace::DeviceNo};

/// The most members that join at once on one machine.
const JOINING_MAX: usize = 256;

/// How long a joiner may take to catch up far enough to invite its owner's next device.
const CATCH_UP_MAX: Duration = Duration::from_secs(600);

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
            for devices in &setup.owners()[1..] {
                invites.insert(devices[0], self.invite(setup.founder(), devices[0], false).await?);
            }
        }
        let invites = self.meeting.exchange("invites", invites).await?.swap_remove(0);
        let member = async |devices: &Vec<DeviceNo>| {
            let first = devices[0];
            if let Some(invite) = invites.get(&first) {
                self.join(first, first, invite.clone()).await?;
            }
            let other = async |&device: &DeviceNo| {
                self.join(device, first, self.invite(first, device, true).await?).await
            };
            try_join_all(devices[1..].iter().map(other)).await.map(drop)
        };
        stream::iter(&self.owners).map(member).buffer_unordered(JOINING_MAX).try_collect().await
    }

    async fn invite(&self, sponsor: DeviceNo, device: DeviceNo, mine: bool) -> Result<String> {
        let role = if self.trace.setup.is_admin(device) { Role::Admin } else { Role::Writer };
        let deadline = Instant::now() + CATCH_UP_MAX;
        loop {
            match self.call(sponsor, Request::Invite { role, mine }).await {
                Err(_) if Instant::now() < deadline => sleep(Duration::from_millis(500)).await,
                result => return result,
            }
        }
    }

    async fn join(&self, device: DeviceNo, owner: DeviceNo, invite: String) -> Result<()> {
        let follow = self.trace.setup.followed(device);
        self.call(device, Request::Join { invite, owner, follow }).await
    }
}
