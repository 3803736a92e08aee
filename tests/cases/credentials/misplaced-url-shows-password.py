"""A URL with a password is typed in a folder's place, or with a slip in its scheme, and the error repeats it.

Right: no message shows a credential. CONTROL=1 types the URLs without one.
"""

import subprocess

from hosted import serve
from rig import CONTROL, TOKEN, Rig, bar, expect
from servers import ENV


@bar
def check() -> str:
    with Rig() as rig, serve(rig.root / "store") as server:
        desk = rig.device("desk")
        desk.env = ENV | {"CRANNY_STORE_TOKEN": TOKEN}
        desk.do("create", desk.folder, "--store", f"{server}/space", "--staleness", "0s")
        place = ("" if CONTROL else "ana:hush@") + server.removeprefix("http://") + "/other"
        url, folder = f"webdav+http://{place}", str(desk.folder)
        slips = [
            ["store", "add", url, folder],
            ["store", "list", url],
            ["create", str(rig.root / "new"), url],
            ["store", "check", f"webdav+http:/{place}"],
            ["store", "check", place],
        ]
        for slip in slips:
            done = subprocess.run(desk.argv(*slip), env=desk.env, stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=120)
            expect(done.returncode != 0, f"set-up: {slip} succeeded")
            expect("hush" not in done.stdout + done.stderr, f"the password is shown: {done.stderr}")
        return f"{len(slips)} slips show no password"
