"""25 files have one number on each line, some of which repeat. Ben replaces them with other numbers, as a `git checkout` may.

The digits pass for noise that is spelled in hexadecimal, and all are held.

Right: they are saved. CONTROL=1 gives each number a unit.
"""

import rig
from folders import found, put
from rig import CONTROL, expect
from world import World


@rig.bar
def check() -> str:
    with World(1) as world:
        ben = found(world, "ben", world.stores)
        for digits in str.maketrans("24", "35"), {}:
            for gauge in range(25):
                put(ben, f"{gauge}.csv", "".join(f"{it}{' mm' * CONTROL}\n" for it in range(gauge, 301)).translate(digits).encode())
            status, _, text = ben.attempt("sync")
            expect(status == 0, f"`sync` exits {status}: {text[:40]}")
        return "they are saved"
