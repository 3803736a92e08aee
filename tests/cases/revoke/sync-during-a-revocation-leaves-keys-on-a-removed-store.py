"""A device synced after `store remove`, as that command asks, and was still shut out for good when the store went.

The space moves to another store, from its only one or from one of three after another was destroyed. The admin then revokes a
phone, and closes its lid before `done`. The laptop syncs and runs for a while, but no pickup moves while an older epoch is open.

Right: the laptop names the removed store, and `store destroyed` names the laptop, until its keys have moved. It then goes on saving.
CONTROL=1 revokes nobody.
"""

import time

import rig
from folders import found, join, put, settle, stop, tree
from rig import CONTROL, expect
from world import World


def move_off(homes: int) -> None:
    with World(homes + 2) as world:
        desk = found(world, "desk", world.stores[:homes])
        put(desk, "story.txt", b"the story")
        laptop, phone = join(world, desk, "laptop"), join(world, desk, "phone")
        settle(desk, laptop, phone)
        old = world.stores[0]
        desk.do("store", "add", desk.folder, world.stores[-1].url, "--staleness", "0s")
        if homes == 3:
            world.stores[1].fail("reset")
            desk.do("store", "destroyed", desk.folder, world.stores[1].url)
            desk.do("store", "add", desk.folder, world.stores[-2].url, "--staleness", "0s")
        desk.do("store", "remove", desk.folder, old.url)

        def names_the_store(command: str) -> bool:
            return old.url in str(laptop.do(command)[0]["warnings"])

        put(laptop, "first.txt", b"first")
        if CONTROL:
            phone.do("sync")
        else:
            desk.attempt(
                "revoke", "phone", "--since", "now", on_line=lambda line: desk.signal(9) if line.get("state") == "cut-off" else None
            )
            expect(rig.present(desk.do("status"))[0]["revocations"][0]["state"] != "done", "setting up: `done` came too soon")
            expect(names_the_store("sync") and names_the_store("status"), "the laptop does not name the store that it needs")
            laptop.start()
            time.sleep(5)
            expect(names_the_store("status"), "a running laptop does not name the store that it needs")
            stop(laptop)

            desk.do("sync")
            status, _, text = desk.attempt("store", "destroyed", desk.folder, old.url)
            expect(status == 75 and "laptop" in text and "phone" not in text, f"`store destroyed` exits {status}: {text!r}")

        expect(not names_the_store("sync"), "the laptop's keys do not move after the admin's sync")
        status, _, text = desk.attempt("store", "destroyed", desk.folder, old.url)
        expect(status == 0 and "laptop" not in text, f"`store destroyed` exits {status} after the move: {text!r}")
        old.fail("reset")
        put(laptop, "second.txt", b"second")
        laptop.do("sync")
        desk.do("sync")
        expect("second.txt" in tree(desk), "the laptop's save does not arrive")


@rig.bar
def check() -> str:
    for homes in (1, 3):
        move_off(homes)
    return "it goes on saving"
