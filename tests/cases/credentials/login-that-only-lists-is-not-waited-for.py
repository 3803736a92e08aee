"""A laptop creates a space with a login that can list the whole server, and get only from its own folder. It is lost at once.

The shared login gets whatever the other one names.

Right: `done` in the shared space waits. CONTROL=1: that login cannot list, and `done` comes by itself.
"""

from hosted import nginx, pair
from logins import DAV, Dav, is_done, login
from rig import CONTROL, Rig, bar, expect

OWN_FOLDER = """location ~ ^/space/.*[^/]$ { if ($remote_user = laptop) { return 403; } }"""


@bar
def check() -> str:
    with Rig() as rig, nginx(rig.root / "nginx", DAV + OWN_FOLDER) as address:
        server = Dav(rig.root / "nginx", address)
        server.accept("shared", "laptop")
        if not CONTROL:
            server.let_list("laptop")
        desk, laptop = pair(rig, [server.url()], login("shared"))
        laptop.env = login("laptop")
        laptop.do("create", rig.root / "private", "--store", server.url("private"), "--staleness", "0s")
        done = is_done(desk, "120s" if CONTROL else "30s")
        figure = f"`done`: {done}, and the laptop's other login lists {server.listed('laptop')} objects"
        expect(done == CONTROL, figure)
        return figure
