"""A device takes a login of its own that can list, where the space's cannot. Its user answers yes to the question.

No admin learns of that login, so revoking the device does not wait for its cancellation.

Right: `done` waits. CONTROL=1 leaves the device on the space's login.
"""

from hosted import nginx
from rig import CONTROL, Rig, bar, expect
from servers import ENV

DAV = """root data; auth_basic store; auth_basic_user_file users; dav_methods PUT DELETE MKCOL; autoindex on;
    location ~ /$ { set $who $request_method$remote_user; if ($who = GETnarrow) { return 403; } }"""


def login(name: str) -> dict[str, str]:
    return ENV | {"CRANNY_WEBDAV_USER": name, "CRANNY_WEBDAV_PASSWORD": "password"}


@bar
def check() -> str:
    with Rig() as rig, nginx(rig.root / "nginx", DAV) as server:
        (rig.root / "nginx/users").write_text("narrow:{PLAIN}password\nwide:{PLAIN}password\n")
        url, desk, laptop = f"webdav+{server}/space", rig.device("desk"), rig.device("laptop")
        desk.env, laptop.env = login("narrow"), login("wide")
        desk.do("create", desk.folder, "--store", url, "--staleness", "0s")
        invite = desk.field("invite", "invite", desk.folder)
        desk.start()
        laptop.do("join", invite, laptop.folder)
        if not CONTROL:
            laptop.do("store", "login", url, "--yes")
        laptop.do("sync")
        _, lines = desk.attempt("revoke", "laptop", "--since", "now", "--timeout", "60s")
        is_done = "done" in {line.get("state") for line in lines}
        expect(is_done == CONTROL, f"`done`: {is_done}, and the laptop's login can list: {not CONTROL}")
        return "`done` waits for just the logins that can list"
