"""One store's login lists the space's other store on that server. A card is given it, and `done` does not wait for it.

Right: no card has it, and `done` comes once it is replaced and cancelled. CONTROL=1: it lists nothing.
"""

import base64

from hosted import nginx, pair
from logins import is_done, login
from rig import CONTROL, Rig, bar, expect

DAV = """root data; auth_basic store; auth_basic_user_file users; dav_methods PUT DELETE MKCOL;
location = /main/ { set $asks $request_method$remote_user; if ($asks ~ "^GET(?!LISTER)") { return 403; } autoindex on; }"""


@bar
def check() -> str:
    with Rig() as rig, nginx(rig.root / "nginx", DAV.replace("LISTER", "nobody" if CONTROL else "spare")) as address:

        def accept(*users: str) -> None:
            (rig.root / "nginx/users").write_text("".join(f"{user}:{{PLAIN}}{user}-password\n" for user in users))

        accept("main", "spare", "third", "new")
        desk, laptop = pair(rig, [f"webdav+{address}/main"], login("main"))
        for user in "spare", "third":
            desk.env = login(user)
            desk.do("store", "add", desk.folder, f"webdav+{address}/{user}", "--staleness", "0s")
        rig.settle(desk, laptop)
        _, lines = laptop.attempt("card", "new")
        code = next(line["card"] for line in lines if "card" in line).removeprefix("cranny-card-").upper()
        is_on_card = b"spare-password" in base64.b32decode(code + "=" * (-len(code) % 8))
        is_done_at_once = is_done(desk, "60s" if CONTROL else "30s")
        figure = f"the card has the login: {is_on_card}; `done` while it works: {is_done_at_once}"
        expect((is_on_card, is_done_at_once) == (CONTROL, CONTROL), figure)
        desk.env = login("new")
        desk.attempt("--timeout", "20s", "store", "credential", desk.folder, f"webdav+{address}/spare")
        accept("main", "third", "new")
        expect(is_done(desk, "120s"), f"no `done` after the cancellation: {desk.stderr}")
        return figure
