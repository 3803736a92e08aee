"""A colleague fetches and checks a film from behind a proxy that spoils every download of over 1 MiB. The store is sound.

One kind of proxy answers with a line of plain text, and status 200. The other changes one byte.

Right: no command says that the film is lost, and it arrives on another network. A film that has really rotted is still called lost.
With CONTROL=1 the proxy refuses with 502.
"""

import os

from folders import found, join, put, tree
from rig import CONTROL, bar, expect
from world import Connection, Device, Store, World

LIMIT = 1 << 20


def claims_of_loss(device: Device) -> list[str]:
    commands = [("get", device.folder / "film.mov"), ("check", device.folder)]
    answers = [f"`{args[0]}`: {device.attempt(*args, timeout=20)[1:]}" for args in commands]
    return [it for it in answers if "no store" in it.lower()]


@bar
def check() -> str:
    reply = Connection.reply

    def limited(self: Connection, status: int, body: bytes = b"", store: Store | None = None, headers: bytes = b"") -> None:
        if len(body) <= LIMIT:
            reply(self, status, body, store, headers)
        elif CONTROL:
            reply(self, 502)
        elif self.who == "ben":
            reply(self, 200, b"Downloads of over 1 MB are blocked on this network.\n", store, b"Content-Type: text/plain\r\n")
        else:
            reply(self, 200, body[:-1] + bytes([body[-1] ^ 1]), store, headers)

    with World(1) as world:
        ana, [store] = found(world, "ana", world.stores), world.stores
        put(ana, "film.mov", film := os.urandom(3 << 20))
        ana.do("sync")
        for name in ("ben", "cem"):
            colleague = join(world, ana, name, [], ["--names-only"])
            Connection.reply = limited
            claims = claims_of_loss(colleague)
            Connection.reply = reply
            expect(not claims, f"behind {name}'s proxy, {claims}")
            colleague.do("get", colleague.folder / "film.mov")
            expect(tree(colleague) == {"film.mov": film}, "the film does not arrive on another network")

        store.heal({name: it.spoiled() if it.size > LIMIT else it for name, it in store.disk().items()})
        claims = claims_of_loss(join(world, ana, "dana", [], ["--names-only"]))
        expect(len(claims) == 2, f"of a film that has rotted, only this is said: {claims}")
    return "only the film that has rotted is called lost"
