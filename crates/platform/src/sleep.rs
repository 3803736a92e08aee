//! Hearing that the computer is about to sleep, and holding that up for a moment, through logind.

use std::{env, io, time::Duration};

use futures::StreamExt;
use zbus::{Connection, Proxy, proxy::SignalStream, zvariant::OwnedFd};

/// How logind refuses a delay from the announcement of a sleep until it is over.
const SLEEP_UNDER_WAY: &str = "org.freedesktop.login1.OperationInProgress";

/// The refusals can outlast the signal that says that the computer is awake, so that is no guide.
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(250);

/// News of suspend and hibernation.
pub struct Watch {
    manager: Proxy<'static>,
    changes: SignalStream<'static>,
}

/// Holds sleep up, for as long as the system allows, until it is dropped or the process is replaced.
pub struct Delay {
    _inhibitor: OwnedFd,
}

impl Watch {
    /// Starts listening. It gives `None` outside a login session, as in a container.
    pub async fn start() -> io::Result<Option<Self>> {
        // logind sets the first for every session and user service. The second names another bus.
        if ["XDG_RUNTIME_DIR", "DBUS_SYSTEM_BUS_ADDRESS"].iter().all(|it| env::var_os(it).is_none())
        {
            return Ok(None);
        }
        let subscribed = async {
            let (name, path) = ("org.freedesktop.login1", "/org/freedesktop/login1");
            let bus = Connection::system().await?;
            let manager = Proxy::new(&bus, name, path, "org.freedesktop.login1.Manager").await?;
            zbus::Result::Ok(Self {
                changes: manager.receive_signal("PrepareForSleep").await?,
                manager,
            })
        };
        subscribed.await.map(Some).map_err(io::Error::other)
    }

    /// Waits until no sleep is under way, and has the next one wait for the caller.
    pub async fn delay(&self, who: &str, why: &str) -> io::Result<Delay> {
        loop {
            match self.manager.call("Inhibit", &("sleep", who, why, "delay")).await {
                Ok(inhibitor) => return Ok(Delay { _inhibitor: inhibitor }),
                Err(zbus::Error::MethodError(name, ..)) if name == SLEEP_UNDER_WAY => {
                    tokio::time::sleep(ASK_AGAIN_AFTER).await;
                }
                Err(error) => return Err(io::Error::other(error)),
            }
        }
    }

    /// Finishes when the computer is about to sleep.
    pub async fn until_sleeping(&mut self) -> io::Result<()> {
        while let Some(signal) = self.changes.next().await {
            if signal.body().deserialize().map_err(io::Error::other)? {
                return Ok(());
            }
        }
        Err(io::ErrorKind::ConnectionAborted.into())
    }
}
