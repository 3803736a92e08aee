"""A gateway with no route gives an empty 200 to one request of a revocation: the trial of whether the credential can undelete.

Right: that is no answer of the store's, so the trial is made again and `done` comes. CONTROL=1 has that gateway say 502.
"""

from urllib.parse import SplitResult

from hosted import pair, serve
from rig import CONTROL, TOKEN, Answer, Headers, Rig, bar, expect
from servers import ENV, front


@bar
def check() -> str:
    answers: list[Answer] = []

    def gateway(method: str, url: SplitResult, headers: Headers) -> Answer | None:
        return answers.pop() if answers and url.query == "undelete" else None

    with Rig() as rig, serve(rig.root / "store") as url, front(url, gateway) as door:
        desk, laptop = pair(rig, [door + "/space"], ENV | {"CRANNY_STORE_TOKEN": TOKEN})
        laptop.write("notes.txt", b"names")
        laptop.do("sync")
        desk.do("sync")
        answers.append((502 if CONTROL else 200, b""))
        status, lines = desk.attempt("revoke", "laptop", "--since", "now", "--timeout", "100s")
        expect(not answers, "setting up: no trial met the gateway")
        expect(status == 0, f"`revoke` exits {status}: {lines[-1:]}")
        return "done"
