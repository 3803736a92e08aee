"""Ana uses a bucket that the newsroom made for logs. A lifecycle rule there deletes every object after 30 days, and nothing tells her.

The store says so itself: MinIO, like Amazon, answers each put with `x-amz-expiration` and the date. Yet `store check` finds
nothing wrong, `create` warns of nothing, and `status` says SAFE. In a month the space is gone, and with it whatever she has evicted.

Right: `store check` and `create` refuse the bucket or name the rule. If the rule comes later, `status` names it after the next save, until it is found gone.
CONTROL=1 puts the rule on another prefix, and expects no such words.
"""

import base64
import hashlib
import json
import re

from rig import CONTROL, Device, Rig, Word, bar, expect
from servers import ENV, KEY, SECRET, minio, s3_url
from session_keys import curl

RULE = "<LifecycleConfiguration><Rule><ID>tidy</ID><Status>Enabled</Status><Filter><Prefix>{}</Prefix></Filter><Expiration><Days>30</Days></Expiration></Rule></LifecycleConfiguration>"
WARNING = re.compile(r"lifecycle|expir|30 days", re.I)


def send(method: str, url: str, body: str) -> str:
    digest = base64.b64encode(hashlib.md5(body.encode()).digest()).decode()
    signed = ["--aws-sigv4", "aws:amz:us-east-1:s3", "--user", f"{KEY}:{SECRET}", "-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD"]
    return curl("-i", *signed, "-H", f"Content-MD5: {digest}", "-X", method, "--data", body, url).decode()


def warns(device: Device, *args: Word) -> bool:
    lines = [{key: value for key, value in line.items() if value} for line in device.attempt(*args)[1]]
    return bool(WARNING.search(json.dumps(lines) + device.stderr))


@bar
def check() -> str:
    with Rig() as rig, minio(rig.root) as (server, _):
        ana, ben = rig.device("ana"), rig.device("ben")
        ana.env = ben.env = dict(ENV)
        ben.do("create", ben.folder, "--store", s3_url(server).replace("/space", "/older"), "--staleness", "0s")
        expect(" 200 " in send("PUT", f"{server}/bar?lifecycle=", RULE.format("logs/" if CONTROL else "")), "set-up: the rule")
        expect(("x-amz-expiration" in send("PUT", f"{server}/bar/space/sample", "1").lower()) != CONTROL, "set-up: the header")
        told = {
            "store check": warns(ana, "store", "check", s3_url(server)),
            "create": warns(ana, "create", ana.folder, "--store", s3_url(server), "--staleness", "0s"),
        }
        ben.write("interview.txt", b"The ferry left at six.\n")
        ben.attempt("sync")
        told["status of an older space"] = warns(ben, "status")
        wrong = [command for command, is_told in told.items() if is_told == CONTROL]
        expect(not wrong, f"every put is answered with its day of deletion, and these say nothing of it: {', '.join(wrong)}")
        expect((ben.attempt("status")[1][0]["state"] == "in-sync") == CONTROL, "`status` says SAFE beside its warning")
        expect(" 204 " in send("DELETE", f"{server}/bar?lifecycle=", ""), "set-up: the rule's removal")
        expect(warns(ben, "status") != CONTROL, "a later command has forgotten the rule")
        ben.do("store", "check", ben.folder)
        expect(not warns(ben, "status"), "the warning outlasts the rule")
        return f"warned: {told}"
