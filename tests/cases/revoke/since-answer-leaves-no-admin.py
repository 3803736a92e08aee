"""Answering "When did it go missing?" revokes a space's last admin, without `--last-admin`.

The laptop and the desk are the two admins, and the laptop let the desk in. On the phone, at a terminal,
`revoke laptop` asks when it went missing. The answer takes the desk along. Given as `--since`, the same moment
is refused, because it leaves no admin. Exits 0 if the desk stays in. CONTROL=1: it is given as `--since`.
"""

import contextlib
import os
import select
import subprocess
import time
from collections.abc import Sequence

import rig
from rig import CONTROL
from spaces import create, let_in, machine, pair, roster
from world import Device, World


def at_a_terminal(device: Device, args: Sequence[str], answers: dict[str, str], limit: float = 25) -> None:
    """Runs a command on a terminal, and types each answer once its question has been asked."""
    ours, theirs = os.openpty()
    argv = ["setsid", "--ctty", rig.program("cranny"), "--home", str(device.home), *args]
    command = subprocess.Popen(argv, env=device.env, stdin=theirs, stdout=theirs, stderr=theirs)
    os.close(theirs)
    said, deadline = "", time.monotonic() + limit
    with contextlib.suppress(OSError):
        while time.monotonic() < deadline:
            if select.select([ours], [], [], 0.5)[0]:
                said += os.read(ours, 65536).decode(errors="replace")
            elif question := next((question for question in answers if said.rstrip().endswith(question)), None):
                os.write(ours, answers[question].encode() + b"\n")
    command.kill()
    command.wait()
    os.close(ours)


def check() -> str:
    with World(3) as world:
        laptop, phone = machine(world, "laptop", "laptop", "ana"), machine(world, "phone", "phone", "ana")
        desk = machine(world, "desk", "desk", "ana")
        create(laptop, "news")
        pair(laptop, phone)
        let_in(laptop, desk, "news", "--mine")
        phone.do("sync")

        at_a_terminal(phone, ["revoke", "laptop", *(["--since", "1h"] if CONTROL else [])], {"[y/N]": "y", "2027-01-31)": "1h"})
        status = desk.attempt("sync", timeout=10)[0]
        figure = f"the last admin's sync exits {status}; devices: {roster(phone, 'news')}"
        rig.expect(status != 77, figure)
        return figure


rig.bar(check)
