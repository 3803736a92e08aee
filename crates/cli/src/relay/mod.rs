//! Takes a request to whichever process holds the home directory.
//!
//! The first process to lock a home becomes its [`Host`], and serves later commands over
//! a private socket. Its own command is a [client](client::Client) like any other, so there is one
//! code path with or without `cranny run`. When a host's own command ends, the long commands that
//! it was serving start over, and one of them becomes the host. It stays for those that cannot start
//! over, so a command with `--timeout` has a [front] that can exit without it.

mod client;
mod ending;
mod stall;
mod threads;

use std::{net::SocketAddr, path::Path, sync::Arc, time::Duration};

use cranny_api::{Failure, Manner, Request};
use cranny_platform::{front, heirloom, memory, process, socket};
use cranny_service::{Host, RESTART_PATIENCE, Settings, lock_marks};
use tokio::sync::Notify;

use self::{client::Client, ending::Purge, stall::Vigil};
use crate::{
    Globals,
    local_page::LocalPage,
    render::{self, Printer},
    terminal,
};

/// The wait while a host is starting or leaving.
const HANDOVER_POLL: Duration = Duration::from_millis(20);

/// How long the front may take to pass a signal on.
const SIGNAL_ECHO: Duration = Duration::from_millis(500);

/// Sees this process's command through to its end.
pub fn attend(
    globals: &Globals,
    request: Request,
    printer: Printer,
    metrics: Option<SocketAddr>,
) -> Result<(), Failure> {
    heirloom::claim();
    let manner = request.manner();
    let vigil = Vigil { is_urgent: request.is_urgent(), has_deadline: globals.timeout.is_some() };
    let home = globals.home()?;
    if globals.timeout.is_some() {
        // The front has the command line and the environment.
        memory::guard().map_err(Failure::error)?;
        if front::split().map_err(Failure::error)? == front::Side::Restart {
            return Err(ending::start_afresh());
        }
    }
    let swap = memory::guard().map_err(Failure::error)?;
    process::raise_file_limit();
    let runtime = threads::start()?;
    let outcome = runtime.block_on(async {
        let stop = process::stop_requested().map_err(Failure::error)?;
        if let Some(address) = metrics {
            crate::metrics::serve(address, &home).await?;
        }
        // A process that only locks has opened no space.
        let may_hold_keys = request != Request::Lock;
        let mut client = Client::new(globals, request, printer);
        let (limit, mut host) = (client.time_limit(), None);
        let enforcer = ending::enforce(process::stop_requested().map_err(Failure::error)?, manner);
        let (enforcer, purge) = (tokio::spawn(enforcer), Purge::start(manner));
        let begin = |purge: Arc<Purge>| Arc::new(move || purge.begin()) as _;
        let settings = Settings {
            is_daemon: manner == Manner::Daemon,
            swap,
            purge: may_hold_keys.then(|| begin(purge.clone())),
            page: (manner == Manner::Daemon).then(|| LocalPage::new(&home) as _),
        };
        let outcome = tokio::select! {
            outcome = converse(&mut client, &home, &mut host, vigil, &purge, &settings) => outcome,
            failure = purge.ended() => Err(failure),
            () = limit => Err(vigil.no_answer(None)),
            () = stop => match manner {
                Manner::Daemon => Ok(()),
                _ => Err(Failure::unfinished("interrupted").hint("Nothing is lost. Run it again to go on.")),
            },
        };
        let limit = client.time_limit();
        drop(client);
        enforcer.abort();
        if let Some(mut host) = host {
            // Stopping is a courtesy: everything is safe against a crash at any point. But this
            // command's time limit is not its guests'.
            let leave = async {
                host.see_guests_out(|| stay_behind(&outcome)).await;
                tokio::select! {
                    () = host.stop() => {}
                    () = limit => {}
                }
            };
            tokio::select! {
                biased;
                _ = purge.ended() => {}
                () = leave => {}
                stop = stop_requested_again() => stop.map_err(Failure::error)?,
            }
        }
        outcome
    });
    // A prompt that nobody answered still blocks its thread. The others get time to end, since glibc
    // can crash if a thread is detached just as it does.
    runtime.shutdown_timeout(std::time::Duration::from_millis(100));
    outcome
}

/// Ends the command for its caller if it can, while the process stays for its guests.
fn stay_behind(outcome: &Result<(), Failure>) {
    if !front::is_there() {
        return terminal::tell(
            "This command has ended. Its process stays until another that runs inside it has too.",
        );
    }
    front::release(outcome.as_ref().map_or_else(render::failure, |()| 0));
}

/// A signal to the whole process group comes a second time by way of the front.
async fn stop_requested_again() -> std::io::Result<()> {
    if front::is_there() {
        tokio::time::sleep(SIGNAL_ECHO).await;
    }
    process::stop_requested()?.await;
    Ok(())
}

/// Finds or becomes the host, as often as it takes.
async fn converse(
    client: &mut Client,
    home: &Path,
    own_host: &mut Option<Host>,
    vigil: Vigil,
    purge: &Purge,
    settings: &Settings,
) -> Result<(), Failure> {
    let (mut unanswered, locks) = (0, lock_marks(home));
    // A daemon that is locked starts afresh, and the home is free meanwhile. A host in its place would not be locked.
    let mut awaits_daemon = false;
    loop {
        awaits_daemon &= unanswered * HANDOVER_POLL < RESTART_PATIENCE;
        if !awaits_daemon && let Some(host) = Host::open(home, settings)? {
            let stream = own_host.insert(host).connect();
            let crashed = || Err(Failure::error("the command stopped on a bug in this program"));
            return client.converse(stream, &Notify::new()).await.unwrap_or_else(crashed);
        }
        match socket::connect(home).await {
            Ok(stream) => {
                let host = stream.peer_cred().ok().and_then(|peer| peer.pid());
                let started = Notify::new();
                let outcome = tokio::select! {
                    biased;
                    outcome = client.converse(stream, &started) => outcome,
                    failure = vigil.watch(host, &started) => Some(Err(failure)),
                };
                if let Some(outcome) = outcome {
                    return outcome;
                }
                // Starting over would undo the lock, or keep what this process has been shown.
                if client.has_started() && !lock_marks(home).is_subset(&locks) {
                    match client.manner() {
                        Manner::Daemon => return purge.carry_out().await,
                        Manner::Keyless => awaits_daemon = true,
                        _ => return Err(ending::locked_meanwhile()),
                    }
                }
                unanswered = 0;
            }
            Err(error) if error.kind() == std::io::ErrorKind::PermissionDenied => {
                return Err(Failure::error("another user is running Cranny on this home"));
            }
            Err(_) if awaits_daemon => unanswered += 1,
            Err(_) => {
                unanswered += 1;
                vigil.bear(unanswered * HANDOVER_POLL)?;
            }
        }
        tokio::time::sleep(HANDOVER_POLL).await;
    }
}
