"""Ben has renamed `sources`. Ana, who has not synced since, evicts the `sources` on her disk.

It exits 0 and removes nothing. Her files are now under the new name, which she goes on following.
Right: the files leave her disk, or `evict` does not exit 0.
CONTROL=1 leaves the rename out.
"""

import rig


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ben = world.join(ana, "ben")
        ana.write("sources/mayor.txt", b"Call on Mondays.\n")
        world.settle(ana, ben)
        if not rig.CONTROL:
            (ben.folder / "sources").rename(ben.folder / "contacts")
        ben.do("sync")
        status, _ = ana.attempt("evict", ana.folder / "sources")
        rig.expect(status or not ana.tree(), f"`evict` exits 0, and Ana has {list(ana.tree())}")
        return "`evict` leaves nothing behind unsaid"
