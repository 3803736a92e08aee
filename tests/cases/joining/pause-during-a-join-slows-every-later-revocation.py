"""The store asks a joining laptop for a few pauses. The laptop takes those for a slow link, and announces a long lease for good.

Every later change of keys waits that lease out, with the store long well again.
Right: with the store and every device up, `done` comes within 30 s. CONTROL=1 asks for no pause.
"""

import rig
from spaces import create, let_in, machine
from world import World

PAUSE_S, PAUSES = 2, 2


@rig.bar
def check() -> str:
    with World(1) as world:
        desk = machine(world, "desk", "desk", "ana")
        laptop, phone = machine(world, "laptop", "laptop", "ben"), machine(world, "phone", "phone", "cai")
        create(desk, "news")
        desk.start()
        let_in(desk, phone, "news")
        refused: list[str] = []
        has_put = rig.CONTROL

        def pause(who: str, method: str, name: str, _: bytes) -> int:
            """Refuses each name twice, until the laptop first puts something."""
            nonlocal has_put
            has_put = has_put or (who, method) == ("laptop", "PUT")
            if who != "laptop" or has_put or refused.count(name) == PAUSES:
                return 0
            refused.append(name)
            return PAUSE_S

        world.stores[0].retry_after = pause
        let_in(desk, laptop, "news")
        rig.expect(bool(refused) or rig.CONTROL, "setting up: nothing was refused")
        # What the laptop may have raised for one epoch ends here.
        desk.do("role", desk.root / "news", "phone", "read-only", timeout=120)

        status, _, text = desk.attempt("revoke", "phone", "--since", "now", timeout=30)
        rig.expect(status == 0, f"`revoke` exits {status} after 30 s: {text[:200]}")
        return f"`done` comes in time after {len(refused)} pauses"
