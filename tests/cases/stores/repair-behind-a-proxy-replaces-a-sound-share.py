"""A proxy before one of three stores answers every download with a line of text, while an admin repairs. The store is sound.

Right: a colleague's share of her keys stays on that store as it was. With CONTROL=1 the proxy says 502.
"""

from folders import found, join, settle
from rig import CONTROL, bar, expect
from world import Connection, Store, World

SHARE_BYTES = 294


@bar
def check() -> str:
    with World(3) as world:
        ana, behind = found(world, "ana", world.stores), world.stores[0]
        settle(ana, join(world, ana, "cai"))
        anas = {it.name for it in world.requests if it.who == "ana" and it.method == "PUT"}
        cais = {it.name for it in world.requests if it.who == "cai" and it.method == "PUT"} - anas
        before = {name: it.value for name, it in behind.disk().items() if name in cais and it.size == SHARE_BYTES}
        assert before, "setting up: Cai has put no share"
        reply = Connection.reply

        def proxy(self: Connection, status: int, body: bytes = b"", store: Store | None = None, headers: bytes = b"") -> None:
            if store is not behind or status != 200 or not body:
                return reply(self, status, body, store, headers)
            if CONTROL:
                return reply(self, 502)
            reply(self, 200, b"Downloads are blocked on this network.\n", store, b"Content-Type: text/plain\r\n")

        Connection.reply = proxy
        status = ana.attempt("check", "--repair", ana.folder, timeout=20)[0]
        Connection.reply = reply
        changed = [name for name, value in before.items() if behind.states[name][-1].value != value]
        figure = f"`check --repair` exits {status}, and has replaced {len(changed)} of Cai's {len(before)} small objects"
        expect(not changed, figure)
        return figure
