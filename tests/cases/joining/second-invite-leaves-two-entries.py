"""A join waits, and its user tries a second invite. The inviter lets in both requests, and one entry is never used.

Right: there is one entry, and `travel` names the first invite, which backups hold. An invite that is spent leaves a waiting join as it was.
"""

from folders import found, put, settle, tree
from rig import NOT_FINISHED, bar, expect
from world import World


@bar
def check() -> str:
    with World(3) as world:
        ana, laptop = found(world, "ana", world.stores), world.device("laptop")
        put(ana, "sources.txt", b"the names")
        first, second, ended = (ana.do("invite", ana.folder)[0] for _ in range(3))
        ana.do("invite", ana.folder, "--cancel", ended["id"])
        settle(ana)
        for invite in (first, second):
            expect(laptop.attempt("join", invite["invite"], laptop.folder, timeout=8)[0] == NOT_FINISHED, "set-up: the join waits")
        expect(laptop.attempt("join", ended["invite"], laptop.folder)[0] == 1, "set-up: the cancelled invite is refused")
        settle(ana)
        entries = [it["state"] for it in ana.do("devices") if it.get("device") == "laptop"]
        expect(entries == ["not-entered"], f"before it has entered, the laptop is listed as {entries}")
        settle(laptop, ana)
        entries = [it["state"] for it in ana.do("devices") if it.get("device") == "laptop"]
        expect(entries == ["active"] and tree(laptop), f"the laptop is listed as {entries}, and has {list(tree(laptop))}")
        status, _, said = laptop.attempt("travel")
        expect(status == 1 and first["id"] in said, f"`travel` exits {status}: {said!r}")
        ana.do("invite", ana.folder, "--cancel", first["id"])
        laptop.do("travel", "--revoked")
        return "one entry"
