"""A laptop saves 2,000 files, in an entry of 330 kB, and then one more. Ana syncs behind a proxy that blocks transfers of over 256 kB:
a download gets a page with status 200, and an upload gets 413. The trial is refused, so the entry counts as absent.

Right: her `sync` does not exit 0 without those files. CONTROL=1: the proxy lets uploads through.
"""

import os

from folders import found, join, put, settle, tree
from rig import CONTROL, bar, expect
from spaces import states
from world import Connection, Store, World

LIMIT, FILES = 256_000, 2000


@bar
def check() -> str:
    reply, arrive, blocked = Connection.reply, Connection.arrive, list[int]()

    def downloads(self: Connection, status: int, body: bytes = b"", store: Store | None = None, headers: bytes = b"") -> None:
        if len(body) <= LIMIT:
            return reply(self, status, body, store, headers)
        blocked.append(len(body))
        reply(self, 200, b"Large transfers are blocked on this network.\n", store, b"Content-Type: text/plain\r\n")

    def uploads(self: Connection, method: str, target: str, headers: dict[str, str], body: bytes) -> None:
        if len(body) > LIMIT and not CONTROL:
            return reply(self, 413)
        arrive(self, method, target, headers, body)

    with World(3) as world:
        ana = found(world, "ana", world.stores)
        laptop = join(world, ana, "laptop")
        settle(ana, laptop)
        for _ in range(FILES):
            put(laptop, f"{os.urandom(120).hex()}.eml", b"")
        laptop.do("sync", timeout=120)
        put(laptop, "sources", b"a day's work")
        laptop.do("sync")

        Connection.reply, Connection.arrive = downloads, uploads
        status, lines, text = ana.attempt("sync", timeout=20)
        assert blocked, "setting up: no download is large"
        figure = f"`sync` exits {status} with {len(tree(ana))} of {FILES + 1} files: {states(lines)} {text[-200:]!r}"
        expect(status or len(tree(ana)) == FILES + 1, figure)
        return figure
