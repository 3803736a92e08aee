"""Release 0.2.0 founded the space, and every device is updated. A laptop's revocation is done.
A store goes back to a backup from before it, and Ana says so with `store restored`. She cannot reach
that store, so only her own device withdraws `done`. The other two homes are up, and she syncs. Ben syncs after her, and his
`devices` still says `done`, while the laptop's live keys read documents from the restored store.

Right: `done` is withdrawn while its evidence is in doubt (RV13, B6), on every device that has synced since.
CONTROL=1 runs `cranny upgrade` first.
"""

from folders import join, put, settle
from releases import install, last_release, old_space
from rig import CONTROL, bar, expect
from world import Device, World


def shown(device: Device) -> str:
    """`devices` calls a revocation that is done `revoked`."""
    return next(str(it["state"]) for it in device.attempt("devices", timeout=15)[1] if it.get("device") == "laptop")


@bar
def check() -> str:
    with World(3) as world:
        (ana,), thief, store = old_space(world, last_release(), "ana"), Device(world, "thief"), world.stores[0]
        install(ana)
        if CONTROL:
            ana.do("upgrade", ana.folder)
        for number in range(4):
            put(ana, f"sources-{number}.txt", b"source %d" % number)
            ana.do("sync")
        ben, laptop = join(world, ana, "ben"), join(world, ana, "laptop", options=["--names-only"])
        settle(ana, ben, laptop)
        thief.crack(laptop.home, "--keys-only", "--save-keys", thief.root / "keys")
        backup = store.disk()
        ana.do("revoke", "laptop", "--since", "now")
        settle(ana, ben)
        store.heal(backup)
        store.retry_after = lambda who, *_: int(who == "ana")
        status = ana.attempt("store", "restored", ana.folder, store.url, timeout=15)[0]
        ana.attempt("sync", timeout=15)
        ben.attempt("sync", timeout=15)
        ben.attempt("sync", timeout=15)
        hers, his = shown(ana), shown(ben)
        documents = thief.crack(laptop.home, "--keys", thief.root / "keys")["documents"]
        figure = f"`store restored` exits {status}; Ana shows {hers}, Ben shows {his}, and live keys open {documents} documents"
        expect("revoked" not in (hers, his) or not documents, figure)
        return figure
