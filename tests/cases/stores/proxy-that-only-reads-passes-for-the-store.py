"""A store that does not mark its 404 lies behind a proxy that answers a reader's puts and deletions with 405. That is no gateway with a lost route.

Right: the reader gets a new file. CONTROL=1 leaves the proxy out.
"""

from rig import CONTROL, Rig, bar, expect


@bar
def check() -> str:
    with Rig() as rig:
        rig.store.is_marked = False
        desk = rig.found("desk")
        reader = rig.join(desk, "reader")
        rig.settle(desk, reader)
        desk.write("note.txt", b"a note")
        desk.do("sync")
        answer = rig.store.answer
        vars(rig.store)["answer"] = lambda who, method, *rest: answer(who, method, *rest) if method == "GET" or CONTROL else (405, b"")
        reader.attempt("sync", "--timeout", "20s")
        expect((reader.folder / "note.txt").exists(), f"the note does not come: {reader.stderr[-200:]!r}")
        return "the note comes"
