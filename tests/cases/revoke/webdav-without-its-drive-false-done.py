"""A WebDAV server's drive is not mounted during a revocation, so its folder is missing.

If Cranny makes the folder again, every deletion succeeds there, and the drive comes back with all that it held.

Right: `done` waits for the drive, and comes once it is back. CONTROL=1 leaves the drive where it is.
"""

import contextlib
import random

from hosted import crack, nginx, pair, serve
from rig import CONTROL, TOKEN, Rig, bar, expect
from servers import ENV


@bar
def check() -> str:
    with Rig() as rig, contextlib.ExitStack() as stack:
        dav = stack.enter_context(nginx(rig.root / "nginx", "root data; dav_methods PUT DELETE MKCOL;"))
        urls = [f"webdav+{dav}/space"] + [stack.enter_context(serve(rig.root / name)) + "/space" for name in "ab"]
        desk, laptop = pair(rig, urls, ENV | {"CRANNY_STORE_TOKEN": TOKEN})
        laptop.do("evict", laptop.folder)
        desk.write("sources.bin", random.randbytes(200_000))
        rig.settle(desk, laptop)
        keys = rig.root / "keys"
        crack(laptop.home, "--keys-only", "--save-keys", keys)

        def is_done(patience: str) -> bool:
            _, lines = desk.attempt("revoke", "laptop", "--since", "now", "--timeout", patience)
            return "done" in {line.get("state") for line in lines}

        folder, unmounted = rig.root / "nginx/data/space", rig.root / "unmounted"
        if not CONTROL:
            folder.rename(unmounted)
            desk.attempt("store", "check", desk.folder)
            expect(not is_done("25s"), "`done` came with the drive away")
            expect(not folder.exists(), "the folder was made again")
            unmounted.rename(folder)
        expect(is_done("90s"), "`done` never came with the drive there")
        expect(not crack(laptop.home, "--keys", keys)["gains"], "the laptop's keys still fetch")
        return "`done` waited for the drive"
