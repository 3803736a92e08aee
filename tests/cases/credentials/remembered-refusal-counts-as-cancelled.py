"""`done` comes while the old WebDAV password, which can list, still works. It was never tried.

One of three stores is nginx with WebDAV and an index page, so `done` must wait until the shared password
is cancelled. For 20 s the server refuses every login (its user file is being rewritten, or its directory
service is out). Then it takes the old password again, and a new one too. The admin, under `cranny run`,
gives the space the new one, and does NOT cancel the old. The device is still backing off from the old
password, and each "test" of it is answered from memory with the earlier 401. Two of those count as
"refused twice", and the revocation is `done`.

Right: `done` waits for as long as the store takes the old password. CONTROL=1 leaves the 20 s of 401s out.
"""

import contextlib
import re
import subprocess
import time

from hosted import nginx, pair, serve
from rig import CONTROL, TOKEN, Rig, bar, expect
from servers import ENV

DAV = "root data; auth_basic store; auth_basic_user_file users; dav_methods PUT DELETE; create_full_put_path on; autoindex on;"


@bar
def check() -> str:
    with Rig() as rig, contextlib.ExitStack() as stack:
        root = rig.root / "nginx"
        server, users = stack.enter_context(nginx(root, DAV)), root / "users"
        users.write_text("old:{PLAIN}old-password\n")
        urls = [f"webdav+{server}/space"] + [stack.enter_context(serve(rig.root / name)) + "/space" for name in "ab"]
        env = ENV | {"CRANNY_WEBDAV_USER": "old", "CRANNY_WEBDAV_PASSWORD": "old-password", "CRANNY_STORE_TOKEN": TOKEN}
        desk, laptop = pair(rig, urls, env)
        desk.write("leads.txt", b"leads")
        rig.settle(desk, laptop)
        desk.start()
        status, _ = desk.attempt("revoke", "laptop", "--since", "now", "--timeout", "15s")
        expect(status == 75, "set-up: `done` was to wait for the password")

        if not CONTROL:
            users.write_text("")
        for number in range(10):
            desk.write("notes.txt", b"%d" % number)
            time.sleep(2)
        users.write_text("old:{PLAIN}old-password\nnew:{PLAIN}new-password\n")
        lines_before = len((root / "access.log").read_text().splitlines())

        desk.env |= {"CRANNY_WEBDAV_USER": "new", "CRANNY_WEBDAV_PASSWORD": "new-password"}
        desk.do("store", "credential", desk.folder, urls[0])
        _, lines = desk.attempt("revoke", "laptop", "--since", "now", "--timeout", "30s")
        tries = [line for line in (root / "access.log").read_text().splitlines()[lines_before:] if " old [" in line]
        page = subprocess.run(["curl", "-s", "-u", "old:old-password", server + "/space/"], env=ENV, capture_output=True).stdout
        names = set(re.findall(rb"[0-9a-f]{40}", page))
        expect(names, "set-up: the old password was to go on working")
        is_done = "done" in {line.get("state") for line in lines}
        expect(
            not is_done,
            f"`done`, yet the old password lists {len(names)} objects; Cranny sent {len(tries)} requests with it since the server recovered",
        )
        return "`done` waits for the old password"
