"""A member cannot cut off her own laptop by name, because of an old entry that is already revoked.

The laptop first joined with an admin's plain invite, so as another person. It travelled, came back by
`invite --mine` from Ana's phone, and the admin revoked its old entry by id. On the phone, `revoke laptop` then
announces the live entry and revokes nothing, since one refused entry fails them all. Exits 0 if the laptop is
cut off. CONTROL=1: the laptop has no earlier entry.
"""

import rig
from rig import CONTROL
from spaces import create, let_in, machine, states
from world import World


def check() -> str:
    with World(3) as world:
        office, laptop = machine(world, "office", "office", "ben"), machine(world, "laptop", "laptop", "ana")
        phone = machine(world, "phone", "phone", "ana")
        create(office, "news")
        office.start()
        let_in(office, phone, "news")
        if not CONTROL:
            let_in(office, laptop, "news")
            old = next(line["id"] for line in office.do("devices") if line["device"] == "laptop")
            laptop.do("travel")
        let_in(phone, laptop, "news", "--mine")
        if not CONTROL:
            office.do("revoke", old, "--since", "now")
        phone.do("sync")

        status, lines, text = phone.attempt("revoke", "laptop", "--since", "now")
        synced = laptop.attempt("sync", timeout=15)[0]
        figure = f"revoke exits {status} after {states(lines)} {text.splitlines()[-2:]}; the laptop's sync exits {synced}"
        rig.expect(synced == 77, figure)
        return figure


rig.bar(check)
