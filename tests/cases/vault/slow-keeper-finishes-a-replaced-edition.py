"""Ana's copy for a link is slow to upload. Meanwhile Ben, an admin, takes back her edit, which names a source, renews the link and goes
offline. Her upload then ends, and so does her connection once she has put a head.

Right: that head is not of the text which he took back. CONTROL=1: her upload ends before he acts.
"""

import threading

import rig
from rig import CONTROL, Answer, Headers

SAFE_TEXT = b"a story\n"


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ben = world.found("ben")
        ana, outsider = world.join(ben, "ana"), world.device("outsider", init=False)
        ana.write("story.txt", b"a\n")
        link = ana.field("link", "share", "--follow", ana.folder / "story.txt")

        def opened() -> bytes:
            outsider.do("open", link, outsider.folder / "story.txt")
            return outsider.tree()["story.txt"]

        opened()
        ana.write("story.txt", SAFE_TEXT)
        world.settle(ana, ben)
        opened()
        safe = ben.field("version", "history", ben.folder / "story.txt")
        head, *parts = dict.fromkeys(it.name for it in world.store.log if it.who == "outsider" and it.status == 200)
        answer, (begun, may_end, offline) = world.store.answer, (threading.Event() for _ in range(3))

        def slowly(who: str, method: str, name: str, headers: Headers, body: bytes) -> Answer:
            if who == "ana" and offline.is_set():
                return 503, b""
            if (who, method) == ("ana", "PUT") and name in parts:
                begun.set()
                may_end.wait(120)
            if (who, method, name) == ("ana", "PUT", head):
                offline.set()
            return answer(who, method, name, headers, body)

        world.store.answer = slowly  # type: ignore[method-assign]
        ana.write("story.txt", b"a story\nthe source is Bob\n")
        seen = len(world.store.log)
        ana.start()
        rig.expect(begun.wait(60), "setting up: Ana does not renew the link")
        if CONTROL:
            may_end.set()
            rig.expect(offline.wait(60), "setting up: Ana's upload does not end")
        ben.do("restore", ben.folder / "story.txt", "--version", safe)
        ben.do("sync")
        rig.expect(("ben", "PUT", head) in (it[1:4] for it in world.store.log), "setting up: Ben does not renew the link")
        may_end.set()
        rig.expect(offline.wait(60), "setting up: Ana's upload does not end")
        rig.wait_until(lambda: sum(it[1:4] == ("ana", "PUT", head) for it in world.store.log[seen:]), 60, "setting up: her head")
        rig.expect(opened() == SAFE_TEXT, f"the link shows {opened()!r}")
        return "the link shows Ben's version"
