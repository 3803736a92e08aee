"""Under the packaged unit, or that of `cranny service`, no mount can be made.

docs/guide/mount.md offers the service in place of `cranny run &`. The unit has `NoNewPrivileges=yes`, and a user mounts only
through `fusermount3`, which is set-user-id. This starts `run` with no capability, as a user's is, and with that flag if the
unit has it. It stays user 0, so that it can open a /dev/fuse that is root's alone.

Right: the service can show a mount. CONTROL=1 leaves the flag out.
"""

import ctypes
import signal
import subprocess

from mounts import is_mounted, need_fuse
from rig import CONTROL, Rig, bar, expect, wait_until

PR_SET_NO_NEW_PRIVS, CAPABILITY_VERSION = 38, 0x20080522


@bar
def check() -> str:
    need_fuse()
    with Rig() as rig:
        ana, place, libc = rig.found("ana"), rig.root / "Mount", ctypes.CDLL(None)
        unit = subprocess.run(ana.argv("service"), env=ana.env, capture_output=True, text=True, check=True).stdout

        def as_the_unit_says() -> None:
            libc.capset((ctypes.c_uint32 * 2)(CAPABILITY_VERSION, 0), (ctypes.c_uint32 * 6)())
            if "NoNewPrivileges=yes" in unit.splitlines() and not CONTROL:
                libc.prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0)

        ana.daemon = subprocess.Popen(ana.argv("run"), env=ana.env, stdout=subprocess.DEVNULL, preexec_fn=as_the_unit_says)
        try:
            wait_until((ana.home / "socket").exists, 60, "set-up: `run` starts")
            ana.do("sync")
            status, _ = ana.attempt("mount", ana.folder, place)
            expect(status == 0 and is_mounted(place), f"`mount` exits {status}: {ana.stderr.strip()[-110:]!r}")
        finally:
            ana.stop(signal.SIGKILL)
            subprocess.run(["fusermount3", "-uz", place], capture_output=True)
        return "the service shows the mount"
