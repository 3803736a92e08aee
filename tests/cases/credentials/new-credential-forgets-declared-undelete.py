"""`store credential` drops an `undelete=yes` that `store add` declared, unless the store is WebDAV. `done` then waits for nothing.

The admin declares that the server keeps snapshots which its tokens can reach, and later replaces the token as a matter of
routine. The space now says that the store cannot undelete, and nothing says that this has changed. A revocation is `done`
while the laptop's token works.

Right: `cut off` and `done` wait for a credential that can undelete (docs/guide/stores.md). CONTROL=1 gives the option to `create`.
"""

from hosted import pair, serve
from rig import CONTROL, Rig, bar, expect
from servers import ENV


@bar
def check() -> str:
    with Rig() as rig:
        tokens = rig.root / "tokens"
        tokens.write_text("the-first-token\nthe-second-token\n")
        with serve(rig.root / "store", "--token-file", tokens, env=ENV) as server:
            url = f"{server}/space"
            desk, laptop = pair(rig, [url + "?undelete=yes" * CONTROL], ENV | {"CRANNY_STORE_TOKEN": "the-first-token"})
            desk.do("store", "add", desk.folder, url + "?undelete=yes")
            expect(desk.field("can_undelete", "store", "list"), "set-up: the option was not recorded")
            desk.env["CRANNY_STORE_TOKEN"] = "the-second-token"
            desk.do("store", "credential", desk.folder, url)
            rig.settle(desk, laptop)
            tokens.write_text("the-second-token\n")

            _, lines = desk.attempt("revoke", "laptop", "--since", "now", "--timeout", "40s")
            claims = [line["state"] for line in lines if line.get("state") in ("cut-off", "done")]
            figure = f"`revoke` says {claims}; `store list` has can_undelete={desk.field('can_undelete', 'store', 'list')}"
            expect(not claims, figure)
            return figure
