#!/usr/bin/env python3
"""Times an organisation on the real programs in CRANNY_BIN, with three stores on loopback that add 40 ms.

`sweep PEOPLE` reads a made-up fleet of twice as many devices. It needs `cargo build --example made_up_fleet`.
`order SPACES` revokes one device from that many spaces with ten admins: by an order, and another by `cranny revoke`.
"""

import contextlib
import json
import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

BIN = Path(os.environ["CRANNY_BIN"])
ENV = os.environ | {"CRANNY_STORE_TOKEN": "benchmark"}
ADMINS = 10
NAMES_AT_ONCE = 15_000


class Bench:
    def __init__(self, stack: contextlib.ExitStack) -> None:
        self.stack, self.root = stack, Path(stack.enter_context(tempfile.TemporaryDirectory()))
        self.stores = ["--staleness", "5s"]
        for number in range(3):
            options = ["--listen=127.0.0.1:0", f"--dir={self.root}/store-{number}", "--latency=40ms", "--threads=4"]
            said = next(self.start([str(BIN / "cranny-lab"), "store", *options], subprocess.PIPE))
            self.stores += ["--store", said[said.index("http:") :].split()[0]]
        self.do("operator", "init", "node")
        self.do("operator", "org", "create", "office", *self.stores)

    def start(self, argv: list[str], stdout: int = subprocess.DEVNULL) -> Iterator[str]:
        process = self.stack.enter_context(subprocess.Popen(argv, env=ENV, stdout=stdout, text=True))
        self.stack.callback(process.kill)
        return iter(process.stdout or [])

    def argv(self, who: str, *args: str) -> list[str]:
        (self.root / who).mkdir(exist_ok=True)
        return [str(BIN / "cranny"), "--home", f"{self.root}/{who}/home", "--json", *args]

    def do(self, who: str, *args: str) -> list[Any]:
        argv = self.argv(who, *args)
        done = subprocess.run(argv, env=ENV, cwd=self.root / who, stdout=subprocess.PIPE, check=True)
        return [json.loads(line) for line in done.stdout.splitlines()]


def sweep(bench: Bench, people: int) -> None:
    names = [f"person-{number}" for number in range(people)]
    added = (bench.do("operator", "org", "add", *names[at : at + NAMES_AT_ONCE]) for at in range(0, people, NAMES_AT_ONCE))
    codes = "".join(f"{line['code']}\n" for lines in added for line in lines)
    subprocess.run([BIN / "examples/made_up_fleet"], input=codes, text=True, check=True)
    del codes
    for turn in ("first", "second", "third", "fourth"):
        began, timed = time.monotonic(), bench.root / "timed"
        argv = ["/usr/bin/time", "-o", str(timed), "-f", "%U s user, %S s system, %M kB", *bench.argv("operator", "fleet")]
        with subprocess.Popen(argv, stdout=subprocess.PIPE) as fleet:
            reports = sum(b'"release":"0.4.0"' in line for line in fleet.stdout or [])
        print(f"{turn} sweep: {reports} reports in {time.monotonic() - began:.1f} s, {timed.read_text().strip()}", flush=True)


def order(bench: Bench, spaces: int) -> None:
    admins, targets = [f"admin-{number}" for number in range(ADMINS)], ["by-order", "by-hand"]
    codes = {line["person"]: line["code"] for line in bench.do("operator", "org", "add", *admins, *targets)}

    def enrol(who: str) -> None:
        bench.do(who, "init", "laptop", "--member", who)
        bench.do(who, "org", "join", codes[who])
        bench.start(bench.argv(who, "run"))

    def found(number: int) -> None:
        admin, name = admins[number % ADMINS], f"space-{number}"
        bench.do(admin, "create", name, *bench.stores)
        (bench.root / admin / name / "notes").write_bytes(os.urandom(1 << 20))
        bench.do(admin, "org", "attach", name)
        for target in targets:
            bench.do(target, "join", bench.do(admin, "invite", name)[0]["invite"], name)

    def timed(who: str, *args: str) -> float:
        began = time.monotonic()
        last = bench.do(who, *args, "--since", "now")[-1]
        assert last["state"] == "done" and last.get("spaces") != 0, last
        return time.monotonic() - began

    with ThreadPoolExecutor(max(spaces, ADMINS)) as pool:
        list(pool.map(enrol, codes))
        list(pool.map(found, range(spaces)))
        time.sleep(70)
        own = max(pool.map(lambda admin: timed(admin, "revoke", "by-hand/laptop"), admins[:spaces]))
    time.sleep(70)
    ordered = timed("operator", "org", "revoke", "by-order/laptop")
    print(f"{spaces} spaces: the slowest admin's own `done` in {own:.1f} s, and the order's in {ordered:.1f} s")


with contextlib.ExitStack() as stack:
    {"sweep": sweep, "order": order}[sys.argv[1]](Bench(stack), int(sys.argv[2]))
