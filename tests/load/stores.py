"""Store processes, and the proxy through which each device reaches them."""

import asyncio
import contextlib
import os
import re
import shutil
import signal
import subprocess
import time

from common import TOKEN

PREFLIGHT = b"Access-Control-Allow-Methods: GET, PUT, DELETE\r\nAccess-Control-Allow-Headers: authorization, cranny-digest\r\n"
CORS = b"Access-Control-Allow-Origin: *\r\nAccess-Control-Expose-Headers: *\r\n"


class Upstream(asyncio.Protocol):
    """One connection from the doors to a store's process."""

    def __init__(self, store):
        self.store, self.buffer, self.then = store, bytearray(), None

    def connection_made(self, transport):
        self.transport = transport

    def ask(self, request, then):
        self.then = then
        self.transport.write(request)

    def data_received(self, data):
        self.buffer += data
        if (end := self.buffer.find(b"\r\n\r\n")) >= 0:
            size = re.search(rb"(?i)content-length: (\d+)", head := bytes(self.buffer[:end]))
            if len(self.buffer) >= end + 4 + int(size[1] if size else 0):
                value, then, self.then, self.used = bytes(self.buffer[end + 4 :]), self.then, None, time.monotonic()
                self.buffer.clear()
                self.transport.close() if b"connection: close" in head.lower() else self.store.idle.append(self)
                then and then(int(head[9:12]), value)

    def connection_lost(self, _):
        then, self.then = self.then, None
        then and then(0, b"")


class Store:
    """A real store's process and directory, behind the doors."""

    def __init__(self, world, index):
        self.world, self.index, self.url = world, index, f"{world.door('direct')}/s{index}"
        self.dir, self.stale, self.fault, self.idle, self.ration = world.root / f"store{index}", 0.0, None, [], (0, 0)
        self.start()

    def start(self):
        program = ["cranny-lab", "store", "--stale", f"{int(self.stale * 1000)}ms"] if self.stale else ["cranny", "serve"]
        self.process = subprocess.Popen(
            [
                self.world.bin / program[0],
                *program[1:],
                "--listen",
                "127.0.0.1:0",
                "--dir",
                self.dir,
                "--token",
                TOKEN,
                "--exit-with-stdin",
            ],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.DEVNULL,
            env={"HOME": str(self.world.root), "XDG_STATE_HOME": str(self.world.root / "state")},
        )
        self.port, self.idle = int(self.process.stdout.readline().rpartition(b":")[2]), []

    def make_stale(self, stale):
        if stale:
            self.stale = stale
            self.stop(), self.start()

    def stop(self):
        self.port = None  # whoever takes the port next is not ours
        self.process.kill(), self.process.communicate()

    def apply(self, method, name, body, then):
        request = (
            f"{method} /{name} HTTP/1.1\r\nHost: store\r\nAuthorization: Bearer {TOKEN}\r\nContent-Length: {len(body)}\r\n\r\n".encode()
            + body
        )
        while self.idle:
            if not (upstream := self.idle.pop()).transport.is_closing() and upstream.used > time.monotonic() - 5:
                return upstream.ask(request, then)
            upstream.transport.close()

        async def connect():
            try:
                if not self.port:
                    raise OSError
                (await self.world.loop.create_connection(lambda: Upstream(self), "127.0.0.1", self.port))[1].ask(request, then)
            except OSError:
                then(0, b"")

        self.world.tasks.add(task := self.world.loop.create_task(connect()))
        task.add_done_callback(self.world.tasks.discard)

    def names(self):
        with contextlib.suppress(OSError):
            return [name for name in os.listdir(self.dir) if name[0] != "."]
        return []

    def backup(self, empty=False):
        """Its directory at one instant. Puts replace files, so links will do."""
        (target := self.world.root / f"backup{self.world.serial()}").mkdir()
        if not empty:
            self.process.send_signal(signal.SIGSTOP)
            subprocess.run(["cp", "-al", f"{self.dir}/.", target], stderr=subprocess.DEVNULL)
            self.process.send_signal(signal.SIGCONT)
            self.world.note("storebackup", store=self.index)
        return target

    def fail(self, how):
        self.fault = how
        self.world.note("store", store=self.index, how=how)
        if how == "reset":
            self.stop()
        elif how == "frozen":
            self.process.send_signal(signal.SIGSTOP)

    def heal(self, disk=None, on_top=False):
        if disk is not None:
            if on_top:
                subprocess.run(["cp", "-alf", f"{disk}/.", self.dir], stderr=subprocess.DEVNULL), shutil.rmtree(disk)
            else:
                shutil.rmtree(self.dir), os.rename(disk, self.dir)
            self.world.note("storedisk", store=self.index, objects=len(self.names()), on_top=on_top)
        self.process.send_signal(signal.SIGCONT) if self.process.poll() is None else self.start()
        self.fault = None
        self.world.note("store", store=self.index, how=None)


class Connection(asyncio.Protocol):
    def __init__(self, world, who):
        self.world, self.who, self.buffer = world, who, bytearray()

    def connection_made(self, transport):
        self.transport = transport

    def data_received(self, data):
        self.buffer += data
        while (end := self.buffer.find(b"\r\n\r\n", 0, 8192)) >= 0:
            first, *lines = self.buffer[:end].decode("latin-1").split("\r\n")
            headers = {key.lower(): value for key, _, value in (line.partition(": ") for line in lines)}
            size = int(headers.get("content-length", 0))
            if len(self.buffer) < end + 4 + size:
                return
            body = bytes(self.buffer[end + 4 : end + 4 + size])
            del self.buffer[: end + 4 + size]
            self.arrive(*first.split()[:2], headers, body)

    def arrive(self, method, target, headers, body):
        world = self.world
        if self.who in world.cut:
            return self.transport.abort() if world.cut.get(self.who) == "reset" else None
        prefix, _, name = target.split("//")[-1].partition("/")[2].partition("/")
        if method == "OPTIONS":
            world.preflights[self.who, target] = world.now()
            return self.reply(200, headers=PREFLIGHT)
        if allowed := world.preflights.pop((self.who, target), None):  # on an idle machine the request follows at once
            world.browser_delays.append(world.now() - allowed)
        if headers.get("authorization") != f"Bearer {TOKEN}":
            return self.reply(401)
        odd = any(key.startswith(("if-", "range")) for key in headers)
        if odd or method not in ("GET", "PUT", "DELETE") or not name or "?" in target:
            return self.reply(405)
        if world.closed or b"cranny-load-secret" in body:
            return None if world.closed else world.note("plaintext", dev=self.who, name=name)
        if (self.who, method) in world.writing:
            world.writing[self.who, method].release()
        delay = world.latency * world.dice.lognormvariate(0, 0.69) / 2
        world.loop.call_later(
            delay + len(body) / world.options.speed / 1e6, self.serve, world.stores[int(prefix[1:])], world.now(), method, name, body, delay
        )

    def serve(self, store, asked, method, name, body, delay):
        world, fault = self.world, store.fault

        def served(status, value):
            world.requests.append((asked, world.now(), self.who, store.index, method, name, status, len(value or body)))
            if fault == "late":
                return
            if fault == "lost-answer" or not status:
                return self.reply(500) if status else self.transport.abort()
            world.loop.call_later(delay + len(value) / world.options.speed / 1e6, self.reply, status, value, store)

        if fault == "flaky":
            fault = world.dice.choice(["refuse", "reset", "lost-answer"] + [None] * 9)
        if fault == "lateput" and method != "GET" and world.dice.random() < 0.2:  # it fails, and lands later all the same
            fault = "late"
            world.loop.call_later(world.dice.uniform(0, 3), store.apply, method, name, body, served)
            return self.reply(504)
        if fault == "rationed":
            second = int(world.now())
            store.ration = (second, store.ration[1] + 1 if store.ration[0] == second else 1)
        if (
            fault == "throttle"
            and world.dice.random() < 0.3
            or fault == "rationed"
            and store.ration[1] > world.options.ration * world.options.devices
        ):
            return self.reply(429, headers=b"Retry-After: 1\r\n" * (fault == "throttle"))
        if fault == "refuse" or (fault == "full" and method == "PUT"):
            return self.reply(503 if fault == "refuse" else 507)
        if fault in ("reset", "silent"):
            return self.transport.abort() if fault == "reset" else None
        store.apply(method, name, body, served)

    def reply(self, status, body=b"", store=None, headers=b""):
        faults = (self.world.cut.get(self.who), store and store.fault)
        if "reset" in faults:
            self.transport.abort()
        elif "silent" not in faults and not self.transport.is_closing():
            self.transport.write(b"HTTP/1.1 %d X\r\n%sContent-Length: %d\r\n\r\n%s" % (status, CORS + headers, len(body), body))
