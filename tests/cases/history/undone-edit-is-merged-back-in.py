"""A user takes an edit back, and `sync` puts it in again, because a colleague had saved the file unchanged.

Ben adds a source's name to a story while Ana's editor saves it with no change, and their syncs cross.
Ben then takes the name out again. His file now equals Ana's version, so his change is never saved; his
earlier version stays live and wins the merge. `sync` exits 0 with the name back in, on every device.
Right: his last edit stands. Which version shows first is chance, so this uses 12 files.
CONTROL=1 has Ana leave the files alone.
"""

import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import rig
from rig import CONTROL, Answer

PLAIN, NAMED = b"So says a source.\n", b"So says Jo Marsh.\n"


def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ben = world.join(ana, "ben")
        paths = [f"story-{number}.txt" for number in range(12)]
        for path in paths:
            ana.write(path, PLAIN)
        world.settle(ana, ben)

        answer = world.store.answer

        def slow_to_write(who: str, method: str, *request: Any, **_: Any) -> Answer:
            time.sleep(1 if method == "PUT" else 0)
            return answer(who, method, *request)

        for path in paths:
            ben.write(path, NAMED)
            if not CONTROL:
                ana.write(path, PLAIN)
        world.store.answer = slow_to_write
        with ThreadPoolExecutor() as both:
            list(both.map(lambda device: device.do("sync"), (ana, ben)))
        world.store.answer = answer

        for path in paths:
            ben.write(path, PLAIN)
        world.settle(ben, ana)
        back = sum(ben.tree().get(path) != PLAIN for path in paths)
        figure = f"ben's last edit was reverted in {back} of {len(paths)} files; he has {len(ben.tree())} files, equal to ana's: {ana.tree() == ben.tree()}"
        rig.expect(back == 0, figure)
        return figure


rig.bar(check)
