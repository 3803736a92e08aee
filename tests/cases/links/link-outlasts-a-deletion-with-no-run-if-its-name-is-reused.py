"""With no `run`, Ana deletes two shared files, of which one's link follows it. She writes others under their names, and runs `sync`.

That looks just like an editor's save, so the links stay.

Right: `sync` and `status` say that each was replaced and its link stands, until she ends that. An edit in place gets no such warning.
CONTROL=1 also runs `sync` in between, and the links stop.
"""

from folders import found, opened, put, settle
from rig import CONTROL, bar, expect
from world import World


@bar
def check() -> str:
    with World(1) as world:
        ana = found(world, "ana", world.stores)

        def warnings(verb: str) -> str:
            return " ".join(it for line in ana.do(verb) for it in line.get("warnings", []) if "Replaced" in it)

        shared: dict[str, list[str]] = {"notes.txt": [], "diary.txt": ["--follow"], "edited.txt": []}
        for name in shared:
            put(ana, name, b"the source of %s is the driver" % name.encode())
        ana.do("sync")
        links = [ana.do("share", ana.folder / name, *options)[0]["link"] for name, options in shared.items()]
        for name in "notes.txt", "diary.txt":
            (ana.folder / name).unlink()
        if CONTROL:
            settle(ana)
        for name in shared:
            put(ana, name, b"a shopping list in %s" % name.encode())
        if CONTROL:
            expect(not warnings("sync") and opened(world, links[0]) is None, "the link has not stopped")
            return "the link has stopped"
        for verb in "sync", "status":
            expect(": diary.txt, notes.txt." in (said := warnings(verb)) and "unshare" in said, f"`{verb}` says {said!r}")
        ana.do("unshare", ana.folder / "notes.txt")
        expect(opened(world, links[0]) is None, "the link has not stopped")
        expect(": diary.txt." in (said := warnings("status")), f"after `unshare`, `status` says {said!r}")
        return "she is told that the links stand"
