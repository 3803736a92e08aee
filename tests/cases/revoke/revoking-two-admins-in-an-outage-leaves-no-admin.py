"""Pia's laptop and tablet are a space's two admins. From her phone, a writer, she revokes both, with no `--last-admin`.
The store is out as the command begins, and is back once it has said `pending`. Each name is then checked by itself, and
counts on the other to stay. Both go, the command exits 0, and nobody can save until the recovery kit is used.

Right: an admin stays, as it does with CONTROL=1, where the store is up and the command is refused.
"""

import json
import subprocess

from rig import CONTROL, Rig, bar, expect, present


@bar
def check() -> str:
    with Rig() as world:
        laptop, tablet, phone = (world.device(name, False) for name in ("laptop", "tablet", "phone"))
        for device in (laptop, tablet, phone):
            device.do("init", device.name, "--member", "pia")
        laptop.do("create", laptop.folder, "--store", world.store.url, "--staleness", "0s")
        laptop.start()
        tablet.do("join", laptop.field("invite", "invite", laptop.folder, "--mine"), tablet.folder)
        phone.do("join", laptop.field("invite", "invite", laptop.folder, "--mine", "--read-only"), phone.folder)
        laptop.do("role", laptop.folder, "phone", "writer")
        laptop.stop()
        world.settle(tablet, phone)

        world.store.down = not CONTROL
        argv = phone.argv("revoke", "laptop", "tablet", "--since", "now", "--until", "cut-off", "--timeout", "60s")
        with subprocess.Popen(argv, env=phone.env, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as command:
            for line in present(command.stdout):
                if json.loads(line).get("state") == "pending":
                    world.store.down = False
        world.store.down = False
        phone.attempt("sync", "--timeout", "10s")
        admins = [
            line["device"] for line in phone.do("devices", phone.folder) if (line.get("role"), line.get("state")) == ("admin", "active")
        ]
        figure = f"`revoke` exits {command.returncode}, and the admins are {admins}"
        expect(admins, figure)
        return figure
