"""Ben's ignored `site.env` hides Ana's in his mount. He is made read-only, so it moves aside, to a name that no rule has. Later he may write again.

Right: it stays here. CONTROL=1 changes no role.
"""

import rig
from folders import put, settle, tree
from mounts import mounted, need_fuse, shown
from rig import CONTROL, expect, wait_until
from world import World


@rig.bar
def check() -> str:
    need_fuse()
    with World(1) as world:
        ana = world.found("ana", 0)
        with mounted(world, ana) as (ben, place):
            put(ben, ".crannyignore", b"site.env\n")
            (place / "site.env").write_text("SECRET")
            put(ana, "site.env", b"hers")
            settle(ben, ana)
            if not CONTROL:
                ana.do("role", ana.folder, "ben", "read-only")
                wait_until(lambda: ben.attempt("sync") and (place / "site.local-1.env").exists(), 60, "setting up: the move")
                ana.do("role", ana.folder, "ben", "writer")
            settle(ben, ana)
            expect(tree(ana) == {"site.env": b"hers"}, f"Ana has {tree(ana)}")
            expect(b"SECRET" in shown(place).values(), "his file is gone")
            return "his file stays"
