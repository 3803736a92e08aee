"""The stores go back to before a stolen admin's revocation, and no device that knew of it is left. A script recovers with the kit.

Right: as in a terminal, nothing is saved until each other admin is kept or revoked. CONTROL=1 restores nothing.
"""

from folders import found, join, put, tree
from rig import CONTROL, bar, expect
from world import World


@bar
def check() -> str:
    with World(3) as world:
        ana = found(world, "ana", world.stores)
        stolen = join(world, ana, "stolen", ["--admin"])
        put(ana, "draft", b"first words")
        ana.do("sync")
        backups = [store.disk() for store in world.stores]
        expect(ana.revoke(stolen, timeout=120)[0] == 0, "setting up: the revocation is not done")
        for store, backup in zip(world.stores, backups, strict=True):
            store.heal(None if CONTROL else backup)

        spare = world.device("spare")
        (spare.root / "kit").write_text(world.kit)
        spare.do("recover", "--kit-file", spare.root / "kit", spare.folder)
        put(spare, "source", b"a name")
        status, lines, text = spare.attempt("sync", timeout=10)
        stolen.attempt("sync", timeout=20)
        expect("source" not in tree(stolen), "the stolen admin reads what the recovered one saves")
        expect(status == 0 or "devices --checked" in f"{lines} {text}", f"`sync` names no way on: {text}")

        spare.attempt("revoke", "stolen", "--since", "now", "--until", "cut-off")
        spare.do("devices", spare.folder, "--checked")
        spare.do("sync", timeout=120)
        stolen.attempt("sync", timeout=20)
        expect("source" not in tree(stolen), "the stolen admin reads it after its second revocation")
        return "saves wait for a word on the other admins"
