"""A laptop with a login of its own, which cannot list, asks to join while that one store of three is out.

The store comes back, and both devices sync. Later the laptop is revoked.

Right: `done` comes by itself, for no login can list. CONTROL=1 leaves the store up.
"""

from hosted import nginx
from logins import is_done
from rig import CONTROL, Rig, bar, expect
from servers import ENV

DAV = """root data; auth_basic store; auth_basic_user_file users; dav_methods PUT DELETE MKCOL;
    location /c/ { if (-f OUTAGE) { return 503; } }"""


def login(name: str) -> dict[str, str]:
    return ENV | {"CRANNY_WEBDAV_USER": name, "CRANNY_WEBDAV_PASSWORD": "password"}


@bar
def check() -> str:
    with Rig() as rig, nginx(rig.root / "nginx", DAV.replace("OUTAGE", str(outage := rig.root / "nginx/outage"))) as server:
        (rig.root / "nginx/users").write_text("".join(f"{it}:{{PLAIN}}password\n" for it in ("desk", "laptop")))
        urls, desk, laptop = [f"webdav+{server}/{it}" for it in "abc"], rig.device("desk"), rig.device("laptop")
        desk.env, laptop.env = login("desk"), login("laptop")
        desk.do("create", desk.folder, *(word for url in urls for word in ("--store", url)), "--staleness", "0s")
        invite = desk.field("invite", "invite", desk.folder)
        laptop.do("store", "login", urls[2], "--yes")
        if not CONTROL:
            outage.touch()
        laptop.attempt("join", invite, laptop.folder, "--timeout", "20s")
        outage.unlink(missing_ok=True)
        for device in (desk, laptop) * 2:
            device.do("sync")
        expect(is_done(desk, "40s"), f"never `done`: {desk.stderr[:130]}")
    return "`done` comes with no login cancelled"
