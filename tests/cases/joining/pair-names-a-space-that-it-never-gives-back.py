"""Pia's laptop has left one of two spaces by `travel`. To get it back she runs `pair` on the laptop, and types its code on her
desktop. That lists both spaces, and asks whether the laptop should get them. She says yes, and both commands exit 0.

Right: the space arrives, or the question leaves it out. It never comes, and nothing says why.
With CONTROL=1 the desktop shows the code.
"""

import json
import subprocess

import offers
from rig import CONTROL, Rig, bar, converse, expect, present


@bar
def check() -> str:
    with Rig() as world:
        desk, laptop = world.device("desk", False), world.device("laptop", False)
        desk.do("init", "desktop", "--member", "pia")
        laptop.do("init", "laptop", "--member", "pia")
        for name in ("notes", "sources"):
            desk.do("create", desk.folder / name, "--store", world.store.url, "--staleness", "0s")
        desk.write("sources/list.txt", b"Call on Mondays.\n")
        desk.do("sync")
        offers.pair(desk, laptop)
        laptop.do("sync")
        away = next(path for path in laptop.tree() if path.endswith("list.txt")).split("/")[0]
        laptop.do("travel", laptop.folder / away)

        if CONTROL:
            offers.pair(desk, laptop)
        else:
            with subprocess.Popen(laptop.argv("pair", "--into", laptop.folder), env=laptop.env, stdout=subprocess.PIPE) as shown:
                try:
                    typed = desk.argv("pair", json.loads(present(shown.stdout).readline())["code"], "--into", desk.folder)
                    status, _, said = converse([word for word in typed if word != "--json"], desk.env, "y")
                    if status or shown.wait(60) or str(desk.folder / "sources") not in said:
                        return "`pair` does not promise that space"
                finally:
                    shown.kill()
        for device in (desk, laptop) * 4:
            device.attempt("sync", "--timeout", "20s")
        expect(
            any(path.endswith("list.txt") for path in laptop.tree()), "after a yes and four rounds of `sync`, the laptop lacks the space"
        )
        return "the space is back"
