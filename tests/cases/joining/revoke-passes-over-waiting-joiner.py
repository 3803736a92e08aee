"""`revoke laptop` passes over a laptop that `status` lists as waiting to join, and it is let in afterwards.

The laptop travelled, and asked to come back with the phone's `invite --mine`. The phone, a writer, has put its
papers in the log, and lists it as joining. It is stolen, and the phone revokes it by name. The admin's next
sync revokes the old entry and admits the new one, and the phone hands it the keys and says `done`. Exits 0 if
the laptop fetches nothing, or if `done` is not said. CONTROL=1: the admin has let it in before `revoke`.
"""

import rig
from folders import stop
from rig import CONTROL
from spaces import create, let_in, machine
from world import World


def check() -> str:
    with World(3) as world:
        laptop = machine(world, "laptop", "laptop", "ana")
        office, phone = machine(world, "office", "office", "ben"), machine(world, "phone", "phone", "ana")
        create(office, "news")
        (office.root / "news/sources.txt").write_text("the sources")
        office.start()
        let_in(office, laptop, "news")
        let_in(laptop, phone, "news", "--mine")
        laptop.do("sync")
        laptop.do("travel")
        stop(office)
        invite = phone.do("invite", phone.root / "news", "--mine")[0]["invite"]
        laptop.attempt("join", invite, laptop.root / "news", timeout=2)
        print("the phone lists as joining:", phone.attempt("sync")[1][0]["joining"])
        if CONTROL:
            office.do("sync")
            phone.do("sync")

        phone.do("revoke", "laptop", "--since", "1h", "--until", "cut-off")
        office.do("sync")
        said = {revocation["state"] for revocation in phone.do("sync")[0]["revocations"]}
        laptop.attempt("sync", timeout=10)
        got = sorted(file.name for file in (laptop.root / "news").glob("*.txt"))
        figure = f"the phone says {said}; the stolen laptop then fetches {got}"
        rig.expect(not got or said != {"done"}, figure)
        return figure


rig.bar(check)
