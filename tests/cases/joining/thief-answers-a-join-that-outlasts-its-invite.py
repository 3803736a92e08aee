"""A source begins to join with a laptop's invite, while that laptop is off. The laptop is stolen. `done` waits until the invite has expired,
and then comes. But the join still waits. The thief answers it with the stock client, and is sent the source's folder.

Right: after `done` live keys get nothing (RV3, RV16): the join ends with its invite, or `done` waits. CONTROL=1: the join begins after the expiry.
"""

import time

from folders import found, join, put, settle, tree
from rig import CONTROL, bar, expect, need, program, wait_until
from spaces import states
from theft import Theft
from world import World, thread


@bar
def check() -> str:
    with World(3) as world:
        desk = found(world, "desk", world.stores)
        laptop, source = join(world, desk, "laptop", ["--admin"]), world.device("source")
        settle(desk, laptop)
        put(source, "names.txt", b"who told us")
        invite = laptop.do("invite", laptop.folder, "--valid-for", "20s")[0]
        theft = Theft(world, laptop)

        def enter() -> None:
            source.attempt("join", invite["invite"], source.folder, "--yes", timeout=80)

        joining = None if CONTROL else thread(enter)
        wait_until(lambda: time.time() > invite["expires"] + 1, 60, "the invite's end")
        said = states(desk.revoke(laptop, timeout=40)[1])[-1]
        asked = {it.name for it in list(world.requests) if (it.who, it.method) == ("source", "PUT")}
        theft.seen = [{name: state for name, state in seen.items() if name not in asked} for seen in theft.seen]
        theft.put_back()
        # The thief sets the laptop's clock back.
        laptop.command = lambda *args: laptop.spawn(
            [need("faketime"), "-f", "-10m", program("cranny"), "--home", laptop.home, "--json", *args]
        )
        laptop.env["FAKETIME_DONT_FAKE_MONOTONIC"] = "1"
        joining = joining or thread(enter)
        while joining.is_alive():
            laptop.attempt("sync", timeout=10)
            joining.join(1)
        source.attempt("sync", timeout=10)
        laptop.attempt("sync", timeout=10)
        figure = f"`revoke` says {said}, and the stolen laptop then has {sorted(tree(laptop))}"
        expect(said != "done" or "names.txt" not in tree(laptop), figure)
        return figure
