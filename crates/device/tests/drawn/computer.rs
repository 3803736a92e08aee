//! One device on a simulated machine, and what its owner does there.

use std::{path::PathBuf, sync::Arc, time::Duration};

use cranny_device::{
    Device, Error, Options, Request, Result, Session, Slot, Target,
    pairing::{Greeting, Landing, Meeting},
};
use cranny_engine::{InviteTerms, NewSpace};
use cranny_folder::Selection;
use cranny_format::{DeviceTag, enrolment::Role};
use cranny_sim::{Machine, Process, World};
use tempfile::TempDir;

/// How often a user tries again, or looks for the other device's answer.
const POLL: Duration = Duration::from_millis(400);

pub struct Computer {
    pub name: &'static str,
    pub tag: DeviceTag,
    pub machine: Machine,
    world: World,
    place: TempDir,
    running: Option<(Process, Device)>,
}

impl Computer {
    /// Names a new device, and starts `cranny run` on it.
    pub async fn new(world: &World, name: &'static str, member: &str) -> Self {
        let (machine, place) = (world.add_machine(), tempfile::tempdir().unwrap());
        let (tag, world) = (DeviceTag::default(), world.clone());
        let mut this = Self { name, tag, machine, world, place, running: None };
        let device = this.open(&this.machine.boot()).unwrap();
        device.init(name, member).unwrap();
        this.tag = device.profile().unwrap().tag;
        drop(device);
        this.restart().await;
        this
    }

    /// Kills the process, and starts `cranny run` again.
    pub async fn restart(&mut self) {
        self.running = None;
        let process = self.machine.boot();
        let device = loop {
            match self.open(&process) {
                // The dead process's tasks let go of the home when they are next polled.
                Err(Error::Busy) => self.world.sleep(POLL).await,
                opened => break opened.unwrap(),
            }
        };
        let daemon = device.clone();
        process.start(async move { drop(daemon.run(|_| {}).await) });
        self.running = Some((process, device));
    }

    /// Kills the process.
    pub fn stop(&mut self) {
        self.machine.crash();
        self.running = None;
    }

    pub fn device(&self) -> &Device {
        &self.running.as_ref().expect("it has been started").1
    }

    /// The spaces that it is in, or is entering.
    pub fn slots(&self) -> Vec<Slot> {
        self.device().slots().unwrap().into_iter().filter(|it| it.anchor().is_some()).collect()
    }

    /// The spaces that are open.
    pub fn sessions(&self) -> Vec<Session> {
        self.slots().iter().filter_map(|slot| self.device().open_session(slot.id)).collect()
    }

    /// Founds a space on all the stores.
    pub async fn create(&self, name: &str) -> Result<Session> {
        let stores = self.world.stores().iter().map(|store| store.spec()).collect();
        let new = NewSpace { stores, lease: Duration::from_secs(2), history: Duration::ZERO };
        Ok(self.device().create(&self.path(name), new).await?.0)
    }

    /// Joins another member's space as a writer.
    pub async fn join(&self, sponsor: &Session, name: &str) -> Result<Session> {
        let terms =
            InviteTerms { role: Role::Writer, mine: false, valid_for: Duration::from_hours(1) };
        self.device().join(sponsor.space.invite(terms)?, &self.path(name), Selection::all()).await
    }

    /// Runs `cranny pair` here and on a new device. It waits for as long as that takes.
    pub async fn pair(&self, new: &Self) -> Result<()> {
        let sessions = self.sessions();
        let first = sessions.first().ok_or(cranny_engine::Error::Closed)?;
        let meeting =
            self.poll(async || Meeting::new(self.device(), first).await.map(Some)).await?;
        let code = meeting.code();
        let greeting =
            self.poll(async || Greeting::send(new.device(), code.clone()).await.map(Some));
        let greeting = greeting.await?;
        let caller = self.poll(async || meeting.caller().await).await?;
        assert_eq!(code.words(&caller), greeting.words());
        let welcome = || meeting.welcome(&caller, &sessions, self.landing(), Role::Admin);
        self.poll(async || welcome().await.map(Some)).await?;
        self.poll(async || greeting.enter(&new.landing()).await).await?.give(Role::Admin)
    }

    /// Asks for a device's revocation in every space, as `cranny revoke` does.
    pub fn revoke(&self, lost: &Self, since: u64) {
        let request = Request {
            label: lost.name.to_owned(),
            target: Target::Device(lost.tag),
            since: Some(since),
            last_admin: true,
            slots: self.slots().iter().map(|slot| slot.id).collect(),
            found: false,
            refused: None,
        };
        self.device().remember(&request).unwrap();
    }

    async fn poll<T>(&self, look: impl AsyncFn() -> Result<Option<T>>) -> Result<T> {
        loop {
            match look().await {
                Ok(Some(found)) => return Ok(found),
                Err(error) if !error.is_transient() => return Err(error),
                _ => self.world.sleep(POLL).await,
            }
        }
    }

    fn open(&self, process: &Process) -> Result<Device> {
        let process = Arc::new(process.clone());
        let options = Options { watch: false, ..Options::new(process.clone(), process) };
        Device::open(&self.path("home"), options)
    }

    fn landing(&self) -> Landing {
        Landing::new(self.path("paired"), Selection::all())
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.place.path().join(name)
    }
}
