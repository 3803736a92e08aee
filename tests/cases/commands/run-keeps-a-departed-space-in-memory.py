"""After `travel` from one space, `cranny run` keeps its titles and keys in memory, because another space is mounted and the device has a passphrase.

Right: they go as soon as that is unmounted, and the other space goes on, with no passphrase asked. A lock still holds afterwards.
"""

from folders import found, put, settle
from memory import count_in
from mounts import error_of, mounted, need_fuse
from rig import bar, expect, need_root, present, wait_until
from world import World

TITLE = "deputy-minister-kovac"


@bar
def check() -> str:
    need_root()
    need_fuse()
    with World(1) as world:
        ana, leads = found(world, "ana", world.stores), world.root / "leads"
        with mounted(world, ana) as (ben, place):
            pid = present(ben.daemon).pid
            ben.do("create", leads, "--store", world.stores[0].url, "--staleness", "0s")
            (leads / TITLE).write_text(f"what {TITLE} told us")
            ben.do("sync")
            ben.env["CRANNY_NEW_PASSPHRASE"] = "five or more random words"
            ben.do("passphrase")
            del ben.env["CRANNY_NEW_PASSPHRASE"]
            with open(place / "draft.txt", "wb", 0) as draft:
                status, _, said = ben.attempt("travel", leads, "--force")
                expect(status == 0, f"set-up: {said}")
                settle(ana, ben)
                draft.write(b"a draft")
            ben.do("unmount", place)
            wait_until(lambda: not count_in(pid, TITLE.encode()), 30, "the title stays in memory")
            expect("in memory" in said, f"`travel` did not name the mount: {said!r}")
            wait_until(lambda: ben.attempt("mount", ben.folder, place)[0] == 0, 60, "the device stays locked")
            put(ana, "later.txt", b"later")
            ana.do("sync")
            wait_until(lambda: error_of((place / "later.txt").read_bytes) is None, 60, "the other space has stopped")
            expect((place / "draft.txt").read_bytes() == b"a draft", "the draft is lost")
            expect(not count_in(pid, TITLE.encode()), "the title is in memory")
            ben.do("lock")
            expect(ben.attempt("ls", ben.folder)[0] != 0, "the device is unlocked after a lock")
        return "the title has gone, and the mount goes on"
