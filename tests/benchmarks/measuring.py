"""Measuring the real program in a space of many small files, on one `cranny serve` on loopback."""

import contextlib
import json
import os
import random
import select
import subprocess
import sys
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from rig import TOKEN, Word, program
from servers import ENV as DIRECT

LIMIT = float(os.environ.get("LIMIT", 300))  # seconds for one step
ENV = DIRECT | {"CRANNY_STORE_TOKEN": TOKEN}
IN_FOLDER = 25


class Failed(Exception):
    """A step did not do what it should."""


@dataclass
class Cost:
    processor: float = 0.0
    peak_kb: int = 0


def wait_until(holds: Callable[[], object], pause: float = 0.02) -> None:
    deadline = time.monotonic() + LIMIT
    while not holds():
        if time.monotonic() > deadline:
            raise Failed(f"stopped after {LIMIT:.0f} s")
        time.sleep(pause)


def processor_seconds(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def peak_kb(pid: int) -> int:
    return next((int(line.split()[1]) for line in Path(f"/proc/{pid}/status").read_text().splitlines() if line.startswith("VmHWM")), 0)


def size_of(directory: Path) -> int:
    size = 0
    for base, _, names in os.walk(directory):
        for name in names:
            with contextlib.suppress(FileNotFoundError):
                size += Path(base, name).stat().st_size
    return size


def count_in(directory: Path) -> int:
    return sum(len(names) for _, _, names in os.walk(directory))


def holds_text(file: Path, text: str) -> bool:
    with contextlib.suppress(FileNotFoundError):
        return file.read_text() == text
    return False


class Device:
    def __init__(self, bench: "Bench", name: str) -> None:
        self.bench, self.name = bench, name
        self.home, self.folder = bench.root / name / "home", bench.root / name / "folder"
        self.folder.mkdir(parents=True, exist_ok=True)
        self.daemon: subprocess.Popen[bytes] | None = None
        if not self.home.exists():
            self.do("init", name)

    def argv(self, *args: Word) -> list[str]:
        return [self.bench.cranny, "--home", str(self.home), "--json", *map(str, args)]

    def do(self, *args: Word, under: Sequence[str] = ()) -> Path:
        """Runs a command that must succeed, and returns the file that holds what it printed."""
        said, errors = self.home.with_name("out"), self.home.with_name("errors")
        with said.open("wb") as out, errors.open("wb") as err:
            command = subprocess.Popen([*under, *self.argv(*args)], env=ENV, stdin=subprocess.DEVNULL, stdout=out, stderr=err)
        with open(os.pidfd_open(command.pid)) as end:
            is_late = not select.select([end], [], [], LIMIT)[0]
        if is_late:
            command.kill()
        _, status, usage = os.wait4(command.pid, 0)
        command.returncode = os.waitstatus_to_exitcode(status)
        self.bench.cost.processor += usage.ru_utime + usage.ru_stime
        self.bench.cost.peak_kb = max(self.bench.cost.peak_kb, usage.ru_maxrss)
        if is_late:
            raise Failed(f"stopped after {LIMIT:.0f} s")
        if command.returncode:
            raise Failed(f"`{args[0]}` exits {command.returncode}: {errors.read_text()[-300:]}")
        return said

    def field(self, key: str, *args: Word) -> Any:
        with self.do(*args).open() as lines:
            return json.loads(lines.readline())[key]

    def start(self) -> None:
        with self.home.with_name("events").open("ab") as log:
            self.daemon = subprocess.Popen(self.argv("run"), env=ENV, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        self.bench.running.append(self.daemon)

    def stop(self) -> None:
        if self.daemon:
            self.bench.running.remove(self.daemon)
            self.daemon.terminate()
            try:
                self.daemon.wait(60)
            except subprocess.TimeoutExpired:
                self.daemon.kill()
                self.daemon.wait()
            self.daemon = None

    def attend(self) -> None:
        """A command keeps a device polling quickly for 70 s. One that nobody uses polls every 18.5 s."""
        self.do("devices")

    def join(self, sponsor: "Device", *options: Word) -> None:
        self.do("join", sponsor.field("invite", "invite", sponsor.folder), self.folder, *options)
        self.do("sync")


class Bench:
    def __init__(self, root: Path, last_step: str | None = None) -> None:
        self.cranny, self.root, self.last_step = program("cranny"), root, last_step
        self.cost = Cost()
        self.running: list[subprocess.Popen[bytes]] = []
        self.has_failed = False

    @contextlib.contextmanager
    def store(self) -> Iterator[str]:
        """Serves a store and yields its URL. Afterwards it ends every program that still runs."""
        log = self.root / "requests"
        argv = [self.cranny, "serve", "--listen", "127.0.0.1:0", "--dir", str(self.root / "store"), "--log", str(log)]
        with subprocess.Popen(argv, env=ENV, stdout=subprocess.PIPE, text=True) as server:
            try:
                assert server.stdout
                url = server.stdout.readline().strip()
                with log.open("rb") as self.log:
                    yield url
            finally:
                for daemon in self.running:
                    daemon.kill()
                    daemon.wait()
                server.kill()

    def new_requests(self) -> int:
        return sum(block.count(b"\n") for block in iter(lambda: self.log.read(1 << 20), b""))

    def settle(self) -> None:
        """Waits until the running devices take under a tenth of a core for two seconds."""

        def is_quiet() -> bool:
            before = sum(processor_seconds(daemon.pid) for daemon in self.running)
            time.sleep(2)
            return sum(processor_seconds(daemon.pid) for daemon in self.running) - before < 0.2

        with contextlib.suppress(Failed):
            wait_until(is_quiet, 0)

    @contextlib.contextmanager
    def step(self, name: str, actor: Device) -> Iterator[dict[str, Any]]:
        """Measures what is done inside. A failure is printed, and the next step follows."""
        line: dict[str, Any] = {"step": name}
        before = {daemon.pid: processor_seconds(daemon.pid) for daemon in self.running}
        for daemon in self.running:
            Path(f"/proc/{daemon.pid}/clear_refs").write_text("5")
        self.cost = Cost()
        self.new_requests()
        began = time.monotonic()
        try:
            yield line
        except Failed as failure:
            line["failed"], self.has_failed = str(failure), True
        seconds = time.monotonic() - began
        processor = self.cost.processor + sum(processor_seconds(daemon.pid) - before.get(daemon.pid, 0) for daemon in self.running)
        peak = max([self.cost.peak_kb, *(peak_kb(daemon.pid) for daemon in self.running)])
        line |= {"seconds": round(seconds, 2), "processor_seconds": round(processor, 2), "peak_mb": round(peak / 1000)}
        print(json.dumps(line | {"requests": self.new_requests(), "home_mb": round(size_of(actor.home) / 1e6, 1)}), flush=True)
        if name == self.last_step:
            sys.exit(self.has_failed)

    def time(self, name: str, actor: Device, *args: Word) -> None:
        with self.step(name, actor):
            actor.do(*args)

    def compare(self, one: Path, other: Path) -> None:
        done = subprocess.run(["diff", "-rq", "-x", ".cranny*", "-x", ".stfolder", one, other], capture_output=True, text=True)
        if done.returncode:
            self.has_failed = True
            print(json.dumps({"step": "compare", "failed": (done.stdout + done.stderr)[:300]}), flush=True)


def folder_of(number: int, batch: int) -> str:
    """The first `batch` files lie under `project`, the next in the flat `mail`, and the rest in an archive four folders deep."""
    story = number // IN_FOLDER
    if number < batch:
        return f"project/part-{story // 20}/story {story}"
    if number < 2 * batch:
        return "mail"
    return f"desks/desk-{story % 12}/{2000 + story // 12 % 25}/case-{story // 3000}/story {story}"


def write_files(top: Path, numbers: range, batch: int) -> None:
    """Distinct files of 200 to 3,600 bytes, of which half compress."""
    dice = random.Random(f"{os.environ.get('SEED')} {numbers.start}")
    for number in numbers:
        folder = top / folder_of(number, batch)
        if number % IN_FOLDER == 0 or number == numbers.start:
            folder.mkdir(parents=True, exist_ok=True)
        noise = dice.randbytes(dice.randrange(200, 3600))
        file = folder / f"Document {number:08} {noise[:4].hex()}.{'txt' if number % 2 else 'pdf'}"
        file.write_bytes(noise.hex()[: len(noise)].encode() if number % 2 else noise)
        os.utime(file, (1_700_000_000 + number,) * 2)


def make_tree(top: Path, files: int, batch: int) -> None:
    with ProcessPoolExecutor(4) as pool:
        for job in [pool.submit(write_files, top, range(low, min(low + 5000, files)), batch) for low in range(0, files, 5000)]:
            job.result()


def edits(source: Path, copy: Path, count: int, pause: float = 2) -> list[float]:
    """Seconds from each write of a note to its arrival."""
    times = []
    for _ in range(count):
        time.sleep(pause)
        began = time.monotonic()
        (source / "note.txt").write_text(text := f"Edited at {began}.")
        wait_until(lambda: holds_text(copy / "note.txt", text))
        times.append(round(time.monotonic() - began, 2))
    return times
