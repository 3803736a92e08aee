"""Ana exports 25 tables again, each a few rows longer, and gzips them. Later she renames a folder of 25 small pictures and touches them.
Each time `sync` holds them all, as if they had been turned into noise.

Right: "ordinary edits do not count, however many" (FO18). CONTROL=1 has 15 of each.
"""

import gzip
import random

import rig
from rig import CONTROL


def table(seed: int, rows: int) -> bytes:
    chance = random.Random(seed)
    return gzip.compress("".join(f"{rows - row},{chance.random()}\n" for row in range(rows)).encode())


@rig.bar
def check() -> str:
    numbers, statuses = range(15 if CONTROL else 25), []
    with rig.Rig() as world:
        ana = world.found("ana")
        for rows in 5000, 5100:
            for number in numbers:
                ana.write(f"{number}.csv.gz", table(number, rows))
            statuses.append(ana.attempt("sync")[0])
    with rig.Rig() as world:
        ana = world.found("ana")
        for number in numbers:
            ana.write(f"new/{number}.webp", b"RIFF" + random.randbytes(50_000))
        ana.do("sync")
        for picture in (ana.folder / "new").rename(ana.folder / "chosen").iterdir():
            picture.touch()
        statuses.append(ana.attempt("sync")[0])
    rig.expect(not any(statuses), f"`sync` exits {statuses[1]} for the tables, and {statuses[2]} for the pictures")
    return "nothing is held"
