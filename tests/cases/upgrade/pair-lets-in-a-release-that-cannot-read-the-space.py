"""A laptop with 0.2.0 is paired with a desk whose space is in format 3. The desk's `pair` exits 0 and makes the laptop an admin.
The laptop's fails with "a stored object is malformed", as does each later `sync`. Nothing speaks of a version.

Right: the earlier version is not let in, as with an invite's code. CONTROL=1 gives the laptop this version.
"""

import rig
from releases import last_release, old_device
from rig import CONTROL, present
from spaces import create, machine, roster
from world import World, thread


@rig.bar
def check() -> str:
    with World(1) as world:
        desk = machine(world, "desk", "desk", "ana")
        laptop = old_device(world, rig.program("cranny") if CONTROL else last_release(), "laptop")
        create(desk, "work")
        codes: list[str | None] = []
        host = thread(
            lambda: desk.attempt(
                "pair", "--into", desk.root, "--role", "admin", timeout=30, on_line=lambda line: codes.append(line.get("code"))
            )
        )
        rig.wait_until(lambda: codes, 30, "the pairing code")
        status, _, text = laptop.attempt("pair", present(codes[0]), "--into", laptop.root, timeout=30)
        host.join(60)
        devices = roster(desk, "work")
        rig.expect(status == 0 or len(devices) == 1, f"the laptop's `pair` exits {status} with {text!r}, and the space has {devices}")
        return f"the laptop's `pair` exits {status}"
