"""A stolen laptop is let into a new space after `done`, if the stores of the space that revoked it are out just then.

The laptop is in `news`, and has asked to enter `legal`, which lies on other stores. It is stolen, and another admin revokes it.
The desk's next `sync` cannot read `news`, takes that for no objection, and lets the laptop into `legal`, where it stays once
`news` is back. A pairing offer would have waited.

Right: a waiting join ends if its sponsor "has a space in which the joiner was revoked" (docs/design/security.md). CONTROL=1 leaves
out the outage.
"""

import rig
from rig import CONTROL
from spaces import let_in, machine, roster, states
from world import World


def check() -> str:
    with World(2) as world:
        desk, laptop = machine(world, "desk", "desk", "ana"), machine(world, "laptop", "laptop", "ana")
        office = machine(world, "office", "office", "ben")
        for space, store in zip(("news", "legal"), world.stores, strict=True):
            desk.do("create", desk.root / space, "--store", store.url, "--staleness", "0s")
        let_in(desk, office, "news", "--admin")
        let_in(desk, laptop, "news", "--mine")
        (desk.root / "legal/sources.txt").write_text("the sources")
        desk.do("sync")
        invite = desk.do("invite", desk.root / "legal", "--mine")[0]["invite"]
        laptop.attempt("join", invite, laptop.root / "legal", timeout=5)

        rig.expect("done" in states(office.do("revoke", "laptop", "--since", "now")), "set-up: not done")
        if not CONTROL:
            world.stores[0].fail("reset")
        desk.attempt("sync", timeout=40)
        world.stores[0].heal()
        desk.attempt("sync")
        laptop.attempt("sync", timeout=10)
        got = sorted(file.name for file in (laptop.root / "legal").glob("*.txt"))
        figure = f"after `done`, the stolen laptop fetches {got} from legal; its devices: {roster(desk, 'legal')}"
        rig.expect(not got, figure)
        return figure


rig.bar(check)
