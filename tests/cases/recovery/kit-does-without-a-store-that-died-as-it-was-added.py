"""A second store dies while `store add` runs, and the admin is lost before it has declared that store destroyed.

Right: `recover` asks whether the store is gone for good, and then restores the files.
"""

from folders import found, put, tree
from rig import bar, converse, expect, program
from world import State, World


@bar
def check() -> str:
    with World(2) as world:
        old, new = world.stores
        ana, spare, apply = found(world, "ana", [old]), world.device("spare"), old.apply
        put(ana, "story.txt", b"the story")
        ana.do("sync")

        def fatal(who: str, method: str, name: str, body: bytes) -> tuple[int, State]:
            if method == "PUT" and new.states:
                new.fault = "reset"
            return apply(who, method, name, body)

        old.apply = fatal
        ana.attempt("store", "add", ana.folder, new.url, "--staleness", "0s", timeout=20)
        new.fail("reset")
        (kit := spare.root / "kit").write_text(world.kit)
        status, *said = converse([program("cranny"), "--home", spare.home, "recover", "--kit-file", kit, spare.folder], spare.env, "y")
        expect(status == 0 and tree(spare) == tree(ana), f"`recover` exits {status}: {said}")
        put(spare, "later.txt", b"later")
        spare.do("sync")
        ana.do("sync")
        expect(tree(spare) == tree(ana), "the first admin, once it is back, does not get the new one's file")
        return "restored"
