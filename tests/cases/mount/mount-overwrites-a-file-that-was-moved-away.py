"""Ben reads a report in his mount. Ana archives it and begins another under its name. His save over that name leaves the archive alone."""

import rig
from folders import put, settle
from mounts import agree, mounted, need_fuse
from world import World


@rig.bar
def check() -> str:
    need_fuse()
    with World(1) as world:
        ana = world.found("ana", 0)
        put(ana, "report", b"\0last year")
        ana.do("sync")
        with mounted(world, ana) as (ben, place):
            (place / "report").read_bytes()
            (ana.folder / "report").rename(ana.folder / "archive")
            ana.do("sync")
            put(ana, "report", b"\0ana's")
            settle(ana, ben)
            (place / "report").write_bytes(b"\0ben's")
            both = agree(ben, place, ana)
            rig.expect(both["archive"] == b"\0last year" and {b"\0ana's", b"\0ben's"} < set(both.values()), f"they have {both}")
            return "all three are kept"
