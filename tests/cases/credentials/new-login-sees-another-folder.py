"""`store credential` takes a login that sees a different, empty folder at the same URL. The admin stops, or `done` is false.

The WebDAV server gives each user a home of their own, as many do. The admin replaces the shared login with a new user's.
The probe makes the folder in the new home, finds it fit, and never checks that the space's own objects are there.
  - On one store the command exits 0 and says to cancel the old login. The admin's device is then STOPPED.
  - On three, that store passes for wiped. A revocation deletes from the new home and is `done`, while the
    laptop's login and keys still fetch from the old one a document that it never had.

Right: the command refuses such a login, or else all goes on working. CONTROL=1 gives both users one folder.
"""

import contextlib
import random

from hosted import crack, nginx, pair, serve
from rig import CONTROL, TOKEN, Rig, bar, expect
from servers import ENV

DAV = f"root data{'' if CONTROL else '/$remote_user'}; auth_basic store; auth_basic_user_file users; dav_methods PUT DELETE; create_full_put_path on;"


def login(name: str) -> dict[str, str]:
    return ENV | {"CRANNY_WEBDAV_USER": name, "CRANNY_WEBDAV_PASSWORD": "password", "CRANNY_STORE_TOKEN": TOKEN}


def trouble(others: str) -> str | None:
    with Rig() as rig, contextlib.ExitStack() as stack:
        url = "webdav+" + stack.enter_context(nginx(rig.root / "nginx", DAV)) + "/space"
        (rig.root / "nginx/users").write_text("old:{PLAIN}password\nnew:{PLAIN}password\n")
        desk, laptop = pair(rig, [url] + [stack.enter_context(serve(rig.root / name)) + "/space" for name in others], login("old"))
        laptop.do("evict", laptop.folder)
        desk.write("sources.bin", random.randbytes(200_000))
        rig.settle(desk, laptop)
        crack(laptop.home, "--keys-only", "--save-keys", rig.root / "keys")
        desk.env = login("new")
        was_taken = desk.attempt("store", "credential", desk.folder, url, "--timeout", "30s")[0] == 0
        status, _ = desk.attempt("sync", "--timeout", "30s")
        if status != 0:
            return f"the login is {'taken' if was_taken else 'refused'}, and the admin's `sync` exits {status}: {desk.stderr.strip()!r}"
        _, lines = desk.attempt("revoke", "laptop", "--since", "now", "--timeout", "40s")
        if "done" in {line.get("state") for line in lines}:
            report = crack(laptop.home, "--keys", rig.root / "keys")
            if report["gains"]:
                return f"after `done`, the laptop's keys gain {report['gains']} objects and open {len(report['documents'])} documents"


@bar
def check() -> str:
    found = [f"{1 + len(others)} store(s): {what}" for others in ("", "ab") if (what := trouble(others))]
    expect(not found, "\n".join(found))
    return "the space goes on, and `done` is true"
