"""An `undelete=yes` that waits for the stores lapses when another admin replaces the credential, and `done` waits for nothing.

Right: `done` waits for a credential that can undelete (docs/guide/stores.md). CONTROL=1 leaves out the other admin's change.
"""

import rig
from faults import check_tokens
from folders import found, join, settle
from rig import CONTROL
from world import World


@rig.bar
def check() -> str:
    with World(4) as world:
        tokens = check_tokens(world)
        ana = found(world, "ana", world.stores)
        ben = join(world, ana, "ben", invite=["--admin"])
        join(world, ana, "cy")
        settle(ana, ben)
        url = next(line["url"] for line in ana.do("store", "list") if line["role"] == "content")
        for store in world.stores:
            store.retry_after = lambda who, method, name, body: method == "PUT"
        status, _, text = ben.attempt("store", "add", ben.folder, url + "?undelete=yes", timeout=15)
        rig.expect(status == rig.NOT_FINISHED and "remembered" in text, f"set-up: {text}")
        for store in world.stores:
            store.retry_after = lambda who, method, name, body: 0
        if not CONTROL:
            tokens[url.rpartition("/")[2]].add("anas-token")
            ana.env["CRANNY_STORE_TOKEN"] = "anas-token"
            ana.do("store", "credential", ana.folder, url)
        settle(ben, ana)
        _, lines, text = ana.attempt("revoke", "cy", "--since", "now", timeout=40)
        rig.expect("done" not in {line.get("state") for line in lines}, "`done`, on a store that was declared to undelete")
        rig.expect("undelete" in f"{lines}{text}", f"`revoke` waits for something else: {text[-300:]}")
        return "`done` waits for the credential"
