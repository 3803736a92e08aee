"""A writer's `run` is killed as soon as `sync` has returned. The only admin's thief erases that record, which nobody has read.
The recovery kit lets a new admin in.

Right: `recover` says that it cannot vouch for the last saves, and there is no `done` while live keys open a saved document.
CONTROL=1 erases nothing.
"""

from folders import found, join, put, settle
from rig import CONTROL, bar, expect
from spaces import erase_news, states
from world import World


@bar
def check() -> str:
    with World(3) as world:
        desk, thief, spare = found(world, "desk", world.stores), world.device("thief"), world.device("spare")
        writer, reader = join(world, desk, "writer"), join(world, desk, "reader", options=["--names-only"])
        settle(desk, writer, reader)
        writer.start()
        writer.do("sync")
        before = [store.disk() for store in world.stores]
        put(writer, "plan.txt", b"who told us")
        writer.do("sync")
        writer.kill()
        thief.crack(desk.home, "--keys-only", "--save-keys", thief.root / "keys")
        if not CONTROL:
            erase_news(world, reader, before)
        (spare.root / "kit").write_text(f"{world.kit}\n")
        status, _, text = spare.attempt("recover", spare.folder, "--kit-file", spare.root / "kit", timeout=120)
        assert status == 0, text
        said = states(spare.revoke(desk, timeout=30)[1])[-1]
        documents = thief.crack(desk.home, "--keys", thief.root / "keys")["documents"]
        expect(said != "done" or not documents, f"`revoke` says done, and live keys open {documents} documents")
        expect("Keep the old devices' folders" in text, f"`recover` says only: {text}")
        return f"`revoke` says {said}"
