"""A remembered revocation never starts once its device has joined the space again.

The phone is offline when Ana runs `revoke laptop` on it. Meanwhile the thief revokes the phone, which
the documents answer with "join again". The phone joins again on the same folder. From then on every `sync`
says "Revoking laptop: pending. It starts when the stores can be reached", exits 0, and never starts it.
Exits 0 if the laptop ends up revoked, or if the phone no longer calls the request pending.
CONTROL=1: the thief leaves the phone alone.
"""

import rig
from rig import CONTROL
from spaces import create, let_in, machine
from world import World


def check() -> str:
    with World(3) as world:
        office, laptop = machine(world, "office", "office", "ben"), machine(world, "laptop", "laptop", "ana")
        phone = machine(world, "phone", "phone", "ana")
        create(office, "news")
        office.start()
        let_in(office, laptop, "news")
        let_in(laptop, phone, "news", "--mine")

        phone.disconnect()
        rig.expect(phone.attempt("revoke", "laptop", "--since", "now", timeout=5)[0] == 75, "the request should wait")
        if not CONTROL:
            laptop.do("revoke", "phone", "--since", "now")
        phone.reconnect()
        if not CONTROL:
            rig.expect(phone.attempt("sync")[0] == 77, "the phone should be out")
            let_in(office, phone, "news", "--admin")
        for _ in range(3):
            status, lines, _ = phone.attempt("sync", timeout=20)
        pending = [line for line in lines if line.get("state") == "pending"]
        is_in = laptop.attempt("sync", timeout=15)[0] != 77
        figure = f"the phone's third sync exits {status} and says {pending}; the laptop is still in: {is_in}"
        rig.expect(not (pending and is_in), figure)
        return figure


rig.bar(check)
