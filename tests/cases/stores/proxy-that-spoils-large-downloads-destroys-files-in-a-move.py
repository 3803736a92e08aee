"""An admin revokes a laptop from behind a proxy that lets no download of over 1 MiB through. All three stores are sound.

One kind of proxy answers with a line of plain text, and status 200. The other streams answers with no Content-Length, and hangs up at
its limit. Either does so at every try, so the move takes each large blob for spoiled, deletes its three good copies, and says `done`.

Right: those answers are not the stores', so the film can be fetched once the admin is on another network. The revocation may wait until then.
With CONTROL=1 the proxy refuses with 502.
"""

import os

from folders import found, join, put, tree
from rig import CONTROL, bar, expect
from spaces import states
from world import Connection, Store, World

LIMIT = 1 << 20


def loss_behind(proxy: str) -> str | None:
    reply = Connection.reply

    def limited(self: Connection, status: int, body: bytes = b"", store: Store | None = None, headers: bytes = b"") -> None:
        if len(body) <= LIMIT:
            reply(self, status, body, store, headers)
        elif proxy == "refuses":
            reply(self, 502)
        elif proxy == "explains":
            reply(self, 200, b"Downloads of over 1 MB are blocked on this network.\n", store, b"Content-Type: text/plain\r\n")
        else:
            self.transport.write(b"HTTP/1.0 200 OK\r\n\r\n" + body[:LIMIT])
            self.transport.close()

    with World(3) as world:
        ana = found(world, "ana", world.stores)
        laptop = join(world, ana, "laptop", [], ["--names-only"])
        put(ana, "film.mov", film := os.urandom(6 << 20))
        ana.do("sync")
        ana.do("evict", ana.folder)

        Connection.reply = limited
        lines = ana.revoke(laptop, timeout=30)[1]
        Connection.reply = reply

        ana.revoke(laptop, timeout=60)
        text = ana.attempt("follow", ana.folder, timeout=30)[2]
        if tree(ana) == {"film.mov": film}:
            ana.do("check", ana.folder)
            return "; ".join(ana.do("sync")[-1]["warnings"]) or None
        held = [sum(state.size for state in store.disk().values()) for store in world.stores]
        return f"behind a proxy that {proxy}, `revoke` says {states(lines)}, the stores keep {held} bytes, and `follow` says {text!r}"


@bar
def check() -> str:
    losses = [loss for proxy in (["refuses"] if CONTROL else ["explains", "hangs up"]) if (loss := loss_behind(proxy))]
    expect(not losses, "\n".join(losses))
    return "the film survives"
