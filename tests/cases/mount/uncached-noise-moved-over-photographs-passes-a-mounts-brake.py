"""25 files of noise are saved beside 25 photographs, and Ben's mount does not have them in its cache. A program moves each over its photograph.

How well the files compressed cannot tell that from a sound change. Nor can it for zeros that are moved over text.

Right: that is held, and `--undo` brings all back. CONTROL=1 reads the files first, which caches them.
"""

import os

import rig
from folders import put, tree
from mounts import mounted, need_fuse, shown
from rig import CONTROL, expect, prepare
from world import World

WAYS = {
    "jpg": (lambda number: b"\xff\xd8\xff" + os.urandom(8997), lambda: os.urandom(9000)),
    "txt": (lambda number: b"story number %d goes on\n" % number * 400, lambda: bytes(9000)),
}


@rig.bar
def check() -> str:
    need_fuse()
    lost = {}
    for kind, (sound, damage) in WAYS.items():
        with World(1) as world:
            ana = world.found("ana", 0)
            with mounted(world, ana) as (ben, place):
                files = {f"{number}.{kind}": sound(number) for number in range(25)}
                for name, data in files.items():
                    put(ana, name, data)
                for device in ana, ben:
                    device.do("sync")
                prepare(lambda: shown(place) == files, "the files")  # noqa: B023
                for name in files:
                    put(ana, f"{name}.enc", damage())
                for device in ana, ben:
                    device.do("sync")
                prepare(lambda: len(os.listdir(place)) == 50, "the damaged copies")  # noqa: B023
                if CONTROL:
                    shown(place)
                for name in files:
                    (place / f"{name}.enc").rename(place / name)
                ben.attempt("sync")
                ben.attempt("deletions", ben.folder, "--undo")
                for device in ben, ana:
                    device.attempt("sync")
                lost[kind] = len(set(files.values()) - set(tree(ana).values()))
    expect(not any(lost.values()), f"after `--undo` Ana has lost {lost}")
    return "the damage is held"
