"""Pia's desktop and laptop are paired. On the laptop she runs `forget` on a finished project, with no `--force` and the stores up.
She takes 35 s over its question. That ends all the laptop's pairings, and nothing says so: later spaces never come.

Right: a space that the desktop makes afterwards reaches the laptop, or `forget` says that the pairing has ended.
With CONTROL=1 she answers at once.
"""

import time

import offers
from rig import CONTROL, Rig, bar, converse, expect


@bar
def check() -> str:
    with Rig() as world:
        desk, laptop = world.device("desk", False), world.device("laptop", False)
        desk.do("init", "desktop", "--member", "pia")
        laptop.do("init", "laptop", "--member", "pia")

        def found(name: str) -> None:
            desk.do("create", desk.folder / name, "--store", world.store.url, "--staleness", "0s")
            desk.write(f"{name}/plan.txt", name.encode())
            for device in (desk, laptop) * 3:
                device.attempt("sync", "--timeout", "20s")

        found("notes")
        offers.pair(desk, laptop)
        found("finished")
        assert "finished/plan.txt" in laptop.tree()

        def answer(_: str) -> str:
            time.sleep(0 if CONTROL else 35)
            return "y"

        status, _, said = converse(
            [word for word in laptop.argv("forget", laptop.folder / "finished") if word != "--json"], laptop.env, answer
        )
        assert status == 0, said
        if "pair" in said.lower():
            return "`forget` tells of the pairing"
        found("later")
        expect("later/plan.txt" in laptop.tree(), "the later space does not reach the laptop, and nothing has said that the pairing ended")
        return "the later space arrives"
