"""One server has a space's store and its only admin. An order for a lost laptop is done, and so is a later one for somebody else. The server
then goes back to a backup from before both. Its user runs `store restored`, and the operator gives the first
order again. The organisation's own store is sound, and the admin is running and reporting.

Right: that ends in `done`, and the laptop then reads nothing. CONTROL=1 leaves the later order out, so the first is still in the admin's inbox.
"""

import shutil

import rig
from organisations import Organisation, admit
from rig import CONTROL, Rig, expect


@rig.bar
def check() -> str:
    with Rig() as world:
        store = world.store
        store.url, servers = store.parts(2)
        org = Organisation(world, "ana", "dan", "eve")
        org.store[1] = servers
        ana, dan, eve = org.device("ana", "server"), org.device("dan", "laptop"), org.device("eve", "laptop")
        org.space(ana, "Sources")
        ana.start()
        for device, person in (dan, "dan"), (eve, "eve"):
            admit(ana, device, "Sources", "--person", person)
            device.do("sync")
        ana.stop()
        disk, backup = ana.home.parent, world.root / "backup"
        shutil.copytree(disk, backup, ignore=shutil.ignore_patterns("socket"))
        objects = {name: list(states) for name, states in store.states.items() if name.startswith("/s1/")}

        ana.start()
        for target in ["dan/laptop"] if CONTROL else ["dan/laptop", "eve/laptop"]:
            expect(org.revoke(target, "--since", "now")[0] == 0, f"setting up: the order for {target} is not done")
        ana.stop()

        shutil.rmtree(disk)
        shutil.copytree(backup, disk)
        with store.lock:
            store.states = {name: states for name, states in store.states.items() if not name.startswith("/s1/")} | objects
        ana.do("store", "restored", ana.folder / "Sources", servers)
        ana.do("sync")
        ana.start()

        status, _, summary = org.revoke("dan/laptop", "--since", "now")
        ana.write("Sources/source.txt", b"saved after the order")
        ana.do("sync")
        dan.attempt("sync")
        reads = "Sources/source.txt" in dan.tree()
        figure = f"the order exits {status} with `{summary.get('state')}` in {summary.get('spaces')} space; the laptop reads a later save: {reads}"
        expect(status == 0 and not reads, figure)
        return figure
