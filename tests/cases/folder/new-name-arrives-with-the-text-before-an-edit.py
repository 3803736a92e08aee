"""Ben renames a file that Ana has just edited. While her edit goes up, the new name appears beside the old, with the text from before.

She goes on under the new name as soon as it is there, and her own edit becomes a conflict copy.
Right: the new name comes with her edit, and there is no copy.
CONTROL=1 has her edit saved before Ben renames.
"""

import threading
from typing import Any
from unittest import mock

import rig

SLOW_S = 3


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ben = world.join(ana, "ben")
        final, answer, puts = ana.folder / "final.odt", world.store.answer, threading.Event()
        ana.write("draft.odt", b"first")
        world.settle(ana, ben)
        ana.write("draft.odt", b"first, second")
        if rig.CONTROL:
            world.settle(ana, ben)
        (ben.folder / "draft.odt").rename(ben.folder / "final.odt")
        ben.do("sync")

        def slowly(who: str, method: str, *rest: Any) -> rig.Answer:
            if method == "PUT":
                puts.wait(SLOW_S)
            return answer(who, method, *rest)

        with mock.patch.object(world.store, "answer", slowly):
            ana.start()
            rig.wait_until(final.exists, 180, "the new name")
            final.write_bytes(final.read_bytes() + b", third")
            puts.set()
        world.settle(ana, ben)
        rig.expect(ana.tree() == ben.tree() == {"final.odt": b"first, second, third"}, f"ana has {ana.tree()}")
        return "the new name comes with the edit"
