"""Ana's copy for a link is slow to upload. Meanwhile Ben, an admin, takes back her edit, which names a source.

His device renews the link. Her upload then ends, over his, and her laptop goes offline. The link shows the name, although Ben's
device runs and syncs.

Right: a link shows an edit within 30 s while a keeper runs. CONTROL=1: her upload ends before he acts.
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

        ben.start()
        ben.do("sync")
        rig.after(1)
        rig.wait_until(lambda: rig.after(1) and opened() == SAFE_TEXT, 35, f"the link shows {opened()!r}; Ben's version")
        return "the link shows Ben's version"
