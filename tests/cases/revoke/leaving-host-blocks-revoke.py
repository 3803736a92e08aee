"""`revoke` and `status` hang, without a word, while `pair` waits in another terminal.

No `run` is active and nothing is faulty. The user starts `cranny sync`, and while it is at work,
`cranny pair` in a second terminal. The sync finishes its pass, removes the home's socket, and keeps
the home's lock until `pair` ends, which is up to 15 minutes. Every later command polls that lock in
silence. (`ls | less`, or any question left unanswered, does the same in place of `pair`; so does a
`run` that is being stopped in place of `sync`.)

Every command works beside any other, and `cut off` comes within 30 s. Exits 0 if `revoke` gets to
`cut off` in that time. With CONTROL=1, `pair` starts after the sync has ended.
"""

import subprocess
import time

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
        ben.kill()

        world.bytes_per_s["ana"] = 150_000
        sync = ana.command("sync")
        rig.wait_until(lambda: any(r.who == "ana" and r.size >= size for r in world.requests), 30, "the download's start")
        if CONTROL:
            sync.wait(60)
        pair = ana.command("pair")
        rig.expect(b"code" in present(pair.stdout).readline(), "`pair` printed no code")
        rig.wait_until(lambda: "report.bin" in ana.tree(), 60, "the download")
        world.bytes_per_s.clear()
        time.sleep(5)

        began = time.monotonic()
        revoke = ana.command("revoke", "ben", "--since", "now", "--until", "cut-off")
        try:
            said, _ = revoke.communicate(timeout=45)
        except subprocess.TimeoutExpired as late:
            raise rig.Short(
                f"after 45 s `revoke` has not ended, and has printed {late.stdout or b''!r}; "
                f"the finished `sync` is still there: {sync.poll() is None}"
            ) from None
        rig.expect(revoke.returncode == 0, f"`revoke` exits {revoke.returncode}: {said[-200:]!r}")
        return f"cut off after {time.monotonic() - began:.1f} s"


rig.bar(check)
