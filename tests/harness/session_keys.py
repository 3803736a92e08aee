"""MinIO keys with policies of their own."""

import hashlib
import json
import re
import subprocess
from urllib.parse import quote

from hosted import ask
from rig import CONTROL, expect
from servers import ENV, KEY, SECRET

VERSIONING = "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"
OBJECTS = ["s3:PutObject", "s3:GetObject", "s3:DeleteObject"]


def curl(*argv: str) -> bytes:
    return subprocess.run(["curl", "-s", "-m", "30", "--noproxy", "*", *argv], env=ENV, capture_output=True).stdout


def new_key(endpoint: str, *statements: dict[str, object]) -> list[str]:
    """A key that MinIO itself holds to this policy."""
    policy = quote(json.dumps({"Version": "2012-10-17", "Statement": statements}), safe="")
    form = f"Action=AssumeRole&Version=2011-06-15&DurationSeconds=3600&Policy={policy}"
    reply = curl("--aws-sigv4", "aws:amz:us-east-1:sts", "--user", f"{KEY}:{SECRET}", "--data", form, endpoint + "/").decode()
    return [re.findall(f"<{part}>([^<]*)", reply)[0] for part in ("AccessKeyId", "SecretAccessKey", "SessionToken")]


def narrow(endpoint: str, bucket: str) -> list[str]:
    # MinIO needs the condition: on Amazon, those three actions reach no version.
    objects = {"Effect": "Allow", "Action": OBJECTS, "Resource": [f"arn:aws:s3:::{bucket}/*"]}
    return new_key(endpoint, objects | {"Condition": {"StringEquals": {"s3:versionid": [""]}}})


def variables(key: list[str]) -> dict[str, str]:
    return ENV | dict(zip(("AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_SESSION_TOKEN"), key, strict=True))


def two_buckets(endpoint: str) -> tuple[str, str, list[str]]:
    """The URLs of `main` and `spare`, and a key for `spare`. It is for objects in any bucket, but narrow in a control."""
    for bucket in "main", "spare":
        ask(endpoint, (KEY, SECRET), "PUT", f"/{bucket}")
    main, spare = (f"s3://{bucket}/space?endpoint={endpoint}&region=us-east-1" for bucket in ("main", "spare"))
    general: dict[str, object] = {"Effect": "Allow", "Action": [*OBJECTS, "s3:GetObjectVersion"], "Resource": ["arn:aws:s3:::*"]}
    return main, spare, narrow(endpoint, "spare") if CONTROL else new_key(endpoint, general)


def keep_versions(endpoint: str, bucket: str) -> None:
    expect(ask(endpoint, (KEY, SECRET), "PUT", f"/{bucket}?versioning=", VERSIONING)[0] == 200, "setting up: versioning")


def fill(endpoint: str, bucket: str) -> None:
    """Gives the bucket a quota that leaves no room."""
    quota = json.dumps({"quota": 1, "size": 1, "quotatype": "hard"})
    digest = "x-amz-content-sha256: " + hashlib.sha256(quota.encode()).hexdigest()
    signing = ["--aws-sigv4", "aws:amz:us-east-1:s3", "--user", f"{KEY}:{SECRET}", "-H", digest]
    curl(*signing, "-X", "PUT", "--data", quota, f"{endpoint}/minio/admin/v3/set-bucket-quota?bucket={bucket}")
    expect(b"QuotaExceeded" in ask(endpoint, (KEY, SECRET), "PUT", f"/{bucket}/more", "more")[1], "setting up: the quota")
