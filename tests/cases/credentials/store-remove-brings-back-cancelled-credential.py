"""`store remove` on an admin that has not synced lately gives the whole space a cancelled credential back.

One admin replaces a store's credential, and cancels the old one, as documented. A second admin, whose device was off,
then removes that store. Its command copies the store's description from before it has caught up, old credential
included, and publishes that. Now no device can reach the store: the removal never ends, and no revocation is `done`.
Exits 0 if a later revocation by the first admin is done. CONTROL=1 has the second admin sync first.
"""

import rig
from faults import check_tokens
from folders import found, join, put
from rig import CONTROL
from world import World


def check() -> str:
    with World(4) as world:
        tokens = check_tokens(world)
        ana = found(world, "ana", world.stores)
        put(ana, "story.txt", b"a story")
        ben = join(world, ana, "ben", invite=["--admin"])
        join(world, ana, "cy")
        ana.do("sync")
        ben.do("sync")
        url = next(line["url"] for line in ana.do("store", "list") if line["role"] == "content")
        accepted = tokens[url.rpartition("/")[2]]
        accepted.add("second-token")
        ana.env["CRANNY_STORE_TOKEN"] = "second-token"
        ana.do("store", "credential", ana.folder, url)
        accepted.remove(rig.TOKEN)
        ana.do("store", "check", ana.folder)
        if CONTROL:
            ben.do("sync")
        removed, _, said = ben.attempt("store", "remove", ben.folder, url, timeout=30)
        revoked, _, text = ana.attempt("revoke", "cy", "--since", "now", timeout=60)
        figure = f"store remove exits {removed}: {said}\nana's revoke exits {revoked}: {text[-300:]}"
        rig.expect(revoked == 0, figure)
        return figure


rig.bar(check)
