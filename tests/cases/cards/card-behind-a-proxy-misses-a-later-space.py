"""A laptop makes its card, enters a second space, and is taken. The card is used behind a proxy that spoils the downloads of all that
its store was given after the first space's records, as a spell does that begins in mid-reading.

Right: the card cuts both spaces off, or does not exit 0. On another network it cuts both off. With CONTROL=1 the proxy says 502.
"""

from folders import found
from rig import CONTROL, bar, expect
from world import Connection, Device, Store, World


@bar
def check() -> str:
    with World(2) as world:
        own, other = world.stores
        laptop, editor, hotel = found(world, "laptop", [own]), found(world, "editor", [other]), Device(world, "hotel")
        card = next(it["card"] for it in laptop.do("card", "new") if "card" in it)
        before = set(own.disk())
        editor.start()
        invite = next(it["invite"] for it in editor.do("invite", editor.folder) if "invite" in it)
        laptop.do("join", invite, laptop.folder.with_name("leads"))
        laptop.do("sync")
        spoiled, serve = list[str](), Connection.serve

        def proxy(self: Connection, on: Store, asked: float, method: str, name: str, body: bytes, delay: float) -> None:
            value = on.states[name][-1].value if on is own and name in on.states and name not in before else None
            if method == "GET" and value:
                spoiled.append(name)
                bad = b"" if CONTROL else value[:-1] + bytes([value[-1] ^ 1])
                return self.transport.write(b"HTTP/1.1 %d X\r\nContent-Length: %d\r\n\r\n%s" % (502 if CONTROL else 200, len(bad), bad))
            serve(self, on, asked, method, name, body, delay)

        def use(timeout: int) -> tuple[int, int]:
            status, lines, _ = hotel.attempt("card", "use", card, "--since", "now", timeout=timeout)
            return status, len({line["space"] for line in lines if "state" in line})

        Connection.serve = proxy
        status, spaces = use(20)
        Connection.serve = serve
        assert spoiled, "setting up: the card reads no later record"
        figure = f"`card use` exits {status}, and names {spaces} of 2 spaces"
        expect(status or spaces == 2, figure)
        expect(use(90) == (0, 2), "on another network the card does not cut both spaces off")
        return figure
