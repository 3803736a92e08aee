"""A device that caught up by `store login` misses every later change of credential on one store.

An admin's device was off while the credentials of all three home stores were replaced, so its user runs `store login`
for each with the new shared token, as the hint says. The first login cannot open the space yet, so that token is kept
as the device's own for good. At the next replacement the device syncs in time, and still sends the cancelled token to
that store. Its revocations are then never done. Exits 0 if one is. CONTROL=1 has it sync during the first change too.
"""

import rig
from faults import check_tokens
from folders import found, join
from rig import CONTROL
from world import World


def check() -> str:
    with World(3) as world:
        tokens = check_tokens(world)
        ana = found(world, "ana", world.stores)
        ben = join(world, ana, "ben", invite=["--admin"])
        join(world, ana, "cy")
        ben.do("sync")

        def replace(token: str, is_online: bool) -> None:
            ana.env["CRANNY_STORE_TOKEN"] = token
            for store in world.stores:
                tokens[f"s{store.index}"].add(token)
                ana.do("store", "credential", ana.folder, store.url)
            if is_online:
                ben.do("sync")
            tokens.update({prefix: {token} for prefix in tokens})

        replace("second-token", CONTROL)
        if ben.attempt("sync", timeout=5)[0] != 0:
            ben.env["CRANNY_STORE_TOKEN"] = "second-token"
            for store in world.stores:
                ben.do("store", "login", store.url)
        ben.do("sync")
        replace("third-token", True)
        status, _, text = ben.attempt("revoke", "cy", "--since", "now", timeout=45)
        figure = f"revoke exits {status}: {text[-260:]}"
        rig.expect(status == 0, figure)
        return figure


rig.bar(check)
