"""`attach` publishes the encrypted files that the brake holds, and `deletions --undo` then brings nothing back.

Ransomware turns 25 of Ana's files into noise of the same size, and the brake holds them. She runs
`attach`, which drops the records of files that have an old version's size. The noise is then new work,
and reaches every colleague as 25 conflicts.

Right: overwritten files are held until `--confirm` or `--undo`.
CONTROL=1: she runs `sync` instead.
"""

import os

import rig
from rig import CONTROL

FILES = {f"{number}.txt": b"the prose of story %d\n" % number * 100 for number in range(25)}


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ben = world.join(ana, "ben")
        for path, data in FILES.items():
            ana.write(path, data)
        world.settle(ana, ben)
        for path, data in FILES.items():
            ana.write(path, os.urandom(len(data)))
        rig.expect(ana.attempt("sync")[1][0]["held_overwrites"] == len(FILES), "setting up: the brake does not hold them")
        status, _ = ana.attempt(*(["sync"] if CONTROL else ["attach", ana.folder]))
        ben.do("sync")
        noise = [data for data in ben.tree().values() if data not in FILES.values()]
        figure = f"it exits {status}, and ben gets {len(noise)} files of noise"
        rig.expect(not noise, figure)
        return figure
