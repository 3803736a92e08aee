"""With a credential for each device, `done` comes while anyone can list the store and fetch from it with no credential.

The store is nginx with WebDAV: writing needs a login, and each device has its own. Later an index page is switched
on, which needs no login. The revocation notices, and asks only that the lost laptop's login be cancelled. It is truly
removed, and the admin says so with `store cancelled`. The revocation is then `done`, though listing never needed that login.

Right (docs/guide/stores.md): a revocation "waits ... while anyone can list a store with no credential".
CONTROL=1 switches the index page off again before `store cancelled`.
"""

import re
import subprocess

from hosted import nginx, pair
from rig import CONTROL, Rig, bar, expect
from servers import ENV

DAV = """root data; dav_methods PUT DELETE; create_full_put_path on; autoindex on;
    location / { if (-f $document_root/../closed) { rewrite /$ /closed last; }
                 limit_except GET { auth_basic store; auth_basic_user_file users; } }
    location = /closed { return 403; }"""


def login(name: str) -> dict[str, str]:
    return {"CRANNY_WEBDAV_USER": name, "CRANNY_WEBDAV_PASSWORD": f"{name}-password"}


@bar
def check() -> str:
    with Rig() as rig, nginx(rig.root / "nginx", DAV) as server:

        def allow(*names: str) -> None:
            (rig.root / "nginx/users").write_text("".join(f"{name}:{{PLAIN}}{name}-password\n" for name in names))

        def get(path: str) -> bytes:
            return subprocess.run(["curl", "-sf", f"{server}/space/{path}"], env=ENV, capture_output=True).stdout

        url, closed = f"webdav+{server}/space", rig.root / "nginx/closed"
        closed.touch()
        allow("shared", "desk", "laptop")
        desk, laptop = pair(rig, [url], ENV | login("shared"))
        for device in (desk, laptop):
            device.env |= login(device.name)
            device.do("store", "login", url)
        desk.do("store", "credential", desk.folder, url, "--per-device")
        desk.write("leads.txt", b"leads")
        rig.settle(desk, laptop)
        allow("desk", "laptop")

        closed.unlink()
        expect(desk.do("store", "check", url)[0]["lists_openly"], "set-up: anyone was to be able to list")
        desk.attempt("revoke", "laptop", "--since", "now", "--timeout", "20s")
        print(desk.stderr.strip().splitlines()[-1:])
        allow("desk")
        if CONTROL:
            closed.touch()
        desk.attempt("store", "cancelled", desk.folder, url, "laptop", "--timeout", "20s")
        _, lines = desk.attempt("revoke", "laptop", "--since", "now", "--timeout", "30s")
        if "done" not in {line.get("state") for line in lines}:
            expect(not CONTROL, "the revocation did not finish")
            return "`done` waits for the open listing"
        fetched = [name for name in set(re.findall(rb"[0-9a-f]{40}", get(""))) if get(name.decode())]
        expect(not fetched, f"`done`, yet with no credential {len(fetched)} objects are listed and fetched")
        return "`done`, and nobody can list"
