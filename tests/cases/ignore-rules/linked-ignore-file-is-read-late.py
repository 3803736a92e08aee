"""A new rule counts at once, also where `.crannyignore` is a symbolic link, which no watcher sees through.

Ana keeps her rules among her dotfiles. Under `run` she adds one, and two seconds later the folder that it names.
CONTROL=1 keeps the rules in the folder itself.
"""

import time

from rig import CONTROL, Rig, bar, expect, wait_until


@bar
def check() -> str:
    with Rig() as rig:
        ana = rig.found("ana")
        rules = ana.folder / ".crannyignore" if CONTROL else rig.root / "dotfile"
        rules.write_text("build/\n")
        if not CONTROL:
            (ana.folder / ".crannyignore").symlink_to(rules)

        def listed() -> list[str]:
            return sorted(line["path"] for line in ana.do("ls", ana.folder))

        ana.start()
        time.sleep(3)
        rules.write_text("build/\nprivate/\n")
        time.sleep(2)
        ana.write("private/sources.txt", b"names")
        ana.write("story.txt", b"story")
        wait_until(lambda: "story.txt" in listed(), 30, "story.txt is saved")
        ana.do("sync")
        expect(listed() == ["story.txt"], f"the space has {listed()}")
        return "only the story was sent"
