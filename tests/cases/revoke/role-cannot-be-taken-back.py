"""`role FOLDER laptop writer` makes the laptop an admin.

`role ... admin` was given by mistake and stopped by its time-out before anything was decided. The user runs
`role ... writer` to take it back. Since the laptop still is a writer, that records nothing, and carries out
the earlier wish. Exits 0 if the laptop is a writer afterwards. CONTROL=1: there is no earlier command.
"""

import rig
from rig import CONTROL
from spaces import create, let_in, machine, roster
from world import World


def check() -> str:
    with World(3) as world:
        desk, laptop = machine(world, "desk", "desk", "ana"), machine(world, "laptop", "laptop", "ben")
        create(desk, "news")
        let_in(desk, laptop, "news")
        desk.do("sync")
        for store in world.stores:
            store.retry_after = lambda who, method, name, body: int(method == "PUT")
        if not CONTROL:
            print("role admin:", desk.attempt("role", desk.root / "news", "laptop", "admin", timeout=3)[::2])
        for store in world.stores:
            store.retry_after = lambda who, method, name, body: 0
        print("before:", roster(desk, "news"))
        status, _, text = desk.attempt("role", desk.root / "news", "laptop", "writer")
        figure = f"role writer exits {status} {text!r}; devices: {roster(desk, 'news')}"
        rig.expect(("laptop", "writer", "active") in roster(desk, "news"), figure)
        return figure


rig.bar(check)
