"""A new rule in a folder and a rename of that folder, between two syncs, delete the newly ignored documents for everyone.

Ana stops syncing the recordings: she writes `*.wav` into `interviews/.crannyignore`. She also renames `interviews` to
`interviews-2027`, and runs `cranny sync`, which exits 0. The recordings are deleted in the space, and from Ben's disk.

Right: "an ignored path is neither sent, fetched nor deleted, so ignoring a file that has already synced leaves everyone's copy
alone" (FO9). CONTROL=1 syncs between the two steps.
"""

import rig
from rig import CONTROL, expect


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ben = world.join(ana, "ben")
        for name in "notes.txt", "mayor.wav", "driver.wav":
            ben.write(f"interviews/{name}", name.encode())
        world.settle(ben, ana)
        ana.write("interviews/.crannyignore", b"*.wav\n")
        if CONTROL:
            ana.do("sync")
        (ana.folder / "interviews").rename(ana.folder / "interviews-2027")
        status, _ = ana.attempt("sync")
        world.settle(ben, ana)
        kept = ben.tree()
        expect({b"mayor.wav", b"driver.wav"} <= set(kept.values()), f"Ana's `sync` exits {status}, and Ben has only {list(kept)}")
        return f"Ben has {sorted(kept)}"
