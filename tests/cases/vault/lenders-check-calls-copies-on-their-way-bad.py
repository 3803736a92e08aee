"""An admin runs `check` on a lender that is vaulting. The stores are as stale as declared, and none fails or loses anything.

Right: it exits 0. It exits 1 with "Some copies are bad", for pieces that have only just been put.
With CONTROL=1 `check` runs beside a revocation's move of the same files instead.
"""

import os

import rig
from folders import join, put
from rig import CONTROL
from vaults import lend
from world import World, thread


@rig.bar
def check() -> str:
    with World(3) as world:
        ana = world.found("ana", 2)
        join(world, ana, "laptop", [], ["--names-only"])
        put(ana, "interview", os.urandom(12_000_000))
        ana.do("sync")
        world.degrade(0.02, 2, False)
        if CONTROL:
            thread(lambda: ana.attempt("revoke", "laptop", "--since", "now"))
        else:
            lend(world, ana, "15s")

        answers: list[tuple[int, list[rig.Line], str]] = []
        checks = [thread(lambda: answers.append(ana.attempt("check", ana.folder))) for _ in range(30) if rig.after(1)]
        for one in checks:
            one.join()
        alarms = [(lines[-1]["bad_copies"], text) for status, lines, text in answers if status == 1]
        rig.expect(ana.attempt("check", ana.folder)[0] == 0, "setting up: some copies are bad in the end")
        rig.expect(not alarms, f"{len(alarms)} of {len(answers)} checks exit 1: {alarms[:1]}")
    return "no check raises an alarm"
