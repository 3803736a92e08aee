"""An old laptop that wakes after its disk was copied calls a file saved. Nobody sees it, and a revocation deletes it.

Ben writes a memo with no network, and closes his laptop. He goes on with a new one, made from a copy of its disk. The
keys change. Then the old laptop is opened for a moment. It finds the new keys, and saves under a sequence number that
its copy has used, so readers pass that over. The next revocation deletes the content, of which it has no record.

Right: the old laptop stops with the memo unsaved, or else the memo arrives.
CONTROL=1: the keys do not change before the old laptop wakes.
"""

import contextlib
import time

import rig
from folders import put
from rig import CONTROL
from twins import add_news, saves_on_waking, sleep_beside_copy
from vaults import fetches
from world import World

MEMO = b"written with no network\n"


@rig.bar
def check() -> str:
    with World(3) as world:
        ana = world.found("ana", 0)
        old = world.join(ana, "old")
        world.join(ana, "cy").kill()
        put(old, "notes", b"first\n")
        old.do("sync")
        time.sleep(4)
        sleep_beside_copy(world, old, lambda: put(old, "memo", MEMO))
        add_news(ana)
        if not CONTROL:
            ana.do("role", ana.folder, "cy", "read-only")
        time.sleep(8)
        if not saves_on_waking(world, old, "memo"):
            return "the old laptop does not call the memo saved"
        old.freeze()
        with contextlib.suppress(rig.Short):
            rig.wait_until((ana.folder / "memo").exists, 32, "the memo")
            return "the memo arrives"
        ana.do("revoke", "cy", "--since", "now", timeout=90)
        world.bytes_per_s.clear()
        old.thaw()
        time.sleep(15)
        later = "it arrives only once that runs again" if fetches(ana, "memo", MEMO) else "after a revocation it cannot be fetched at all"
        raise rig.Short(f"the old laptop called the memo saved, nobody saw it for 30 s, and {later}")
