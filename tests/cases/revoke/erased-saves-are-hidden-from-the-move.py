"""A thief erases the record of a save that nobody has read, so the move does not know of its content.

Right: there is no `done`, and `revoke` names the writer. Once that has synced, `done` comes and the file arrives. Another sleeper holds nothing up.
"""

import rig
from folders import found, join, put, settle, tree
from world import World


@rig.bar
def check() -> str:
    with World(3) as world:
        desk = found(world, "desk", world.stores)
        writer, other = (join(world, desk, name) for name in ("writer", "other"))
        laptop = join(world, desk, "laptop", options=["--names-only"])
        put(other, "notes.txt", b"old news")
        settle(desk, writer, other, laptop)
        before = [store.disk() for store in world.stores]
        put(writer, "plan.txt", b"who told us")
        writer.do("sync")
        began = len(world.requests)
        laptop.do("sync")
        # The thief deletes what is new among the names that the laptop has asked for.
        named = {request.name for request in list(world.requests)[began:] if request.who == "laptop"}
        for store, old in zip(world.stores, before, strict=True):
            store.heal(
                {name: state for name, state in store.disk().items() if name not in named or (name in old and old[name].value is not None)}
            )

        status, lines, text = desk.attempt("revoke", "laptop", timeout=30)
        rig.expect("plan.txt" not in {line["path"] for line in desk.do("ls", desk.folder)}, "setting up: the record is not erased")
        rig.expect(status == 75 and all(line.get("state") != "done" for line in lines), f"`revoke` exits {status}")
        rig.expect("writer/writer" in text and "other/other" not in text, f"`revoke` says {text!r}")
        writer.do("sync")
        desk.do("revoke", "laptop")
        desk.do("sync")
        rig.expect(tree(desk).get("plan.txt") == b"who told us", "the file is lost")
        return "`done` waits for the writer"
