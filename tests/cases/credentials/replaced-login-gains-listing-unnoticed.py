"""`done` does not wait for a login that was replaced while it could not list, though it lists now and the laptop has it.

The admin replaces the shared login while the laptop is off, and does not get round to cancelling the first. Later someone
turns on the server's index pages. The revocation finds that the second login lists, and waits until that one is cancelled.
The first is never named or tried, so after `done` the login on the laptop's disk lists the space.

Right: `done` waits for a listing credential even if that power came later (docs/guide/stores.md). CONTROL=1 turns the index pages
on before the first login is replaced.
"""

import re
import subprocess

from hosted import nginx, pair
from rig import CONTROL, Rig, bar, expect
from servers import ENV

DAV = """root data; auth_basic store; auth_basic_user_file users; dav_methods PUT DELETE MKCOL; autoindex on;
    location ~ /$ { set $it $request_method; if (!-f $document_root/listing) { set $it no$it; } if ($it = noGET) { return 403; } }"""


def login(name: str) -> dict[str, str]:
    return ENV | {"CRANNY_WEBDAV_USER": name, "CRANNY_WEBDAV_PASSWORD": f"{name}-password"}


@bar
def check() -> str:
    with Rig() as rig, nginx(rig.root / "nginx", DAV) as server:

        def allow(*names: str) -> None:
            (rig.root / "nginx/users").write_text("".join(f"{name}:{{PLAIN}}{name}-password\n" for name in names))

        def replace(name: str) -> None:
            desk.env = login(name)
            desk.do("store", "credential", desk.folder, url)

        def is_done(patience: str) -> bool:
            _, lines = desk.attempt("revoke", "laptop", "--since", "now", "--timeout", patience)
            return "done" in {line.get("state") for line in lines}

        url, listing = f"webdav+{server}/space", rig.root / "nginx/data/listing"
        allow("first", "second", "third")
        desk, laptop = pair(rig, [url], login("first"))
        desk.write("leads.txt", b"leads")
        rig.settle(desk, laptop)
        if CONTROL:
            listing.touch()
            desk.do("store", "check", desk.folder)
        replace("second")
        listing.touch()

        expect(not is_done("15s"), "set-up: `done` did not wait for the second login")
        replace("third")
        allow("first", "third")
        if not is_done("45s"):
            return "`done` waits for the first login"
        page = subprocess.run(["curl", "-sf", "-u", "first:first-password", f"{server}/space/"], env=ENV, capture_output=True).stdout
        names = set(re.findall(rb"[0-9a-f]{40}", page))
        expect(not names, f"`done`, yet the login on the laptop's disk lists {len(names)} objects")
        return "`done`, and the first login gets nothing"
