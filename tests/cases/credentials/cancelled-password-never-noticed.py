"""Where reading needs no login, a cancelled WebDAV password is never noticed, and the revocation is never `done`.

The server asks for a login for everything but GET, as in the examples of Apache's mod_dav (`<LimitExcept GET ...>`) and
nginx's dav module. Names are secret and there is no index page, so nobody can list without a login; with one, PROPFIND
lists. `done` rightly waits for the shared password. The admin replaces and cancels it, just as told. But Cranny tests the
old password only with a GET, which the server answers without looking at it. `store cancelled` is refused for a shared
credential, so nothing ends the wait.

Right: the revocation goes on once the old password is cancelled. CONTROL=1 asks for a login for GET too.
"""

import base64
from urllib.parse import SplitResult

from hosted import pair
from rig import CONTROL, Answer, Headers, Rig, bar, expect
from servers import ENV, front, webdav


@bar
def check() -> str | None:
    passwords = {"old:old-password"}

    def guard(method: str, _: SplitResult, headers: Headers) -> Answer | None:
        login = headers.get("Authorization", "").removeprefix("Basic ")
        if (CONTROL or method != "GET") and login not in {base64.b64encode(it.encode()).decode() for it in passwords}:
            return 401, b""

    with Rig() as rig, webdav(rig.root / "dav") as server, front(server, guard) as door:
        url = f"webdav+{door}/space"
        desk, laptop = pair(
            rig, [url], ENV | {"CRANNY_WEBDAV_USER": "old", "CRANNY_WEBDAV_PASSWORD": "old-password"}, ("--staleness", "1s")
        )
        expect(not desk.do("store", "check", url)[0]["lists_openly"], "set-up: listing was to need a login")
        desk.attempt("revoke", "laptop", "--since", "now", "--timeout", "20s")
        passwords.add("new:new-password")
        desk.env |= {"CRANNY_WEBDAV_USER": "new", "CRANNY_WEBDAV_PASSWORD": "new-password"}
        desk.do("store", "credential", desk.folder, url)
        passwords.remove("old:old-password")
        for args in (
            ("revoke", "laptop", "--since", "now"),
            ("store", "cancelled", desk.folder, url, "laptop"),
            ("revoke", "laptop", "--since", "now"),
        ):
            _, lines = desk.attempt(*args, "--timeout", "45s")
            if "done" in {line.get("state") for line in lines}:
                return "`done` comes once the old password is cancelled"
            print(f"`{args[0]}`:", desk.stderr.strip().splitlines()[-1:])
        expect(False, "90 s after the old password was cancelled, the revocation still waits for that")
