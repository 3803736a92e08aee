"""`recover --check` says that the kit works, because it uses this device's own login, which the kit does not have.

The space goes over to a credential for each device, and the shared one is cancelled. The user tests the kit that they
made at the start, on the admin's computer, and is told that it works. On any other computer the store refuses it.

Right: `recover --check` tests the kit, which must restore the space with every device lost (docs/reference/commands.md, recover).
It fails, and says that a login is needed. CONTROL=1 keeps the shared credential.
"""

from copies import try_kit
from faults import check_tokens
from folders import found, put
from rig import CONTROL, bar, expect
from world import World


@bar
def check() -> str:
    with World(1) as world:
        tokens, store = check_tokens(world), world.stores[0]
        ana = found(world, "ana", world.stores)
        put(ana, "story.txt", b"the story")
        ana.do("sync")
        tokens["s0"].add("own-token")
        ana.env["CRANNY_STORE_TOKEN"] = "own-token"
        ana.do("store", "login", store.url)
        if not CONTROL:
            ana.do("store", "credential", ana.folder, store.url, "--per-device")
            tokens["s0"] = {"own-token"}
        del ana.env["CRANNY_STORE_TOKEN"]
        (ana.root / "kit").write_text(world.kit)
        checked, lines, said = ana.attempt("recover", "--check", "--kit-file", ana.root / "kit", timeout=15)
        is_warned = checked != 0 and "login" in f"{lines}{said}"
        status, _, text = try_kit(world, "new", 15)
        figure = f"recover --check exits {checked}; on a new computer recover exits {status}: {text[:120]}"
        expect(is_warned or status == 0, figure)
        return figure
