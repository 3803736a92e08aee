"""A home is backed up while its mount has unsaved changes, which are then saved, and deleted or changed. The restored home saves them again.

Right: nothing comes back, and what only the backup has is saved once its user confirms that. CONTROL=1: the changes are saved before the backup.
"""

import os
import shutil

import rig
from folders import put
from mounts import agree, mounted, need_fuse, restart
from rig import expect
from world import World


@rig.bar
def check() -> str:
    need_fuse()
    with World(1) as world:
        ana = world.found("ana", 0)
        for path in "edited", "old name", "removed":
            put(ana, path, b"\0" + path.encode())
        ana.do("sync")
        with mounted(world, ana) as (ben, place):
            ben.do("pause")
            (place / "folder").mkdir()
            for path in "notes", "kept", "edited", "folder/inner", "never saved":
                (place / path).write_bytes(b"\0a source's name")
            (place / "video").write_bytes(os.urandom(3 << 20))
            (place / "old name").rename(place / "new name")
            (place / "removed").unlink()
            if rig.CONTROL:
                ben.do("resume")
                ben.do("sync")
            backup = ben.backup("backup")
            (place / "never saved").unlink()
            ben.do("resume")
            expect("notes" in agree(ben, place, ana), "setting up: the file is not saved")
            for path in "notes", "video", "new name":
                (place / path).unlink()
            shutil.rmtree(place / "folder")
            for path in "edited", "removed":
                (place / path).write_bytes(b"\0redacted")
            left = agree(ben, place, ana)
            expect(sorted(left) == ["edited", "kept", "removed"], f"setting up: {list(left)} are left")

            ben.restore(backup)
            restart(ben, place)
            ben.attempt("resume")
            if not rig.CONTROL:
                ben.attempt("sync")
                held = [it["path"] for it in ben.do("status")[0]["waiting"]]
                expect(held == ["never saved"], f"{held} are held")
                ben.do("deletions", ben.folder, "--confirm")
            now = agree(ben, place, ana)
            expect(now.pop("never saved", None) or rig.CONTROL, "what only the backup had is lost")
            expect(now == left, f"everyone now has {list(now)}")

            # The same bytes with the same time are a new change, if they are written after the deletion.
            for _ in range(2):
                ben.do("pause")
                (place / "again").write_bytes(b"\0on purpose")
                os.utime(place / "again", (1e9, 1e9))
                restart(ben, place)
                ben.do("resume")
                expect("again" in agree(ben, place, ana), "a file that is put back on purpose is dropped")
                (place / "again").unlink()
                agree(ben, place, ana)
            return "they stay deleted"
