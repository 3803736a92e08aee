"""`store login` on a new device makes a WebDAV store's missing folder again, and the admin's `done` is then false.

The server's drive is not mounted. The lost laptop's replacement is set up with `store login`, as docs/guide/stores.md says for a new
device. Its probe makes the folder under the mount point. The revocation deletes from that one, and is `done`. The drive
comes back with all that the laptop's keys open.

Right: "A store's missing folder is an outage, for `serve` and WebDAV too, and no probe makes it again" (CHANGELOG.md). A login
is always for a store that exists. CONTROL=1 leaves out the login.
"""

import contextlib
import random
import shutil

from hosted import crack, nginx, pair, serve
from rig import CONTROL, TOKEN, Rig, bar, expect
from servers import ENV

DAV = "root data; auth_basic store; auth_basic_user_file users; dav_methods PUT DELETE MKCOL;"


def login(name: str) -> dict[str, str]:
    return ENV | {"CRANNY_WEBDAV_USER": name, "CRANNY_WEBDAV_PASSWORD": "password", "CRANNY_STORE_TOKEN": TOKEN}


@bar
def check() -> str:
    with Rig() as rig, contextlib.ExitStack() as stack:
        url = "webdav+" + stack.enter_context(nginx(rig.root / "nginx", DAV)) + "/space"
        (rig.root / "nginx/users").write_text("ana:{PLAIN}password\nspare:{PLAIN}password\n")
        desk, laptop = pair(rig, [url] + [stack.enter_context(serve(rig.root / name)) + "/space" for name in "ab"], login("ana"))
        laptop.do("evict", laptop.folder)
        desk.write("sources.bin", random.randbytes(200_000))
        rig.settle(desk, laptop)
        crack(laptop.home, "--keys-only", "--save-keys", rig.root / "keys")

        folder, unmounted = rig.root / "nginx/data/space", rig.root / "unmounted"
        folder.rename(unmounted)
        if not CONTROL:
            spare = rig.device("spare")
            spare.env = login("spare")
            spare.attempt("store", "login", url, "--timeout", "20s")
        _, lines = desk.attempt("revoke", "laptop", "--since", "now", "--timeout", "45s" if folder.exists() else "20s")
        if "done" not in {line.get("state") for line in lines}:
            expect(not folder.exists(), "the folder was made again")
            return "`done` waits for the drive"
        shutil.rmtree(folder)
        unmounted.rename(folder)
        report = crack(laptop.home, "--keys", rig.root / "keys")
        figure = f"after `done`, the laptop's keys gain {report['gains']} objects and open {len(report['documents'])} documents"
        expect(not report["gains"], figure)
        return figure
