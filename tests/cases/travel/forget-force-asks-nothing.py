"""`forget --force` destroys a space's only keys with no question, and drops a pending revocation with no word.

docs/reference/commands.md: "A command asks before it does what cannot be undone. With no terminal it refuses instead,
unless it is given --yes or --json". `travel --force` does ask, and says "NOT REVOKED".
Exits 0 if it refuses with no terminal, and names the revocation when told yes. CONTROL=1: `travel --force`.
"""

import subprocess

import rig
from rig import CONTROL


def check() -> str:
    failures = []
    for yes in ([], ["--yes"]):
        with rig.Rig() as world:
            desktop = world.found("desktop")
            world.join(desktop, "laptop")
            if yes:
                world.store.down = True
                desktop.attempt("revoke", "laptop", "--since", "now", "--timeout", "3s")
                world.store.down = False
            argv = desktop.argv("travel" if CONTROL else "forget", desktop.folder, "--force", *yes)
            done = subprocess.run(
                [word for word in argv if word != "--json"], env=desktop.env, stdin=subprocess.DEVNULL, capture_output=True, text=True
            )
            is_out = world.devices[-1].attempt("sync")[0] != 0
            if done.returncode == 0 and not yes:
                failures.append("it went ahead with no terminal and no --yes")
            if done.returncode == 0 and yes and not is_out and "laptop" not in done.stdout + done.stderr:
                failures.append("it dropped the revocation of the laptop and did not say so")
    rig.expect(not failures, "; ".join(failures))
    return "it asks, and the revocation is carried out or named"


rig.bar(check)
