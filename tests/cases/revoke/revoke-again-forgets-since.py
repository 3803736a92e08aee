"""Running `revoke laptop --since 10s` again, as its hint says, spares the thief's device, and says `done`.

The desk is offline when the laptop goes missing, so the revocation is remembered with its `--since`. The
thief pairs a device of their own with the laptop. The desk had seen that device, and would revoke it. Back
online, the user repeats the very same command ("reconnect, then run this again"; "nothing starts over").
That replaces the remembered moment with a later one, and the thief's device stays in. A space that has
taken a request over keeps the earlier moment. Exits 0 if the thief's device fetches nothing new after
`done`. CONTROL=1: the user runs `sync` first, which is the hint's other choice.
"""

import time

import rig
from rig import CONTROL
from spaces import create, let_in, machine, roster, states
from world import World


def check() -> str:
    with World(3) as world:
        desk, laptop = machine(world, "desk", "desk", "ana"), machine(world, "laptop", "laptop", "ana")
        thief = machine(world, "thief", "tablet", "ana")
        create(desk, "news")
        let_in(desk, laptop, "news", "--mine")
        time.sleep(11)
        let_in(laptop, thief, "news", "--mine")  # the laptop went missing just before this
        desk.do("sync")

        command = "revoke", "laptop", "--since", "10s"
        desk.disconnect()
        status, lines, text = desk.attempt(*command, timeout=12)
        print("offline, revoke exits", status, text.splitlines()[-1])
        desk.reconnect()
        if CONTROL:
            desk.do("sync")
        status, lines, text = desk.attempt(*command)
        print("online, revoke exits", status, states(lines), "devices:", roster(desk, "news"))

        (desk.root / "news/after.txt").write_text("saved after done")
        desk.do("sync")
        thief.attempt("sync", timeout=15)
        got = sorted(file.name for file in (thief.root / "news").glob("*.txt"))
        figure = f"after {states(lines)[-1]}, the thief's device fetches {got}"
        rig.expect(not got or "done" not in states(lines), figure)
        return figure


rig.bar(check)
