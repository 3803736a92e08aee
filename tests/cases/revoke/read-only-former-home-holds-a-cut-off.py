"""A space moves from `main` to `spare`, and the laptop follows. A colleague has not synced since, so `main` is not cleared. Its owner
makes that bucket read-only. The laptop is lost.

Right: `revoke` says `cut off`, since the laptop has no share on `main` (RV5). CONTROL=1 leaves the bucket as it was.
"""

from urllib.parse import SplitResult

from hosted import ask, pair
from rig import CONTROL, Answer, Headers, Rig, bar, expect
from servers import KEY, SECRET, front, minio
from session_keys import OBJECTS, new_key, variables


@bar
def check() -> str:
    is_read_only = False

    def policy(method: str, url: SplitResult, _: Headers) -> Answer | None:
        is_denied = is_read_only and method != "GET" and url.path.startswith("/main/")
        return (403, b"<Error><Code>AccessDenied</Code></Error>") if is_denied else None

    with Rig() as rig, minio(rig.root) as (endpoint, _), front(endpoint, policy) as door:
        for bucket in "main", "spare":
            ask(endpoint, (KEY, SECRET), "PUT", f"/{bucket}")
        main, spare = (f"s3://{bucket}/space?endpoint={door}&region=us-east-1" for bucket in ("main", "spare"))
        objects = {"Effect": "Allow", "Action": OBJECTS, "Resource": ["arn:aws:s3:::*"]}
        env = variables(new_key(endpoint, objects | {"Condition": {"StringEquals": {"s3:versionid": [""]}}}))
        desk, laptop = pair(rig, [main], env)
        sleeper = rig.device("sleeper")
        sleeper.env = env
        desk.start()
        sleeper.do("join", desk.field("invite", "invite", desk.folder), sleeper.folder)
        desk.stop()
        desk.do("store", "add", desk.folder, spare, "--staleness", "0s")
        desk.do("store", "remove", desk.folder, main)
        rig.settle(laptop, desk)
        is_read_only = not CONTROL
        status, lines = desk.attempt("revoke", "laptop", "--since", "now", "--timeout", "40s")
        states = sorted({line.get("state", "") for line in lines} & {"cut-off", "done"})
        expect(states, f"`revoke` exits {status} with no `cut off`: {desk.stderr[-400:]}")
        return f"`revoke` exits {status} with {states}"
