"""A link on three stores is updated while one of them is out. That store comes back, and the sharer syncs.

Right: no store has the earlier text. CONTROL=1 leaves the outage out.
"""

import os

import rig
from rig import CONTROL, Answer, Headers, Rig, expect


@rig.bar
def check() -> str:
    with Rig() as site:
        plain, is_out = site.store.answer, False

        def answer(who: str, method: str, name: str, headers: Headers, body: bytes) -> Answer:
            return (503, b"") if is_out and name.startswith("/s2/") else plain(who, method, name, headers, body)

        site.store.answer = answer
        desk = site.device("desk")
        desk.do("create", desk.folder, *(f"--store={url}" for url in site.store.parts(3)), "--staleness", "0s")
        desk.write("story.doc", os.urandom(3_000_000))
        desk.do("share", desk.folder / "story.doc", "--redundant")
        parts = {name for name, data in site.store.objects().items() if len(data) > 3_000_000}
        expect(len(parts) == 3, "setting up: the draft's copies are not found")
        is_out = not CONTROL
        desk.write("story.doc", b"no comment")
        desk.do("share", desk.folder / "story.doc", "--redundant")
        is_out = False
        desk.do("sync")
        left = [name for name in parts if len(site.store.objects().get(name, b"")) > 1_000_000]
        expect(not left, f"the draft is still at {left}")
        return "only the last text is left"
