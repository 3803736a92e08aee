"""One command's `--timeout` ends another command that was given none.

No `run` is active. A scheduled `cranny sync --timeout 8s` is at work when the user starts `cranny pair`,
which therefore runs inside the sync's process. The sync finishes in time, waits for `pair` until its own
deadline, and exits. `pair` dies with it, and the code that it printed is worthless.

Every command works beside any other, and `pair` waits for 15 minutes. Exits 0 if it still waits after
20 s. With CONTROL=1, `pair` starts after the sync has ended.
"""

import subprocess

import rig
from rig import CONTROL, present
from world import World


def check() -> str:
    with World(3) as world:
        ana = world.found("ana", 0)
        ben = world.join(ana, "ben")
        ana.kill()
        size = ben.write("report.bin", base=400_000)
        ben.do("sync")

        world.bytes_per_s["ana"] = 200_000
        sync = ana.command("--timeout", "8s", "sync")
        rig.wait_until(lambda: any(r.who == "ana" and r.size >= size for r in world.requests), 30, "the download's start")
        if CONTROL:
            sync.wait(60)
        pair = ana.command("pair")
        rig.expect(b"code" in present(pair.stdout).readline(), "`pair` printed no code")
        try:
            pair.wait(20)
        except subprocess.TimeoutExpired:
            return "`pair` still waits"
        raise rig.Short(f"`sync` exits {sync.wait(10)}, and `pair` exits {pair.returncode}: {present(pair.stdout).read()!r}")


rig.bar(check)
