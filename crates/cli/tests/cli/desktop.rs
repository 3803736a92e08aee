//! The tray icon and notifications, against a stand-in for the desktop on a bus of the test's own.

use std::{collections::HashMap, fs, sync::mpsc};

use zbus::{Proxy, connection::Builder, zvariant::OwnedValue};

use crate::{
    bus::Bus,
    harness::{PATIENCE, World, until},
};

/// Passes on the text of each notification.
struct Notifications(mpsc::Sender<String>);

#[zbus::interface(name = "org.freedesktop.Notifications")]
impl Notifications {
    #[expect(clippy::too_many_arguments)]
    fn notify(
        &self,
        _app: &str,
        _replaces: u32,
        _icon: &str,
        title: &str,
        text: &str,
        _actions: Vec<String>,
        _hints: HashMap<String, OwnedValue>,
        _timeout: i32,
    ) -> u32 {
        self.0.send(format!("{title}. {text}")).map_or(0, |()| 1)
    }
}

/// Passes on the bus name of each tray icon.
struct Panel(mpsc::Sender<String>);

#[zbus::interface(name = "org.kde.StatusNotifierWatcher")]
impl Panel {
    fn register_status_notifier_item(&self, name: String) {
        let _ = self.0.send(name);
    }

    #[zbus(property)]
    fn is_status_notifier_host_registered(&self) -> bool {
        true
    }
}

#[test]
fn the_desktop_hears_what_needs_the_user_and_no_name() {
    let world = World::new();
    let [mut ana, ben, spare] = ["ana/desk", "ben/laptop", "ana/spare"].map(|it| world.device(it));
    let Some(bus) = Bus::start(&mut ana, "DBUS_SESSION_BUS_ADDRESS") else { return };
    (0..30).for_each(|index| ana.write(&format!("secret/photos/{index}"), &index.to_string()));
    spare.write("kit", &world.create(&ana, "secret"));
    ana.admit(&ben, "secret", "", "");
    for (device, text) in [(&ana, "hers"), (&ben, "his")] {
        device.write("secret/secret.txt", text);
    }
    ben.ok("sync");
    ana.ok("sync");

    let ((notes, noted), (icons, shown)) = (mpsc::channel(), mpsc::channel());
    let desktop = world.block_on(async {
        Builder::address(bus.address)?
            .name("org.freedesktop.Notifications")?
            .serve_at("/org/freedesktop/Notifications", Notifications(notes))?
            .name("org.kde.StatusNotifierWatcher")?
            .serve_at("/StatusNotifierWatcher", Panel(icons))?
            .build()
            .await
    });
    let desktop = desktop.unwrap();
    let next_note = || {
        let note: String = noted.recv_timeout(PATIENCE).unwrap();
        assert!(["secret", "laptop", "spare"].iter().all(|name| !note.contains(name)), "{note}");
        note
    };
    let _running = ana.daemon();
    ana.json("ui");
    let icon = shown.recv_timeout(PATIENCE).unwrap();
    let icon_says = |words: &str| {
        let title = || async {
            let (path, interface) = ("/StatusNotifierItem", "org.kde.StatusNotifierItem");
            Proxy::new(&desktop, &*icon, path, interface)
                .await?
                .get_property::<String>("Title")
                .await
        };
        until(words, || world.block_on(title()).is_ok_and(|title| title == words));
    };
    icon_says("Cranny: Safe");
    assert!(next_note().contains("two versions"));

    spare.json("recover secret --kit-file kit --names-only");
    ana.json("revoke laptop --since now");
    fs::rename(ana.dir.join("secret/photos"), ana.dir.join("trash")).unwrap();
    let mut awaited = vec!["held back", "kit was used", "revocation is done"];
    while !awaited.is_empty() {
        let note = next_note();
        assert!(!note.contains("two versions"), "the conflict was told again");
        awaited.retain(|words| !note.contains(words));
    }
    icon_says("Cranny: Needs attention");
    ana.ok("lock");
    icon_says("Cranny: Locked");
}
