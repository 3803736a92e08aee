"""An editor saves a file of 5 MB again during each upload of it, and keeps the last version as `layout.psd~`. Each upload is taken
for withdrawn, so no version is saved while Ana works.

Right: it is saved once it "holds still for one whole read". CONTROL=1 keeps no backup.
"""

import os
import threading

import rig
from rig import CONTROL

SIZE = 5_000_000


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        lock = threading.Lock()
        saves: list[object] = []

        def save() -> None:
            draft, file = world.root / "draft", ana.folder / "layout.psd"
            draft.write_bytes(os.urandom(100_000).ljust(SIZE, b"."))
            if file.exists() and not CONTROL:
                file.rename(f"{file}~")
            saves.append(draft.rename(file))

        class Slow(rig.Store):
            def answer(self, who: str, method: str, name: str, headers: rig.Headers, body: bytes) -> rig.Answer:
                if (who, method) == ("ana", "PUT") and len(body) >= 100_000 and saves:
                    with lock:
                        rig.after(2)
                        save()
                return super().answer(who, method, name, headers, body)

        world.store = Slow(0)
        ana = world.found("ana")
        ben = world.join(ana, "ben")
        save()
        ana.start()
        ben.start()
        rig.wait_until(lambda: ben.tree() or len(saves) > 8, 120, "eight uploads")
        rig.expect(ben.tree(), "after eight uploads, Ben has no version")
        return f"Ben has a version after {len(saves)} saves"
