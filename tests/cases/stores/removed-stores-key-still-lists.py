"""`done` stops waiting for a listing credential once its store is removed, though it lists the space's new store too.

A space starts on a server with a login that can list. While the laptop is off, the admin moves the space to another path
on the same server, with a narrow login: `store add`, then `store remove`. Nothing says to cancel the first login. The laptop
is lost. Cranny has its login on record as one that lists, but drops it because its own path is empty, and never tries it
on the new path. The revocation is `done`, and the login on the laptop's disk lists and fetches all that the space holds.

Right: `done` waits for the cancellation of a credential that Cranny gave the laptop and that can list the space.
CONTROL=1 has the first login cancelled after the revocation's first try.
"""

import re
import subprocess

from hosted import nginx, pair
from rig import CONTROL, Rig, bar, expect
from servers import ENV

DAV = """root data; auth_basic store; auth_basic_user_file users; dav_methods PUT DELETE; create_full_put_path on; autoindex on;
    location ~ /$ { if ($remote_user != wide) { return 403; } }"""


def login(name: str) -> dict[str, str]:
    return ENV | {"CRANNY_WEBDAV_USER": name, "CRANNY_WEBDAV_PASSWORD": f"{name}-password"}


@bar
def check() -> str:
    with Rig() as rig, nginx(rig.root / "nginx", DAV) as server:

        def get(path: str) -> bytes:
            return subprocess.run(["curl", "-sf", "-u", "wide:wide-password", f"{server}/new/{path}"], env=ENV, capture_output=True).stdout

        users, old, new = rig.root / "nginx/users", f"webdav+{server}/old", f"webdav+{server}/new"
        users.write_text("narrow:{PLAIN}narrow-password\nwide:{PLAIN}wide-password\n")
        desk, laptop = pair(rig, [old], login("wide"))
        desk.write("leads.txt", b"leads")
        rig.settle(desk, laptop)
        desk.env = login("narrow")
        desk.do("store", "add", desk.folder, new, "--staleness", "0s")
        desk.do("store", "remove", desk.folder, old)
        is_on_disk = any(b"wide-password" in file.read_bytes() for file in laptop.home.rglob("*") if file.is_file())
        expect(is_on_disk, "set-up: the laptop's disk was to hold the first login")

        _, lines = desk.attempt("revoke", "laptop", "--since", "now", "--timeout", "30s")
        if "done" not in {line.get("state") for line in lines}:
            return "`done` waits for the first login"
        if CONTROL:
            users.write_text("narrow:{PLAIN}narrow-password\n")
        fetched = [name for name in set(re.findall(rb"[0-9a-f]{40}", get(""))) if get(name.decode())]
        expect(not fetched, f"`done`, yet the login on the laptop's disk lists and fetches {len(fetched)} objects of the new store")
        return "`done`, and the first login gets nothing"
