"""An owner's `revoke --since` says `done` while a stranger whom the thief let in stays, if an admin revoked first.

A thief lets a new member in with Ben's laptop, an admin. Ana, another admin, hears only that it is gone, and revokes it
with `--since now`. Ben then gives the true moment from his phone, which is no admin. It cannot revoke the stranger, and
would wait for an admin to decide. But Ana's older request, made without that moment, counts as her decision. Ben is told
`done` with no word of the stranger, Ana's `status` says `done` too, and the stranger goes on fetching.

Exits 0 if Ben's command does not say `done`, or names the stranger, or the stranger gets nothing more.
With CONTROL=1 Ben revokes first.
"""

import time

import rig
from folders import join, put, settle
from rig import CONTROL
from spaces import states
from world import World


def check() -> str:
    with World(3) as world:
        ana = world.found("ana", 0)
        laptop = join(world, ana, "laptop", ["--admin"])
        phone = join(world, laptop, "phone", ["--mine", "--read-only"])
        time.sleep(6)
        settle(phone)
        time.sleep(2)
        lost_at = time.time()
        time.sleep(2)
        stranger = join(world, laptop, "stranger")
        time.sleep(3)
        settle(phone, laptop, stranger)
        if not CONTROL:
            ana.do("revoke", "laptop", "--since", "now")

        status, lines, text = phone.attempt("revoke", "laptop", "--since", f"{time.time() - lost_at:.0f}s", timeout=25)
        put(ana, "after.txt", b"saved after done\n")
        ana.do("sync")
        stranger.attempt("sync")
        is_named = "/stranger" in f"{lines}{text}"
        figure = (
            f"the owner's `revoke` exits {status} with {states(lines)}; it names the stranger: {is_named}; who holds {stranger.names()}"
        )
        rig.expect("done" not in states(lines) or is_named or not stranger.names(), figure)
        return figure


rig.bar(check)
