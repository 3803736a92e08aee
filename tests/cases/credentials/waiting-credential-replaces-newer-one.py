"""A `store credential` that timed out is carried out later, over the credential that another admin has set since.

Ben replaces a store's credential while the home stores refuse his puts, so the change is only remembered. Ana sets a
third one, and cancels the first two. Ben's next `sync` gives the whole space his cancelled one. No device can then
reach that store, and no revocation is `done`.

Right: a waiting change of a store lapses once another admin has changed the same thing. CONTROL=1 leaves out ben's try.
"""

import rig
from faults import check_tokens
from folders import found, join, put, settle
from rig import CONTROL
from world import World


@rig.bar
def check() -> str:
    with World(4) as world:
        tokens = check_tokens(world)
        ana = found(world, "ana", world.stores)
        put(ana, "story.txt", b"a story")
        ben = join(world, ana, "ben", invite=["--admin"])
        join(world, ana, "cy")
        settle(ana, ben)
        url = next(line["url"] for line in ana.do("store", "list") if line["role"] == "content")
        accepted = tokens[url.rpartition("/")[2]]
        accepted |= {"bens-token", "anas-token"}
        if not CONTROL:
            for store in world.stores:
                if store.url != url:
                    store.retry_after = lambda who, method, name, body: method == "PUT"
            ben.env["CRANNY_STORE_TOKEN"] = "bens-token"
            status, _, text = ben.attempt("store", "credential", ben.folder, url, timeout=15)
            assert status == rig.NOT_FINISHED and "remembered" in text, text
            for store in world.stores:
                store.retry_after = lambda who, method, name, body: 0
        ana.env["CRANNY_STORE_TOKEN"] = "anas-token"
        ana.do("store", "credential", ana.folder, url)
        accepted -= {rig.TOKEN, "bens-token"}
        ben.attempt("sync", timeout=20)
        status, _, text = ana.attempt("revoke", "cy", "--since", "now", timeout=30)
        rig.expect(status == 0, f"ana's revoke exits {status}: {' '.join(text.split())[-300:]}")
        return "ana's credential stays"
