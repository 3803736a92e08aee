"""`recover --check` says that the kit works, though one of two stores takes only logins that the kit does not have.

The check reads once without this device's logins, and one store is enough for that. A recovery needs both. That is tried
only with the logins.

Right: `recover --check` fails, and says that a login is needed. CONTROL=1 keeps the shared credential.
"""

from copies import try_kit
from faults import check_tokens
from folders import found, put
from rig import CONTROL, bar, expect
from world import World


@bar
def check() -> str:
    with World(2) as world:
        tokens, store = check_tokens(world), world.stores[1]
        ana = found(world, "ana", world.stores)
        put(ana, "story.txt", b"the story")
        ana.do("sync")
        tokens["s1"].add("own-token")
        ana.env["CRANNY_STORE_TOKEN"] = "own-token"
        ana.do("store", "login", store.url)
        if not CONTROL:
            ana.do("store", "credential", ana.folder, store.url, "--per-device")
            tokens["s1"] = {"own-token"}
            world.kit += "\n" + ana.do("signpost", ana.folder)[0]["signpost"]
        del ana.env["CRANNY_STORE_TOKEN"]
        (ana.root / "kit").write_text(world.kit)
        checked, lines, said = ana.attempt("recover", "--check", "--kit-file", ana.root / "kit", timeout=15)
        is_warned = checked != 0 and "login" in f"{lines}{said}"
        status, _, text = try_kit(world, "new", 30)
        figure = f"recover --check exits {checked}; on a new computer recover exits {status}: {text[:400]}"
        expect(is_warned or status == 0, figure)
        return figure
