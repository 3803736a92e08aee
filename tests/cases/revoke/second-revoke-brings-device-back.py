"""Revoking one of the thief's devices by name brings another back in, after it was `cut off`.

The laptop let in a go-between, which let in a tablet. Ana's phone revokes the laptop with `--since`, and all
three are cut off. No admin is online yet. To be sure, she also revokes the go-between by name. That request
spares the tablet, so the admin's change of keys leaves it in. The phone says `done`, and the tablet's live keys
open what is saved afterwards. Nothing is to be spared "whatever a later request spares". Exits 0 if those keys
open nothing after `done`. CONTROL=1: there is no second `revoke`.
"""

import time

import rig
from folders import stop
from rig import CONTROL
from spaces import create, let_in, machine, roster
from world import Device, World


def check() -> str:
    with World(3) as world:
        office, laptop = machine(world, "office", "office", "ben"), machine(world, "laptop", "laptop", "ana")
        phone, thief = machine(world, "phone", "phone", "ana"), Device(world, "thief")
        between, tablet = machine(world, "between", "between", "ana"), machine(world, "tablet", "tablet", "ana")
        create(office, "news")
        office.start()
        let_in(office, phone, "news")
        let_in(phone, laptop, "news", "--mine")
        time.sleep(2)
        lost_at = int(time.time())
        let_in(laptop, between, "news", "--mine")
        let_in(between, tablet, "news", "--mine")
        thief.crack(tablet.home, "--keys-only", "--save-keys", thief.root / "keys")
        stop(office)
        phone.do("sync")

        said = phone.do("revoke", "laptop", "--since", lost_at, "--until", "cut-off")[-1]
        print("first:", said["state"], [device["device"] for device in said["devices"]])
        if not CONTROL:
            phone.do("revoke", "between", "--since", "now", "--until", "cut-off")
        phone.attempt("sync", timeout=5)
        print("the phone's devices:", roster(phone, "news"))
        office.do("sync")
        said = phone.do("revoke", "laptop", "--since", lost_at)[-1]
        print("then:", said["state"], [device["device"] for device in said["devices"]])
        (office.root / "news/after.txt").write_text("saved after done")
        office.do("sync")
        documents = thief.crack(tablet.home, "--keys", thief.root / "keys")["documents"]
        figure = f"the admin's devices: {roster(office, 'news')}; the tablet's keys open {documents} documents saved after `done`"
        rig.expect(not documents, figure)
        return figure


rig.bar(check)
