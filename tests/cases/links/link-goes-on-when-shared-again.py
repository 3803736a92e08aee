"""A link keeps its last version through a replacement, later edits and a compaction, and goes on once it is shared again.

Right: every device says that the file has changed, and `share` updates the same link, whichever keeper runs it.
"""

import rig
from folders import found, join, opened, put, settle
from offices import prose
from world import Device, World


def is_held(device: Device) -> bool:
    return bool(device.attempt("status")[1][0]["links"][0]["changed"])


def replace(device: Device, data: bytes) -> None:
    put(device, ".goutputstream-1", data)
    (device.folder / ".goutputstream-1").rename(device.folder / "story")


@rig.bar
def check() -> str:
    with World(1) as world:
        ana = found(world, "ana", world.stores, "--history", "0s")
        first, other = prose("story", 200).encode(), prose("other", 200).encode()
        put(ana, "story", b"not yet for the public")
        ben = join(world, ana, "ben", ["--admin"])
        settle(ana, ben)
        replace(ana, first)
        link = ana.do("share", ana.folder / "story")[0]["link"]
        settle(ben, ana)
        rig.expect(opened(world, link) == first, "the link does not show what was shared")
        replace(ben, other)
        said = ben.attempt("sync")[2]
        put(ben, "story", other + b" more")
        settle(ben, ana)
        for device in ben, ana, ben, ana:
            device.do("compact", device.folder)
        settle(ana, ben)
        rig.expect(opened(world, link) == first, "the link has not kept its last version")
        rig.expect("keeps its last version" in said and is_held(ana) and is_held(ben), f"it is not said to be held: {said!r}")
        rig.expect(ana.do("share", ana.folder / "story")[0]["link"] == link, "`share` gives another link")
        rig.expect(opened(world, link) == other + b" more", "`share` does not let the link go on")
        ben.do("sync")
        replace(ben, other + b" and yet more")
        rig.expect(ben.do("share", ben.folder / "story")[0]["link"] == link, "another keeper's `share` gives another link")
        rig.expect(opened(world, link) == other + b" and yet more" and not is_held(ben), "another keeper does not go on")
        return "the link waits for `share`, and then goes on"
