"""A gateway has lost its route to the store. It answers each get with an empty 404, and any other request with 405, as a server of static files does.
A command takes that refusal of its trial deletion for the store's. `sync` says that the device's keys are gone, and `open` that the link has ended.

Right: both call it an outage, and exit 75 (ST4). With CONTROL=1 the gateway answers every request with 404.
"""

from rig import CONTROL, NOT_FINISHED, Rig, bar, expect


@bar
def check() -> str:
    with Rig() as rig:
        desk, reader = rig.found("desk"), rig.device("reader", init=False)
        desk.write("note.txt", b"a note")
        link = desk.field("link", "share", desk.folder / "note.txt")
        rig.store.is_marked = False
        vars(rig.store)["answer"] = lambda who, method, *_: (404 if method == "GET" or CONTROL else 405, b"")
        synced = desk.attempt("sync", "--timeout", "10s")[0]
        opened = reader.attempt("open", link, reader.folder / "note.txt", "--timeout", "10s")[0]
        figure = f"`sync` exits {synced}: {desk.stderr[:60]!r}; `open` exits {opened}: {reader.stderr[:60]!r}"
        expect(synced == opened == NOT_FINISHED, figure)
        return figure
