"""One store of three makes an admin's `cranny run` take gigabytes of memory, with no command given.

The store answers "not found" at first, so the admin takes it for wiped and sets out to refill it.
Then it answers gets of newer objects with junk: the first few quickly, which widens the client's
window, and the rest with 63 MiB whose last byte it holds back for some seconds. The refill reads 64
log entries at once, each with a limit of 64 MiB and with no turn among the large reads.
`cranny check` reads in the same way.

A store cannot exhaust memory: "few large ones run at once". Exits 0 if the peak stays under 1 GB,
which is over three times the program's own target. With CONTROL=1 the store is only wiped.
"""

import subprocess
import time
from typing import Any

import rig
import world as harness
from rig import CONTROL, present
from world import Connection, Store, World

JUNK = memoryview(bytes(63 << 20))
PEAK_MB_MAX, STOP_AT_MB = 1000, 3000


def send_junk(connection: Connection) -> None:
    loop, transport = connection.world.loop, connection.transport
    transport.write(b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n" % (len(JUNK) + 1))

    def pump(at: int) -> object:
        while at < len(JUNK) and not transport.is_closing():
            if transport.get_write_buffer_size():
                return loop.call_later(0.002, pump, at)
            transport.write(JUNK[at : at + (1 << 20)])
            at += 1 << 20
        loop.call_later(8, lambda: None if transport.is_closing() else transport.write(b"\0"))

    pump(0)


def peak_mb(process: subprocess.Popen[bytes]) -> int:
    with open(f"/proc/{process.pid}/status") as status:
        return next(int(line.split()[1]) for line in status if line.startswith("VmHWM")) // 1024


def check() -> str:
    with World(3) as world:
        ana = world.found("ana", 0)
        store = world.stores[0]
        ana.do("sync")
        older = set(store.disk())
        for _ in range(120):
            ana.write("story.bin")
            ana.do("sync")
        ana.kill()
        newer = set(store.disk()) - older
        store.heal({})

        serve, asked_for, hostile_from = harness.Connection.serve, set(), world.now() + 6

        def answer(connection: Connection, asked_of: Store, asked: float, method: str, name: str, /, *rest: Any, **_: Any) -> None:
            if asked_of is store and method == "GET" and name in newer and asked > hostile_from and not CONTROL:
                asked_for.add(name)
                return send_junk(connection) if len(asked_for) > 16 else connection.reply(200, bytes(300_000))
            serve(connection, asked_of, asked, method, name, *rest)

        harness.Connection.serve = answer
        ana.start()
        daemon, peak, deadline = present(ana.daemon), 0, time.monotonic() + 45
        while time.monotonic() < deadline and peak < STOP_AT_MB:
            rig.expect(daemon.poll() is None, f"`run` has died, at {peak} MB")
            peak = peak_mb(daemon)
            time.sleep(0.05)
        rig.expect(peak < PEAK_MB_MAX, f"`run` took {peak} MB" + (", and was stopped there" if peak >= STOP_AT_MB else ""))
        return f"`run` took at most {peak} MB"


rig.bar(check)
