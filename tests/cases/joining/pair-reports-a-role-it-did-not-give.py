"""`pair --role read-only` lists each space as read-only and ends "It is no admin", while the device stays an admin.

The two were paired before, so the spaces that they share are left as they are. The question and the
result name the new role all the same. Exits 0 if what `pair` says is what `devices` shows.
CONTROL=1: this is the first pairing.
"""

import subprocess

import rig
from rig import CONTROL, Device, present


def pair(old: Device, new: Device, role: str) -> str:
    """Pairs as a person would see it, and returns what the old device printed."""
    argv = [word for word in old.argv("pair", "--yes", "--role", role, "--into", old.folder.parent / "paired") if word != "--json"]
    with subprocess.Popen(argv, env=old.env, stdout=subprocess.PIPE, text=True) as shown:
        try:
            code = next(line.split()[2] for line in present(shown.stdout) if line.startswith("cranny pair "))
            new.do("pair", code, "--into", new.folder)
            return present(shown.stdout).read()
        finally:
            shown.kill()


def check() -> str:
    with rig.Rig() as world:
        desktop, laptop = world.found("desktop"), world.device("laptop")
        if not CONTROL:
            pair(desktop, laptop, "admin")
        said = pair(desktop, laptop, "read-only")
        roles = [line["role"] for line in desktop.do("devices") if line["device"] == "laptop"]
        figure = f"the laptop is {roles}, and pair said: {' '.join(said.splitlines()[-2:])}"
        rig.expect("admin" not in roles or "no admin" not in said, figure)
        return figure


rig.bar(check)
