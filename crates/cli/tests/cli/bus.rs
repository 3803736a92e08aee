//! A D-Bus of a test's own.

use std::{
    fs,
    io::{BufRead, BufReader},
    process::{Child, Command, Stdio},
};

use crate::harness::Device;

/// It lets its users do anything, and starts no services.
const CONFIG: &str = r#"<busconfig><listen>unix:dir=@DIR@</listen><policy context="default">
<allow own="*"/><allow send_destination="*"/><allow receive_sender="*"/></policy></busconfig>"#;

pub struct Bus {
    daemon: Child,
    pub address: &'static str,
}

impl Bus {
    /// Starts one, if its program is installed, and names it to a device in this variable.
    pub fn start(device: &mut Device, variable: &'static str) -> Option<Self> {
        cranny_testkit::has(&["dbus-daemon"]).then_some(())?;
        let config = device.dir.join("bus.conf");
        fs::write(&config, CONFIG.replace("@DIR@", device.dir.to_str().unwrap())).unwrap();
        let mut command = Command::new("dbus-daemon");
        command.arg("--print-address").arg("--config-file").arg(config).stdout(Stdio::piped());
        let mut daemon = command.spawn().unwrap();
        let mut lines = BufReader::new(daemon.stdout.take().unwrap()).lines();
        let address: &str = lines.next().unwrap().unwrap().leak();
        device.env.push((variable, address));
        Some(Self { daemon, address })
    }
}

impl Drop for Bus {
    fn drop(&mut self) {
        let _ = self.daemon.kill();
        let _ = self.daemon.wait();
    }
}
