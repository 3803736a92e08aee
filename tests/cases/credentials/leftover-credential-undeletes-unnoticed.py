"""The token of a store that is gone can undelete on another store of the same server, and no revocation tries that.

Right: `cut off` and `done` wait until it is cancelled. CONTROL=1 cancels it first.
"""

from hosted import nginx, pair, serve
from rig import CONTROL, Rig, bar, expect
from servers import ENV

# The server undeletes for the wide token, for as long as that is not cancelled.
PROXY = """root data; location / {{ set $ask $request_method$http_authorization; if (-f $document_root/cancelled) {{ set $ask ""; }}
    if ($ask = "POSTBearer the-wide-token") {{ return 204; }} proxy_http_version 1.1; proxy_pass {}; }}"""


@bar
def check() -> str:
    with Rig() as rig:
        tokens = rig.root / "tokens"
        tokens.write_text("the-wide-token\nthe-narrow-token\n")
        with serve(rig.root / "store", "--token-file", tokens, env=ENV) as store, nginx(rig.root / "nginx", PROXY.format(store)) as server:

            def cancel() -> None:
                tokens.write_text("the-narrow-token\n")
                (rig.root / "nginx/data/cancelled").touch()

            def claims(patience: str) -> list[str]:
                _, lines = desk.attempt("revoke", "laptop", "--since", "now", "--timeout", patience)
                return [line["state"] for line in lines if line.get("state") in ("cut-off", "done")]

            desk, laptop = pair(rig, [f"{server}/old"], ENV | {"CRANNY_STORE_TOKEN": "the-wide-token"})
            expect(desk.field("can_undelete", "store", "list"), "set-up: the wide token cannot undelete")
            desk.env["CRANNY_STORE_TOKEN"] = "the-narrow-token"
            desk.do("store", "add", desk.folder, f"{server}/new", "--staleness", "0s")
            desk.do("store", "remove", desk.folder, f"{server}/old")
            rig.settle(desk, laptop)
            desk.do("store", "destroyed", desk.folder, f"{server}/old")
            if not CONTROL:
                early = claims("30s")
                expect(not early, f"`revoke` says {early}, and the old token can undelete")
            cancel()
            expect("done" in claims("60s"), f"never `done`: {desk.stderr}")
            return "the revocation waits for the old token"
