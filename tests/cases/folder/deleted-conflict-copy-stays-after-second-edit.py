"""A conflict copy that a colleague deletes stays for ever, if its file was edited again before the conflict showed.

Ana and Ben edit the same files apart. Ana saves first, goes off, and edits them again before she hears of his
versions. Once both show the conflicts, Ben settles them by deleting the copies. Right: they leave Ana's folder
too. Her device waited for a copy of her first edit, which her second had replaced, and said `fetching`.
Chance decides which side keeps the name, so there are many files. CONTROL=1 leaves out her second edit.
"""

import rig
from rig import CONTROL, present
from world import World

NAMES = [f"{number}.doc" for number in range(18)]


def check() -> str:
    with World(1) as world:
        ana = world.found("ana", 0)
        ben = world.join(ana, "ben")
        for name in NAMES:
            ana.write(name)
        rig.wait_until(lambda: ben.tree() == ana.tree(), 30, "the first versions")
        ana.kill()
        ben.kill()
        for device in ana, ben:
            for name in NAMES:
                device.write(name)
            device.do("sync")
        for name in [] if CONTROL else NAMES:
            ana.write(name)
        ana.start()
        ben.start()
        rig.wait_until(lambda: ben.tree() == ana.tree() and len(ana.names()) == 2 * len(NAMES), 30, "the conflict copies")

        for copy in set(ben.names()) - set(NAMES):
            ben.delete(copy)
        ben.do("sync")
        status = ana.attempt("sync", timeout=30)[0]
        left = len(ana.names()) - len(NAMES)
        figure = f"ana keeps {left} deleted copies; `sync` exits {status}; she is {present(ana.status())['state']}"
        rig.expect(status == 0 and ana.tree() == ben.tree(), figure)
        return figure


rig.bar(check)
