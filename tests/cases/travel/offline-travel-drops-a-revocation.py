"""`travel --offline` silently throws away a pending revocation, and the stolen device stays in.

`revoke` could read but not write, and said "The request is remembered". From then on the request is only
in the space's database, where neither `travel --offline` nor an offline `status` can see it.
docs/guide/devices.md says that `travel` refuses, without --force, while such a revocation is unfinished.
Exits 0 if it refuses or names the device. CONTROL=1: reads failed too, so the request is in the device file.
"""

import rig
from rig import CONTROL


def check() -> str:
    with rig.Rig() as world:
        laptop = world.found("laptop")
        phone = world.join(laptop, "phone")
        laptop.write("leads.txt", b"leads")
        world.settle(laptop, phone)
        answer = world.store.answer
        world.store.answer = lambda who, method, *rest: answer(who, method, *rest) if method == "GET" and not CONTROL else (503, b"")
        status, _ = laptop.attempt("revoke", "phone", "--since", "now", "--timeout", "5s")
        rig.expect(status == 75, f"revoke exits {status}")
        world.store.answer, world.store.down = answer, True
        status, lines = laptop.attempt("travel", "--offline")
        named = "phone" in laptop.stderr + str(lines)
        world.store.down = False
        figure = f"travel exits {status}; it names the revocation: {named}; the phone's next sync exits {phone.attempt('sync')[0]}"
        rig.expect(status != 0 or named, figure)
        return figure


rig.bar(check)
