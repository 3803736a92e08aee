"""A store that is restored from a backup more than eight changes of keys old is never swept, and `done` stays.

After the backup, roles change eight times, and then the laptop is revoked. One store of three comes back from the backup.
Only the markers of the eight latest emptied epochs are looked for, and the backup has none of those. The laptop's live
keys open the documents again, while `sync` exits 0 and `revoke` says `done`.

Right: a `sync` on an admin sweeps a restored store (docs/design/security.md, Limits 3). CONTROL=1 changes roles twice.
"""

from folders import found, join, put
from rig import CONTROL, bar, expect
from spaces import states
from world import Device, World


@bar
def check() -> str:
    with World(3) as world:
        ana, thief, store = found(world, "ana", world.stores), Device(world, "thief"), world.stores[0]
        put(ana, "sources.txt", b"the sources")
        laptop = join(world, ana, "laptop", options=["--names-only"])
        join(world, ana, "ben")
        ana.do("sync")
        laptop.do("sync")
        thief.crack(laptop.home, "--keys-only", "--save-keys", thief.root / "keys")
        backup = store.disk()
        for role in ("read-only", "writer") * (1 if CONTROL else 4):
            ana.do("role", ana.folder, "ben", role)
        ana.do("revoke", "laptop", "--since", "now")
        expect(not thief.crack(laptop.home, "--keys", thief.root / "keys")["documents"], "`done` was false at once")
        store.heal(backup)
        for _ in range(3):
            ana.do("sync")
        said = states(ana.attempt("revoke", "laptop", "--since", "now")[1])[-1]
        documents = thief.crack(laptop.home, "--keys", thief.root / "keys")["documents"]
        figure = f"after three syncs revoke says {said}, and the thief opens {documents} documents"
        expect(said != "done" or not documents, figure)
        return figure
