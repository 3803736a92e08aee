"""`cranny restore` of a deleted file brings back the side of a conflict that the user had thrown away.

Ana and Ben clash on `story.txt`, and Ben settles it by deleting the conflict copy. Later `story.txt`
itself is deleted by mistake. `cranny restore story.txt` says "Restored", with the text of the discarded
copy. Right: it comes back "as it last was". Which side wins the name is chance, so this uses 12 files.
CONTROL=1 has Ben see Ana's edit before he makes his, so that there is no conflict.
"""

import time

import rig
from rig import CONTROL


def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ben = world.join(ana, "ben")
        paths = [f"story-{n}.txt" for n in range(12)]
        for device, text in ((ana, b"draft\n"), (ana, b"ana's text\n"), (ben, b"ben's text\n")):
            for path in paths:
                device.write(path, text)
            device.do("sync")
            if CONTROL or text == b"draft\n":
                ben.do("sync")
            time.sleep(1.1)
        for path in set(ben.tree()) - set(paths):
            (ben.folder / path).unlink()
        world.settle(ben, ana)
        last = ben.tree()
        time.sleep(1.1)
        for path in paths:
            (ben.folder / path).unlink()
        ben.do("sync")

        for path in paths:
            ben.do("restore", ben.folder / path)
        wrong = [path for path in paths if ben.tree()[path] != last[path]]
        figure = f"{len(wrong)} of {len(paths)} files came back with other text than they last had"
        rig.expect(not wrong, figure)
        return figure


rig.bar(check)
