"""`travel` takes away the only device that could put back a change which nobody else has read, and says nothing of it.

Right: it says so, unless an admin has archived that change. While a revoked device still has the keys to the change, `travel` waits.
"""

import rig
from folders import found, join, put, settle
from world import World


@rig.bar
def check() -> str:
    with World(3) as world:
        desk = found(world, "desk", world.stores)
        first, second = join(world, desk, "first"), join(world, desk, "second")
        desk.start()
        phone = join(world, second, "phone", ["--mine"])
        desk.kill()
        settle(desk, first, second)

        put(first, "plan.txt", b"who told us")
        status, lines, text = first.attempt("travel")
        rig.expect(status == 0 and lines[-1].get("unread") == 1 and "no other device" in text, f"`travel` says {lines} {text!r}")

        put(second, "notes.txt", b"what they said")
        second.do("sync")
        second.do("revoke", phone.name, "--until", "cut-off")
        rig.expect(second.attempt("travel", timeout=20)[0] == 75, "`travel` leaves a change to a thief")
        desk.do("revoke", phone.name)
        status, lines, text = second.attempt("travel")
        rig.expect(status == 0 and lines[-1]["unread"] == 0 and "no other device" not in text, f"`travel` says {lines} {text!r}")
        return "it says which changes nobody has read"
