"""Ana shares a file with her lawyer, and an admin's laptop is later revoked. That ends the link, and nobody is told.

Right: `revoke` names that link, and so does her `status` until she shares the file again. Neither names a link that she had ended herself.
CONTROL=1 revokes a writer's laptop, which ends no link.
"""

import rig
from folders import found, join, opened, put, settle
from rig import CONTROL, expect
from world import World


@rig.bar
def check() -> str:
    with World(1) as world:
        desk = found(world, "desk", world.stores)
        ana, laptop = join(world, desk, "ana"), join(world, desk, "laptop", [] if CONTROL else ["--admin"])
        for name in "for-lawyer.txt", "old.txt":
            put(ana, name, name.encode())
        link = ana.do("share", ana.folder / "for-lawyer.txt")[0]["link"]
        ana.do("share", ana.folder / "old.txt")
        ana.do("unshare", ana.folder / "old.txt")
        settle(ana, desk, laptop)

        status, _, said = desk.attempt("revoke", "laptop", "--since", "now", "--yes", timeout=180)
        expect(status == 0, f"setting up: {said}")
        ana.do("sync")
        has_ended = opened(world, link) is None
        expect(has_ended != CONTROL, "setting up: the link's end")
        for command, text in ("revoke", said), ("status", ana.attempt("status")[2]):
            expect(("for-lawyer.txt" in text) == has_ended and "old.txt" not in text, f"`{command}` says: {text}")
        ana.do("share", ana.folder / "for-lawyer.txt")
        expect("for-lawyer.txt" not in ana.attempt("status")[2], "`status` names a link that has been shared again")
        return "both name it"
