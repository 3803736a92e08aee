"""A `cranny lock` that has CRANNY_PASSPHRASE in its environment puts the passphrase into the locked `run`'s memory.

Ana has exported the variable, as docs/reference/commands.md has her do where nobody can type. `lock` makes `run` replace itself
without it, then sends its request again to the fresh process, with all its CRANNY_ variables. The passphrase stays in
that heap, and no later `lock` clears it. With the disk it opens every key.

Right: a locked `run` holds nothing that opens the device (DV11, DV12). CONTROL=1 runs `lock` without the variable.
"""

import contextlib
import time

from rig import CONTROL, Rig, bar, expect, need_root, present, wait_until

PASSPHRASE = "correct horse battery staple"


def count_in(pid: int, text: bytes) -> int:
    found = 0
    with open(f"/proc/{pid}/mem", "rb", 0) as memory, open(f"/proc/{pid}/maps") as maps:
        for span, mode, *_ in map(str.split, maps):
            low, high = (int(edge, 16) for edge in span.split("-"))
            if mode.startswith("rw") and high - low < 1 << 31:
                with contextlib.suppress(OSError, OverflowError):
                    memory.seek(low)
                    found += memory.read(high - low).count(text)
    return found


@bar
def check() -> str:
    need_root()  # nobody else may read the process
    with Rig() as rig:
        ana = rig.found("ana")
        ana.env["CRANNY_NEW_PASSPHRASE"] = PASSPHRASE
        ana.do("passphrase")
        ana.env["CRANNY_PASSPHRASE"] = ana.env.pop("CRANNY_NEW_PASSPHRASE")
        ana.start()
        wait_until((ana.home / "socket").exists, 60, "set-up: `run` starts")
        ana.do("sync")
        if CONTROL:
            del ana.env["CRANNY_PASSPHRASE"]
        ana.do("lock")
        time.sleep(5)
        copies = count_in(present(ana.daemon).pid, PASSPHRASE.encode())
        expect(not copies, f"`lock` exits 0, and the locked `run` holds the passphrase ({copies} times)")
        return "the locked `run` holds no passphrase"
