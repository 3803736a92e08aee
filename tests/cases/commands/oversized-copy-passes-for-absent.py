"""One of three homes is out while a note is saved. A second one later serves an oversized object in place of all that it was given then,
and the third, which has the note, is slow. A colleague's `sync` takes the first two for a quorum that has nothing new.

Right: junk says nothing, so the third is heard. CONTROL=1 makes the junk small.
"""

from rig import CONTROL, Answer, Headers, Rig, after, bar, expect

JUNK = b"\1" * (100 if CONTROL else 70 << 20)


@bar
def check() -> str:
    with Rig() as rig:
        desk = rig.device("desk")
        desk.do("create", desk.folder, *(word for url in rig.store.parts(3) for word in ("--store", url)), "--staleness", "0s")
        ana, ben = rig.join(desk, "ana"), rig.join(desk, "ben")
        rig.settle(desk, ana, ben)
        answer, old = rig.store.answer, set(rig.store.objects())

        def faults(who: str, method: str, name: str, headers: Headers, body: bytes) -> Answer:
            if who == "ana" and name.startswith("/s0/"):
                return 502, b""
            reply = answer(who, method, name, headers, body)
            if who == "ben" and name.startswith("/s2/"):
                after(1)
            return (200, JUNK) if (who, reply[0]) == ("ben", 200) and name.startswith("/s1/") and name in new else reply

        new: set[str] = set()
        vars(rig.store)["answer"] = faults
        ana.write("note.txt", b"saved")
        ana.do("sync")
        new |= rig.store.objects().keys() - old
        status, _ = ben.attempt("sync")
        expect(status or ben.tree(), "`sync` exits 0 without the note")
        return f"`sync` exits {status} with {ben.tree()}"
