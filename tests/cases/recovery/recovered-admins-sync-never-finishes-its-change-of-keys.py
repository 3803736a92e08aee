"""The kit makes a new admin, whose `recover` and `sync` exit 0 with the older epoch still open. A colleague's `passphrase` then exits 75, and says
that `sync` finishes it. No number of syncs on both does, so her older backups go on opening the space.

Right: after those syncs `passphrase` succeeds, with no `cranny run` (CM3, SV9). CONTROL=1 syncs the former admin too.
"""

from folders import found, join, put, settle
from rig import CONTROL, bar, expect
from world import World


def trial() -> None:
    with World(3) as world:
        ana, spare, kit = found(world, "ana", world.stores), world.device("spare"), world.root / "kit"
        laptop = join(world, ana, "laptop")
        put(ana, "sources.txt", b"the names")
        settle(ana, laptop)
        kit.write_text(world.kit)
        spare.do("recover", "--kit-file", kit, spare.folder)
        settle(spare, laptop)
        settle(*([ana] if CONTROL else []), spare, laptop)
        laptop.env |= dict.fromkeys(["CRANNY_PASSPHRASE", "CRANNY_NEW_PASSPHRASE"], "five or more random words")
        if laptop.attempt("passphrase", timeout=20)[0] == 0:
            return
        for device in (spare, laptop) * 2:
            device.attempt("sync", timeout=15)
        status, _, said = laptop.attempt("passphrase", timeout=10)
        figure = f"after more syncs, `passphrase` exits {status}: {said[-160:]!r}"
        expect(status == 0, figure)


@bar
def check() -> str:
    for _ in range(2 if CONTROL else 10):  # It shows in about every second space.
        trial()
    return "`passphrase` succeeds"
