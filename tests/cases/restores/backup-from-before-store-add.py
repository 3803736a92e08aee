"""A device's backup from before the home stores changed opens for as long as the device's own disk would.

The space grows from one store to three, and the laptop destroys the pickups that it has outgrown. Its backup names the first.

Right: the backup opens and syncs. It opens nothing after a new passphrase, or after a cut-off that the first store missed.
CONTROL=1 adds no store.
"""

from collections.abc import Callable

import rig
from folders import found, join, put, settle, tree
from rig import CONTROL
from world import Device, World


def opens_after(step: Callable[[World, Device, Device], None]) -> bool:
    with World(3) as world:
        ana = found(world, "ana", world.stores[:1])
        laptop = join(world, ana, "laptop")
        settle(ana, laptop)
        backup = laptop.backup("old")
        for store in [] if CONTROL else world.stores[1:]:
            ana.do("store", "add", ana.folder, store.url, "--staleness", "0s")
            settle(ana, laptop)
        step(world, ana, laptop)
        laptop.restore(backup)
        put(ana, "note.txt", b"written since")
        ana.do("sync")
        status = laptop.attempt("sync", timeout=40)[0]
        rig.expect((status == 0) == ("note.txt" in tree(laptop)), f"`sync` exits {status}, and leaves {list(tree(laptop))}")
        return status == 0


def set_passphrase(world: World, ana: Device, laptop: Device) -> None:
    laptop.env["CRANNY_NEW_PASSPHRASE"] = "correct horse battery staple"
    laptop.do("passphrase")


def cut_off(world: World, ana: Device, laptop: Device) -> None:
    world.stores[1 if CONTROL else 0].fail("reset")
    ana.do("revoke", "laptop", "--since", "now", "--until", "cut-off")
    ana.disconnect()
    world.stores[0].heal()
    backup = world.root / "laptop.old"
    rig.expect(not laptop.crack(backup / "home")["pickup_opened"], "the backup's pickup opens after `cut off`")
    ana.reconnect()


@rig.bar
def check() -> str:
    rig.expect(opens_after(lambda *_: None), "the backup no longer opens")
    rig.expect(not opens_after(set_passphrase), "the backup opens after a new passphrase")
    rig.expect(not opens_after(cut_off), "the backup opens after the cut-off")
    return "it opens, until a passphrase or a cut-off"
