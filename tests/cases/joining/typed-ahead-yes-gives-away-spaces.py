"""A `y` typed before the question exists gives all of a device's spaces to the other one, as admin.

Ana types Ben's pairing code. Her screen shows the six words and says "Confirm on the other device". She
types `y` there anyway. Seconds later `pair` asks whether Ben's device is her own and should get her spaces,
and takes the old `y` for the answer. She never saw that question.

Right: input from before the question is discarded, so the `n` that she types at it counts. CONTROL=1: no early `y`.
"""

import contextlib
import json
import os
import select
import subprocess
import time

from rig import CONTROL, Rig, bar, expect, present


@bar
def check() -> str:
    with Rig() as rig:
        ana, ben = rig.found("ana"), rig.found("ben")
        ana.write("source.txt", b"the source's name\n")
        ana.do("sync")
        with subprocess.Popen(ben.argv("pair", "--into", rig.root / "ben/got"), env=ben.env, stdout=subprocess.PIPE) as shown:
            code = json.loads(present(shown.stdout).readline())["code"]
            ours, theirs = os.openpty()
            argv = ["setsid", "--ctty", rig.cranny, "--home", str(ana.home), "pair", code, "--into", str(rig.root / "ana/got")]
            with subprocess.Popen(argv, env=ana.env, stdin=theirs, stdout=theirs, stderr=theirs) as typed:
                os.close(theirs)
                said, early, answered, deadline = b"", CONTROL, False, time.monotonic() + 90
                with contextlib.suppress(OSError):
                    while time.monotonic() < deadline:
                        if select.select([ours], [], [], 1)[0]:
                            said += os.read(ours, 65536)
                        elif b"[y/N]" in said and not answered:
                            answered = os.write(ours, b"n\n") > 0
                        if b"Confirm on the other device" in said and not early:
                            assert b"[y/N]" not in said, "set-up: the question came too soon"
                            early = os.write(ours, b"y\n") > 0
                typed.kill()
                os.close(ours)
            with contextlib.suppress(subprocess.TimeoutExpired):
                shown.wait(30)
            shown.kill()
        assert b"[y/N]" in said, said
        rig.settle(ana, ben, ana, ben)
        roles = [line["role"] for line in ana.do("devices", ana.folder) if line["device"] == "ben"]
        leaked = list((rig.root / "ben").rglob("source.txt"))
        expect(not roles and not leaked, f"Ben is in Ana's space as {roles}, and holds {len(leaked)} copy of source.txt")
        return "Ana's space stayed hers"
