"""A laptop saves many small files, and the sole store then fills up. Ana syncs from behind a proxy that answers downloads of over 16 KiB
with a line of text. The save's log entry is larger, and the store has no room for a trial that would tell that text from a thief's garbage.

Right: `sync` does not exit 0 without the files, and they arrive on another network. With CONTROL=1 the store has room.
"""

import os

from faults import fill
from folders import found, join, settle, tree
from rig import CONTROL, bar, expect
from world import Connection, Store, World

LIMIT, FILES = 16 << 10, 500


@bar
def check() -> str:
    reply, blocked = Connection.reply, list[int]()

    def limited(self: Connection, status: int, body: bytes = b"", store: Store | None = None, headers: bytes = b"") -> None:
        if len(body) <= LIMIT:
            return reply(self, status, body, store, headers)
        blocked.append(len(body))
        reply(self, 200, b"Large downloads are blocked on this network.\n", store, b"Content-Type: text/plain\r\n")

    with World(1) as world:
        ana = found(world, "ana", world.stores)
        laptop = join(world, ana, "laptop")
        settle(ana, laptop)
        for _ in range(FILES):
            (laptop.folder / f"{os.urandom(32).hex()}.eml").write_bytes(os.urandom(20))
        laptop.do("sync")
        if not CONTROL:
            fill(world.stores[0], room=300_000)

        Connection.reply = limited
        status, seen = ana.attempt("sync", timeout=20)[0], len(tree(ana))
        Connection.reply = reply
        assert blocked, "setting up: no download is large"
        ana.do("sync")
        assert len(tree(ana)) == FILES, "the files do not arrive on another network"
        expect(status or seen == FILES, f"`sync` exits 0 behind the proxy, with {seen} of {FILES} files")
        return f"`sync` exits {status}"
