"""`revoke laptop` says `done` about last year's laptop, and leaves the stolen one in.

Ana's first laptop was revoked long ago. Its replacement has the same name, and was let in by another
admin since the desk last synced. The replacement is stolen. On the desk, `revoke laptop` settles the name
on the list of devices that it has on disk, finds the old, revoked entry, and never looks again. Exits 0 if
the stolen laptop fetches nothing new after `done`, or if `done` is never said.
CONTROL=1: the desk syncs once before `revoke`.
"""

import rig
from rig import CONTROL
from spaces import create, let_in, machine, roster, states
from world import World


def check() -> str:
    with World(3) as world:
        desk, office = machine(world, "desk", "desk", "ana"), machine(world, "office", "office", "ben")
        old, new = machine(world, "old", "laptop", "ana"), machine(world, "new", "laptop", "ana")
        create(office, "news")
        let_in(office, desk, "news", "--admin")
        let_in(office, old, "news")
        office.do("revoke", "laptop", "--since", "now")
        desk.do("sync")
        let_in(office, new, "news")
        new.do("sync")
        if CONTROL:
            desk.do("sync")

        status, lines, text = desk.attempt("revoke", "ana/laptop", "--since", "1h")
        print("revoke exits", status, states(lines), text)
        (desk.root / "news/after.txt").write_text("saved after done")
        report = desk.do("sync")[0]
        print("the desk's status:", report["state"], report["revocations"], "devices:", roster(desk, "news"))
        synced = new.attempt("sync", timeout=15)[0]
        got = sorted(file.name for file in (new.root / "news").glob("*.txt"))
        figure = f"revoke said {states(lines)}; the stolen laptop's `sync` then exits {synced} and fetches {got}"
        rig.expect(not got or "done" not in states(lines), figure)
        return figure


rig.bar(check)
