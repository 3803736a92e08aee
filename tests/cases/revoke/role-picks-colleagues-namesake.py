"""`role FOLDER laptop writer`, typed on an admin that is called laptop, promotes a colleague's laptop.

Ana wants her own laptop to step down before a journey. Ben's read-only device is called laptop too. The name is
not refused as ambiguous, and nothing is asked: Ben's becomes a writer, and hers stays an admin. Exits 0 if Ben's
role is unchanged. CONTROL=1: Ben's device has another name.
"""

import rig
from rig import CONTROL
from spaces import create, let_in, machine
from world import World


def check() -> str:
    with World(3) as world:
        laptop, desk = machine(world, "anas", "laptop", "ana"), machine(world, "desk", "desk", "ana")
        bens = machine(world, "bens", "notebook" if CONTROL else "laptop", "ben")
        create(laptop, "news")
        let_in(laptop, desk, "news", "--mine")
        let_in(laptop, bens, "news", "--read-only")
        status, lines, _ = laptop.attempt("role", laptop.root / "news", "laptop", "writer")
        role = bens.do("sync")[0]["role"]
        figure = f"role exits {status} with {lines}; Ben's device is {role}"
        rig.expect(role == "read-only", figure)
        return figure


rig.bar(check)
