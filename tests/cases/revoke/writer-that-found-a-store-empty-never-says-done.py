"""A store is wiped, and Ben, who is no admin, revokes his phone. He finds the store empty. Ana, the admin, says that it was wiped, and reaches `done`.

Right: Ben's `revoke` says `done` too, and he can travel (RV6, RV11). CONTROL=1 wipes nothing.
"""

from faults import fill
from folders import found, join, put, settle
from rig import CONTROL, bar, expect
from world import World


@bar
def check() -> str:
    with World(3) as world:
        wiped = world.stores[1]
        ana = found(world, "ana", world.stores)
        ben = join(world, ana, "ben")
        ana.start()
        phone = join(world, ben, "phone", ["--mine"])
        put(phone, "plan", b"a source")
        settle(phone, ben)
        roomy = wiped.apply
        if not CONTROL:
            wiped.heal({})
            fill(wiped)  # so that it stays empty under the new keys too
        ben.attempt("revoke", "phone", "--since", "now", timeout=20)
        wiped.apply = roomy
        ana.do("store", "restored", ana.folder, wiped.url, timeout=120)
        ana.do("revoke", "phone", "--since", "now", timeout=120)
        status, _, said = ben.attempt("revoke", "phone", "--since", "now", timeout=60)
        expect(status == 0, f"Ben's `revoke` exits {status}: {said[-300:]!r}")
        ben.do("travel")
        return "Ben's `revoke` says `done`, and he travels"
