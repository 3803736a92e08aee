"""An older program is run on a home that this one has opened, where it would overlook held changes and newer records.

Right: it refuses, changes nothing, and this program goes on as before.
"""

from pathlib import Path

from folders import put, tree, use_program
from releases import install, last_release, old_space
from rig import bar, expect, release
from world import World

WORDS = "five or more random words"


def contents(home: Path) -> dict[Path, bytes]:
    return {file: file.read_bytes() for file in home.rglob("*") if file.is_file()}


@bar
def check() -> str:
    with World(1) as world:
        ana, ben = old_space(world, last_release(), "ana", "ben")
        ben.env |= {"CRANNY_NEW_PASSPHRASE": WORDS, "CRANNY_PASSPHRASE": WORDS}
        ben.do("passphrase")
        for device in ana, ben:
            install(device)
            device.do("status")
            put(device, device.name, b"kept")
            before, asked = contents(device.home), len(world.requests)
            for old, words in (last_release(), "install the latest"), (release(2), "install the latest"), (release(1), "version 2"):
                use_program(device, old)
                for command in ["sync"], ["status"], ["init", "anew"]:
                    status, _, said = device.attempt(*command, timeout=10)
                    expect(status == 1 and words in said, f"{Path(old).name} {command[0]} exits {status}: {said}")
            expect(contents(device.home) == before and len(world.requests) == asked, "an older program has touched the home or a store")
            install(device)
            device.do("sync")
        expect({"ana", "ben"} <= tree(ben).keys(), f"ben has {sorted(tree(ben))}")
        return "three releases refuse the home, with and without a passphrase"
