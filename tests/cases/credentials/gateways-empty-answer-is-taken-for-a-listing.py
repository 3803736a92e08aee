"""A gateway with no route gives an empty 200 to one request of a revocation: the trial of whether the credential can list.

Right: that shows no object's name, so the trial is made again and `done` comes. CONTROL=1 has that gateway say 502.
"""

from urllib.parse import SplitResult

from hosted import pair, serve
from providers import Bucket
from rig import CONTROL, TOKEN, Answer, Headers, Rig, bar, expect
from servers import ENV, front


@bar
def check() -> str:
    answers: list[Answer] = []

    def gateway(method: str, url: SplitResult, headers: Headers) -> Answer | None:
        is_signed = "Authorization" in headers or "Signature" in url.query
        return answers.pop() if answers and method == "GET" and url.path.endswith("/") and is_signed else None

    for is_bucket in False, True:
        with (
            Rig() as rig,
            serve(rig.root / "store") as plain,
            Bucket() as bucket,
            front(bucket.endpoint if is_bucket else plain, gateway) as door,
        ):
            url = bucket.url.replace(bucket.endpoint, door) if is_bucket else door + "/space"
            desk, laptop = pair(rig, [url], ENV | {"CRANNY_STORE_TOKEN": TOKEN})
            laptop.write("notes.txt", b"names")
            rig.settle(laptop, desk)
            answers.append((502 if CONTROL else 200, b""))
            status, lines = desk.attempt("revoke", "laptop", "--since", "now", "--timeout", "45s")
            expect(not answers, "setting up: no trial met the gateway")
            expect(status == 0, f"on {url}, `revoke` exits {status}: {lines[-1:]}")
    return "done"
