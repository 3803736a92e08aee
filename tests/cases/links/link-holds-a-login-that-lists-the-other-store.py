"""A link (and a card) is given a login that Cranny knows can list the space's other store on the same server.

Only the link's own store is tried. The holder lists the neighbour, and can delete all of it.

Right: `share` refuses, as it does when the login lists the link's own store. CONTROL=1: the login lists neither.
"""

import base64
import re
import subprocess

from hosted import nginx
from logins import login
from rig import CONTROL, Rig, bar, expect
from servers import ENV

DAV = "root data; auth_basic store; auth_basic_user_file users; dav_methods PUT DELETE MKCOL;"


@bar
def check() -> str:
    with Rig() as rig, nginx(rig.root / "nginx", DAV + ("" if CONTROL else "location /backup/ { autoindex on; }")) as address:
        (rig.root / "nginx/users").write_text("team:{PLAIN}team-password\n")
        ana = rig.device("ana")
        ana.env = login("team")
        ana.do("create", ana.folder, "--store", f"webdav+{address}/main", "--store", f"webdav+{address}/backup", "--staleness", "0s")
        ana.write("story.txt", b"A story.\n")
        known = [line["url"] for line in ana.do("store", "list") if line["can_list"]]
        status, lines = ana.attempt("share", ana.folder / "story.txt")
        if status:
            return "refused: " + ana.stderr
        code = lines[0]["link"].removeprefix("cranny-link-").upper()
        expect(b"team:team-password" in base64.b32decode(code + "=" * (-len(code) % 8)), "setting up: the link holds no login")
        page = subprocess.run(["curl", "-sf", "-u", "team:team-password", f"{address}/backup/"], env=ENV, capture_output=True).stdout
        names = set(re.findall(rb"[0-9a-f]{40}", page))
        figure = f"`store list` says that {known} can list; the link's login lists {len(names)} of the space's objects"
        expect(not names, figure)
        return figure
