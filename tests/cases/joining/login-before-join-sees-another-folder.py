"""A login that is given before `join` is never checked for showing the space, so that admin's `done` is false.

One of three stores is a WebDAV server that gives each user a home of their own. A second admin runs `store login` with her
own user and then `join`, as docs/guide/stores.md says for a new device. Her home has an empty folder of that name, and she joins
through the other two stores. Her revocation deletes from her home, and is `done`. The laptop's login and keys still fetch from
the real folder a document that it never had.

Right: "A new login must show the same place as the old" (CHANGELOG.md), so the login or the join is refused, or else `done`
is true. CONTROL=1 gives both users one folder.
"""

import contextlib
import random

from hosted import crack, nginx, pair, serve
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
        desk, laptop = pair(rig, [url] + [stack.enter_context(serve(rig.root / name)) + "/space" for name in "ab"], login("ana"))
        laptop.do("evict", laptop.folder)
        desk.write("sources.bin", random.randbytes(200_000))
        rig.settle(desk, laptop)

        office = rig.device("office")
        office.env = login("bea")
        invite = desk.field("invite", "invite", desk.folder, "--admin")
        desk.start()
        for command in (("store", "login", url), ("join", invite, office.folder), ("sync",)):
            if office.attempt(*command)[0] != 0:
                expect(not CONTROL, f"set-up: {office.stderr}")
                return f"`{command[0]}` refuses the login"
        desk.stop()
        rig.settle(desk, laptop)
        crack(laptop.home, "--keys-only", "--save-keys", rig.root / "keys")

        _, lines = office.attempt("revoke", "laptop", "--since", "now", "--timeout", "60s")
        if "done" not in {line.get("state") for line in lines}:
            expect(not CONTROL, f"set-up: {office.stderr}")
            return "`done` is not said"
        report = crack(laptop.home, "--keys", rig.root / "keys")
        figure = f"after `done`, the laptop's keys gain {report['gains']} objects and open {len(report['documents'])} documents"
        expect(not report["gains"], figure)
        return figure
