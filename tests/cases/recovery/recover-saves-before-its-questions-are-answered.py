"""`recover` asks whether an admin stays. That admin gets the folder's files all the same: beside `run`, after Ctrl-C, or if it is not cut off.

Right: nothing is saved until each is kept or revoked, and `recover` asks again after Ctrl-C.
"""

import time

from folders import found, put, tree
from rig import bar, converse, expect, program
from world import World


def recover(is_running: bool, stays: bool) -> None:
    with World(3) as world:
        eve, spare = found(world, "eve", world.stores), world.device("spare")
        (kit := spare.root / "kit").write_text(world.kit)
        put(spare, "plan.txt", b"not for Eve")
        eve.start()
        if is_running:
            spare.start()
            time.sleep(2)

        def answering(stay: str, go_ahead: str = "y") -> int:
            def answer(asked: str) -> str:
                if "stay?" not in asked:
                    return go_ahead if "Go ahead?" in asked else "y"
                time.sleep(6)
                return stay

            return converse([program("cranny"), "--home", spare.home, "recover", "--kit-file", kit, spare.folder], spare.env, answer)[0]

        def eve_gets_it() -> bool:
            spare.attempt("sync", timeout=5)
            eve.attempt("sync", timeout=10)
            return "plan.txt" in tree(eve)

        expect(answering("\x03") == 75 and not eve_gets_it(), "Eve gets the file though nobody has answered")
        if stays:
            expect(answering("n", "n") != 0 and not eve_gets_it(), "Eve gets the file though she is not to stay")
            spare.do("devices", spare.folder, "--checked")
        else:
            expect(answering("n") == 0, "`recover` does not go on")
        expect(eve_gets_it() == stays, f"Eve has {sorted(tree(eve))}")
        spare.do("sync")


@bar
def check() -> str:
    for is_running, stays in (True, False), (False, True):
        recover(is_running, stays)
    return "the file waits for the answers"
