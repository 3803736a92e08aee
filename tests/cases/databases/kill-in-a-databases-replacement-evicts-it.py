"""Ben follows nothing, and has fetched one database. His `sync` is killed while it replaces that with a version that has no log.

The old files have left and the new one has not come. No later `sync` brings it, and each says SAFE.

Right: the next `sync` puts it there, and it stays away once he has evicted it. CONTROL=1 leaves out the kill.
"""

import os
import signal
import subprocess
from pathlib import Path

import rig
from databases import commit, words
from rig import CONTROL


@rig.bar
def check() -> str:
    strace = rig.need("strace")
    with rig.Rig() as world:
        ana = world.found("ana")
        ben = world.join(ana, "ben", "--names-only")
        commit(ana, "notes.db", "first", closes=False)
        ana.do("sync")
        ben.do("get", ben.folder / "notes.db")
        assert "notes.db-wal" in ben.tree(), "setting up: there is no log"
        commit(ana, "notes.db", "second")
        ana.do("sync")
        slow = [strace, "-f", "-o", "/dev/null", "--seccomp-bpf", "-e", "trace=renameat2", "-e", "inject=renameat2:delay_enter=3s"]
        with subprocess.Popen([*slow, *ben.argv("sync")], env=ben.env, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as sync:
            rig.wait_until(lambda: not (ben.folder / "notes.db-wal").exists(), 90, "setting up: the log leaves")
            if not CONTROL:
                os.kill(int(Path(f"/proc/{sync.pid}/task/{sync.pid}/children").read_text()), signal.SIGKILL)
        ben.attempt("status")
        ben.do("sync")
        rig.expect(words(ben, "notes.db") == ["first", "second"], f"Ben has {sorted(ben.tree())}")
        ben.do("evict", ben.folder / "notes.db")
        ben.do("sync")
        rig.expect(not ben.tree(), "the evicted database is back")
        return "the database is replaced"
