"""`store remove` times out, and says that the change is remembered. The admin then replaces that store's credential.
That takes the removal back without a word: `sync` exits 0, and the store stays a home.

Right: only asking for the former state takes a change back. CONTROL=1 leaves the credential as it is.
"""

import rig
from faults import check_tokens
from folders import found, put
from rig import CONTROL
from world import World


@rig.bar
def check() -> str:
    with World(2) as world:
        check_tokens(world)["s0"].add("new-token")
        ana, old = found(world, "ana", world.stores), world.stores[0]
        put(ana, "story.txt", b"a story")
        ana.do("sync")
        old.retry_after = lambda who, method, name, body: method == "PUT"
        _, _, text = ana.attempt("store", "remove", ana.folder, old.url, timeout=5)
        assert "remembered" in text, text
        old.retry_after = lambda who, method, name, body: 0
        if not CONTROL:
            ana.env["CRANNY_STORE_TOKEN"] = "new-token"
            ana.attempt("store", "credential", ana.folder, old.url)
        ana.do("sync")
        role = next(line["role"] for line in ana.do("store", "list") if line["url"] == old.url)
        rig.expect(role != "home", "`sync` exits 0, and the store that was to be removed is still a home")
        return f"the store is {role}"
