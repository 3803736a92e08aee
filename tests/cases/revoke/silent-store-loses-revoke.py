"""With one store of three silent, `revoke` records nothing for 20 s. Stopped then, it is forgotten.

The phone is a writer, and the lost laptop is one of Ana's two admins. Before it remembers the request,
`revoke` asks every home store in turn whether the other admin still has keys, and waits out the silent one.
With `--timeout 15s` it exits 75 ("Nothing is lost"), the laptop is not cut off, and no later `sync` goes on
with it. Exits 0 if the laptop is out after the next sync. CONTROL=1: no store is silent.
"""

import rig
from rig import CONTROL
from spaces import create, let_in, machine, pair, states
from world import World


def check() -> str:
    with World(3) as world:
        desk, laptop = machine(world, "desk", "desk", "ana"), machine(world, "laptop", "laptop", "ana")
        phone = machine(world, "phone", "phone", "ana")
        create(desk, "news")
        let_in(desk, laptop, "news", "--mine")
        pair(desk, phone)
        phone.do("sync")

        if not CONTROL:
            world.stores[0].fail("silent")
        status, lines, text = phone.attempt("revoke", "laptop", "--since", "now", timeout=15)
        print("revoke exits", status, states(lines), text.splitlines()[-2:])
        world.stores[0].heal()
        report = phone.attempt("sync", timeout=20)[1]
        desk.do("sync")
        synced = laptop.attempt("sync", timeout=15)[0]
        figure = f"after the next syncs, the phone lists revocations {report[0]['revocations']}, and the laptop's sync exits {synced}"
        rig.expect(synced == 77, figure)
        return figure


rig.bar(check)
