"""Proxies that spoil large downloads from a store that has no room for a trial."""

import os
from collections.abc import Callable

from faults import fill
from folders import found, join, put, tree
from rig import CONTROL, expect
from world import Connection, Store, World

LIMIT = 1 << 20


def read_a_full_store_through(*spoilers: Callable[[bytes], bytes]) -> str:
    """Ben fetches and checks a sound film behind each proxy in turn, and then with none."""
    reply = Connection.reply
    with World(1) as world:
        ana, [store] = found(world, "ana", world.stores), world.stores
        ben = join(world, ana, "ben", [], ["--names-only"])
        put(ana, "film.mov", film := os.urandom(3 << 20))
        ana.do("sync")
        ben.do("sync")
        if not CONTROL:
            fill(store, room=300_000)

        def limited(self: Connection, status: int, body: bytes = b"", store: Store | None = None, headers: bytes = b"") -> None:
            reply(self, status, body if len(body) <= LIMIT else spoil(body), store, headers)

        Connection.reply = limited
        for spoil in spoilers:  # noqa: B007
            for command in (("get", ben.folder / "film.mov"), ("check", ben.folder)):
                status, lines, text = ben.attempt(*command, timeout=20)
                assert status, f"`{command[0]}` passes behind the proxy"
                expect("no store" not in f"{lines} {text}".lower(), f"`{command[0]}` calls the film lost: {text[:100]}")
            warnings = ben.do("status", ben.folder)[0]["warnings"]
            expect(all("cut short" in it for it in warnings if "lost" in it), f"`status` calls the film lost: {warnings}")
        Connection.reply = reply
        ben.do("get", ben.folder / "film.mov")
        assert tree(ben) == {"film.mov": film}
        return "the film is not called lost, and arrives on another network"
