"""A black-box rig: our own store, and devices driven only through the command line."""

import contextlib
import json
import os
import random
import re
import select
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from collections.abc import Callable, Sequence
from email.message import Message
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any, NamedTuple, Self, TypeVar
from urllib.parse import urlsplit

import evidence

Word = str | int | Path  # of a command line
Line = dict[str, Any]  # of JSON
Answer = tuple[int, bytes]  # a status and a body
Headers = Message | dict[str, str]
T = TypeVar("T")

CONTROL = os.environ.get("CONTROL") == "1"  # leaves a case's trigger out
DICE = random.Random(os.environ.get("FAULT_SEED"))  # for the faults of stores
SHORT, BROKEN, SKIPPED = 1, 2, 77  # how a case exits
TOKEN = "test-token"
NOT_FINISHED, REVOKED = 75, 77
FULL = re.compile(r"\b(full|507|quota|room|insufficient)\b", re.I)  # ways to say that a store is full


class Request(NamedTuple):
    at: float
    who: str
    method: str
    name: str
    status: int
    size: int


class Short(Exception):
    """What a check expects does not hold."""


def expect(holds: object, what: str) -> None:
    if not holds:
        raise Short(what)


def present(value: T | None) -> T:
    if value is None:
        raise Short("something that the case needs is missing")
    return value


def after(seconds: float) -> bool:
    """Waits, so that a condition is not asked too often."""
    time.sleep(seconds)
    return True


def program(name: str) -> str:
    """Path of one of the programs under test."""
    return str(Path(os.environ["CRANNY_BIN"], name))


def release(format: int) -> str:
    """Path of the last released `cranny` that wrote that stored format."""
    return need(f"cranny-format-{format}")


def skip(why: str) -> None:
    print(why)
    sys.exit(SKIPPED)


def need(name: str) -> str:
    """Path of a program on the PATH. The case is skipped without it."""
    if not (path := shutil.which(name)):
        skip(f"{name} is not on the PATH")
    return str(path)


def need_root() -> None:
    if os.geteuid():
        skip("it needs root, to mount a disk")


class Store:
    """Put, get and delete in memory. A get returns any state of the last `stale` seconds.

    Each device reaches it through its own port, given as its HTTP proxy, so the log knows who asked.
    """

    def __init__(self, stale: float) -> None:
        self.stale = stale
        self.states: dict[str, list[tuple[float, bytes | None]]] = {}
        self.log: list[Request] = []
        self.down = False
        self.is_marked = True  # as `cranny serve` is, which tells its answers from a gateway's
        self.lock = threading.Lock()
        self.servers: list[ThreadingHTTPServer] = []
        self.url = self.door("direct")

    def door(self, who: str) -> str:
        store = self

        class Handler(BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"
            disable_nagle_algorithm = True

            def body(self) -> bytes:
                if "chunked" not in self.headers.get("Transfer-Encoding", ""):
                    return self.rfile.read(int(self.headers.get("Content-Length", 0)))
                parts = []
                while size := int(self.rfile.readline(), 16):
                    parts.append(self.rfile.read(size + 2)[:-2])
                self.rfile.readline()
                return b"".join(parts)

            def serve(self) -> None:
                body = self.body()
                name = urlsplit(self.path).path
                status, reply = store.answer(who, self.command, name, self.headers, body)
                store.log.append(Request(time.monotonic(), who, self.command, name, status, len(body) + len(reply)))
                with contextlib.suppress(OSError):
                    self.send_response(status)
                    if store.is_marked:
                        self.send_header("Cache-Control", "no-store")
                    self.send_header("Content-Length", str(len(reply)))
                    self.end_headers()
                    self.wfile.write(reply)

            do_GET = do_PUT = do_DELETE = do_HEAD = do_POST = serve

            def log_message(self, *_: object) -> None:
                pass

        class Server(ThreadingHTTPServer):
            request_queue_size = 1024

            def handle_error(self, *_: object) -> None:
                pass

        server = Server(("127.0.0.1", 0), Handler)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        self.servers.append(server)
        return f"http://127.0.0.1:{server.server_port}"

    def parts(self, count: int) -> list[str]:
        """URLs that a client takes for separate stores. Their objects are under /s0/, /s1/ and so on."""
        return [f"{self.door('direct')}/s{number}" for number in range(count)]

    def answer(self, who: str, method: str, name: str, headers: Headers, body: bytes) -> Answer:
        if self.down:
            return 503, b""
        if headers.get("Authorization") != f"Bearer {TOKEN}":
            return 401, b""
        if method not in ("GET", "PUT", "DELETE") or any(h.lower().startswith(("if-", "range")) for h in headers):
            return 405, b""
        now = time.monotonic()
        with self.lock:
            states = self.states.setdefault(name, [(0.0, None)])
            if method != "GET":
                states.append((now, body if method == "PUT" else None))
                return 204, b""
            while len(states) > 1 and states[1][0] <= now - self.stale:
                states.pop(0)
            value = DICE.choice(states)[1]
        return (404, b"") if value is None else (200, value)

    def objects(self) -> dict[str, bytes]:
        with self.lock:
            return {name: value for name, states in self.states.items() if (value := states[-1][1]) is not None}


def converse(argv: Sequence[Word], env: dict[str, str], answer: str | Callable[[str], str], limit: float = 120) -> tuple[int, str, str]:
    """Runs any program as `Device.in_terminal` does. `answer` may depend on what was said since the last one."""
    ours, theirs = os.openpty()
    command = subprocess.Popen(["setsid", "--ctty", *map(str, argv)], env=env, stdin=theirs, stdout=theirs, stderr=theirs)
    os.close(theirs)
    said, asked, answered, deadline = "", "", 0, time.monotonic() + limit
    try:
        with contextlib.suppress(OSError):  # how a terminal says that the command has ended
            while True:
                expect(time.monotonic() < deadline, f"a command hung for {limit} s: {said[-200:]!r}")
                if select.select([ours], [], [], 0.5)[0]:
                    said += os.read(ours, 65536).decode(errors="replace")
                elif re.search(r"(\?[^\n]*|[]:>] *)\Z", said[answered:]):
                    reply = answer if isinstance(answer, str) else answer(said[answered:])
                    asked, answered = asked or said, len(said)
                    os.write(ours, reply.encode() + b"\n")
        return command.wait(30), asked, said
    finally:
        command.kill()
        command.wait()
        os.close(ours)


class Device:
    def __init__(self, rig: "Rig", name: str) -> None:
        self.rig, self.name = rig, name
        self.home, self.folder = rig.root / name / "home", rig.root / name / "folder"
        self.folder.mkdir(parents=True)
        self.daemon: subprocess.Popen[bytes] | None = None
        self.kit = ""
        self.env = {k: v for k, v in os.environ.items() if "proxy" not in k.lower()}
        self.env |= {"http_proxy": rig.store.door(name), "CRANNY_STORE_TOKEN": TOKEN, "AWS_EC2_METADATA_DISABLED": "true"}

    def argv(self, *args: Word) -> list[str]:
        return [self.rig.cranny, "--home", str(self.home), "--json", *map(str, args)]

    def attempt(self, *args: Word, limit: float = 120) -> tuple[int, list[Line]]:
        """Runs a command; returns its exit status and its JSON lines."""
        try:
            done = subprocess.run(self.argv(*args), env=self.env, capture_output=True, timeout=limit, stdin=subprocess.DEVNULL)
        except subprocess.TimeoutExpired:
            raise Short(f"{self.name}: `{args[0]}` hung for {limit} s") from None
        self.stderr = done.stderr.decode(errors="replace")
        return done.returncode, [json.loads(line) for line in done.stdout.splitlines() if line.startswith(b"{")]

    def in_terminal(self, *args: Word, answer: str, limit: float = 120) -> tuple[int, str, str]:
        """Runs a command as a person would, and types `answer` at each question.

        Returns its exit status, what it had printed by its first question, and all that it printed.
        """
        return converse([word for word in self.argv(*args) if word != "--json"], self.env, answer, limit)

    def do(self, *args: Word) -> list[Line]:
        status, lines = self.attempt(*args)
        expect(status == 0, f"{self.name}: `{args[0]}` exits {status}: {self.stderr[-120:]!r}")
        return lines

    def field(self, key: str, *args: Word) -> Any:
        values = [line[key] for line in self.do(*args) if key in line]
        expect(values, f"`{args[0]}` prints no {key}")
        return values[0]

    def start(self) -> None:
        with evidence.output(self.name) as log:
            self.daemon = subprocess.Popen(self.argv("run"), env={"CRANNY_LOG": "1"} | self.env, stdout=log, stderr=log)

    def stop(self, how: int = signal.SIGTERM) -> None:
        if self.daemon:
            self.daemon.send_signal(how)
            self.daemon.wait(30)
            self.daemon = None

    def write(self, path: str, data: bytes) -> None:
        file = self.folder / path
        file.parent.mkdir(parents=True, exist_ok=True)
        file.write_bytes(data)

    def tree(self) -> dict[str, bytes]:
        """Regular files and their bytes, without the client's own markers."""
        files = (f for f in self.folder.rglob("*") if f.is_file() and not f.is_symlink())
        return {p: f.read_bytes() for f in files if not (p := str(f.relative_to(self.folder))).startswith(".cranny")}


class Rig:
    def __init__(self, stale: float = 0.0) -> None:
        self.cranny = program("cranny")
        self.root = Path(tempfile.mkdtemp(prefix="rig-"))
        self.store = Store(stale)
        self.devices: list[Device] = []

    def __enter__(self) -> Self:
        return self

    def __exit__(self, failure: object = None, *_: object) -> None:
        for device in self.devices:
            device.stop(signal.SIGKILL)
        if failure:
            evidence.keep("requests", self.store.log)
        shutil.rmtree(self.root, ignore_errors=True)

    def device(self, name: str, init: bool = True) -> Device:
        device = Device(self, name)
        self.devices.append(device)
        if init:
            device.do("init", name, "--member", f"owner-of-{name}")
        return device

    def found(self, name: str, *options: Word) -> Device:
        device = self.device(name)
        staleness = f"{int(self.store.stale * 1000)}ms"
        device.kit = device.field("recovery_kit", "create", device.folder, "--store", self.store.url, "--staleness", staleness, *options)
        return device

    def join(self, sponsor: Device, name: str, *options: Word) -> Device:
        device = self.device(name)
        invite = sponsor.field("invite", "invite", sponsor.folder)
        was_running = sponsor.daemon is not None
        if not was_running:
            sponsor.start()
        device.do("join", invite, device.folder, *options)
        if not was_running:
            sponsor.stop()
        return device

    def settle(self, *devices: Device) -> None:
        """Two rounds of sync. Skipped files may make sync exit non-zero, so the caller judges by the files."""
        for device in devices * 2:
            status, _ = device.attempt("sync", "--timeout", "40s", limit=60)
            expect(status in (0, 1, NOT_FINISHED), f"{device.name}: `sync` exits {status}: {device.stderr[-120:]!r}")
            time.sleep(self.store.stale)


def wait_until(holds: Callable[[], object], limit: float, what: str) -> float:
    began = time.monotonic()
    while True:
        with contextlib.suppress(FileNotFoundError):
            if holds():
                return time.monotonic() - began
        expect(time.monotonic() - began < limit, f"{what}: not within {limit} s")
        time.sleep(0.02)


def prepare(holds: Callable[[], object], what: str) -> None:
    """Waits for a step of the set-up, on which no promise sets a time. Some of the program's timers are five minutes long."""
    try:
        wait_until(holds, 600, what)
    except Short as short:
        raise RuntimeError(f"setting up: {short}") from None


def bar(check: Callable[[], object]) -> None:
    """Runs a check, prints its figure last, and exits 0 only if it holds."""
    try:
        print(check())
    except Short as short:
        print(short)
        sys.exit(SHORT)
    except Exception:
        traceback.print_exc()
        sys.exit(BROKEN)
