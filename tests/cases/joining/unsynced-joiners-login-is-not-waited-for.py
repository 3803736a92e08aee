"""A laptop with a login of its own, which can list, asks to join and is switched off. It is let in, and stolen before its first `sync`.

It took the login before it asked, or while it waited.

Right: `done` waits until the admin confirms that the login is cancelled. CONTROL=1 gives the laptop one that cannot list.
"""

from hosted import nginx
from rig import CONTROL, Rig, bar, expect
from servers import ENV

DAV = """root data; auth_basic store; auth_basic_user_file users; dav_methods PUT DELETE MKCOL; autoindex on;
    location ~ /$ { set $who $request_method$remote_user; if ($who ~ ^GETnarrow) { return 403; } }"""


def login(name: str) -> dict[str, str]:
    return ENV | {"CRANNY_WEBDAV_USER": name, "CRANNY_WEBDAV_PASSWORD": "password"}


def play(logs_in_first: bool) -> None:
    with Rig() as rig, nginx(rig.root / "nginx", DAV) as server:
        (rig.root / "nginx/users").write_text("".join(f"{it}:{{PLAIN}}password\n" for it in ("narrow", "narrow2", "wide")))
        url, desk, laptop = f"webdav+{server}/space", rig.device("desk"), rig.device("laptop")
        desk.env, laptop.env = login("narrow"), login("narrow2" if CONTROL else "wide")
        desk.do("create", desk.folder, "--store", url, "--staleness", "0s")
        invite = desk.field("invite", "invite", desk.folder)
        if logs_in_first:
            laptop.do("store", "login", url, "--yes")
        expect(laptop.attempt("join", invite, laptop.folder, "--timeout", "8s")[0] != 0, "setting up: the laptop is in")
        if not logs_in_first:
            laptop.do("store", "login", url, "--yes")
        desk.do("sync")

        def is_done() -> bool:
            _, lines = desk.attempt("revoke", "laptop", "--since", "now", "--timeout", "40s")
            return "done" in {line.get("state") for line in lines}

        if not CONTROL:
            expect(not is_done(), f"`done`, and the laptop's login can list (taken before `join`: {logs_in_first})")
            desk.do("store", "cancelled", desk.folder, url, "laptop")
        expect(is_done(), f"never `done`: {desk.stderr}")


@bar
def check() -> str:
    for logs_in_first in (True, False):
        play(logs_in_first)
    return "`done` waits for just the logins that can list"
