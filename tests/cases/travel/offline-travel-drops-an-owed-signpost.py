"""The only admin's `store credential` is interrupted, and `sync` finishes it. So the kit needs a signpost, which nobody has printed.
She runs `travel --offline`, with no `--force`. It exits 0 with no word of the signpost, and the kit no longer gets in.

Right: it refuses, as it does for an `unshare` or a revocation that is owed. CONTROL=1 leaves out `--offline`.
"""

import rig
from faults import check_tokens
from folders import found, put
from rig import CONTROL
from world import Connection, World


@rig.bar
def check() -> str:
    with World(1) as world:
        accepted, store = check_tokens(world)["s0"], world.stores[0]
        ana = found(world, "ana", world.stores)
        put(ana, "story.txt", b"a story")
        ana.do("sync")
        accepted.add("new-token")
        ana.env["CRANNY_STORE_TOKEN"] = "new-token"
        arrive, known = Connection.arrive, tuple(store.disk())

        def fail_after_the_probe(self: Connection, method: str, target: str, headers: dict[str, str], body: bytes) -> None:
            if headers.get("authorization") == "Bearer new-token" and target.endswith(known) and "cranny-store" not in target:
                store.retry_after = lambda who, method, name, body: method == "PUT"
            arrive(self, method, target, headers, body)

        Connection.arrive = fail_after_the_probe
        _, lines, text = ana.attempt("store", "credential", ana.folder, store.url, timeout=15)
        assert "remembered" in text and not any("signpost" in line for line in lines), text
        Connection.arrive, store.retry_after = arrive, lambda who, method, name, body: 0
        ana.do("sync")
        assert "signpost" in str(ana.attempt("status"))
        accepted.remove(rig.TOKEN)

        status, _, text = ana.attempt("travel", *([] if CONTROL else ["--offline"]))
        if "signpost" in text:
            return f"`travel` exits {status}, and asks for a signpost"
        kit, new = world.root / "kit", world.device("new")
        kit.write_text(world.kit)
        recovered, _, why = new.attempt("recover", new.folder, "--kit-file", kit, timeout=15)
        rig.expect(status or not recovered, f"`travel` exits 0 and names no signpost; `recover` exits {recovered}: {why[:90]}")
        return "the kit works, or `travel` refuses"
