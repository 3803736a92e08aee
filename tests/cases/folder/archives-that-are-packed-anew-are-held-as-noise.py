"""Thirty gzip files are packed anew, each with a few more rows. The brake on overwriting takes them for ransomware's work.

Right: they are saved unasked. Noise behind their first bytes is still held.
CONTROL=1 adds many rows.
"""

import gzip
import os
import random

import rig
from folders import found, put, tree
from rig import CONTROL, NOT_FINISHED, expect
from world import World


@rig.bar
def check() -> str:
    with World(1) as world:
        ana = found(world, "ana", world.stores)
        for rows in 9000, 15000 if CONTROL else 9050:
            for number in range(30):
                dice = random.Random(number)
                put(ana, f"{number}.csv.gz", gzip.compress(b"".join(b"%d\n" % dice.randrange(10**5) for _ in range(rows))))
            ana.do("sync")
        for path, data in tree(ana).items():
            put(ana, path, data[:4096] + os.urandom(len(data) - 4096))
        expect(ana.attempt("sync")[0] == NOT_FINISHED, "noise passes the brake")
        return "only noise is held"
