"""Through an rclone remote of type `b2`, deleting a name that was put twice brings the older object back.

Cranny passes `--b2-hard-delete`, with which rclone removes only the newest version, and B2 then serves the one before
(https://www.backblaze.com/docs/cloud-storage-file-versions). Cranny repeats deletes only for Drive and Mega.

Right: the probe leaves nothing but `cranny-store`, and no name that a revocation deleted is still served after `done`.
CONTROL=1 has the bucket keep no versions.
"""

import json
import time
from email.message import Message

from hosted import pair
from providers import Backblaze, Reply
from rig import CONTROL, Rig, bar, expect, need


@bar
def check() -> str:
    need("rclone")
    with Rig() as rig, Backblaze(keeps_versions=not CONTROL) as b2:
        deleted, answer = set(), b2.answer

        def note(method: str, name: str, query: dict[str, str], headers: Message, body: bytes) -> Reply:
            if name.endswith("b2_delete_file_version"):
                deleted.add(json.loads(body)["fileName"])
            elif name.endswith("b2_upload_file"):
                deleted.discard(headers["X-Bz-File-Name"])
            return answer(method, name, query, headers, body)

        b2.answer = note
        desk, laptop = pair(rig, [b2.url], b2.env(rig.root))
        by_probe = {name for name in deleted if b2.versions[name]}
        for number in range(8):
            laptop.write("notes.txt", b"draft %d" % number)
            laptop.do("sync")
        desk.attempt("revoke", "laptop", "--since", "now", "--timeout", "5s")
        desk.do("store", "cancelled", desk.folder, b2.url, "laptop")
        began = time.monotonic()
        status, lines = desk.attempt("revoke", "laptop", "--since", "now", "--timeout", "90s")
        state, took = [line["state"] for line in lines if "state" in line][-1:], time.monotonic() - began
        served = {name: len(b2.versions[name]) for name in deleted - by_probe if b2.versions[name]}
        expect(
            status == 0 and not served and not by_probe,
            f"`revoke` exits {status} at {state} after {took:.0f} s; deleted names that are still served: {len(served)}, "
            f"with {sorted(served.values())} versions; and {len(by_probe)} of the probe's {desk.stderr.strip()[-200:]}",
        )
        return f"done after {took:.0f} s, and no deleted name is served"
