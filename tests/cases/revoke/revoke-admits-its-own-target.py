"""`revoke laptop` itself lets the laptop in again, says `done`, and the stock client goes on fetching.

The laptop left the space with `travel`, got an invite to come back, and ran `join`. The desk runs no
daemon, so the request waits in the stores. Then the laptop is stolen. `revoke laptop` revokes the old
entry, and, because it runs the space's duties, admits the waiting request of that same device. A name
"stands for that device in every space, however often it has joined", so after `done` the laptop must
fetch nothing. Exits 0 if it gets no document, or if `done` is never said.
CONTROL=1: the desk syncs once before `revoke`, so that the join is no longer pending.
"""

import rig
from rig import CONTROL
from spaces import create, let_in, machine, roster, states
from world import World


def check() -> str:
    with World(3) as world:
        desk, laptop = machine(world, "desk", "desk", "ana"), machine(world, "laptop", "laptop", "ana")
        create(desk, "news")
        (desk.root / "news/sources.txt").write_text("the sources")
        desk.do("sync")
        let_in(desk, laptop, "news")
        laptop.do("sync")
        laptop.do("travel")
        invite = desk.do("invite", desk.root / "news")[0]["invite"]
        status, _, text = laptop.attempt("join", invite, laptop.root / "news", timeout=3)
        rig.expect(status == 75, f"the join should wait for the desk: {status} {text}")
        if CONTROL:
            desk.do("sync")

        status, lines, text = desk.attempt("revoke", "laptop", "--since", "1h")
        print("revoke exits", status, states(lines), text)
        print("devices:", roster(desk, "news"))
        (desk.root / "news/after.txt").write_text("saved after done")
        desk.do("sync")
        synced = laptop.attempt("sync", timeout=15)[0]
        got = sorted(file.name for file in (laptop.root / "news").glob("*.txt"))
        figure = f"revoke said {states(lines)}; the stolen laptop's `sync` then exits {synced} and fetches {got}"
        rig.expect(not got or "done" not in states(lines), figure)
        return figure


rig.bar(check)
