"""A writer saves a note with `sync`. A gateway gives up on the put of her tally for the admin with a 504, and the second try works.

She saves a second file, her `sync` exits 0, and she switches off. The store then carries out the first try, which puts the
earlier tally over the later one. A laptop's thief erases the second file's record. The admin revokes the laptop and is told
`done`, though that file is still under the old keys, where the thief reads it.
Right: no `done` while live keys open a document that a finished `sync` has saved.
CONTROL=1 drops the put that got the 504, and `done` then waits for the writer.
"""

from folders import found, join, put, settle
from rig import CONTROL, bar, expect
from spaces import states
from world import Connection, Device, Store, World


@bar
def check() -> str:
    with World(1) as world:
        store, desk, thief = world.stores[0], found(world, "desk", world.stores), Device(world, "thief")
        writer, laptop = join(world, desk, "writer"), join(world, desk, "laptop", options=["--names-only"])
        settle(desk, writer, laptop)

        def save(path: str) -> set[str]:
            began = len(world.requests)
            put(writer, path, b"who told us about " + path.encode())
            writer.do("sync")
            return {one.name for one in world.requests[began:] if (one.who, one.method) == ("writer", "PUT")}

        # Each save overwrites the bell, which all read, and the writer's tallies for the admin and for the kit.
        overwritten = save("first.txt") & save("second.txt")
        settle(desk, laptop)
        tallies = overwritten - {one.name for one in world.requests if one.who == "laptop"}
        assert tallies, "no name looks like a tally's"
        held: dict[str, bytes] = {}
        serve = Connection.serve

        def gateway(self: Connection, store: Store, asked: float, method: str, name: str, body: bytes, delay: float, /) -> None:
            if method == "PUT" and name in tallies and name not in held:
                held[name] = body
                return self.reply(504)
            serve(self, store, asked, method, name, body, delay)

        Connection.serve = gateway
        save("note.txt")
        settle(desk, laptop)
        before = [store.disk()]
        save("plan.txt")
        for name, body in {} if CONTROL else held.items():
            world.in_loop(lambda: store.apply("writer", "PUT", name, body))

        laptop.do("sync")
        thief.crack(laptop.home, "--keys-only", "--save-keys", thief.root / "keys")
        new = {name for name in store.disk() if name not in before[0]}
        entries = new & {one.name for one in world.requests if one.who == "laptop"}
        store.heal({name: state for name, state in store.disk().items() if name not in entries})

        said = states(desk.revoke(laptop, timeout=30)[1])[-1]
        documents = thief.crack(laptop.home, "--keys", thief.root / "keys")["documents"]
        listed = [line["path"] for line in desk.do("ls", desk.folder)]
        figure = f"`revoke` says {said}, the space lists {listed}, and live keys then open {documents} documents"
        expect(said != "done" or not documents, figure)
        return figure
