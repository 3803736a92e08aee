"""A space has a lender, and a writer's revocation of his laptop is done. A partial restore brings the deleted objects back, and leaves the newer ones.
His `check --repair` finds and deletes them before any admin looks.

Right: the writer shows the revocation as done again. It waits for the lender's word under newer keys, which no admin knows to begin.
CONTROL=1 restores nothing.
"""

import os

import rig
from folders import put
from vaults import await_vaulted, join, lend
from world import World


@rig.bar
def check() -> str:
    with World(1) as world:
        ana, [store] = world.found("ana", 0), world.stores
        ben, laptop = join(world, ana, "ben", "--names-only"), world.device("laptop", "owner-of-ben")
        laptop.do("join", ben.do("invite", ben.folder, "--mine")[0]["invite"], laptop.folder, "--names-only", timeout=120)
        put(ana, "archive", os.urandom(2_000_000))
        ana.do("sync")
        lend(world, ana)
        await_vaulted(world, ana, 2_000_000)
        backup = store.disk()
        ben.do("revoke", "laptop", "--since", "now", "--until", "moved", timeout=120)

        ana.freeze()
        if not rig.CONTROL:
            store.heal(backup | store.disk())
        ben.attempt("check", ben.folder, "--repair")
        states = [it["state"] for it in ben.do("status")[0]["revocations"]]
        rig.expect(rig.CONTROL or states == ["cut-off"], f"setting up: after its sweep the writer shows {states}")
        ana.thaw()
        status, _, text = ben.attempt("revoke", "laptop", "--since", "now", timeout=90)
        rig.expect(status == 0, f"`revoke` exits {status}: {text[:300]}")
        return "it is done again"
