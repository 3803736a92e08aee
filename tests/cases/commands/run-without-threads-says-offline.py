"""The computer has no threads left when `cranny run` first has many files to look at.

Its pool fails to start, and each later use of it panics. The space is opened anew every second, and `status` says offline.

Right: it saves with the threads that it has, and a command that can start none says so. CONTROL=1 sets no limit.
"""

import os
import shutil
import subprocess

from rig import CONTROL, Rig, after, bar, expect, need, wait_until

OTHER = 65534


@bar
def check() -> str:
    with Rig() as rig:
        # The limit does not bind root.
        user = [] if os.geteuid() else [need("setpriv"), f"--reuid={OTHER}", f"--regid={OTHER}", "--clear-groups"]
        limit = [*user, need("prlimit"), "--core=0" if CONTROL else "--nproc=1"]
        ana, ben = rig.found("ana"), rig.device("ben", init=False)
        rig.cranny = shutil.copy(rig.cranny, str(rig.root))
        rig.root.chmod(0o755)
        for place in (ben.folder.parent, ben.folder) if user else ():
            os.chown(place, OTHER, OTHER)
        ana.start()
        for args in ["init", "ben", "--member", "ben"], ["join", ana.field("invite", "invite", ana.folder), ben.folder]:
            subprocess.run([*user, *ben.argv(*args)], env=ben.env, cwd=rig.root, check=True, timeout=120)
        refused = subprocess.run([*limit, *ben.argv("sync")], env=ben.env, cwd=rig.root, capture_output=True, timeout=120)

        ben.daemon = subprocess.Popen([*user, *ben.argv("run")], env=ben.env, cwd=rig.root, stdout=subprocess.DEVNULL)
        ana.write("first.txt", b"first")
        wait_until(lambda: ben.tree() == ana.tree(), 120, "set-up: the first file")
        subprocess.run([*limit, f"--pid={ben.daemon.pid}"], check=True)
        (many := ben.folder.parent / "many").mkdir()
        for number in range(100):
            (many / f"{number}.txt").write_text(f"note {number}")
        for place in (many, *many.iterdir()) if user else ():
            os.chown(place, OTHER, OTHER)
        many.rename(ben.folder / "many")
        wait_until(lambda: after(0.5) and ana.tree() == ben.tree(), 120, "the files")
        expect(CONTROL or (refused.returncode == 1 and b"no threads left" in refused.stderr), f"`sync` says {refused.stderr!r}")
        return "all files are saved"
