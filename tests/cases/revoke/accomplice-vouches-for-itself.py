"""The thief's own admin can give the word that makes the owner's `revoke --since` say `done`.

The stolen laptop is an admin, and lets the thief's computer in as another person's admin. Ana's phone, a
writer, revokes the laptop with `--since`. It cannot revoke a stranger, so `done` waits "until an admin has
run `revoke` too". The thief runs that on the stranger itself. The phone says `done`, and the stranger reads
on. Exits 0 if the phone does not say `done` while the stranger is in. CONTROL=1: the thief does not run it.
"""

import time

import rig
from rig import CONTROL
from spaces import create, let_in, machine, pair, states
from world import World


def check() -> str:
    with World(3) as world:
        office, laptop = machine(world, "office", "office", "ben"), machine(world, "laptop", "laptop", "ana")
        phone, thief = machine(world, "phone", "phone", "ana"), machine(world, "thief", "desk", "eve")
        create(office, "news")
        office.start()
        let_in(office, laptop, "news", "--admin")
        pair(laptop, phone)
        time.sleep(2)
        lost_at = int(time.time())
        let_in(laptop, thief, "news", "--admin")

        status, lines, text = phone.attempt("revoke", "laptop", "--since", lost_at, timeout=25)
        print("revoke exits", status, text.splitlines()[-2:])
        if not CONTROL:
            thief.do("revoke", "laptop", "--since", "now")
        status, lines, text = phone.attempt("revoke", "laptop", "--since", lost_at, timeout=25)
        (office.root / "news/after.txt").write_text("saved after done")
        office.do("sync")
        thief.attempt("sync", timeout=15)
        got = (thief.root / "news/after.txt").exists()
        figure = f"the phone's revoke exits {status} after {states(lines)}; the thief's computer fetches new files: {got}"
        rig.expect("done" not in states(lines) or not got, figure)
        return figure


rig.bar(check)
