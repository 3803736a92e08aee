"""A laptop has a login for another URL on a space's server. For a while the server answers that one with 302 or 500.

Right: `done` waits while the trial is open, and comes by itself once a later sync has seen that the login cannot list.
CONTROL=1 leaves the fault out.
"""

from hosted import nginx, pair
from logins import DAV, Dav, is_done, login
from rig import CONTROL, Rig, bar, expect

FAULT = """if (-f $document_root/faults/$remote_user) { return ANSWER; }"""


def play(answer: str, is_mended: bool) -> bool:
    with Rig() as rig, nginx(rig.root / "nginx", FAULT.replace("ANSWER", answer) + DAV) as address:
        server, fault = Dav(rig.root / "nginx", address), rig.root / "nginx/data/faults/laptop"
        server.accept("shared", "laptop")
        desk, laptop = pair(rig, [server.url()], login("shared"))
        laptop.env = login("laptop")
        private = rig.device("private")
        private.env = login("laptop")
        private.do("create", private.folder, "--store", server.url("private"), "--staleness", "0s")
        invite = private.field("invite", "invite", private.folder)
        # The request leaves the login on the laptop, which tries it at its next sync.
        laptop.attempt("join", invite, rig.root / "second", "--timeout", "15s")
        fault.parent.mkdir()
        if not CONTROL:
            fault.touch()
        laptop.do("sync", laptop.folder)
        if is_mended:
            fault.unlink(missing_ok=True)
            laptop.do("sync", laptop.folder)
        return is_done(desk, "120s" if is_mended or CONTROL else "30s")


@bar
def check() -> str:
    expect(play("500", False) == CONTROL, "`done`, though nothing has shown what the laptop's other login can do")
    for answer in ("302 /sign-in", "500"):
        expect(play(answer, True), f"never `done` after a passing {answer}")
    return "`done` waits only while the trial is open"
