"""A key that may list the prefix above the space's passes for one that cannot list, so `done` is false.

The space is at `team/space/`. The key's policy has the usual condition that lets a console show the folders of `team/`. Without a delimiter,
that listing names every object below. Cranny tries the space's own prefix and none at all, but no prefix between them.
So `done` comes with nothing asked, and the key on the lost laptop lists and fetches every object, also those put later.

Right: `done` waits for the cancellation of such a key. CONTROL=1 leaves that statement out of the policy.
"""

import json
import random
import re
import subprocess

from hosted import pair
from rig import CONTROL, Rig, bar, expect, wait_until
from servers import ENV, KEY, SECRET, minio

VERBS = {"Effect": "Allow", "Action": ["s3:PutObject", "s3:GetObject", "s3:DeleteObject"], "Resource": ["arn:aws:s3:::bar/team/space/*"]}
BROWSING = {
    "Effect": "Allow",
    "Action": ["s3:ListBucket"],
    "Resource": ["arn:aws:s3:::bar"],
    "Condition": {"StringEquals": {"s3:prefix": ["team/"]}},
}


def curl(service: str, key: str, secret: str, *more: str) -> str:
    argv = ["curl", "-s", "--aws-sigv4", f"aws:amz:us-east-1:{service}", "--user", f"{key}:{secret}", *more]
    return subprocess.run(argv, env=ENV, capture_output=True).stdout.decode(errors="replace")


@bar
def check() -> str:
    with Rig() as rig, minio(rig.root) as (endpoint, _):
        policy = json.dumps({"Version": "2012-10-17", "Statement": [VERBS] if CONTROL else [VERBS, BROWSING]})
        key: list[str] = []

        def is_given() -> bool:
            answer = curl(
                "sts", KEY, SECRET, "--data", "Action=AssumeRole&Version=2011-06-15", "--data-urlencode", f"Policy={policy}", endpoint
            )
            key.extend(re.findall("<(?:AccessKeyId|SecretAccessKey|SessionToken)>([^<]*)", answer))
            return bool(key)

        def get(*more: str) -> str:
            return curl(
                "s3", key[0], key[1], "-H", f"x-amz-security-token: {key[2]}", "-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD", *more
            )

        wait_until(is_given, 60, "set-up: a key")
        env = ENV | dict(zip(["AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_SESSION_TOKEN"], key, strict=True))
        desk, _ = pair(rig, [f"s3://bar/team/space?endpoint={endpoint}"], env)
        _, lines = desk.attempt("revoke", "laptop", "--since", "now", "--timeout", "40s")
        if "done" not in {line.get("state") for line in lines}:
            expect(not CONTROL, f"a narrow key holds `done` up: {desk.stderr}")
            return "`done` waits: " + desk.stderr.strip()[-200:]
        desk.write("after.bin", random.randbytes(200_000))
        desk.do("sync")
        names = re.findall(r"<Key>(team/space/[0-9a-f]{40})</Key>", get(f"{endpoint}/bar?list-type=2&prefix=team%2F"))
        fetched = [name for name in names if get("-o", "/dev/null", "-w", "%{http_code}", f"{endpoint}/bar/{name}") == "200"]
        expect(not fetched, f"after `done`, the laptop's key lists and fetches {len(fetched)} objects")
        return "after `done`, the laptop's key lists nothing"
