"""A login that is given before `recover` shows another folder, and the new admin's `done` is false.

One of three stores is a WebDAV server that gives each user a home of their own. The user logs in with another account than the
space's, recovers through the other two stores, ignores any complaint, and revokes the laptop.

Right: `recover` says what is wrong, nothing is `done` until the login is mended, and then `done` is true.
CONTROL=1 gives both users one folder.
"""

import contextlib
import random

from hosted import crack, nginx, serve
from rig import CONTROL, TOKEN, Rig, bar, expect
from servers import ENV

DAV = f"root data{'' if CONTROL else '/$remote_user'}; auth_basic store; auth_basic_user_file users; dav_methods PUT DELETE MKCOL;"


def login(name: str) -> dict[str, str]:
    return ENV | {"CRANNY_WEBDAV_USER": name, "CRANNY_WEBDAV_PASSWORD": "password", "CRANNY_STORE_TOKEN": TOKEN}


@bar
def check() -> str:
    with Rig() as rig, contextlib.ExitStack() as stack:
        url = "webdav+" + stack.enter_context(nginx(rig.root / "nginx", DAV)) + "/space"
        (rig.root / "nginx/users").write_text("ana:{PLAIN}password\nbea:{PLAIN}password\n")
        for user in ("ana", "bea"):
            (rig.root / "nginx/data" / user / "space").mkdir(parents=True)
        urls = [url] + [stack.enter_context(serve(rig.root / name)) + "/space" for name in "ab"]
        laptop, spare = rig.device("laptop"), rig.device("spare")
        laptop.env, spare.env = login("ana"), login("bea")
        stores = (word for it in urls for word in ("--store", it))
        (rig.root / "kit").write_text(laptop.field("recovery_kit", "create", laptop.folder, *stores, "--staleness", "0s"))
        laptop.write("sources.bin", random.randbytes(200_000))
        laptop.do("sync")
        crack(laptop.home, "--keys-only", "--save-keys", rig.root / "keys")

        def is_done(patience: str) -> bool:
            _, lines = spare.attempt("revoke", "laptop", "--since", "now", "--timeout", patience)
            return "done" in {line.get("state") for line in lines}

        spare.do("store", "login", url)
        spare.attempt("recover", spare.folder, "--kit-file", rig.root / "kit", "--names-only")
        complaint = spare.stderr
        if not CONTROL:
            expect(not is_done("20s"), "`done`, through a login that shows another folder")
            expect("shows nothing of the space" in complaint, f"`recover` says: {complaint}")
            spare.do("store", "login", url, "--forget")
        expect(is_done("90s"), f"never `done`: {spare.stderr}")
        # The grants that a lost admin issued stay, and lead to no data.
        gains = set(crack(laptop.home, "--keys", rig.root / "keys")["gains_by_kind"]) - {"grant"}
        expect(not gains, f"after `done`, the laptop's keys gain {gains}")
        return "`done` waits for a login that shows the space"
