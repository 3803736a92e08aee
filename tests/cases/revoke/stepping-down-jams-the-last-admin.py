"""Two admins step down at once. The one that is refused can never change the keys again.

Each runs `role FOLDER ITSELF writer`. One succeeds, and the other is told that this leaves no admin. Its
wish stays in its database and is part of every record that it proposes, so it is refused every time: `sync`
fails, nobody can join, and a revocation never gets past `cut off`, with nobody able to save. `role FOLDER
ITSELF admin` does not take the wish back. Exits 0 if the remaining admin can then finish a revocation.
CONTROL=1: the two commands run one after the other.
"""

import rig
from rig import CONTROL
from spaces import let_in, machine, states
from world import Device, World, thread


def check() -> str:
    with World(3) as world:
        ana, ben = machine(world, "ana", "desk", "ana"), machine(world, "ben", "desk", "ben")
        lost = machine(world, "lost", "laptop", "cara")
        urls = [word for store in world.stores for word in ("--store", store.url)]
        ana.do("create", ana.root / "news", *urls, "--staleness", "1s")
        let_in(ana, ben, "news", "--admin")
        let_in(ana, lost, "news")
        for device in (ana, ben, ana):
            device.do("sync")

        results = {}

        def step_down(device: Device) -> None:
            results[device] = device.attempt("role", device.root / "news", f"{device.name}/desk", "writer")

        running = [thread(step_down, ana)]
        if CONTROL:
            running[0].join()
        running.append(thread(step_down, ben))
        for one in running:
            one.join()
        for device, (status, _, text) in results.items():
            print(f"{device.name}: role exits {status} {text}")
        admin = next(device for device in (ana, ben) if results[device][0] != 0)

        print("role ... admin:", admin.attempt("role", admin.root / "news", f"{admin.name}/desk", "admin", timeout=20)[::2])
        print("sync:", admin.attempt("sync", timeout=20)[::2])
        status, lines, text = admin.attempt("revoke", "laptop", "--since", "now", timeout=45)
        figure = f"revoke exits {status} after {states(lines)} {text}"
        rig.expect(status == 0, figure)
        return figure


rig.bar(check)
