"""An unlocked `cranny run` starts afresh after a `travel` from one space. A command that comes in that moment exits 1, for want of the passphrase.

Right: no command needs it while `run` is unlocked. `strace` only holds up the start, so that the command comes in that moment.
"""

import os
import subprocess

from rig import Rig, bar, expect, need, present, wait_until


@bar
def check() -> str:
    with Rig() as rig:
        ana = rig.found("ana")
        leads = ana.folder.with_name("leads")
        ana.do("create", leads, "--store", rig.store.url, "--staleness", "0s")
        log = ana.folder.with_name("starts")
        slow = [
            need("strace"),
            "-D",
            "-f",
            "--seccomp-bpf",
            "-o",
            os.fspath(log),
            "-e",
            "trace=execve",
            "-e",
            "inject=execve:delay_exit=2s",
        ]
        ana.daemon = subprocess.Popen([*slow, *ana.argv("run")], env=ana.env, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
        present(ana.daemon.stdout).readline()
        ana.env["CRANNY_NEW_PASSPHRASE"] = "five or more random words"
        ana.do("passphrase")
        del ana.env["CRANNY_NEW_PASSPHRASE"]
        starts = log.read_text().count("execve(")
        ana.do("travel", leads, "--force")
        wait_until(lambda: log.read_text().count("execve(") > starts, 60, "set-up: `run` starts afresh")
        for _ in range(10):
            status, _ = ana.attempt("ls", ana.folder)
            expect(status == 0, f"`ls` exits {status}: {ana.stderr!r}")
        return "no command needed it"
