//! The user's browser and file manager.

use std::{
    ffi::OsStr,
    fs, io,
    net::SocketAddrV4,
    process::{Command, Stdio},
    thread,
};

/// Shows an address or a folder in the user's program for it, and does not wait for that.
pub fn open(what: &OsStr) -> io::Result<()> {
    let mut child = detach(crate::secrets::withhold(Command::new("xdg-open").arg(what)))
        .stderr(Stdio::null())
        .spawn()?;
    thread::spawn(move || child.wait());
    Ok(())
}

/// Lets a child outlive this program and its terminal. Only its errors have somewhere to go.
#[allow(unsafe_code)]
pub fn detach(command: &mut Command) -> &mut Command {
    let leave = || rustix::process::setsid().map(drop).map_err(io::Error::from);
    // SAFETY: it makes one system call, and neither allocates nor locks.
    unsafe { std::os::unix::process::CommandExt::pre_exec(command, leave) };
    command.stdin(Stdio::null()).stdout(Stdio::null()).current_dir("/")
}

/// Whether this user or the superuser has made the connection from `client` to `server`, both on this
/// computer.
pub fn is_own_connection(client: SocketAddrV4, server: SocketAddrV4) -> io::Result<bool> {
    let me = rustix::process::geteuid().as_raw();
    let owner = owner_in(&fs::read_to_string("/proc/net/tcp")?, client, server);
    Ok(owner.is_some_and(|owner| owner == me || owner == 0))
}

/// The user of an established connection, in the kernel's table. A closing one seems the superuser's.
fn owner_in(table: &str, client: SocketAddrV4, server: SocketAddrV4) -> Option<u32> {
    let [client, server] = [client, server]
        .map(|end| format!("{:08X}:{:04X}", u32::from_ne_bytes(end.ip().octets()), end.port()));
    let (_, rest) = table.split_once(&format!(": {client} {server} 01 "))?;
    rest.split_whitespace().nth(3)?.parse().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[cfg(target_endian = "little")]
    fn a_connection_is_its_clients_only_while_it_is_established() {
        let table = "\
            0: 0100007F:1F90 0100007F:C350 01 00000000:00000000 00:00000000 00000000  1000 0 1\n\
            1: 0100007F:C350 0100007F:1F90 01 00000000:00000000 00:00000000 00000000  1001 0 2\n\
            2: 0100007F:C351 0100007F:1F90 05 00000000:00000000 03:00000000 00000000     0 0 0\n";
        let at = |port| SocketAddrV4::new([127, 0, 0, 1].into(), port);
        assert_eq!(owner_in(table, at(50000), at(8080)), Some(1001));
        assert_eq!(owner_in(table, at(50001), at(8080)), None);
    }
}
