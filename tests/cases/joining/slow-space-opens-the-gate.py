"""A stolen laptop is let into a new space after `done`, if the news of the space that revoked it takes too long to read.

Right: both joins wait, and `sync` says why. Then the laptop is refused, and the phone is let in. CONTROL=1 leaves out the delay.
"""

import rig
from rig import CONTROL
from spaces import let_in, machine, roster, states
from world import World


@rig.bar
def check() -> str:
    with World(2) as world:
        desk, laptop = machine(world, "desk", "desk", "ana"), machine(world, "laptop", "laptop", "ana")
        office, phone = machine(world, "office", "office", "ben"), machine(world, "phone", "phone", "cy")
        for space, store in zip(("news", "legal"), world.stores, strict=True):
            desk.do("create", desk.root / space, "--store", store.url, "--staleness", "0s")
        let_in(desk, office, "news", "--admin")
        let_in(desk, laptop, "news", "--mine")
        for joiner in (laptop, phone):
            invite = desk.do("invite", desk.root / "legal")[0]["invite"]
            joiner.attempt("join", invite, joiner.root / "legal", timeout=5)

        rig.expect("done" in states(office.do("revoke", "laptop", "--since", "now")), "set-up: not done")
        said = ""
        if not CONTROL:
            world.stores[0].fail("silent")
            said = str(desk.attempt("sync", desk.root / "legal", timeout=120))
            world.stores[0].heal()
        desk.attempt("sync")
        names = sorted(name.rpartition("/")[2] for name, _, state in roster(desk, "legal") if state != "revoked")
        rig.expect(names == ["desk", "phone"], f"legal has {names}")
        rig.expect(CONTROL or "waits to join" in said, f"`sync` does not say that joins wait: {said[-300:]}")
        return "only the phone is let in"
