"""`history` is not newest first after a conflict, so `restore` brings back the side that was thrown away.

Nothing fails. Ana saves `report.odt` twice. Ben, who has not synced, writes the final text some seconds later.
They settle the conflict by deleting Ana's side, and Ben's text takes the name on both devices. Later the file is
deleted by mistake, and Ana runs `cranny restore report.odt`.

Right: it comes back "as it last was", with Ben's text, and `history` lists versions newest first. Wrong: Ana's
rejected draft comes back. CONTROL=1 has Ben sync before he writes, so that there is no conflict. Exits 0 if right.
"""

import os
import time

import rig
from world import Device, World


def check() -> str:
    with World(3) as world:
        ana = world.found("ana", 0)
        ben = world.join(ana, "ben")
        ana.kill()
        ben.kill()
        file = ana.folder / "report.odt"

        def sync(*devices: Device) -> None:
            for device in devices:
                device.do("sync")

        for text, readers in (("outline", [ben]), ("Ana's first draft", []), ("Ana's second draft", [])):
            file.write_text(text)
            sync(ana, *readers)
        time.sleep(3)
        if os.environ.get("CONTROL"):
            sync(ben)
        (ben.folder / "report.odt").write_text("Ben's final text")
        sync(ben, ana)
        for name in ana.names():
            if "Ana" in (ana.folder / name).read_text():
                (ana.folder / name).unlink()
        sync(ana, ben, ana)
        last = file.read_text()
        assert ana.names() == ben.names() == ["report.odt"] and last == "Ben's final text"
        time.sleep(3)
        file.unlink()
        sync(ana, ben)
        versions = ana.do("history", file)
        ana.do("restore", file)
        times = [version["time"] - versions[-1]["time"] for version in versions]
        print("`history`, in seconds after the first version:", times)
        figure = f"it last was {last!r}, and came back as {file.read_text()!r}"
        rig.expect(file.read_text() == last, figure)
        rig.expect(times == sorted(times, reverse=True), "`history` is not newest first")
        return figure


rig.bar(check)
