"""A demotion is silently undone, long afterwards, by another admin's `role` that once timed out.

Ana's `role ... laptop admin` fails in an outage, so Ben does it from his own desk. Later Ben makes the laptop
read-only again, and `role` returns. When Ana's desk next syncs, it carries out its old wish, although that
was met and then overruled, and the laptop is an admin again. Exits 0 if the laptop stays read-only.
CONTROL=1: Ana's desk syncs once between Ben's two commands.
"""

import rig
from rig import CONTROL
from spaces import create, let_in, machine, roster
from world import World


def check() -> str:
    with World(3) as world:
        ana, ben = machine(world, "ana", "desk", "ana"), machine(world, "ben", "desk", "ben")
        laptop = machine(world, "laptop", "laptop", "cara")
        create(ana, "news")
        let_in(ana, ben, "news", "--admin")
        let_in(ana, laptop, "news")
        ana.do("sync")

        for store in world.stores:
            store.retry_after = lambda who, method, name, body: int(method == "PUT")
        rig.expect(ana.attempt("role", ana.root / "news", "laptop", "admin", timeout=3)[0] == 75, "it should time out")
        for store in world.stores:
            store.retry_after = lambda who, method, name, body: 0
        ben.do("role", ben.root / "news", "laptop", "admin")
        if CONTROL:
            ana.do("sync")
        print("Ben:", ben.do("role", ben.root / "news", "laptop", "read-only"))
        ana.do("sync")
        figure = f"after Ana's next sync: {roster(ben, 'news')}"
        rig.expect(("laptop", "read-only", "active") in roster(ben, "news"), figure)
        return figure


rig.bar(check)
