"""Ben is on a metered link. He types `cranny pin` on a folder of films, thinks better of it, and runs `cranny pause`.

`status` says STOPPED, but the whole folder is fetched. A `pin` that is typed during the pause fetches everything too, and exits 0.

Right: "a pause also stops pins", but for the few blobs that were on their way. CONTROL=1 uses `follow`, and his ordinary folder.
"""

import os

import rig
from folders import put
from mounts import mounted, need_fuse
from rig import CONTROL, expect, prepare
from world import World, thread

FILM_BYTES, ON_THEIR_WAY = 90_000_000, 30_000_000


@rig.bar
def check() -> str:
    need_fuse()
    with World(1) as world:
        ana = world.found("ana", 0)
        with mounted(world, ana) as (ben, place):
            verb, top = ("follow", ben.folder) if CONTROL else ("pin", place)

            def fetched() -> int:
                return sum(it.size for it in list(world.requests) if (it.who, it.method) == ("ben", "GET"))

            put(ana, "films/one.mp4", os.urandom(FILM_BYTES))
            put(ana, "more/two.mp4", os.urandom(ON_THEIR_WAY))
            for device in ana, ben:
                device.do("sync", timeout=120)
            ben.do("limit", ben.folder, "--down", "3MB")
            before, command = fetched(), thread(lambda: ben.attempt(verb, top / "films", timeout=50))
            prepare(lambda: fetched() > before + 1_000_000, "the download begins")
            ben.do("pause")
            paused = fetched()
            command.join(70)
            first = fetched()
            ben.attempt(verb, top / "more", timeout=20)
            went_on, began = first - paused, fetched() - first
            expect(
                went_on < ON_THEIR_WAY and began < 1_000_000,
                f"in the pause, the first `{verb}` fetches {went_on // 10**6} MB more, and a new one {began // 10**6} MB",
            )
            return "the pause holds"
