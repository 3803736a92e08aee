"""A laptop's lid closes during `check --repair`, on sound stores. An admin then bundles the small files, deletes their own names, and attests that
those are gone. The laptop wakes. Of some files it has read one copy, and now misses the others, so it puts those back. A revocation goes by the attestation.

Right: after `done`, the revoked device's live keys open no document. CONTROL=1 ends the check instead of waking it.
"""

import os
import time

import rig
from folders import found, join, put
from world import Connection, Device, World, thread

FILES = 520  # an admin bundles from 500 on
BLOB = range(4096, 4200)  # the stored size of a small file


def sleep_in_the_check(world: World, name: str) -> list[float]:
    """Suspends a device when it is half-way through the small blobs. No request is lost."""
    slept, gets, arrive = [], [], Connection.arrive
    blobs = {it for it, state in world.stores[0].disk().items() if state.size in BLOB}

    def watch(self: Connection, method: str, target: str, headers: dict[str, str], body: bytes) -> None:
        if self.who == name and method == "GET" and target.rpartition("/")[2] in blobs:
            gets.append(target)
            if len(gets) == FILES:
                slept.append(world.now())
                world.devices[name].freeze()
        return arrive(self, method, target, headers, body)

    Connection.arrive = watch
    return slept


def small_blobs(world: World) -> int:
    return sum(state.size in BLOB for state in world.stores[0].disk().values())


@rig.bar
def check() -> str:
    with World(3) as world:
        ana = found(world, "ana", world.stores)
        ana.start()
        laptop, _, stolen = (join(world, ana, name, [], ["--names-only"]) for name in ("laptop", "other", "stolen"))
        for number in range(FILES):
            put(ana, f"note{number}", os.urandom(600))
            ana.do("sync")
        ana.kill()
        ana.do("role", ana.folder, "other", "read-only")  # any change of keys, after which a running admin bundles
        laptop.do("sync")

        slept = sleep_in_the_check(world, "laptop")
        repair = thread(lambda: laptop.attempt("check", "--repair", laptop.folder, timeout=300))
        rig.wait_until(lambda: slept, 60, "setting up: nothing is checked")
        ana.start()
        rig.wait_until(lambda: rig.after(1) and small_blobs(world) < 20, 90, "setting up: nothing is bundled")
        time.sleep(20)  # until that is attested
        if rig.CONTROL:
            laptop.kill()
        laptop.thaw()
        repair.join()
        laptop.do("sync")
        stolen.do("sync")

        thief, keys = Device(world, "thief"), world.root / "keys"
        thief.crack(stolen.home, "--keys-only", "--save-keys", keys)
        status, _, _ = ana.attempt("revoke", "stolen", "--since", "now", timeout=120)
        haul = thief.crack(stolen.home, "--keys", keys)
        rig.expect("gains" in haul, f"setting up: `crack` fails: {haul}")
        rig.expect(
            status != 0 or not haul["gains"], f"after `done` the live keys open {haul['documents']} documents: {haul['gains_by_kind']}"
        )
    return f"`revoke` exits {status}, and the live keys gain {haul['gains']}"
