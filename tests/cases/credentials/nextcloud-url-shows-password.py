"""A WebDAV password with a slash is taken for a path, sent out and shown, if the URL is Nextcloud's and ends in a mail address.

`webdav+http://ana:2027/hush@cloud.test/remote.php/dav/files/ana@paper.test` has the password `2027/hush`.
The check looks only before the LAST `@`, finds `/remote.php/` there, and lets the URL through. Cranny then asks
the host `ana`, port 2027, for the path `/hush@cloud.test/...`, and prints that. (A proxy on loopback takes the requests.)

Right: a URL whose secret could pass for a path is refused, and the secret is neither sent nor shown.
CONTROL=1 ends the path in a plain user name.
"""

import json

from rig import CONTROL, Rig, bar, expect


@bar
def check() -> str:
    with Rig() as rig:
        desk = rig.device("desk")
        url = "webdav+http://ana:2027/hush@cloud.test/remote.php/dav/files/" + ("ana" if CONTROL else "ana@paper.test")
        status, lines = desk.attempt("store", "check", url)
        sent = [request.name for request in rig.store.log if "hush" in request.name]
        is_shown = "hush" in desk.stderr + json.dumps(lines)
        expect(
            not sent and not is_shown,
            f"the password is in the path of {len(sent)} requests, and is {'' if is_shown else 'not '}in what the command prints",
        )
        return f"the URL is refused (exit {status})"
