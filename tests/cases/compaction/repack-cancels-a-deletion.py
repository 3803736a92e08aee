"""A user's deletion is silently dropped, and the file comes back, because an admin compacted meanwhile.

Nothing fails. `sources.bin` was saved with other files that have since been deleted. Ben deletes it while his
device is off, or between two `sync`s. Ana's `compact`, which `run` also does daily by itself, repacks it: the same
bytes under the same name. Nobody edits it. Ben then runs `sync`.

Right: the file is deleted everywhere. Wrong: `sync` exits 0, says SAFE, and puts the file back in Ben's folder.
CONTROL=1 leaves Ana's compaction out. Exits 0 if the deletion holds.
"""

import os
import time

import rig
from world import World


def check() -> str:
    with World(3) as world:
        ana = world.found("ana", 0, "--history", "2s")
        ben = world.join(ana, "ben")
        ana.kill()
        ben.kill()
        neighbours = [f"photo-{number}.bin" for number in range(5)]
        for name in neighbours:
            ana.write(name, base=100_000)
        ana.write("sources.bin", base=5_000)
        ana.do("sync")
        ben.do("sync")
        for name in neighbours:
            ana.delete(name)
        ana.do("sync")
        ben.do("sync")
        ben.do("compact", ben.folder)  # tells the admins what Ben has seen, as `run` does daily
        time.sleep(4)

        ben.delete("sources.bin")
        if not os.environ.get("CONTROL"):
            print("Ana's compaction:", ana.do("compact", ana.folder))
        status, (line, *_), _ = ben.attempt("sync")
        ana.do("sync")
        print(f"Ben's `sync` exits {status}:", {key: line[key] for key in ("state", "queued", "conflicts", "warnings", "notices")})
        figure = f"Ben deleted sources.bin. He now has {ben.names()}, and Ana has {ana.names()}"
        rig.expect(not ben.names() and not ana.names(), figure)
        return figure


rig.bar(check)
