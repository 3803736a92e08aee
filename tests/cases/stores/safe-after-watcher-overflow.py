"""After the watcher has overflowed once, `status` says SAFE about edits that no store has.

`cranny run` is suspended for a moment (Ctrl-Z) while the user rewrites the 9,000 files of a folder
and makes a new directory. The kernel's queue overflows, and Cranny surveys the folder, but it never
watches the new directory and goes on trusting its watcher. From then on each edit in there is
called saved until the next periodic look, minutes later. There is no warning.

`status` may say SAFE only if the stores hold every earlier change. Exits 0 if it never does
otherwise. With CONTROL=1 the daemon is not suspended.
"""

import time

import rig
from rig import CONTROL, Line
from world import World

FILES = 9000


def check() -> str:
    with World(3) as world:
        ana = world.found("ana", 0)
        files = [ana.folder / f"desk{number // 100}" / f"note{number}.txt" for number in range(FILES)]
        for file in files:
            file.parent.mkdir(exist_ok=True)
            file.write_text(f"a note, {file.name}\n")

        def status() -> Line:
            return ana.attempt("status")[1][0]

        def is_settled(count: int) -> bool:
            time.sleep(0.5)
            line = status()
            return line["state"] == "in-sync" and line["files"] == count

        rig.wait_until(lambda: is_settled(FILES), 120, "the first save")
        if not CONTROL:
            ana.freeze()
        with open("/proc/sys/fs/inotify/max_queued_events") as limit:
            rounds = int(limit.read()) // (2 * FILES) + 1
        for file in files * rounds:
            file.write_text(f"a revised note, {file.name}\n")
            if CONTROL:
                time.sleep(0.0002)
        story = ana.folder / "harbour" / "story.txt"
        story.parent.mkdir()
        story.write_text("first draft\n")
        if not CONTROL:
            ana.thaw()
        time.sleep(3)
        rig.wait_until(lambda: is_settled(FILES + 1), 120, "the second save")

        for draft in range(3):
            edited_at, text = world.now(), f"an evening's work, draft {draft}\n"
            story.write_text(text)
            time.sleep(4)
            line = status()
            is_saved = any(e["kind"] == "event" and e["event"] == "saved" and e["t"] > edited_at for e in list(world.events))
            if line["state"] in ("in-sync", "fetching") and not is_saved:
                break
        else:
            return "every edit that `status` called safe had been saved"

        ana.kill()  # the laptop is lost here
        spare = world.device("spare", "owner-of-ana")
        (spare.root / "kit").write_text(world.kit)
        spare.do("recover", spare.folder, "--kit-file", spare.root / "kit", timeout=120)
        spare.do("sync", timeout=120)
        kept = (spare.folder / "harbour" / "story.txt").read_text()
        rig.expect(
            kept == text, f"4 s after an edit `status` said {line['state']}, with warnings {line['warnings']}; the stores hold {kept!r}"
        )
        return "the edit was in the stores"


rig.bar(check)
