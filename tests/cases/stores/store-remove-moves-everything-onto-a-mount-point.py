"""`store remove` must not empty the only real store onto one that this admin has found empty, and say nothing.

One of two stores shows an empty mount point. Ana's `sync` notices and refills it. Ben saves a file, which the sound store takes. Ana removes
the sound store. If that went through, no store would have that file once the disk is mounted again, and no device its keys.

Right: the command names the empty store, and succeeds once the disk is back. With CONTROL=1 the disk stays mounted.
"""

import os

import rig
from folders import put
from world import World


def check() -> str:
    with World(2) as world:
        ana = world.found("ana", 0)
        ben = world.join(ana, "ben")
        ana.kill()
        ben.kill()
        leaving, staying = world.stores
        put(ana, "old", os.urandom(100_000))
        for device in (ana, ben):
            device.do("sync")
        disk = None if rig.CONTROL else staying.disk()
        staying.heal(None if rig.CONTROL else {})
        ana.do("sync")
        ana.do("sync")
        put(ben, "report", report := os.urandom(100_000))
        ben.do("sync")
        ben.do("evict", ben.folder)
        status, _, text = ana.attempt("store", "remove", ana.folder, leaving.url)
        for device in (ben, ana):
            device.attempt("sync")
        staying.heal(disk)
        exits = [device.attempt("sync", timeout=30)[0] for device in (ana, ben)]
        if status:
            rig.expect("cranny store restored" in " ".join(text.split()), text)
            ana.do("store", "remove", ana.folder, leaving.url)
        fresh, kit = world.device("fresh"), world.root / "kit"
        kit.write_text(world.kit)
        recovered = fresh.attempt("recover", fresh.folder, "--kit-file", kit, "--yes")[0]
        is_kept = "report" in fresh.names() and (fresh.folder / "report").read_bytes() == report
        told = f"`store remove` exits {status} (names an empty store: {'found empty' in text}), `sync` {exits}, `recover` {recovered} with {fresh.names()}"
        rig.expect(is_kept and exits == [0, 0], told)
        return told


rig.bar(check)
