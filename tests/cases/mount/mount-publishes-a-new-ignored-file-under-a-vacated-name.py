"""Offline, Ben saves a note, renames `sources.txt` and `private/`, and deletes `keys.txt` in his mount. He then ignores those three names,
and seconds later writes new, secret files there. By docs/guide/mount.md those are new documents.

Right: the secrets stay here. CONTROL=1 is online. `cranny pause` in place of the outage does the same.
"""

import subprocess
import time

import rig
from folders import tree
from mounts import agree, mounted, need_fuse, shown
from rig import CONTROL, expect
from world import World


@rig.bar
def check() -> str:
    need_fuse()
    with World(1) as world:
        ana = world.found("ana", 0)
        with mounted(world, ana) as (ben, place):

            def shell(line: str) -> None:
                subprocess.run(line, shell=True, cwd=place, check=True)

            shell("echo one > sources.txt; echo two > keys.txt; mkdir private; echo three > private/notes.txt")
            agree(ben, place, ana)
            if not CONTROL:
                ben.disconnect()
            shell("echo note > note.txt; sleep 3; rm keys.txt; mv sources.txt public.txt; mv private shared; sleep 3")
            if CONTROL:
                ben.do("sync")
            (ben.folder / ".crannyignore").write_text("sources.txt\nkeys.txt\nprivate/\n")
            time.sleep(7)
            shell("echo SECRET > sources.txt; echo SECRET > keys.txt; mkdir private; echo SECRET > private/notes.txt")
            ben.reconnect()
            for device in (ben, ana) * 2:
                device.do("sync")
            leaked = [path for path, data in tree(ana).items() if b"SECRET" in data]
            expect(not leaked, f"Ana has the ignored {leaked}")
            saved = {"note.txt": b"note\n", "public.txt": b"one\n", "shared/notes.txt": b"three\n"}
            rig.wait_until(lambda: tree(ana) == saved, 60, "his moves and his deletion are not saved")
            kept = [path for path, data in shown(place).items() if data == b"SECRET\n"]
            expect(kept == ["keys.txt", "private/notes.txt", "sources.txt"], f"the mount has kept only {kept}")
            return "the ignored files stay"
