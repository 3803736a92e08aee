"""A command meets the `cranny run` of another release, as after an upgrade with no restart.

Right: either way round, it says so at once, and does not wait for an answer that it could read.
"""

import subprocess

from rig import Rig, bar, expect, present, release


@bar
def check() -> str:
    with Rig() as rig:
        old = release(2)
        for number, (host, guest) in enumerate([(old, rig.cranny), (rig.cranny, old)]):
            home = ["--home", str(rig.root / f"home-{number}")]
            subprocess.run([host, *home, "init", "desk"], check=True, capture_output=True)
            with subprocess.Popen([host, *home, "run"], stdout=subprocess.PIPE) as running:
                present(running.stdout).readline()
                ended = subprocess.run([guest, *home, "status", "--timeout", "60s"], capture_output=True, text=True)
                running.kill()
            expect(ended.returncode == 1 and "Another release" in ended.stderr, f"{guest} exits {ended.returncode}: {ended.stderr}")
        return "each release names the other"
