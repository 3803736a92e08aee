"""A proxy changes a byte of every download from a sole store, which is sound. So the device's share of its keys does not open.

Right: `sync` calls that an outage, advises no new invite, and works once the proxy is gone. With CONTROL=1 the proxy says 502.
"""

from folders import found, put
from rig import CONTROL, bar, expect
from world import Connection, Store, World


@bar
def check() -> str:
    with World(1) as world:
        ana, reply = found(world, "ana", world.stores), Connection.reply
        put(ana, "notes", b"from the spell")

        def spoiling(self: Connection, status: int, body: bytes = b"", store: Store | None = None, headers: bytes = b"") -> None:
            if not body:
                return reply(self, status, body, store, headers)
            if CONTROL:
                return reply(self, 502)
            reply(self, status, body[:-1] + bytes([body[-1] ^ 1]), store, headers)

        Connection.reply = spoiling
        status, _, text = ana.attempt("sync", timeout=15)
        Connection.reply = reply
        figure = f"`sync` exits {status}: {text!r}"
        expect(status == 75 and "invite" not in text, figure)
        ana.do("sync")
        return figure
