"""A device, its processes and its user."""

import contextlib
import ctypes
import json
import os
import random
import re
import shutil
import signal
import subprocess
import threading
import time
from pathlib import Path

from common import HELD, TOKEN, digest

LIBC = ctypes.CDLL(None, use_errno=True)
NOREPLACE, EXCHANGE = 1, 2


def rename(source, target, flags):
    if LIBC.renameat2(-100, bytes(source), -100, bytes(target), flags):
        raise OSError(ctypes.get_errno(), "renameat2")


class Device:
    def __init__(self, world, name, admin):
        self.world, self.name, self.admin, self.root = world, name, admin, world.root / name
        self.home, self.folder, self.spare = self.root / "home", self.root / "folder", self.root / "spare"
        self.folder.mkdir(parents=True)
        self.env = {k: v for k, v in os.environ.items() if "proxy" not in k.lower() and "DBUS" not in k}
        self.env |= {
            "http_proxy": world.door(name),
            "CRANNY_STORE_TOKEN": TOKEN,
            "TMPDIR": str(world.root),
            "CRANNY_LOG": "1",
            "AWS_EC2_METADATA_DISABLED": "true",
        } | {"HOME": str(self.root)}
        self.dice = random.Random(f"{world.options.seed}{name}")
        self.processes, self.daemon, self.frozen, self.member, self.gone, self.doomed = set(), None, False, False, False, False
        self.lock, self.disk_lock, self.busy = threading.RLock(), threading.RLock(), threading.Lock()
        self.seen, self.stamps, self.discarded, self.sponsor, self.card, self.braking = {}, {}, set(), None, None, False

    def spawn(self, *argv):
        with self.lock:
            if self.world.closed:
                raise SystemExit
            process = subprocess.Popen(
                list(map(str, argv)), env=self.env, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT
            )
            self.processes.add(process)
            if self.frozen:
                process.send_signal(signal.SIGSTOP)
            return process

    def finish(self, process, on_line=None):
        lines, text = [], ""
        with process:
            for line in process.stdout:
                if line.startswith(b"{") and line.endswith(b"}\n"):
                    lines.append(json.loads(line))
                    on_line and on_line(lines[-1])
                elif re.match(rb"\s*\[?\d[\d:.T-]+", line):
                    self.world.note("log", dev=self.name, text=line.decode(errors="replace").strip())
                else:
                    text += line.decode(errors="replace")
        self.processes.discard(process)
        return process.returncode, lines, text.strip()[-600:]

    def cranny(self, *args):
        return self.spawn(self.world.bin / "cranny", "--home", self.home, "--json", *args)

    def do(self, *args, timeout=20, on_line=None):
        """Runs a command and records its answer."""
        began = self.world.now()
        code, lines, text = self.finish(self.cranny("--timeout", f"{timeout}s", *args), on_line)
        words = [] if args[0] in ("create", "join", "keeper") else [str(a).replace(f"{self.folder}", ".") for a in args[1:]]
        words = [digest(it.encode()) if it.startswith("cranny-") else it for it in words]
        lines = [it for it in lines if args[0] != "ls" or not it.get("path", "").startswith("aged/")]
        answer = (
            {}
            if args[0] in ("create", "invite", "signpost")
            else {
                "lines": lines
                if args[0] in ("ls", "history", "devices", "card", "restore")
                else lines[:1]
                if args[0] in ("status", "sync")
                else lines[-1:]
            }
        )
        self.world.note("command", dev=self.name, began=began, verb=args[0], args=words, exit=code, text=text, timeout=timeout, **answer)
        for code_word in (line["signpost"] for line in lines if line.get("signpost")):
            with open(self.world.kit, "a") as kit:
                print(code_word, file=kit)
        for line in lines if args[0] in ("status", "sync") else []:
            for it in line.get("revocations", []):
                self.world.claim(self, it["device"].split("/")[-1], "moved" if it["state"] == "done" and it["moved"] else it["state"])
        for line in lines if args[0] == "devices" else []:
            if line.get("state") == "revoked" and self.admin:
                self.world.claim(self, line["device"], "moved" if line["moved"] else "done")
        return code, lines

    def start(self):
        def listen(daemon):
            code, _, text = self.finish(
                daemon, lambda line: self.world.note("event", dev=self.name, **{k: line[k] for k in ("event", "path", "why") if k in line})
            )
            self.world.note("exit", dev=self.name, exit=code, text=text)

        with self.lock:
            if self.daemon is None or self.daemon.poll() is not None:
                self.daemon = self.cranny("run", "--show-names")
                self.world.note("device", dev=self.name, how="down", on=False)
                self.world.thread(listen, self.daemon)

    def signal(self, which):
        for process in list(self.processes):
            workers = []
            with contextlib.suppress(OSError):
                if process.poll() is None:
                    workers = [int(it) for it in Path(f"/proc/{process.pid}/task/{process.pid}/children").read_text().split()]
            process.send_signal(which)
            for worker in workers:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(worker, which)

    def kill(self):
        with self.lock:
            self.world.note("device", dev=self.name, how="down", on=True)
            processes, self.daemon = list(self.processes), None
            self.signal(signal.SIGKILL)
            for process in processes:
                process.wait()

    def freeze(self, on):
        with self.lock:
            self.frozen = on
            self.world.note("device", dev=self.name, how="frozen", on=on)
            self.signal(signal.SIGSTOP if on else signal.SIGCONT)

    def cut(self, how):
        self.world.cut.update({self.name: how}) if how else self.world.cut.pop(self.name, None)
        self.world.note("device", dev=self.name, how="cut", on=bool(how))

    def snapshot(self, label):
        """Copies home and folder as they are at one instant."""
        with self.disk_lock, self.lock:
            self.freeze(True)
            time.sleep(0.15)
            target = self.world.root / f"{self.name}.{label}"
            shutil.rmtree(target, ignore_errors=True)
            shutil.copytree(self.root, target, ignore=shutil.ignore_patterns("socket"))
            self.look()
            event = self.world.note("backup", dev=self.name, tokens=[t for it in self.seen.values() for t in it[1]])
            self.freeze(False)
            return target, event["t"]

    def files(self):
        found = []
        for base, folders, names in os.walk(self.folder):
            folders[:] = [name for name in folders if name not in (".cranny", "aged", ".cranny-undone")]
            found += [
                os.path.join(base, name)[len(str(self.folder)) + 1 :] for name in names if not name.endswith((".crannyignore", ".private"))
            ]
        return sorted(found)

    def common(self):
        """The files that anybody may change. Those in `own` belong to one script each."""
        return [path for path in self.files() if not path.startswith("own/")]

    def look(self):
        """Records how the folder differs from the last look."""
        with self.disk_lock:
            now = {}
            for path in self.files():
                with contextlib.suppress(OSError), open(self.folder / path, "rb") as file:
                    stat = os.fstat(file.fileno())
                    stamp = (stat.st_ino, stat.st_ctime_ns, stat.st_size)
                    if self.stamps.get(path) == stamp and path in self.seen:
                        now[path] = self.seen[path]
                    else:
                        data, self.stamps[path] = file.read(), stamp
                        now[path] = (digest(data), self.world.tokens_in(data), len(data))
            for path in now.keys() | self.seen.keys():
                if now.get(path) != self.seen.get(path):
                    self.world.note("file", dev=self.name, path=path, tokens=now[path][1] if path in now else None)
            self.seen = now
            return now

    # What a user does. Each change records the tokens that it added, took away and carried elsewhere.

    def changed(self, op, began, path, old=b"", new=b"", **more):
        old, new = (set(self.world.tokens_in(data)) if data else set() for data in (old, new))
        self.world.note("user", dev=self.name, op=op, began=began, path=path, added=sorted(new - old), removed=sorted(old - new), **more)

    def discard(self):
        """Throws away the file that the user has just moved out of the folder, and returns its bytes."""
        data = self.spare.read_bytes()
        self.discarded.add(self.spare.stat().st_ino)
        self.spare.unlink()
        return data

    def put(self, op, path, data):
        file, began = self.folder / path, self.world.now()
        file.parent.mkdir(parents=True, exist_ok=True)
        self.spare.write_bytes(data)
        for flags in (EXCHANGE, NOREPLACE) * 3:
            with contextlib.suppress(FileNotFoundError, FileExistsError):
                rename(self.spare, file, flags)
                self.changed(op, began, path, self.discard() if flags == EXCHANGE else b"", data, size=len(data))
                break
        self.spare.unlink(missing_ok=True)

    def edit(self, path):
        world, file, began = self.world, self.folder / path, self.world.now()
        if self.dice.random() < 0.3:
            with open(file, "r+b", buffering=0) as opened:
                old = opened.read()
                new = world.next_content(path, old, self.dice)
                os.pwrite(opened.fileno(), new, 0)
                opened.truncate(len(new))
            return self.changed("edit-in-place", began, path, old, new, size=len(new))
        self.put("edit", path, world.next_content(path, file.read_bytes(), self.dice))

    def move(self, path, to, over=False):
        began, source, target = self.world.now(), self.folder / path, self.folder / to
        target.parent.mkdir(parents=True, exist_ok=True)
        with open(source, "rb") as opened:
            if over:
                os.rename(target, self.spare)
                self.changed("delete", began, to, self.discard())
            rename(source, target, NOREPLACE)
            self.changed("move", began, to, source=path, moved=self.world.tokens_in(opened.read()))

    def act(self):
        world, dice, files = self.world, self.dice, self.common()
        hot = [path for path in files if "hot" in path and ".conflict" not in path]
        copies = [path for path in files if ".conflict" in path]
        cold = [path for path in files if "hot" not in path] or files
        weights = {
            "new": 12 if len(files) < 90 else 1,
            "hot": 14,
            "edit": 26,
            "delete": 5 + len(files) // 15,
            "move": 7,
            "over": 2,
            "folder": 1.5,
            "settle": 3 + len(copies) / 2,
            "touch": 2,
        }
        weights = {op: weight for op, weight in weights.items() if op not in world.options.without}
        op, began = dice.choices(list(weights), list(weights.values()))[0], world.now()

        def place():
            return dice.choice(["", "", "desk/", "desk/sub/", "archive/"] + [p.rpartition("/")[0] + "/" for p in files if "/" in p][:40:8])

        if op == "new" or not files or (op == "hot" and dice.random() < 0.1):
            kind = dice.choices(["bin", "md", "mid", "big"], [10, 8, 3, world.options.big / 5 * (sum(".big" in p for p in files) < 4)])[0]
            path = f"hot{dice.randrange(2)}.{dice.choice(['bin', 'md'])}" if op == "hot" else f"{place()}f{world.serial()}.{kind}"
            if not (self.folder / path).exists():
                self.put("new", path, world.next_content(path, b"", dice))
        elif op in ("hot", "edit"):
            self.edit(dice.choice((hot if op == "hot" else cold) or files))
        elif op == "delete" or (op == "settle" and copies and dice.random() < 0.7):
            os.rename(self.folder / (path := dice.choice(copies if op == "settle" else cold)), self.spare)
            self.changed("delete", began, path, self.discard())
        elif op == "settle" and copies:
            self.move(path := dice.choice(copies), re.sub(r"\.conflict-\w+", "", path), over=True)
        elif op == "move":
            self.move(path := dice.choice(cold), f"{place()}m{world.serial()}.{path.rpartition('.')[2]}")
        elif op == "over":
            path, to = dice.choice(cold), dice.choice(cold)
            if path != to and path.rpartition(".")[2] == to.rpartition(".")[2] and ".conflict" not in to:
                self.move(path, to, over=True)
        elif op == "folder" and (inside := [path for path in files if "/" in path]):
            source, to = dice.choice(inside).rpartition("/")[0], f"dir{world.serial()}"
            rename(self.folder / source, self.folder / to, NOREPLACE)
            moved = [t for path, it in self.look().items() if path.startswith(to + "/") for t in it[1]]
            self.changed("move", began, to, source=source, moved=moved)
        elif op == "touch":
            with open(self.folder / (path := dice.choice(cold)), "rb") as opened:
                os.utime(opened.fileno())
                self.changed("touch", began, path, moved=world.tokens_in(opened.read()))

    def work(self, rate):
        while not self.world.ending.wait(self.dice.expovariate(rate)) and not self.gone:
            for _ in range(self.dice.choice([1, 1, 1, 1, 4])):
                with self.disk_lock, contextlib.suppress(OSError):
                    self.gone or self.act()
                time.sleep(self.dice.random())

    def ask(self):
        """Asks the daemon only, so that asking never stands in for it."""
        while not self.world.closed and not self.gone:
            time.sleep(self.dice.uniform(1, 5) * max(1, self.world.options.devices / 8))
            if self.daemon and self.daemon.poll() is None and not self.frozen and not self.gone:
                lines = self.do("status", timeout=5)[1]
                if causes := {
                    it["cause"]
                    for line in lines[:1]
                    for it in line.get("waiting", [])
                    if it["cause"] in HELD and not self.braking and not it["path"].startswith("own/m")
                }:
                    self.do("deletions", self.folder)
                    restored = any(it["kind"] == "restored" and it["dev"] == self.name for it in self.world.events)
                    self.do("deletions", self.folder, "--undo" if restored and not causes & set(HELD[:2]) else "--confirm")
                if self.dice.random() < 0.4 and self.daemon and not self.frozen:
                    self.do("devices", self.folder, timeout=5)
