"""`revoke --until cut-off` exits 0 before any other device can know of the revocation.

The phone's first save waits 2S + 3 s, as after every boot (here its home was moved, which has the same
effect). The cut-off takes S + 2 s, so the command says `cut off` and ends with the request still only on
the phone's disk. The phone is then gone. The admin is running, never changes the keys, and shows the laptop as
active, and a thief's live keys open what is saved afterwards. Exits 0 if the running admin finishes it.
CONTROL=1: the phone's home stays where it is.
"""

import shutil
import time

import rig
from rig import CONTROL
from spaces import let_in, machine, roster, states
from world import Device, World


def check() -> str:
    with World(3) as world:
        office, laptop = machine(world, "office", "office", "ben"), machine(world, "laptop", "laptop", "ana")
        phone, thief = machine(world, "phone", "phone", "ana"), Device(world, "thief")
        urls = [word for store in world.stores for word in ("--store", store.url)]
        office.do("create", office.root / "news", *urls, "--staleness", "1s")
        office.start()
        let_in(office, laptop, "news")
        let_in(laptop, phone, "news", "--mine")
        phone.do("sync")
        thief.crack(laptop.home, "--keys-only", "--save-keys", thief.root / "keys")
        if not CONTROL:
            shutil.copytree(phone.home, phone.root / "moved", ignore=shutil.ignore_patterns("socket"))
            shutil.rmtree(phone.home)
            phone.home = phone.root / "moved"

        lines = phone.do("revoke", "laptop", "--since", "now", "--until", "cut-off")
        print("revoke exits 0 after", states(lines))
        time.sleep(45)
        (office.root / "news/after.txt").write_text("saved long after the cut-off")
        office.do("sync")
        report = thief.crack(laptop.home, "--keys", thief.root / "keys")
        state = next(state for name, _, state in roster(office, "news") if name == "laptop")
        figure = f"45 s later the running admin shows the laptop as {state}; its keys open {report['documents']} new documents"
        rig.expect(state == "revoked", figure)
        return figure


rig.bar(check)
