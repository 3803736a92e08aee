"""`cranny run` starts afresh once it is locked, and is slow to. `lock` returns meanwhile, and the next command finds the device unlocked.

Right: `lock` returns once `run` is back, and locked. `strace` only holds up the start.
"""

import subprocess

from rig import Rig, bar, expect, need, present


@bar
def check() -> str:
    with Rig() as rig:
        ana = rig.found("ana")
        slow = [need("strace"), "-D", "-f", "-o", "/dev/null", "-e", "trace=execve", "-e", "inject=execve:delay_exit=2s"]
        ana.daemon = subprocess.Popen([*slow, *ana.argv("run")], env=ana.env, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
        present(ana.daemon.stdout).readline()
        ana.do("lock")
        status, _ = ana.attempt("status")
        expect(status != 0 and "cranny unlock" in ana.stderr, f"after `lock`, `status` exits {status} and says {ana.stderr!r}")
        ana.do("unlock")
        ana.do("status")
        return "it is locked"
