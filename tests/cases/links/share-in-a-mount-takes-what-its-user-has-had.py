"""Ben shares from his mount: a file that an editor has just replaced, one that he has renamed, one that he has never opened, and a
colleague's new version once he has read it.

Right: each link gives that file, and only the colleague's unread version is refused. CONTROL=1 leaves that version out.
"""

import rig
from folders import opened, put
from mounts import mounted, need_fuse
from world import World


@rig.bar
def check() -> str:
    need_fuse()
    with World(1) as world:
        ana = world.found("ana", 0)
        put(ana, "story.odt", b"\0first")
        put(ana, "photo.jpg", b"\0unopened")
        ana.do("sync")
        with mounted(world, ana) as (ben, place):

            def expect_shared(name: str, data: bytes) -> None:
                rig.expect(opened(world, ben.do("share", place / name)[0]["link"]) == data, f"the link lacks {data}")

            (place / "story.tmp").write_bytes((place / "story.odt").read_bytes() + b", edited")
            (place / "story.tmp").rename(place / "story.odt")
            expect_shared("story.odt", b"\0first, edited")
            (place / "story.odt").rename(place / "final.odt")
            expect_shared("final.odt", b"\0first, edited")
            expect_shared("photo.jpg", b"\0unopened")
            if not rig.CONTROL:
                ana.do("sync")
                put(ana, "final.odt", b"\0with a name")
                ana.do("sync")
                ben.do("sync")
                rig.expect(ben.attempt("share", place / "final.odt")[0] == 1, "a version that Ben has not read is shared")
                rig.wait_until(lambda: (place / "final.odt").read_bytes() == b"\0with a name", 30, "the version arrives")
                expect_shared("final.odt", b"\0with a name")
            return "each link gives what Ben meant"
