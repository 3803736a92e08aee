"""A new file is renamed while its first save waits for a slow store.

Right: it is one document, so its history has both names. CONTROL=1 renames it after the save.
"""

import rig
from folders import put
from rig import CONTROL, expect
from world import World


@rig.bar
def check() -> str:
    with World(1) as world:
        ana = world.found("ana", 0)
        put(ana, "earlier", b"another file")
        ana.do("sync")
        world.latency = lambda: 3.0  # type: ignore[method-assign]
        put(ana, "untitled", b"the story")
        if CONTROL:
            ana.do("sync", timeout=120)
        rig.after(1.5)
        (ana.folder / "untitled").rename(ana.folder / "story")
        rig.after(2)
        world.latency = lambda: 0.0  # type: ignore[method-assign]
        ana.do("sync")
        names = [it["path"] for it in ana.do("history", ana.folder / "story")]
        old = ana.attempt("history", ana.folder / "untitled")[1]
        # On a busy machine the rename may come before the save has begun.
        expect("untitled" in names or not any(it.get("path") for it in old), f"the story's history has only {names}")
        return f"its history has {names}"
