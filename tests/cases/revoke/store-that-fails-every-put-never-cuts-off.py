"""A sole store serves gets and deletions, and fails every put, in words that Cranny does not take for "full". A laptop is stolen.

A cut-off needs no put. Only the trial of whether the credential can undelete has one.

Right: the laptop is cut off, whatever fails the puts. It never is on a bucket that has begun to keep versions. CONTROL=1 lets the puts through.
"""

import contextlib
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import SplitResult

from hosted import pair, serve
from providers import s3_error
from rig import CONTROL, TOKEN, Answer, Headers, Rig, bar, expect
from servers import ENV, front, minio, s3_url
from session_keys import keep_versions

DENIED, BROKEN = s3_error(403, "AccessDenied", "Access Denied")[::2], s3_error(500, "InternalError", "Try again")[::2]
TROUBLES: list[tuple[str, Answer | None]] = [
    ("bucket", DENIED),
    ("bucket", BROKEN),
    ("bucket", s3_error(400, "KMS.DisabledException", "The key is disabled")[::2]),
    ("bucket", s3_error(503, "SlowDown", "Fewer writes")[::2]),
    ("bucket", None),  # it hangs up
    ("plain", (500, b"")),  # and it says 404 to the requests that it does not know
    ("versions", DENIED),
    ("versions", BROKEN),
]


def meet(kind: str, refusal: Answer | None) -> str:
    fails = False

    def rule(method: str, url: SplitResult, headers: Headers) -> Answer | None:
        if method == "PUT" and fails and not refusal:
            raise ConnectionAbortedError
        return refusal if method == "PUT" and fails else (404, b"") if method == "POST" else None

    with Rig() as rig, contextlib.ExitStack() as stack:
        server = stack.enter_context(serve(rig.root / "store")) if kind == "plain" else stack.enter_context(minio(rig.root))[0]
        door = stack.enter_context(front(server, rule))
        desk, laptop = pair(rig, [door if kind == "plain" else s3_url(door)], ENV | {"CRANNY_STORE_TOKEN": TOKEN})
        rig.settle(desk, laptop)
        if kind == "versions":
            keep_versions(server, "bar")
        fails = not CONTROL
        # A second run has not seen the first one's deletions.
        for _ in range(2 if kind == "versions" else 1):
            states = [line.get("state") for line in desk.attempt("revoke", "laptop", "--since", "now", "--timeout", "30s")[1]]
            if "pending" not in states if kind == "versions" else "cut-off" not in states:
                return f"{kind}, {refusal}: `revoke` says {states}: {desk.stderr.strip()[-200:]}"
            if kind == "versions" and {"cut-off", "done"} & set(states):
                return f"on a bucket with versions, {refusal}: `revoke` says {states}"
    return ""


@bar
def check() -> str:
    with ThreadPoolExecutor(4) as pool:
        wrong = [said for said in pool.map(lambda trouble: meet(*trouble), TROUBLES) if said]
    expect(not wrong, "\n".join(wrong))
    return "each laptop is cut off, unless the bucket keeps versions"
