"""A store's disk is not mounted, and the thief of Ana's laptop says that it was wiped. Ben revokes the laptop with `--since now`.

He then learns that it was taken an hour ago. Right: `done` now waits for that store, for him and for Cy, until an admin speaks.
With CONTROL=1 he gives no earlier time, and `done` stands.
"""

from copies import save_photos
from folders import found, join, settle
from rig import CONTROL, bar, expect
from world import World


@bar
def check() -> str:
    with World(3) as world:
        ben, store = found(world, "ben", world.stores), world.stores[2]
        ana, cy = (join(world, ben, name, ["--admin"]) for name in ("ana", "cy"))
        save_photos(ben, 1)
        settle(ben, ana, cy)
        store.heal({})
        ben.attempt("sync")
        ben.attempt("check", ben.folder)
        ana.do("store", "restored", ana.folder, store.url, timeout=120)
        settle(ana, ben)
        ben.do("revoke", "ana", "--since", "now", timeout=120)
        settle(ben)
        revoke = ("revoke", "ana", "--since", "now" if CONTROL else "1h")
        for admin in (ben, cy):
            status, _, said = admin.attempt(*revoke, timeout=25)
            waits = status == 75 and "cranny store restored" in " ".join(said.split())
            expect(status == 0 if CONTROL else waits, f"{admin.name}'s `revoke` exits {status}: {said[-420:]}")
        ben.do("store", "restored", ben.folder, store.url, timeout=120)
        for admin in (ben, cy):
            admin.do(*revoke, timeout=120)
        return "`done` waits for Ben's own word"
