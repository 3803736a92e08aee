"""Ben ignores `*.wav` and `.env`. A copy in the manner of rsync, which writes `.NAME.XXXXXX` first, is under way during a `sync`.

Right: none of those bytes reach Ana, and files that only look alike do. CONTROL=1 writes in place.
"""

import rig
from folders import found, join, put, settle, tree
from rig import CONTROL, expect
from world import World

COPIES = {".interview.wav.i9gdbM": "interview.wav", ".second.wav.k3x9qa": "second.wav", ".env.EYaFeJ": ".env"}
ALIKE = {".env.sample": b"a sample", ".story.txt.Ab3dEf": b"a story"}


@rig.bar
def check() -> str:
    with World(1) as world:
        ana = found(world, "ana", world.stores)
        ben = join(world, ana, "ben")
        put(ben, ".crannyignore", b"*.wav\n.env\n")
        for name, data in ALIKE.items():
            put(ben, name, data)
        for temporary, name in COPIES.items():
            put(ben, name if CONTROL else temporary, b"SECRET")
        ben.attempt("sync")
        ana.do("sync")
        expect(tree(ana) == ALIKE, f"Ana has {list(tree(ana))}")
        for temporary, name in () if CONTROL else COPIES.items():
            (ben.folder / temporary).rename(ben.folder / name)
        settle(ben, ana)
        expect(tree(ana) == ALIKE, f"Ana has {list(tree(ana))}")
        return "nothing that is ignored left the laptop"
