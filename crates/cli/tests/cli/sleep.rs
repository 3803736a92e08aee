//! Locking before the computer sleeps, against a stand-in for logind on a bus of the test's own.

use std::{
    fs,
    io::{self, PipeReader, Read},
    os::fd::OwnedFd,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
        mpsc,
    },
};

use zbus::{Connection, connection::Builder, zvariant};

use crate::{
    bus::Bus,
    harness::{Device, PATIENCE, World},
};

const NAME: &str = "org.freedesktop.login1";
const PATH: &str = "/org/freedesktop/login1";

/// The part of logind's interface that concerns sleep.
struct Manager {
    is_preparing: Arc<AtomicBool>,
    inhibitors: mpsc::Sender<PipeReader>,
}

#[derive(Debug, zbus::DBusError)]
#[zbus(prefix = "org.freedesktop.login1")]
enum Refusal {
    OperationInProgress(String),
}

#[zbus::interface(name = "org.freedesktop.login1.Manager")]
impl Manager {
    fn inhibit(
        &self,
        what: &str,
        _who: &str,
        _why: &str,
        mode: &str,
    ) -> Result<zvariant::OwnedFd, Refusal> {
        assert_eq!((what, mode), ("sleep", "delay"));
        if self.is_preparing.load(SeqCst) {
            return Err(Refusal::OperationInProgress("a sleep is under way".into()));
        }
        let (ours, theirs) = io::pipe().unwrap();
        self.inhibitors.send(ours).unwrap();
        Ok(OwnedFd::from(theirs).into())
    }
}

struct Logind<'a> {
    world: &'a World,
    _bus: Bus,
    connection: Connection,
    is_preparing: Arc<AtomicBool>,
    inhibitors: mpsc::Receiver<PipeReader>,
}

impl<'a> Logind<'a> {
    /// Starts one for a device, if the bus's program is installed.
    fn start(world: &'a World, device: &mut Device) -> Option<Self> {
        let bus = Bus::start(device, "DBUS_SYSTEM_BUS_ADDRESS")?;
        let (is_preparing, (sender, inhibitors)) = (Arc::default(), mpsc::channel());
        let manager = Manager { is_preparing: Arc::clone(&is_preparing), inhibitors: sender };
        let served = async {
            Builder::address(bus.address)?.name(NAME)?.serve_at(PATH, manager)?.build().await
        };
        let connection = world.block_on(served).unwrap();
        Some(Self { world, _bus: bus, connection, is_preparing, inhibitors })
    }

    fn next_inhibitor(&self) -> PipeReader {
        self.inhibitors.recv_timeout(PATIENCE).unwrap()
    }

    /// Announces a sleep, and returns when the daemon lets it happen.
    fn sleep(&self, mut inhibitor: PipeReader) {
        self.announce(true);
        inhibitor.read_to_end(&mut Vec::new()).unwrap();
    }

    fn announce(&self, is_sleeping: bool) {
        self.is_preparing.store(is_sleeping, SeqCst);
        let interface = "org.freedesktop.login1.Manager";
        let signal = self.connection.emit_signal(
            None::<&str>,
            PATH,
            interface,
            "PrepareForSleep",
            &is_sleeping,
        );
        self.world.block_on(signal).unwrap();
    }
}

/// Whether a process has a space's database open, and so its key in memory.
fn has_database_open(pid: u32) -> bool {
    let descriptors = fs::read_dir(format!("/proc/{pid}/fd")).into_iter().flatten().flatten();
    let mut targets = descriptors.filter_map(|descriptor| fs::read_link(descriptor.path()).ok());
    targets.any(|target| target.extension() == Some("db".as_ref()))
}

#[test]
fn the_daemon_drops_its_keys_before_each_sleep_and_syncs_again_on_waking() {
    let world = World::new();
    let (desk, mut laptop) = (world.founder(), world.device("ben/laptop"));
    desk.admit(&laptop, "news", "", "");
    let Some(logind) = Logind::start(&world, &mut laptop) else { return };
    let daemon = laptop.daemon();
    laptop.sees("news/draft.txt", "first words");
    for night in ["monday", "tuesday"] {
        logind.sleep(logind.next_inhibitor());
        assert!(!has_database_open(daemon.id()));
        desk.write("news/draft.txt", night);
        desk.ok("sync");
        assert!(laptop.exits(1, "ls news").err.contains("locked"));
        logind.announce(false);
        laptop.sees("news/draft.txt", night);
    }
}

#[test]
fn waking_ends_neither_a_lock_that_was_asked_for_nor_one_with_a_passphrase() {
    for line in ["lock", "passphrase"] {
        let world = World::new();
        let mut desk = world.founder();
        desk.env.push(("CRANNY_NEW_PASSPHRASE", "open sesame"));
        let Some(logind) = Logind::start(&world, &mut desk) else { return };
        let daemon = desk.daemon();
        let inhibitor = logind.next_inhibitor();
        desk.ok(line);
        // A daemon that has replaced itself takes a new one.
        logind.sleep(if line == "lock" { logind.next_inhibitor() } else { inhibitor });
        logind.announce(false);
        // By the time that it lets the next sleep happen, it has dealt with the waking.
        logind.sleep(logind.next_inhibitor());
        desk.exits(1, "ls news");
        assert!(!daemon.output().contains("unlocked"));
    }
}

#[test]
fn status_says_so_if_logind_cannot_be_reached() {
    let world = World::new();
    let mut desk = world.founder();
    let address = format!("unix:path={}/no-bus", desk.dir.display());
    desk.env.push(("DBUS_SYSTEM_BUS_ADDRESS", address.leak()));
    let daemon = desk.daemon();
    daemon.wait_for("why");
    assert!(desk.ok("status").contains("Keys stay in memory while this computer sleeps"));
}
