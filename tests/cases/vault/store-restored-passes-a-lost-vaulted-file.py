"""The only store is copied back from last night's backup, in which one vaulted object is cut short. The lender is running.

`store restored` is typed on an admin's device that does not lend. That cannot read the vault, and the lender, whose count is
in the backup, does not look. The command exits 0, and both devices say that all is well. The file is lost.

Right: `store restored` names the file and exits 1, or does not finish. After exit 0 the backup, which has a good copy, is let go.
With CONTROL=1 it is typed on the lender.
"""

import os

from folders import found, join, put, tree
from rig import CONTROL, after, bar, expect, present, wait_until
from vaults import await_vaulted, lend
from world import World

SIZE = 900_000


@bar
def check() -> str:
    with World(1) as world:
        (store,) = world.stores
        lender = found(world, "lender", world.stores)
        put(lender, "scan.tif", scan := os.urandom(SIZE))
        lender.do("sync")
        lender.do("evict", lender.folder)
        lender.start()
        ben = join(world, lender, "ben", ["--admin"], ["--names-only"])
        lend(world, lender)
        await_vaulted(world, lender, SIZE, 100_000)
        wait_until(lambda: after(1) and lender.do("status")[0]["bytes_to_move"] is None, 60, "setting up: the move does not end")
        lender.do("sync")
        ben.do("sync")

        def cut_short() -> None:
            states = max(store.states.values(), key=lambda it: it[-1].size)
            states[:] = [states[-1]._replace(value=present(states[-1].value)[:65536])]

        world.in_loop(cut_short)
        admin = lender if CONTROL else ben
        status, lines, _ = admin.attempt("store", "restored", admin.folder, store.url)
        states = [device.attempt("status")[1][0]["state"] for device in (lender, ben)]
        text = ben.attempt("get", ben.folder / "scan.tif", timeout=30)[2]
        expect(
            status != 0 or tree(ben) == {"scan.tif": scan}, f"it exits 0 with {lines[-1]}, the admins are {states}, and `get` says {text!r}"
        )
        return f"it exits {status} with {lines[-1:]}"
