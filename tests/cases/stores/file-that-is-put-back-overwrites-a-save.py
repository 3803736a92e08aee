"""On NTFS, as on NFS, a rename cannot refuse a name that is in use. Ana has deleted a file, and Ben's `sync` takes it out of his folder.
He has it open by then, so it goes back. Just before that, his editor saves under the same name.

`strace` only holds `sync` up before each call that moves the file.

Right: both of his texts are kept, with what he writes to the open file afterwards. CONTROL=1: the editor saves once the file is back.
"""

import subprocess

import rig
from drives import join_on, mounted
from rig import CONTROL

SAVED = b"ben's only copy of an hour's work\n"


@rig.bar
def check() -> str:
    with rig.Rig() as world, mounted("ntfs", world.root / "drive") as drive:
        ana = world.found("ana")
        ben = join_on(drive, ana, "ben")
        ana.write("story.doc", b"one\n")
        world.settle(ana, ben)
        (ana.folder / "story.doc").unlink()
        ana.do("sync")

        def save() -> None:
            ben.write(".goutputstream-1", SAVED)
            (ben.folder / ".goutputstream-1").rename(ben.folder / "story.doc")

        def await_call(number: int) -> None:
            rig.wait_until(lambda: calls.read_text().count("at(") >= number, 120, f"setting up: call {number}")

        (calls := world.root / "calls").touch()
        slow = [rig.need("strace"), "-f", "-o", str(calls), "-P", "story.doc", "-e", "trace=renameat,linkat"]
        slow += ["-e", "inject=renameat,linkat:delay_enter=3s"]
        with subprocess.Popen([*slow, *ben.argv("sync")], env=ben.env, stdout=subprocess.DEVNULL) as sync:
            await_call(1)
            with open(ben.folder / "story.doc", "ab", buffering=0) as opened:
                opened.write(b"two\n")
                await_call(2)
                if not CONTROL:
                    save()
                sync.wait()
                opened.write(b"three\n")
        if CONTROL:
            (ben.folder / "story.doc").rename(ben.folder / "old.doc")
            save()
        rig.after(2)  # The kernel keeps a file's size for a second.
        world.settle(ben, ana)
        rig.expect(sorted(ana.tree().values()) == [SAVED, b"one\ntwo\nthree\n"], f"Ana has {ana.tree()}")
        return "both are kept"
