"""An admin's `revoke` meets an outage, and is remembered. She has no `run`. With the stores back she takes the next steps of
docs/guide/stores.md: `store credential`, and cancelling the old one. She also shares a new file. Neither command takes the revocation up
or mentions it. So the lost laptop is handed the new credential, and fetches the new file with it.

Right: no command changes the keys or saves for a device that this one is to revoke. CONTROL=1 runs `sync` first.
"""

import rig
from faults import check_tokens
from folders import found, join, put, settle
from rig import CONTROL
from world import World


@rig.bar
def check() -> str:
    with World(1) as world:
        accepted = check_tokens(world)["s0"]
        ana = found(world, "ana", world.stores)
        laptop = join(world, ana, "laptop")
        settle(ana, laptop)
        ana.disconnect()
        status, _, text = ana.attempt("revoke", "laptop", "--since", "now", timeout=5)
        assert status == rig.NOT_FINISHED and "remembered" in text, text
        ana.reconnect()
        if CONTROL:
            ana.do("sync")
        accepted.add("new-token")
        ana.env["CRANNY_STORE_TOKEN"] = "new-token"
        if ana.attempt("store", "credential", ana.folder, world.stores[0].url)[0] == 0:
            laptop.attempt("sync", timeout=15)
            accepted.remove(rig.TOKEN)
        put(ana, "new.txt", b"written after the revoke")
        ana.attempt("share", ana.folder / "new.txt")
        laptop.attempt("sync", timeout=15)
        rig.expect("new.txt" not in laptop.names(), f"the store takes only {accepted}, and the lost laptop has fetched new.txt")
        return "the laptop gets nothing"
