"""One store's login lists the space's other store on that server, whose listing answers 500 for a while. A card is made meanwhile.

Right: the card has no login that was never tried there, and covers the space once a `sync` has tried them. CONTROL=1: the listing works.
"""

import base64

from hosted import nginx, pair
from logins import login
from rig import CONTROL, Rig, bar, expect

DAV = """root data; auth_basic store; auth_basic_user_file users; dav_methods PUT DELETE MKCOL;
location = /main/ { set $asks $request_method$remote_user; if (-f $document_root/out) { set $asks out$asks; }
    if ($asks ~ "^outGET(spare|third)") { return 500; } if ($asks ~ "^(out)?GET(?!spare)") { return 403; } autoindex on; }"""


@bar
def check() -> str:
    with Rig() as rig, nginx(rig.root / "nginx", DAV) as address:
        (rig.root / "nginx/users").write_text("".join(f"{user}:{{PLAIN}}{user}-password\n" for user in ("main", "spare", "third")))
        if not CONTROL:
            (rig.root / "nginx/data/out").touch()
        desk, laptop = pair(rig, [f"webdav+{address}/main"], login("main"))
        for user in "spare", "third":
            desk.env = login(user)
            desk.do("store", "add", desk.folder, f"webdav+{address}/{user}", "--staleness", "0s")
        rig.settle(desk, laptop)
        card = laptop.field("card", "card", "new")
        code = card.removeprefix("cranny-card-").upper()
        expect(b"spare-password" not in base64.b32decode(code + "=" * (-len(code) % 8)), "the card has the login that lists")
        (rig.root / "nginx/data/out").unlink(missing_ok=True)
        laptop.do("sync")
        expect(desk.attempt("card", "use", card)[0] == 0, f"the card does not cut off: {desk.stderr}")
        return "the card lacks that login, and cuts off"
