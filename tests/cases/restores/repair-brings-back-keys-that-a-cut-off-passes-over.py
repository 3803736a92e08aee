"""A space grows from two stores to three. At its next `sync` a laptop moves its keys, and deletes its two old shares, of which
either opens the space. One store is some seconds slow to do so, and an admin's `check --repair` makes the other share anew.
The laptop says that those keys are destroyed. It is then stolen, with a backup of its home, and revoked while that store is out.
`revoke` says `cut-off`, and the backup opens the documents once the store is back.

Right: the backup opens nothing, or the revocation is pending. CONTROL=1 repairs only after the `sync` has ended.
"""

import shutil

import rig
from folders import found, join, put, settle
from rig import CONTROL
from world import Connection, Device, Store, World


@rig.bar
def check() -> str:
    with World(3) as world:
        first, second, third = world.stores
        ana = found(world, "ana", [first, second])
        laptop = join(world, ana, "laptop", options=["--names-only"])
        put(ana, "sources.txt", b"who told us")
        settle(ana, laptop)
        thief = Device(world, "thief")
        shutil.copytree(laptop.home, thief.home, ignore=shutil.ignore_patterns("socket"))
        shares, serve = set(second.disk()) - set(first.disk()), Connection.serve
        ana.do("store", "add", ana.folder, third.url, "--staleness", "0s")
        slowed: list[str] = []

        def slow_to_delete(self: Connection, store: Store, asked: float, method: str, name: str, body: bytes, delay: float) -> None:
            if (self.who, method, store) == ("laptop", "DELETE", second) and name in shares:
                slowed.append(name)
                world.loop.call_later(5, serve, self, store, asked, method, name, body, delay)
            else:
                serve(self, store, asked, method, name, body, delay)

        Connection.serve = slow_to_delete
        command = laptop.command("sync")
        rig.wait_until(lambda: slowed, 60, "setting up: the deletion")
        if CONTROL:
            command.wait(60)
        ana.do("check", ana.folder, "--repair")
        assert laptop.finish(command)[0] == 0

        first.fail("reset")
        status, _, _ = ana.attempt("revoke", "laptop", "--since", "now", "--until", "cut-off", timeout=20)
        first.heal()
        documents = thief.crack(thief.home)["documents"]
        rig.expect(status or not documents, f"`revoke` says cut-off, and the backup then opens {documents} document")
        return f"`revoke` exits {status}, and the backup opens {documents} documents"
