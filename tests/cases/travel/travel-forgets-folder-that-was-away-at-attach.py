"""`travel` exits 0 and leaves the space's former folder with all its files, since that was away during `attach --from`.

So it is with a drive that was not mounted then, and is now.

Right: "A folder that `attach --from` has left behind counts too."
CONTROL=1: the old folder is there during `attach`.
"""

import rig
from rig import CONTROL


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ben, away = world.join(ana, "ben"), world.root / "away"
        ana.write("sources.txt", b"a source's name\n")
        world.settle(ana, ben)
        if not CONTROL:
            ben.folder.rename(away)
        ben.do("attach", world.root / "new", "--from", ben.folder)
        if not CONTROL:
            away.rename(ben.folder)
        status, _ = ben.attempt("travel")
        figure = f"`travel` exits {status}, and the old folder has {sorted(ben.tree())}"
        rig.expect(status != 0 or not ben.tree(), figure)
        ben.do("travel", "--delete-unsynced")
        rig.expect(not ben.folder.exists(), "the old folder cannot be cleared")

        # One that stays away may be on a drive that goes along. One that was moved is nowhere else.
        for name, is_moved in (("cy", False), ("di", True)):
            device, new = world.join(ana, name), world.root / f"new-{name}"
            device.do("sync")
            device.folder.rename(new if is_moved else world.root / f"away-{name}")
            device.do("attach", new, "--from", device.folder)
            device.folder.mkdir()
            device.write("unrelated.txt", b"no part of the space\n")
            status, _ = device.attempt("travel", "--delete-unsynced", "--force")
            rig.expect(status == (0 if is_moved else 1), f"`travel` exits {status} (moved: {is_moved})")
            rig.expect(list(device.tree()) == ["unrelated.txt"] and not new.exists(), "the wrong folder is cleared")
            if not is_moved:
                device.do("forget", device.folder)
                device.do("travel")
        return figure
