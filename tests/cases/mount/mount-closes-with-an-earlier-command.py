"""`cranny run` starts while another command holds the home, and so runs in that one's process. A new mount closes when that ends.

Right: `mount` succeeds only in the process of `run` itself.
"""

import subprocess

from mounts import is_mounted, need_fuse
from rig import NOT_FINISHED, Rig, bar, expect, present, wait_until


@bar
def check() -> str:
    need_fuse()
    with Rig() as rig:
        ana, place = rig.found("ana"), rig.root / "Mount"
        try:
            with subprocess.Popen(ana.argv("pair"), env=ana.env, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as earlier:
                present(earlier.stdout).readline()
                ana.daemon = subprocess.Popen(ana.argv("run"), env=ana.env, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
                present(ana.daemon.stdout).readline()
                status, _ = ana.attempt("mount", ana.folder, place)
                earlier.terminate()
            expect(status == NOT_FINISHED and "another command" in ana.stderr, f"`mount` exits {status}: {ana.stderr}")
            wait_until(lambda: ana.attempt("mount", ana.folder, place)[0] == 0, 60, "the mount")
            expect(is_mounted(place), "`mount` succeeds, and nothing is mounted")
            return "it waits for `run`"
        finally:
            subprocess.run(["fusermount3", "-uz", place], capture_output=True)
