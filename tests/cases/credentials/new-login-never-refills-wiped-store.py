"""With a login for each device, an admin that the kit let in can never use a store that was wiped, and no revocation ends.

One of three stores gets a new disk, and the only device is stolen before it has refilled that. The new admin's login is
right, but shows nothing of the space, and no shared credential is left to vouch for it. The advice is to sync another device.

Right: a wiped store is refilled, and the revocation gets `done`. Only the user can tell it from another user's folder, so
`store login` asks, and no option answers. CONTROL=1 leaves the store its disk.
"""

from faults import check_tokens
from folders import found, put
from rig import CONTROL, bar, converse, expect, program
from spaces import states
from world import World


@bar
def check() -> str:
    with World(3) as world:
        tokens, store = check_tokens(world), world.stores[2]
        laptop = found(world, "laptop", world.stores)
        tokens["s2"] |= {"laptop-token", "spare-token"}
        laptop.env["CRANNY_STORE_TOKEN"] = "laptop-token"
        laptop.do("store", "login", store.url)
        laptop.do("store", "credential", laptop.folder, store.url, "--per-device")
        tokens["s2"] = {"laptop-token", "spare-token"}
        put(laptop, "story.txt", b"the story")
        laptop.do("sync")
        spare = world.device("spare")
        (spare.root / "kit").write_text(world.kit + "\n" + laptop.do("signpost", laptop.folder)[0]["signpost"])
        if not CONTROL:
            store.heal({})
        spare.env["CRANNY_STORE_TOKEN"] = "spare-token"
        spare.do("store", "login", store.url)
        spare.attempt("recover", spare.folder, "--kit-file", spare.root / "kit")
        if not CONTROL:
            status, _, text = spare.finish(spare.command("--yes", "store", "login", store.url))
            expect(status == 1 and "shows nothing of the space" in text, f"with --yes, `store login` exits {status}: {text[-200:]}")
            converse([program("cranny"), "--home", spare.home, "store", "login", store.url], spare.env, "y")
        _, lines, text = spare.attempt("revoke", "laptop", "--since", "now", timeout=60)
        if "may have come to list since" in text:
            spare.do("devices", "--checked")
            _, lines, text = spare.attempt("revoke", "laptop", "--since", "now", timeout=60)
        expect(
            "done" in states(lines), f"`revoke` says {states(lines)[-1:]}, and the store holds {len(store.disk())} objects: {text[-400:]}"
        )
        spare.do("sync")
        spare.do("check", spare.folder)
        return "`done`, and refilled"
