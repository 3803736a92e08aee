"""One admin rewrites the archive of a large space, as it does after any compaction and change of keys. Ben saves files while
the first 16 MiB of its pages go up. The archive then has those files' uploads, and not their versions.

A second admin's laptop had gone to sleep early in a `cranny compact`. It wakes, reads the archive, takes the uploads for garbage,
and deletes them from every store. No request is lost. Long paths stand in for a space of 100,000 files.

Right: every saved file can still be fetched. CONTROL=1 has Ben save just after the rewriting.
"""

import os
import threading
import time
from typing import Any

import rig
from folders import found, join, put, tree
from world import Connection, World, thread

DEEP = "/".join(["old"] + ["d" * 240] * 15)


@rig.bar
def check() -> str:
    with World(3) as world:
        desk = found(world, "desk", world.stores, "--history", "1s")
        laptop = join(world, desk, "laptop", ["--admin"], ["--names-only"])
        ben, cleo = (join(world, desk, name, [], ["--names-only"]) for name in ("ben", "cleo"))
        for number in range(4600):
            put(desk, f"{DEEP}/{number}-{os.urandom(40).hex()}", b"")
        for words in (b"first", b"second"):
            put(desk, "draft", words)
            desk.do("sync", timeout=200)
        for device in (laptop, ben, cleo):
            device.do("sync", timeout=200)
        rig.wait_until(
            lambda: rig.after(1) and desk.do("compact", desk.folder)[0]["versions_dropped"], 60, "setting up: nothing is dropped"
        )
        put(desk, "draft", b"third")
        desk.start()
        desk.do("sync", timeout=200)
        ben.start()
        world.median = 0.02

        slept, rewriting, held, arrive = threading.Event(), threading.Event(), [], Connection.arrive

        def watch(self: Connection, method: str, target: str, headers: dict[str, str], body: bytes) -> None:
            if (self.who, method) == ("laptop", "PUT") and not slept.is_set():
                laptop.freeze()
                slept.set()
            if (self.who, method) == ("desk", "PUT") and len(body) > 100_000 and not rig.CONTROL:
                rewriting.set()
                return held.append(lambda: arrive(self, method, target, headers, body))  # a slow uplink
            return arrive(self, method, target, headers, body)

        Connection.arrive = watch
        compacted: list[Any] = []
        compacting = thread(lambda: compacted.extend(laptop.attempt("compact", laptop.folder, timeout=200)))
        rig.expect(slept.wait(60), "setting up: the laptop publishes no view")
        changing = thread(lambda: desk.do("role", desk.folder, "cleo", "read-only", timeout=100))  # any change of keys
        if rig.CONTROL:
            time.sleep(25)
        else:
            rig.expect(rewriting.wait(90), "setting up: the archive is not rewritten")
        saved = {f"new/interview{number}": os.urandom(50_000) for number in range(8)}
        for path, data in saved.items():
            put(ben, path, data)
            ben.do("sync")
        ben.do("evict", ben.folder / "new")
        rig.wait_until(lambda: len(desk.attempt("ls", desk.folder / "new")[1]) == len(saved), 15, "setting up: the desk lacks the saves")
        Connection.arrive = arrive
        world.in_loop(lambda: [request() for request in held])
        changing.join()
        time.sleep(10)

        laptop.thaw()
        compacting.join()
        status, _, text = cleo.attempt("follow", cleo.folder / "new", timeout=30)
        got = tree(cleo)
        lost = [path for path, data in saved.items() if got.get(path) != data]
        rig.expect(
            not lost, f"{len(lost)} of {len(saved)} saved files are gone. `compact`: {compacted}. `follow` exits {status}: {text[-200:]}"
        )
    return f"all {len(saved)} files are there. `compact`: {compacted}"
