"""A link was updated by 0.3.0, which left the long draft on the store beside the short text. Its sharer installs this version, and syncs.

Right: the draft leaves the store, and the link still opens. CONTROL=1 shares with this version from the start.
"""

import os

import rig
from rig import CONTROL, Rig, expect

DRAFT_BYTES = 20_000_000  # three parts


@rig.bar
def check() -> str:
    with Rig() as site:
        site.cranny = site.cranny if CONTROL else rig.need("cranny-0.3.0")
        desk, reader = site.found("desk"), site.device("reader", init=False)
        desk.write("story.doc", os.urandom(DRAFT_BYTES))
        desk.do("sync")
        before = site.store.objects().keys()
        link = desk.field("link", "share", desk.folder / "story.doc")
        parts = {name for name, data in site.store.objects().items() if name not in before and len(data) > 1_000_000}
        expect(len(parts) == 3, "setting up: the draft's parts are not found")
        desk.write("story.doc", b"no comment")
        desk.do("share", desk.folder / "story.doc")
        site.cranny = rig.program("cranny")
        desk.do("sync")
        left = [name for name in parts if len(site.store.objects().get(name, b"")) > 1_000_000]
        expect(not left, f"{len(left)} parts of the draft are still under the link")
        reader.do("open", link, reader.folder / "story.doc")
        expect(reader.tree() == {"story.doc": b"no comment"}, "the link gives other bytes")
        return "only the last text is left"
