"""`store login` before `join`, the documented order for a new device, takes a credential that can list without a word.

The space's credential cannot list. The laptop's own can. `store login` is to ask before it takes such a one, since no
revocation would wait for it, but it compares only with spaces that the device is already in, and `join` does not look.
With no terminal and no --yes both commands succeed, and neither warns. The laptop's revocation is `done` while it can list.

Right: one of the two commands asks (so refuses here) or warns, or else `done` waits. CONTROL=1 logs in after the join.
"""

import re
import subprocess

from hosted import nginx
from rig import CONTROL, Rig, bar, expect
from servers import ENV

DAV = """root data; auth_basic store; auth_basic_user_file users; dav_methods PUT DELETE; create_full_put_path on; autoindex on;
    location ~ /$ { if ($remote_user != wide) { return 403; } }"""


def login(name: str) -> dict[str, str]:
    return ENV | {"CRANNY_WEBDAV_USER": name, "CRANNY_WEBDAV_PASSWORD": "password"}


@bar
def check() -> str:
    with Rig() as rig, nginx(rig.root / "nginx", DAV) as server:
        (rig.root / "nginx/users").write_text("narrow:{PLAIN}password\nwide:{PLAIN}password\n")
        url, desk, laptop = f"webdav+{server}/space", rig.device("desk"), rig.device("laptop")
        desk.env, laptop.env = login("narrow"), login("wide")
        desk.do("create", desk.folder, "--store", url, "--staleness", "0s")
        steps = [("store", "login", url), ("join", desk.field("invite", "invite", desk.folder), laptop.folder)]
        desk.start()
        for step in reversed(steps) if CONTROL else steps:
            argv = [word for word in laptop.argv(*step) if word != "--json"]
            done = subprocess.run(argv, env=laptop.env, stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=120)
            if re.search("more than the space|would not wait", done.stdout + done.stderr):
                return f"`{step[0]}` asks or warns"
            print(f"`{step[0]}` exits {done.returncode}:", " ".join((done.stdout + done.stderr).split()))
            if done.returncode != 0:
                return f"`{step[0]}` refuses"
        _, lines = desk.attempt("revoke", "laptop", "--since", "now", "--timeout", "30s")
        page = subprocess.run(["curl", "-s", "-u", "wide:password", server + "/space/"], env=ENV, capture_output=True).stdout
        names = set(re.findall(rb"[0-9a-f]{40}", page))
        expect(
            "done" not in {line.get("state") for line in lines},
            f"nobody was asked; `done`, and the laptop's credential lists {len(names)} objects",
        )
        return "`done` waits"
