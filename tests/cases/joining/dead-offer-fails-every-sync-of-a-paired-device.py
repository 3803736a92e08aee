"""While her paired laptop is off, Ana creates a space at her desk, and then replaces its store's credential and cancels the old one.
The desk's offer of that space keeps the old credential for 30 days. The space never reaches the laptop, and every `sync` there
exits 75, naming a store that the laptop has no space on. Offers of other spaces wait behind it.

Right: the desk makes the offer anew, and the space arrives. CONTROL=1 leaves the credential as it is.
"""

import rig
from faults import check_tokens
from rig import CONTROL
from spaces import machine, pair
from world import World


@rig.bar
def check() -> str:
    with World(2) as world:
        accepted = check_tokens(world)["s1"]
        desk, laptop = (machine(world, name, name, "ana") for name in ("desk", "laptop"))
        desk.do("create", desk.root / "first", "--store", world.stores[0].url, "--staleness", "0s")
        pair(desk, laptop)
        desk.do("create", desk.root / "later", "--store", world.stores[1].url, "--staleness", "0s")
        (desk.root / "later/story.txt").write_text("a story")
        desk.do("sync")
        if not CONTROL:
            accepted.add("new-token")
            desk.env["CRANNY_STORE_TOKEN"] = "new-token"
            desk.do("store", "credential", desk.root / "later", world.stores[1].url)
            accepted.remove(rig.TOKEN)
        for _ in range(5):
            desk.do("sync")
            status, _, text = laptop.attempt("sync", timeout=15)
        rig.expect(
            (laptop.root / "later/story.txt").exists(), f"the space has not come after five rounds; `sync` exits {status}: {text[:130]}"
        )
        rig.expect(status == 0, f"`sync` exits {status}: {text[:130]}")
        return "the later space follows"
