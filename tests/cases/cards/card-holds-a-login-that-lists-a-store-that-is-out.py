"""A card is given a login that lists the space's other store on that server, if that store is out while the card is made.

The trial is left open, and that counts as a no.

Right: a card holds no credential that can list. CONTROL=1: the store is up.
"""

import base64

from hosted import nginx, pair
from logins import login
from rig import CONTROL, Rig, bar, expect

DAV = """root data; auth_basic store; auth_basic_user_file users; dav_methods PUT DELETE MKCOL;
location /main/ { if (-f $document_root/out) { return 500; } }
location = /main/ { if (-f $document_root/out) { return 500; }
    set $asks $request_method$remote_user; if ($asks ~ "^GET(?!spare)") { return 403; } autoindex on; }"""


@bar
def check() -> str:
    with Rig() as rig, nginx(rig.root / "nginx", DAV) as address:
        (rig.root / "nginx/users").write_text("".join(f"{user}:{{PLAIN}}{user}-password\n" for user in ("main", "spare", "third")))
        desk, laptop = pair(rig, [f"webdav+{address}/main"], login("main"))
        for user in "spare", "third":
            desk.env = login(user)
            desk.do("store", "add", desk.folder, f"webdav+{address}/{user}", "--staleness", "0s")
        rig.settle(desk, laptop)
        if not CONTROL:
            (rig.root / "nginx/data/out").touch()
        status, lines = laptop.attempt("card", "new")
        codes = [line["card"].removeprefix("cranny-card-").upper() for line in lines if "card" in line]
        is_on_card = any(b"spare-password" in base64.b32decode(code + "=" * (-len(code) % 8)) for code in codes)
        figure = f"`card new` exits {status}, and the card has the login that lists: {is_on_card}"
        expect(not is_on_card, figure)
        return figure
