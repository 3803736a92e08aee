//! Prompts, on a real terminal.

use std::{
    fs::File,
    io::{Read, Write},
    process::{Child, Command},
};

use rustix::{
    event::{PollFd, PollFlags, Timespec, poll},
    fs::{OFlags, fcntl_setfl},
    process::{Pid, Signal, kill_process},
    pty::{OpenptFlags, ioctl_tiocgptpeer, openpt, unlockpt},
    termios::{LocalModes, tcgetattr},
};

use crate::harness::{Device, Ended, World, field, until};

/// A command with a terminal of its own. It is killed when dropped.
pub struct Seat {
    child: Child,
    keyboard: File,
    /// Kept open, so that its modes outlast the command.
    terminal: File,
    unread: Vec<u8>,
}

impl Seat {
    pub fn new(device: &Device, line: &str) -> Self {
        Self::typed_into("", device, line)
    }

    /// A terminal in which `early` waits to be read when the command starts.
    fn typed_into(early: &str, device: &Device, line: &str) -> Self {
        let flags = OpenptFlags::RDWR | OpenptFlags::NOCTTY | OpenptFlags::CLOEXEC;
        let keyboard = openpt(flags).unwrap();
        unlockpt(&keyboard).unwrap();
        let terminal = File::from(ioctl_tiocgptpeer(&keyboard, flags).unwrap());
        fcntl_setfl(&keyboard, OFlags::NONBLOCK).unwrap();
        rustix::io::write(&keyboard, early.as_bytes()).unwrap();
        let (cranny, side) = (device.bare(line), || terminal.try_clone().unwrap());
        let mut command = Command::new("setsid");
        command.arg("--ctty").arg(cranny.get_program()).args(cranny.get_args());
        command.current_dir(&device.dir).env_clear().env("HOME", &device.dir);
        let child = command.stdin(side()).stdout(side()).stderr(side()).spawn().unwrap();
        Self { child, keyboard: keyboard.into(), terminal, unread: Vec::new() }
    }

    /// Waits for `text`, and returns all that was shown since the last call.
    #[track_caller]
    pub fn shows(&mut self, text: &str) -> String {
        until(text, || {
            // It ends with `WouldBlock` once it has read all that there is.
            let _ = self.keyboard.read_to_end(&mut self.unread);
            String::from_utf8_lossy(&self.unread).contains(text)
        });
        String::from_utf8_lossy(&std::mem::take(&mut self.unread)).into_owned()
    }

    #[track_caller]
    pub fn answers(&mut self, prompt: &str, line: &str) -> String {
        let shown = self.shows(prompt);
        writeln!(self.keyboard, "{line}").unwrap();
        shown
    }

    fn echoes(&self) -> bool {
        let modes = tcgetattr(&self.terminal).unwrap().local_modes;
        modes.contains(LocalModes::ECHO | LocalModes::ICANON | LocalModes::ISIG)
    }

    #[track_caller]
    pub fn exits(&mut self, status: i32) {
        until("a command to end", || self.child.try_wait().unwrap().is_some());
        assert_eq!(self.child.wait().unwrap().code(), Some(status), "{}", self.shows(""));
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

fn sealed(world: &World) -> Device {
    let mut desk = world.device("ana/desk");
    desk.env = vec![("CRANNY_NEW_PASSPHRASE", "open sesame")];
    desk.ok("passphrase");
    desk
}

#[test]
fn echo_comes_back_when_a_passphrase_prompt_times_out() {
    let world = World::new();
    let mut seat = Seat::new(&sealed(&world), "sync --timeout 3s");
    seat.shows("Passphrase");
    seat.exits(75);
    assert!(seat.echoes());
    assert!(seat.shows("Not finished").contains("--timeout ran out"));
}

#[test]
fn a_passphrase_is_never_shown_and_echo_comes_back_however_its_prompt_ends() {
    let world = World::new();
    let desk = sealed(&world);
    for (keys, status) in [("open sesame\n", 0), ("open", 75)] {
        let mut seat = Seat::new(&desk, "sync");
        until("echo to go off", || !seat.echoes());
        seat.keyboard.write_all(keys.as_bytes()).unwrap();
        if status != 0 {
            // The kernel hands typed keys on in its own time, and would echo them if the prompt had ended
            // by then. A poll makes it do so now.
            let mut terminal = [PollFd::new(&seat.terminal, PollFlags::IN)];
            poll(&mut terminal, Some(&Timespec::default())).unwrap();
            kill_process(Pid::from_child(&seat.child), Signal::TERM).unwrap();
        }
        seat.exits(status);
        assert!(seat.echoes(), "echo stays off after status {status}");
        let shown = seat.shows("");
        assert!(!shown.contains("open"), "{shown}");
    }
}

#[test]
fn the_same_wrong_answer_twice_is_asked_for_again() {
    let world = World::new();
    let (desk, laptop, phone) =
        (world.founder(), world.device("ben/laptop"), world.device("ben/phone"));
    desk.admit(&laptop, "news", "", "");
    laptop.vouch_for(&phone, &desk);
    let mut seat = Seat::new(&desk, "revoke laptop --yes");
    seat.answers("When did it go missing?", "monday");
    seat.answers("is not a time", "monday");
    seat.answers("is not a time", "now");
    seat.exits(0);
}

#[test]
fn a_yes_that_was_typed_before_its_question_does_not_count() {
    let world = World::new();
    let (desk, laptop) = (world.founder(), world.device("ben/laptop"));
    desk.admit(&laptop, "news", "", "");
    for is_running in [false, true] {
        let _daemon = is_running.then(|| desk.daemon());
        for early in ["y\n", "y\ny\ny\n", "y"] {
            let mut seat = Seat::typed_into(early, &desk, "revoke laptop");
            seat.answers("[y/N]", "");
            seat.exits(1);
        }
    }
    assert_eq!(desk.state_of("news", "laptop"), ["active"]);
}

#[test]
fn early_lines_become_neither_a_passphrase_nor_a_code() {
    let world = World::new();
    let desk = world.device("ana/desk");
    let kit = world.create(&desk, "news");
    let mut seat = Seat::typed_into("ls\n\x04", &desk, "recover --check --kit-file -");
    seat.answers("Paste the code", &format!("{kit}\n\x04"));
    seat.exits(0);

    let mut seat = Seat::typed_into("y\ny\n", &desk, "passphrase");
    seat.answers("New passphrase", "one\none");
    seat.answers("The same again", "another");
    seat.exits(1);
    desk.ok("sync");
}

#[test]
fn joining_asks_before_it_shares_a_folder_that_has_files() {
    let world = World::new();
    let (desk, laptop) = (world.founder(), world.device("ben/laptop"));
    laptop.write("documents/diary.txt", "private");
    let invite = &desk.json("invite news")[0]["invite"];
    let mut seat = Seat::new(&laptop, &format!("join {} documents", invite.as_str().unwrap()));
    seat.answers("is not empty", "n");
    seat.exits(1);
    assert!(laptop.json("sync").is_empty());
    desk.ok("sync");
    assert_eq!(field(&desk.json("ls news"), "path"), ["draft.txt"]);
}

#[test]
fn with_no_terminal_and_no_flag_nothing_is_done_that_cannot_be_undone() {
    let world = World::new();
    let [desk, laptop, spare] = ["ana/desk", "ben/laptop", "cy/spare"].map(|it| world.device(it));
    spare.write("kit.txt", &world.create(&desk, "news"));
    desk.admit(&laptop, "news", "", "");
    for device in [&spare, &laptop] {
        device.write("documents/diary.txt", "private");
    }
    let invite = desk.json("invite news")[0]["invite"].as_str().unwrap().to_owned();
    let store = &world.urls()[0];
    for (device, line) in [
        (&spare, format!("join {invite} documents")),
        (&spare, "recover documents --kit-file kit.txt".into()),
        (&laptop, "attach documents --from news".into()),
        (&laptop, "travel".into()),
        (&laptop, "forget news".into()),
        (&desk, format!("store destroyed news {store}")),
        (&desk, format!("store remove news {store}")),
        (&desk, "revoke laptop".into()),
        (&desk, "pair".into()),
    ] {
        let ended = Ended::of(device.bare(&format!("{line} --timeout 1m")));
        assert!(ended.status == Some(1) && ended.err.contains("--yes"), "{line}: {ended:?}");
    }
    assert!(spare.json("sync").is_empty());
    laptop.ok("sync news");
    desk.ok("sync");
    assert!(desk.json("ls news").is_empty());
    assert_eq!(field(&desk.json("store list"), "role"), ["home"; 3]);
    assert_eq!(desk.state_of("news", "laptop"), ["active"]);
}

#[test]
fn a_revoked_folder_is_not_put_into_another_space_unasked() {
    let world = World::new();
    let (desk, laptop, other) =
        (world.founder(), world.device("ben/laptop"), world.device("cy/pc"));
    desk.admit(&laptop, "news", "", "");
    laptop.ok("sync");
    desk.ok("revoke laptop --until cut-off");
    laptop.exits(77, "sync");
    world.create(&other, "club");
    let invite = &other.json("invite club")[0]["invite"];
    let mut seat = Seat::new(&laptop, &format!("join {} news", invite.as_str().unwrap()));
    seat.answers("is not empty", "n");
    seat.exits(1);
}
