"""Pia's desktop offers her laptop a new space, and the store has no room for the offer. An editor then revokes the laptop.
When the store has room again, the desktop syncs only another folder.

Right: the laptop is not sent the offer, which has the space's name and credential. CONTROL=1 revokes nobody, and it is.
"""

import offers
import rig
from rig import CONTROL, Answer, Headers, Rig, expect


@rig.bar
def check() -> str:
    with Rig() as world:
        first, second = world.store.parts(2)
        ana, eva, desk, laptop = world.device("ana"), world.device("eva"), world.device("desk", False), world.device("laptop", False)
        desk.do("init", "desktop", "--member", "pia")
        laptop.do("init", "laptop", "--member", "pia")
        for admin, url in ((ana, first), (eva, second)):
            admin.do("create", admin.folder, "--store", url, "--staleness", "0s")
            admin.start()
            desk.do("join", admin.field("invite", "invite", admin.folder), desk.folder / admin.name)
        desk.start()
        offers.pair(desk, laptop)
        desk.stop()
        world.settle(desk, laptop)
        awaited = {it.name for it in world.store.log if (it.who, it.method) == ("laptop", "GET")}
        answer = world.store.answer

        def fail(who: str, method: str, name: str, headers: Headers, body: bytes) -> Answer:
            return (507, b"") if (who, method) == ("desk", "PUT") and name in awaited else answer(who, method, name, headers, body)

        world.store.answer = fail  # type: ignore[method-assign]
        desk.do("create", desk.folder / "later", "--store", first, "--staleness", "0s")
        desk.attempt("sync", "--timeout", "20s")
        offer = {it.name for it in world.store.log if it.status == 507}
        expect(len(offer) == 1, f"setting up: the store refuses {offer}")
        if not CONTROL:
            eva.do("revoke", "pia/laptop", "--since", "now")
        awaited.clear()
        mark = len(world.store.log)
        desk.do("sync", desk.folder / "ana")
        desk.do("sync")
        # The laptop's own program would pass the offer over, but its thief need not.
        is_sent = any(it.method == "PUT" and it.name in offer for it in world.store.log[mark:])
        expect(is_sent == CONTROL, f"the offer is {'sent' if is_sent else 'not sent'}")
        return "the offer goes only to a laptop that is still paired"
