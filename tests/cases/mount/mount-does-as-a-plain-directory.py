"""Random work in a mount, among few names and with pauses and kills, leaves what it leaves in a plain directory: there and for a colleague."""

import os
import random
import shutil
from collections.abc import Callable
from functools import partial
from pathlib import Path

import rig
from folders import put
from mounts import agree, error_of, mounted, need_fuse, restart, shown
from rig import expect
from world import World

NAMES = ["a", "b", "c", "d", "e", "f", "a.bak"]


def step(dice: random.Random, there: list[str]) -> tuple[str, Callable[[Path], object]]:
    new = "/".join(dice.choices(NAMES, k=dice.choice([1, 1, 2, 2, 3])))
    old, other = dice.choices(there or [new], k=2)
    data = b"\0%d " % dice.getrandbits(32) * dice.choice([1, 1, 1, 150_001])

    def append(top: Path) -> None:
        with open(top / old, "ab") as file:
            file.write(data)

    def swap(top: Path) -> None:
        for source, target in (old, "t"), (other, old), ("t", other):
            os.rename(top / source, top / target)

    acts: dict[str, Callable[[Path], object]] = {
        f"write {new}": lambda top: (top / new).write_bytes(data),
        f"rewrite {old}": lambda top: (top / old).write_bytes(data),
        f"append {old}": append,
        f"mkdir {new}": lambda top: (top / new).mkdir(),
        f"move {old} {new}": lambda top: (top / old).rename(top / new),
        f"file away {old} {new}": lambda top: ((top / old).rename(top / new), (top / old).write_bytes(data)),
        f"swap {old} {other}": swap,
        f"remove {old}": lambda top: shutil.rmtree(top / old) if (top / old).is_dir() else (top / old).unlink(),
    }
    return dice.choices(list(acts.items()), [5, 1, 1, 3, 2, 2, 1, 1])[0]


@rig.bar
def check() -> str:
    need_fuse()
    with World(1) as world:
        ana, dice = world.found("ana", 0), random.Random(os.environ.get("SEED", "1"))
        for path in "a", "b/a", "b/c/d", "c":
            put(ana, path, b"\0" + path.encode())
        ana.do("sync")
        with mounted(world, ana) as (ben, place):
            shutil.copytree(place, plain := world.root / "plain")
            for _ in range(12):
                done = []
                ben.do(dice.choice(["pause", "resume"]))
                for _ in range(25):
                    name, act = step(dice, list(shown(plain)))
                    errors = [error_of(partial(act, top)) for top in (place, plain)]
                    done += [] if errors[1] and "swap" not in name else [name]
                    expect(errors[0] == errors[1], f"{name} gives the errors {errors}, after {done}")
                if dice.random() < 0.2:
                    restart(ben, place)
                ben.do("resume")
                if ben.attempt("sync")[0]:
                    ben.attempt("deletions", ben.folder, "--confirm")
                expect(not ben.attempt("sync")[0], f"not all is saved after {done}")
                expect(shown(place) == shown(plain), f"the mount shows {list(shown(place))}, and not {list(shown(plain))}, after {done}")
            return f"{len(agree(ben, place, ana))} paths agree"
