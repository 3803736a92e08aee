"""Faulty stores, real `cranny` processes and their users, with one record of all that happens.

Every device and thief reaches the stores through a proxy port of its own (a door), so the stores'
log knows who asked. Everything listens on loopback.
"""

import asyncio
import contextlib
import ctypes
import json
import math
import os
import random
import select
import shutil
import signal
import struct
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import zlib
from collections.abc import Callable, Sequence
from pathlib import Path
from types import FrameType
from typing import Any, NamedTuple, Self, TypeVar, cast

import evidence
import rig
from rig import Line, Word, present

T = TypeVar("T")
Process = subprocess.Popen[bytes]

LIBC = ctypes.CDLL(None, use_errno=True)
AT_FDCWD, RENAME_NOREPLACE, RENAME_EXCHANGE = -100, 1, 2
IN_CLOSE_WRITE, IN_MOVED_TO, IN_CREATE = 0x8, 0x80, 0x100


class Request(NamedTuple):
    asked: float  # when it reached the door
    at: float  # when the store acted on it
    who: str
    store: int
    method: str
    name: str
    status: int  # 0 is no answer
    size: int
    crc: int


class State(NamedTuple):
    since: float
    value: bytes | None
    crc: int
    put_at: float | None
    put_by: str | None

    @property
    def size(self) -> int:
        return len(self.value or b"")

    def spoiled(self) -> "State":
        """The same object with one bit flipped."""
        value = present(self.value)
        return self._replace(value=value[:-1] + bytes([value[-1] ^ 1]))


ABSENT = State(-math.inf, None, 0, None, None)


def rename(source: Path, target: Path, flags: int) -> None:
    if LIBC.renameat2(AT_FDCWD, bytes(source), AT_FDCWD, bytes(target), flags):
        raise OSError(ctypes.get_errno(), "renameat2")


def end_at(_: int, frame: FrameType | None) -> None:
    """Ends a case whose time is up, and shows where it was."""
    traceback.print_stack(frame)
    sys.exit(143)


def thread(work: Callable[..., object], *args: object) -> threading.Thread:
    started = threading.Thread(target=work, args=args, daemon=True)
    started.start()
    return started


class Store:
    """Put, get and delete in memory. A get returns a state that the name had in the last `stale` seconds."""

    def __init__(self, world: "World", index: int) -> None:
        self.world, self.index = world, index
        self.url = f"{world.door('direct')}/s{index}"
        self.states: dict[str, list[State]] = {}
        self.stale = 0.0
        self.pick: Callable[[list[State]], State] = world.dice.choice  # `pick` chooses among the allowed states, oldest first
        self.fault: str | None = None  # refuse: 503. reset: hangs up. silent: never answers. frozen: answers once healed.
        self.held: list[Callable[[], None]] = []
        self.retry_after: Callable[[str, str, str, bytes], int] = lambda who, method, name, body: (
            0
        )  # lets a script throttle a single request

    def apply(self, who: str, method: str, name: str, body: bytes) -> tuple[int, State]:
        now = self.world.now()
        if method != "GET":
            state = State(now, body, zlib.crc32(body), now, who) if method == "PUT" else State(now, None, 0, None, None)
            if method == "PUT" or name in self.states:
                self.states.setdefault(name, [ABSENT]).append(state)
            return 204, state
        states = self.states.get(name, [ABSENT])
        while len(states) > 1 and states[1].since <= now - self.stale:
            del states[0]
        state = self.pick(states)
        return (404 if state.value is None else 200), state

    def disk(self) -> dict[str, State]:
        return self.world.in_loop(lambda: {n: s[-1] for n, s in self.states.items() if s[-1].value is not None})

    def fail(self, how: str) -> None:
        self.fault = how
        self.world.note("fault", store=self.index, how=how)

    def heal(self, disk: dict[str, State] | None = None) -> None:
        """Brings the store back, with `disk` in place of its own if one is given."""

        def come_back() -> None:
            if disk is not None:
                self.states = {name: [state._replace(since=-math.inf)] for name, state in disk.items()}
                self.world.note("disk", store=self.index, objects=len(disk))
            self.fault, held, self.held = None, self.held, []
            for request in held:
                request()

        self.world.in_loop(come_back)
        self.world.note("healed", store=self.index)


class Connection(asyncio.Protocol):
    def __init__(self, world: "World", who: str) -> None:
        self.world, self.who, self.buffer = world, who, bytearray()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)

    def data_received(self, data: bytes) -> None:
        self.buffer += data
        while (end := self.buffer.find(b"\r\n\r\n")) >= 0:
            first, *lines = self.buffer[:end].decode("latin-1").split("\r\n")
            headers = {key.lower(): value for key, _, value in (line.partition(": ") for line in lines)}
            size = int(headers.get("content-length", 0))
            if len(self.buffer) < end + 4 + size:
                return
            body = bytes(self.buffer[end + 4 : end + 4 + size])
            del self.buffer[: end + 4 + size]
            method, target = first.split()[:2]
            self.arrive(method, target, headers, body)

    def arrive(self, method: str, target: str, headers: dict[str, str], body: bytes, /) -> None:
        world = self.world
        if world.cut.get(self.who) == "reset":
            return self.transport.abort()
        if self.who in world.cut:
            return
        prefix, _, name = target.split("//")[-1].partition("/")[2].partition("/")
        if headers.get("authorization") != f"Bearer {rig.TOKEN}":
            return self.reply(401)
        odd = any(key.startswith(("if-", "range", "transfer-")) for key in headers)
        if odd or method not in ("GET", "PUT", "DELETE") or not name or "?" in target:
            return self.reply(405)
        delay = world.latency() / 2
        world.loop.call_later(delay, self.serve, world.stores[int(prefix[1:])], world.now(), method, name, body, delay)

    def serve(self, store: Store, asked: float, method: str, name: str, body: bytes, delay: float, /) -> None:
        world = self.world
        pause = store.retry_after(self.who, method, name, body)
        refused = store.fault == "refuse" or pause
        if refused or store.fault in ("reset", "silent"):
            world.requests.append(Request(asked, world.now(), self.who, store.index, method, name, 503 if refused else 0, 0, 0))
        if refused:
            return self.reply(503, headers=b"Retry-After: %d\r\n" % pause if pause else b"")
        if store.fault == "reset":
            return self.transport.abort()
        if store.fault == "frozen":
            return store.held.append(lambda: self.serve(store, asked, method, name, body, delay))
        if store.fault == "silent":
            return
        status, state = store.apply(self.who, method, name, body)
        size = state.size
        world.requests.append(Request(asked, world.now(), self.who, store.index, method, name, status, size, state.crc))
        delay += size / world.bytes_per_s.get(self.who, math.inf)
        world.loop.call_later(delay, self.reply, status, present(state.value) if status == 200 else b"", store)

    def reply(self, status: int, body: bytes = b"", store: Store | None = None, headers: bytes = b"") -> None:
        """A fault that began after the store acted loses the answer."""
        faults = (self.world.cut.get(self.who), store and store.fault)
        if "reset" in faults:
            self.transport.abort()
        elif "silent" not in faults and not self.transport.is_closing():
            headers += b"Cache-Control: no-store\r\n"
            self.transport.write(b"HTTP/1.1 %d X\r\n%sContent-Length: %d\r\n\r\n%s" % (status, headers, len(body), body))


def forks_of(pid: int) -> list[int]:
    """The children of a process that run the same program."""
    try:
        children = Path(f"/proc/{pid}/task/{pid}/children").read_text().split()
        name = Path(f"/proc/{pid}/comm").read_text()
        return [int(child) for child in children if Path(f"/proc/{child}/comm").read_text() == name]
    except (FileNotFoundError, ProcessLookupError):
        return []


class Device:
    """One machine: a home, a folder, a door, and the processes that run there."""

    def __init__(self, world: "World", name: str) -> None:
        self.world, self.name, self.root = world, name, world.root / name
        self.home, self.folder = self.root / "home", self.root / "folder"
        self.folder.mkdir(parents=True)
        self.env = {key: value for key, value in os.environ.items() if "proxy" not in key.lower() and "DBUS" not in key}
        self.env |= {"http_proxy": world.door(name), "CRANNY_STORE_TOKEN": rig.TOKEN, "TMPDIR": str(world.root)}
        self.processes: set[Process] = set()
        self.daemon: Process | None = None
        self.frozen = False
        self.lock = threading.RLock()  # held while processes start or the disk changes
        world.devices[name] = self
        world.watch(self)

    # Processes

    def spawn(self, argv: Sequence[Word]) -> Process:
        with self.lock:
            rig.expect(not self.world.closed, "the world has ended")
            process = subprocess.Popen(
                list(map(str, argv)), env=self.env, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT
            )
            self.processes.add(process)
            return process

    def command(self, *args: Word) -> Process:
        return self.spawn([rig.program("cranny"), "--home", self.home, "--json", *args])

    def finish(self, process: Process, on_line: Callable[[Line], object] | None = None) -> tuple[int, list[Line], str]:
        """Reads a process to its end. Returns its exit status, its JSON lines and its other output."""
        lines, text = [], ""
        assert process.stdout
        with process:
            for line in process.stdout:
                if line.startswith(b"{") and line.endswith(b"}\n"):
                    lines.append(json.loads(line))
                    if on_line:
                        on_line(lines[-1])
                else:
                    text += line.decode(errors="replace")
        self.processes.discard(process)
        return process.returncode, lines, text.strip()

    def attempt(self, *args: Word, timeout: float = 60, on_line: Callable[[Line], object] | None = None) -> tuple[int, list[Line], str]:
        began = self.world.now()
        status, lines, text = self.finish(self.command("--timeout", f"{timeout}s", *args), on_line)
        secret = args[0] in ("create", "invite")
        self.world.note(
            "command", dev=self.name, began=began, verb=args[0], exit=status, text=text[-400:], lines=[] if secret else lines[-3:]
        )
        return status, lines, text

    def do(self, *args: Word, timeout: float = 60) -> list[Line]:
        status, lines, text = self.attempt(*args, timeout=timeout)
        rig.expect(status == 0, f"{self.name}: `{args[0]}` exits {status}: {text[-200:]}")
        return lines

    def start(self) -> None:
        def listen(daemon: Process) -> None:
            status, _, text = self.finish(
                daemon,
                lambda line: self.world.note("event", dev=self.name, event=line.get("event"), path=line.get("path"), why=line.get("why")),
            )
            self.world.note("exit", dev=self.name, exit=status, text=text[-400:])

        with self.lock:
            self.daemon = self.command("run", "--show-names")
            self.world.note("started", dev=self.name)
            thread(listen, self.daemon)

    def running(self) -> bool:
        return self.daemon is not None and self.daemon.poll() is None and not self.frozen

    def signal(self, which: int) -> None:
        for process in list(self.processes):
            # A command with `--timeout` works in a child, and cannot pass these two signals on.
            workers = forks_of(process.pid) if which in (signal.SIGSTOP, signal.SIGKILL) and process.poll() is None else []
            process.send_signal(which)
            for worker in workers:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(worker, which)

    def kill(self) -> None:
        with self.lock:
            self.world.note("killed", dev=self.name)
            processes = list(self.processes)
            self.signal(signal.SIGKILL)
            for process in processes:
                process.wait()
            self.daemon, self.frozen = None, False

    def freeze(self) -> None:
        with self.lock:
            self.world.note("fault", dev=self.name, how="frozen")
            self.frozen = True
            self.signal(signal.SIGSTOP)

    def thaw(self) -> None:
        with self.lock:
            self.world.note("healed", dev=self.name, how="frozen")
            self.signal(signal.SIGCONT)
            self.frozen = False

    def disconnect(self, how: str = "reset") -> None:
        self.world.cut[self.name] = how
        self.world.note("fault", dev=self.name, how="cut", manner=how)

    def reconnect(self) -> None:
        self.world.cut.pop(self.name, None)
        self.world.note("healed", dev=self.name, how="cut")

    # Disks

    def backup(self, label: str) -> Path:
        """Copies home and folder as they are at one instant."""
        with self.lock:
            was_frozen, copy = self.frozen, self.world.root / f"{self.name}.{label}"
            if not was_frozen:
                self.freeze()
            time.sleep(0.1)
            shutil.copytree(self.root, copy, ignore=shutil.ignore_patterns("socket"))
            self.world.note("backup", dev=self.name, label=label)
            if not was_frozen:
                self.thaw()
            return copy

    def restore(self, copy: Path) -> None:
        with self.lock:
            self.kill()
            shutil.rmtree(self.root)
            shutil.copytree(copy, self.root)
            self.world.note("restored", dev=self.name)
            self.world.watch(self)

    # The user. Each change records exactly which content it took away.

    def write(self, path: str, base: int = 600, in_place: bool = False, keep_body: bool = False) -> int:
        world, file, spare = self.world, self.folder / path, self.root / "spare"
        with self.lock:
            body = None
            with contextlib.suppress(OSError, KeyError):
                body = world.bodies[file.stat().st_size] if keep_body else None
            id, data = world.content(base, body)
            at, old = world.now(), None
            with contextlib.suppress(FileNotFoundError):
                if in_place:
                    with open(file, "r+b", buffering=0) as opened:
                        old = opened.read()
                        os.pwrite(opened.fileno(), data, 0)
                        opened.truncate(len(data))
            if old is None:
                spare.write_bytes(data)
                for flags in (RENAME_EXCHANGE, RENAME_NOREPLACE) * 5:
                    with contextlib.suppress(FileNotFoundError, FileExistsError):
                        rename(spare, file, flags)
                        old = spare.read_bytes() if flags == RENAME_EXCHANGE else None
                        break
                spare.unlink(missing_ok=True)
            world.note(
                "write",
                t=at,
                done=world.now(),
                dev=self.name,
                path=path,
                id=id,
                in_place=in_place,
                over=None if old is None else world.identify(old),
            )
            return id

    def delete(self, path: str) -> None:
        with self.lock, contextlib.suppress(FileNotFoundError):
            at, spare = self.world.now(), self.root / "spare"
            os.rename(self.folder / path, spare)
            self.world.note("delete", t=at, done=self.world.now(), dev=self.name, path=path, over=self.world.identify(spare.read_bytes()))
            spare.unlink()

    def move(self, path: str, to: str) -> None:
        with self.lock, contextlib.suppress(FileNotFoundError, FileExistsError):
            at = self.world.now()
            with open(self.folder / path, "rb") as opened:
                rename(self.folder / path, self.folder / to, RENAME_NOREPLACE)
                self.world.note(
                    "rename", t=at, done=self.world.now(), dev=self.name, path=to, source=path, id=self.world.identify(opened.read())
                )

    def names(self) -> list[str]:
        return sorted(name for name in os.listdir(self.folder) if not name.startswith(".cranny"))

    def tree(self) -> dict[str, int]:
        """The id of the write that each file holds."""
        tree = {}
        for name in self.names():
            with contextlib.suppress(FileNotFoundError):
                tree[name] = self.world.identify((self.folder / name).read_bytes())
        return tree

    # What the client says

    def ask(self, *args: Word) -> tuple[float | None, int | None, list[Line]]:
        """Asks the running daemon only, so that asking never stands in for it."""
        with self.lock:
            if not self.running():
                return None, None, []
            began, process = self.world.now(), self.command("--timeout", "5s", *args)
        return began, *self.finish(process)[:2]

    def catalogue(self) -> dict[str, int] | None:
        began, status, lines = self.ask("ls", self.folder)
        if status == 0:
            return self.world.note("catalogue", dev=self.name, began=began, ids={line["path"]: line["size"] for line in lines})["ids"]
        return None

    def status(self) -> Line | None:
        began, status, lines = self.ask("status")
        if not lines or "state" not in lines[0]:
            return None
        line = lines[0]
        for revocation in line["revocations"]:
            self.world.claim(self.name, revocation["device"].split("/")[-1], revocation["state"])
        keys = "state queued saved fetching skipped held_deletions revocations trouble warnings".split()
        return self.world.note("status", dev=self.name, began=began, exit=status, **{key: line[key] for key in keys})

    def revoke(self, victim: "Device", timeout: float = 400) -> tuple[int, list[Line], str]:
        self.world.note("revoke", dev=self.name, victim=victim.name)
        return self.attempt(
            "revoke",
            victim.name,
            "--since",
            "now",
            timeout=timeout,
            on_line=lambda line: self.world.claim(self.name, victim.name, line.get("state")),
        )

    def crack(self, home: Path, *options: Word) -> Line:
        began, process = self.world.now(), self.spawn([rig.program("cranny-lab"), "crack", home, *options])
        has_ended, requests = threading.Event(), self.world.requests

        def end_if_stuck(seen: int) -> None:
            while not has_ended.wait(45):
                lately, seen = requests[seen:], len(requests)
                if not any(it.who == self.name and it.status in (200, 404) for it in lately):
                    process.kill()

        thread(end_if_stuck, len(requests))
        status, lines, text = self.finish(process)
        has_ended.set()
        report = lines[-1] if lines else {"failed": text[-200:]}
        return self.world.note("crack", dev=self.name, began=began, exit=status, **report | {"documents": len(report.get("documents", []))})


class World:
    def __init__(self, stores: int, seed: int = 0) -> None:
        self.root = Path(tempfile.mkdtemp(prefix="w"))
        self.began, self.closed, self.dice = time.monotonic(), False, random.Random(seed)
        self.events: list[Line] = []
        self.requests: list[Request] = []
        self.claims: dict[tuple[str, str], float] = {}
        self.devices: dict[str, Device] = {}
        self.cut: dict[str, str] = {}
        self.crcs: dict[int, int] = {}
        self.bodies: dict[int, int] = {}
        self.watched: dict[int, Device] = {}
        self.bytes_per_s: dict[str, float] = {}
        self.median, self.lag, self.kit, self.lock = 0.0, 0.0, "", threading.Lock()
        self.loop = asyncio.new_event_loop()
        thread(self.loop.run_forever)
        self.loop.call_soon_threadsafe(self.tick, self.now())
        self.stores = [Store(self, index) for index in range(stores)]
        self.inotify = LIBC.inotify_init1(os.O_CLOEXEC)
        thread(self.watch_folders)

    def __enter__(self) -> Self:
        signal.signal(signal.SIGTERM, end_at)
        return self

    def __exit__(self, failure: object = None, *_: object) -> None:
        self.closed = True
        for device in list(self.devices.values()):
            device.kill()
        if failure:
            self.note("lag", seconds=self.lag)
            evidence.keep("events", self.events)
            evidence.keep("requests", self.requests)
        shutil.rmtree(self.root, ignore_errors=True)

    def now(self) -> float:
        return round(time.monotonic() - self.began, 4)

    def note(self, kind: str, **fields: Any) -> Line:
        self.events.append(event := {"t": self.now(), "kind": kind} | fields)
        return event

    # Stores

    def tick(self, due: float) -> None:
        """Measures how late the stores themselves run."""
        self.lag = max(self.lag, self.now() - due)
        self.loop.call_later(0.1, self.tick, self.now() + 0.1)

    def in_loop(self, work: Callable[[], T]) -> T:
        async def run() -> T:
            return work()

        return asyncio.run_coroutine_threadsafe(run(), self.loop).result()

    def door(self, who: str) -> str:
        opening = self.loop.create_server(lambda: Connection(self, who), "127.0.0.1", 0, backlog=1024)
        server = asyncio.run_coroutine_threadsafe(opening, self.loop).result()
        return f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"

    def latency(self) -> float:
        """Log-normal, with the 99th percentile at five times the median."""
        return self.median * self.dice.lognormvariate(0, 0.69)

    def degrade(self, median: float, stale: float, worst: bool) -> None:
        self.median = median
        for store in self.stores:
            store.stale, store.pick = stale, (lambda states: states[0]) if worst else self.dice.choice

    def inventory(self, **fields: Any) -> Line:
        objects = [(s.index, name, o.size, o.put_at, o.put_by) for s in self.stores for name, o in s.disk().items()]
        return self.note("inventory", objects=objects, **fields)

    def claim(self, by: str, victim: str, state: str | None) -> None:
        """Notes the first time that anyone says a revocation has reached a state."""
        for reached in {"pending": ["pending"], "cut-off": ["pending", "cut-off"], "done": ["pending", "cut-off", "done"]}.get(
            state or "", []
        ):
            with self.lock:
                if (victim, reached) in self.claims:
                    continue
                self.claims[victim, reached] = self.note("claim", dev=by, victim=victim, state=reached)["t"]
            if reached == "done":
                self.inventory(victim=victim, when="done")

    # Content. A write's id is its size, so that `cranny ls` tells which write the catalogue holds.

    def content(self, base: int, body: int | None = None) -> tuple[int, bytes]:
        with self.lock:
            id = base + len(self.crcs)
            while id in self.crcs:
                id += 1
            self.bodies[id] = body or id
            data = b"\0" + random.Random(body or id).randbytes((id + 3) // 4 * 4)[: id - 17] + b"%16d" % id
            self.crcs[id] = zlib.crc32(data)
        return id, data

    def identify(self, data: bytes) -> int:
        """The write that made these bytes, or -1 if no user wrote them."""
        return len(data) if self.crcs.get(len(data)) == zlib.crc32(data) else -1

    def watch(self, device: Device) -> None:
        self.watched[LIBC.inotify_add_watch(self.inotify, bytes(device.folder), IN_CLOSE_WRITE | IN_MOVED_TO | IN_CREATE)] = device
        for path, id in device.tree().items():
            self.note("file", dev=device.name, path=path, id=id)

    def watch_folders(self) -> None:
        while not self.closed:
            events = os.read(self.inotify, 1 << 16) if select.select([self.inotify], [], [], 0.5)[0] else b""
            while events:
                watch, _, _, size = struct.unpack_from("iIII", events)
                path, events = events[16 : 16 + size].rstrip(b"\0").decode(), events[16 + size :]
                if path and not path.startswith(".cranny") and watch in self.watched:
                    with contextlib.suppress(OSError):
                        device, at = self.watched[watch], self.now()
                        self.note("file", t=at, dev=device.name, path=path, id=self.identify((device.folder / path).read_bytes()))

    # Setting up

    def device(self, name: str, member: str | None = None) -> Device:
        device = Device(self, name)
        device.do("init", name, "--member", member or f"owner-of-{name}")
        return device

    def found(self, name: str, stale: float, *options: Word) -> Device:
        device = self.device(name)
        urls = [word for store in self.stores for word in ("--store", store.url)]
        self.kit = device.do("create", device.folder, *urls, "--staleness", f"{int(stale * 1000)}ms", *options)[0]["recovery_kit"]
        device.start()
        listed = {line["url"]: line for line in device.do("store", "list")}
        self.homes = [store for store in self.stores if listed[store.url]["role"] == "home"]
        self.note(
            "space",
            homes=[store.index for store in self.homes],
            stores=len(self.stores),
            bound=max(line["staleness_s"] for line in listed.values()),
        )
        return device

    def join(self, sponsor: Device, name: str, *options: Word) -> Device:
        device = self.device(name)
        device.do("join", sponsor.do("invite", sponsor.folder, *options)[0]["invite"], device.folder, timeout=120)
        self.note("joined", dev=name)
        device.start()
        return device
