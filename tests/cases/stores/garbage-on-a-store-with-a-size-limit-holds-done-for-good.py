"""The store takes no object of over 50 MB (413, as with nginx's `client_max_body_size 50m`). It has room, and `create` finds it fit.
Seven bytes lie at the end of the lost laptop's log, from its thief or from a put that was cut short.

Right: `revoke` says `done`. CONTROL=1 leaves out the seven bytes.
"""

import os

from folders import found, join, put, settle
from rig import CONTROL, bar, expect
from spaces import states
from world import Connection, World

LIMIT = 50 << 20


@bar
def check() -> str:
    arrive, refused = Connection.arrive, list[int]()

    def limited(self: Connection, method: str, target: str, headers: dict[str, str], body: bytes) -> None:
        if len(body) <= LIMIT:
            return arrive(self, method, target, headers, body)
        refused.append(len(body))
        self.reply(413)

    Connection.arrive = limited
    with World(1) as world:
        ana, [store] = found(world, "ana", world.stores), world.stores
        laptop = join(world, ana, "laptop", [], ["--names-only"])
        put(ana, "video", os.urandom(300_000))
        settle(ana, laptop)
        assert not refused, "setting up: everyday use meets the limit"

        # The name that the laptop's next entry takes is one that Ana has asked for in vain.
        ana.do("sync")
        awaited, backup, disk = {it.name for it in world.requests if it.who == "ana" and it.status == 404}, laptop.backup("b"), store.disk()
        began = len(world.requests)
        put(laptop, "draft", b"never saved")
        laptop.do("sync")
        puts = [it.name for it in world.requests[began:] if it.method == "PUT" and it.name in awaited and it.name not in disk]
        assert puts, "setting up: no log entry"
        laptop.restore(backup)
        store.heal(disk)
        if not CONTROL:
            world.in_loop(lambda: store.apply("thief", "PUT", puts[0], b"garbage"))

        status, lines, text = ana.revoke(laptop, timeout=90)
        figure = f"`revoke` exits {status} and says {states(lines)}, after refused puts of {sorted(set(refused))} bytes: {text[-250:]!r}"
        expect(status == 0, figure)
        return figure
