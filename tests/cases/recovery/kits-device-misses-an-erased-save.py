"""A writer saves a file and goes off. The only admin's thief erases that record, which nobody has read. The recovery kit
lets a new admin in, whose `revoke` says `done` while the thief reads the file.

Right: no `done` while live keys open a saved document. CONTROL=1 erases nothing.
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
        before = [store.disk() for store in world.stores]
        put(writer, "plan.txt", b"who told us")
        writer.do("sync")
        thief.crack(desk.home, "--keys-only", "--save-keys", thief.root / "keys")
        if not CONTROL:
            erase_news(world, reader, before)
        (spare.root / "kit").write_text(f"{world.kit}\n")
        spare.do("recover", spare.folder, "--kit-file", spare.root / "kit", timeout=120)
        said = states(spare.revoke(desk, timeout=30)[1])[-1]
        documents = thief.crack(desk.home, "--keys", thief.root / "keys")["documents"]
        expect(said != "done" or not documents, f"`revoke` says done, and live keys open {documents} documents")
        settle(writer, spare, writer)
        spare.do("revoke", "desk", "--since", "now", timeout=120)
        listed = [line["path"] for line in spare.do("ls", spare.folder)]
        expect(listed == ["plan.txt"], f"once the writer has run, the space lists {listed}")
        return f"`revoke` says {said} until the writer has run"
