"""`exposure` and `undo` miss a thief's edit, if the stolen laptop is an admin and its clock is set back.

The thief uses the stock client with the clock three hours back (`faketime`, for that process only), edits
a file, and changes a colleague's role. That archives the log, with the thief's own clock as the time at
which the edit was first seen. The desk, which was off, takes the archive's word, so `exposure --since`
reports no change and `undo` takes nothing back. "A change counts from when another device first saw it,
because a thief can backdate one." Exits 0 if the edit is undone. CONTROL=1: the thief changes no role.
"""

import time

import rig
from rig import CONTROL, Word
from servers import need
from spaces import create, let_in, machine
from world import World


def check() -> str:
    rig.need("faketime")
    need("faketime")
    with World(3) as world:
        desk, laptop = machine(world, "desk", "desk", "ana"), machine(world, "laptop", "laptop", "ana")
        other = machine(world, "other", "phone", "ben")
        create(desk, "news")
        story = desk.root / "news/story.txt"
        story.write_text("the true story")
        let_in(desk, laptop, "news", "--mine")
        let_in(desk, other, "news")
        for device in (desk, laptop, desk):
            device.do("sync")
        time.sleep(2)
        lost_at = int(time.time())

        def backdated(*args: Word) -> None:
            argv: list[Word] = [
                "faketime",
                "--exclude-monotonic",
                "-f",
                "-3h",
                rig.program("cranny"),
                "--home",
                laptop.home,
                "--json",
                *args,
            ]
            status, _, text = laptop.finish(laptop.spawn(argv))
            rig.expect(status == 0, f"the thief's `{args[0]}` exits {status}: {text}")

        (laptop.root / "news/story.txt").write_text("the thief's story")
        backdated("sync")
        if not CONTROL:
            backdated("role", laptop.root / "news", "ben/phone", "read-only")

        desk.do("revoke", "laptop", "--since", lost_at)
        changed = desk.do("exposure", "laptop", "--since", lost_at)[0]["changed"]
        desk.do("undo", "laptop", "--since", lost_at)
        figure = f"exposure lists {len(changed)} changes; after undo the file holds {story.read_text()!r}"
        rig.expect(story.read_text() == "the true story", figure)
        return figure


rig.bar(check)
