"""A join has been answered, and its user has not seen that. She tries a second invite, so the space has two entries of her laptop.

Right: the first is listed as never used, and is in nobody's way: the laptop's name revokes it whole, and a journey does not ask for it.
"""

from folders import found, put, settle, tree
from rig import NOT_FINISHED, REVOKED, bar, expect
from world import World


@bar
def check() -> str:
    with World(1) as world:
        ana, laptop, tablet = found(world, "ana", world.stores), world.device("laptop"), world.device("tablet")
        put(ana, "sources.txt", b"the names")
        for device in (laptop, tablet):
            for _ in range(2):
                invite = ana.do("invite", ana.folder)[0]["invite"]
                expect(device.attempt("join", invite, device.folder, timeout=8)[0] == NOT_FINISHED, "set-up: the join waits")
                settle(ana)
            settle(device, ana)
            entries = sorted(it["state"] for it in ana.do("devices") if it.get("device") == device.name)
            expect(entries == ["active", "not-entered"] and tree(device), f"{device.name} is listed as {entries}")
        status, _, said = tablet.attempt("travel")
        expect(status == 0, f"`travel` exits {status}: {said!r}")
        status, _, said = ana.attempt("revoke", "laptop", "--yes")
        expect(status == 0 and laptop.attempt("sync")[0] == REVOKED, f"`revoke` exits {status}: {said!r}")
        return "the unused entry is in nobody's way"
