"""A space with its stores and members, and the record of what they do."""

import asyncio
import os
import random
import re
import shutil
import signal
import statistics
import tempfile
import threading
import time
import traceback
from pathlib import Path

from browsers import Browser
from chromium import host_site
from common import digest
from devices import Device
from stores import Connection, Store


class World:
    def __init__(self, options):
        self.options, self.bin = options, Path(os.environ["CRANNY_BIN"])
        self.root = Path(tempfile.mkdtemp(prefix="load-", dir=os.environ.get("SCRATCH")))
        self.began, self.closed, self.ending = time.monotonic(), False, threading.Event()
        self.dice, self.lock, self.count = random.Random(options.seed), threading.Lock(), 0
        self.events, self.requests, self.devices, self.cut, self.claims, self.known = [], [], {}, {}, set(), {}
        self.latency, self.store_busy, self.changing, self.thieves = 0.0, threading.Lock(), threading.Lock(), {}
        self.loop = asyncio.new_event_loop()
        self.thread(self.loop.run_forever)
        self.loop.call_soon_threadsafe(self.tick, self.now())
        self.sizes, self.old_disks, self.outsider = {}, {}, None
        self.tasks, self.carded, self.links, self.aged = set(), set(), [], {}
        self.stores = [Store(self, index) for index in range(options.stores)]
        self.in_use, self.kit = list(self.stores), self.root / "kit"
        self.writing, self.preflights, self.browser_delays, self.loads = {}, {}, [], []
        self.keepers, self.browsers, self.stolen, self.site = [], [], {}, options.browsers and host_site(self)

    def now(self):
        return round(time.monotonic() - self.began, 3)

    def note(self, kind, **fields):
        self.events.append(event := {"t": self.now(), "kind": kind} | fields)
        return event

    def thread(self, work, *args):
        def guarded():
            try:
                work(*args)
            except Exception:
                self.closed or self.note("harness", text=traceback.format_exc()[-800:])

        (thread := threading.Thread(target=guarded, daemon=True)).start()
        return thread

    def tick(self, due):
        if self.now() - due > 1:
            self.note("lag", seconds=self.now() - due)
        self.loop.call_later(0.1, self.tick, self.now() + 0.1)

    def in_loop(self, work):
        async def run():
            return work()

        return asyncio.run_coroutine_threadsafe(run(), self.loop).result()

    def door(self, who):
        opening = self.loop.create_server(lambda: Connection(self, who), "127.0.0.1", 0, backlog=1024)
        return f"http://127.0.0.1:{asyncio.run_coroutine_threadsafe(opening, self.loop).result().sockets[0].getsockname()[1]}"

    def serial(self):
        with self.lock:
            self.count += 1
            return self.count

    # Content. Tokens bN are whole files, pN are lines of prose, and ? is what no user wrote.

    def next_content(self, path, old, dice):
        if path.endswith(".md"):

            def line():
                return b"p%06d cranny-load-secret" % self.serial()

            lines = old.split(b"\n")[:-1] if old else [it for n in range(8) for it in (line(), b"-- %d" % n, b"== %d" % n)]
            at = dice.choice([n for n, it in enumerate(lines) if it.startswith(b"p")])
            lines[at : at + (dice.random() < 0.7)] = [line()]
            return b"\n".join(lines) + b"\n"
        token = f"b{self.serial():06}"
        size = {"big": int(dice.uniform(0.7, 1) * self.options.big * 2**20), "mid": dice.randrange(100_000, 600_000)}.get(
            path[-3:], dice.randrange(200, 9000)
        )
        data = bytearray(old if old and dice.random() < 0.8 else dice.randbytes(size))
        at, span = dice.randrange(len(data)), min(len(data) // 3, 400_000)
        data[at : at + span] = dice.randbytes(len(data[at : at + span]))
        data[:32] = f"\0{token} cranny-load-secret".encode().ljust(32)
        self.known[digest(data)], self.sizes[token] = token, len(data)
        return bytes(data)

    def tokens_in(self, data):
        if token := self.known.get(digest(data)):
            return [token]
        lines = data.split(b"\n")
        if len(lines) < 2 or lines[-1] or not all(re.fullmatch(rb"p\d{6} cranny-load-secret|[-=]{2} \d", it) for it in lines[:-1]):
            return ["?"]
        return [it[:7].decode() for it in lines if it.startswith(b"p")]

    # Members

    def members(self):
        return [it for it in list(self.devices.values()) if it.member and not it.gone and not it.doomed]

    def until_writing(self, device):
        """Returns as one of a device's next few puts or deletions is on its way."""
        sent = self.writing[device.name, self.dice.choice(["PUT", "PUT", "DELETE"])] = threading.Semaphore(0)
        all(sent.acquire(timeout=3) for _ in range(self.dice.randint(1, 9)))

    def present(self, devices):
        return [it for it in devices if not it.gone and not it.doomed]

    def add_browser(self, admin):
        browser = Browser(self, f"w{self.serial()}", admin)
        self.devices[browser.name] = browser
        if browser.join():
            self.browsers.append(browser)
            self.latency and self.employ(browser, 3)

    def add_keeper(self):
        keeper, sponsor = Device(self, f"k{self.serial()}", True), self.admin()
        self.devices[keeper.name], keeper.sponsor = keeper, sponsor
        keeper.do("init", keeper.name, "--member", f"m-{keeper.name}")
        code, lines = sponsor.do("invite", sponsor.folder, "--admin")
        for _ in range(6 if code == 0 else 0):
            if (code := keeper.do("keeper", lines[0]["invite"], keeper.folder, *self.terms(), timeout=60)[0]) != 75:
                break
        if code:
            keeper.gone = True
            return self.note("not-joined", dev=keeper.name)
        self.note("joined", dev=keeper.name, admin=True, keeper=True)
        keeper.start(), self.keepers.append(keeper), self.thread(keeper.ask)

    def fill_vault(self):
        """Saves files that nobody changes, and waits for them to be vaulted. Whoever joins later must borrow them."""
        founder = self.members()[0]
        size = sum(self.sizes[self.write_own(founder, f"own/c{self.serial()}.{kind}")] for kind in ["big"] * 2 + ["mid"] * 12)
        end = self.now() + self.options.after + 120
        while self.now() < end and not any(it.get("vaulted_bytes", 0) >= size for it in founder.do("status")[1]):
            time.sleep(2)

    def terms(self):
        return "--kit-file", self.kit, "--after", f"{self.options.after}s"

    def last_stage(self):
        return "moved" if self.options.keepers else "done"

    def admin(self):
        admins = [it for it in self.members() if it.admin]
        return self.dice.choice([it for it in admins if it.daemon and not it.frozen and it.name not in self.cut] or admins)

    def add(self, admin=False, folder=None, idle=False, by_kit=False):
        """Makes a device, the founder if it is the first. It may bring the files of `folder`."""
        device = Device(self, f"d{self.serial()}", admin)
        if folder:
            shutil.copytree(folder, device.folder, dirs_exist_ok=True, ignore=shutil.ignore_patterns(".cranny", "*.private"))
            self.note("brought", dev=device.name, tokens=[t for it in device.look().values() for t in it[1]])
        (device.folder / ".crannyignore").write_text(f"*-{device.name}.private\n")
        first, self.devices[device.name] = not self.devices, device
        device.do("init", device.name, "--member", f"m-{device.name}")
        if first:
            urls = [word for store in self.stores for word in ("--store", store.url)]
            code, _ = device.do(
                "create",
                device.folder,
                *urls,
                "--staleness",
                f"{int(self.options.stale * 1000)}ms",
                "--history",
                self.options.history,
                "--kit-file",
                self.kit,
                timeout=60,
            )
        elif by_kit:
            with self.store_busy:  # docs/design/security.md: use the kit when all stores answer, on one machine at a time
                (other := self.admin()).do("signpost", other.folder)
                code, _ = device.do("recover", device.folder, "--kit-file", self.kit, "--yes", timeout=120)
        else:
            sponsor = device.sponsor = self.admin()
            code, lines = sponsor.do("invite", sponsor.folder, *["--admin"] * admin)
            for _ in range(6 if code == 0 else 0):
                if (code := device.do("join", lines[0]["invite"], device.folder, timeout=40)[0]) != 75 or sponsor.gone:
                    break
        if code:
            device.gone = True
            return self.note("not-joined", dev=device.name) and None
        self.note("joined", dev=device.name, admin=admin)
        device.start()
        if {"card", "cards"} & set(self.options.faults) and not idle:
            self.new_card(device)
        device.member = True
        self.thread(device.ask)
        if self.latency and not idle:
            self.employ(device)
        return device

    def new_card(self, device):
        device.card = None
        code, lines = device.do("card", "new")
        device.card = lines[0]["card"] if code == 0 else None

    def use_card(self, victim):
        """Nobody runs `revoke`: the admins must hear of it by themselves."""
        self.carded.add(victim.name)
        self.note("revoke", victim=victim.name, card=True)
        while not self.closed:
            code, lines = self.outsider.do("card", "use", victim.card, "--since", "now", timeout=60)
            self.note("card-used", victim=victim.name, exit=code, lines=lines)
            if lines and all(it.get("state") == "cut-off" for it in lines):
                self.claim(self.outsider, victim.name, "cut-off")
            if code != 75 or (victim.name, "done") in self.claims:
                break
            time.sleep(2)
        began = self.now()
        while (victim.name, "done") not in self.claims and self.now() < began + 110 * (code == 0):
            time.sleep(1)
        if (victim.name, "done") not in self.claims:
            self.note("card-helped", victim=victim.name)
            self.revoke(victim, again=True)

    def open_link(self, link):
        target, began = self.outsider.folder / f"o{self.serial()}", self.now()
        code, _, text = self.outsider.finish(self.outsider.cranny("--timeout", "10s", "open", link, target))
        tokens = self.tokens_in(target.read_bytes()) if target.exists() else None
        self.note("open", link=digest(link.encode()), began=began, exit=code, text=text, tokens=tokens)
        target.unlink(missing_ok=True)

    def write_own(self, device, path):
        with device.disk_lock:
            if device.gone:
                raise SystemExit
            device.put("own", path, data := self.next_content(path, b"", device.dice))
        return self.tokens_in(data)[0]

    def link(self, device):
        """Shares a file, edits it, perhaps shares it again, and has any writer end the link. An outsider keeps opening it."""
        dice, path = self.dice, f"own/l{self.serial()}.{self.dice.choice(['bin', 'mid'])}"
        flags, link = [flag for flag in ("--follow", "--redundant") if dice.random() < 0.4], None
        for turn in range(dice.randint(1, 4)):
            if not device.busy.acquire(timeout=30):
                break
            try:
                if device.doomed:
                    break
                token, began = self.write_own(device, path), self.now()
                if not link or dice.random() < 0.5:
                    code, lines = device.do("share", device.folder / path, *flags, timeout=30)
                    made = lines[0]["link"] if code == 0 else None
                    self.note(
                        "shared",
                        dev=device.name,
                        began=began,
                        path=path,
                        token=token,
                        exit=code,
                        flags=flags,
                        link=made and digest(made.encode()),
                    )
                    if made and made != link:
                        self.links.append(link := made)
            finally:
                device.busy.release()
            for _ in range(3 if link else 0):
                self.open_link(link), self.pause(0, 14)
        if link and dice.random() < 0.75:
            able = [it for it in self.members() if it.daemon and path in it.seen]
            ender, began = device if dice.random() < 0.5 and not device.doomed or not able else dice.choice(able), self.now()
            for _ in range(6):
                if (code := ender.do("unshare", ender.folder / path, timeout=40)[0]) != 75:
                    break
            self.note("unshared", dev=ender.name, began=began, path=path, exit=code)
            for _ in range(3):
                self.open_link(link), self.pause(0, 14)

    def versions(self, device):
        """Saves versions of a file one by one. Another device lists them and restores one, and that is then taken back."""
        path, saved = f"own/v{self.serial()}.{self.dice.choice(['bin', 'mid'])}", []
        for _ in range(self.dice.randint(2, 4)):
            token = self.write_own(device, path)
            size = self.sizes[token]
            if device.do("sync", timeout=30)[0] != 0:
                return
            saved.append([token, size])
        other = self.dice.choice(self.members())
        if other is not device and not other.busy.acquire(False):
            other = device
        try:
            self.pause(0, 10)
            if other.do("sync", timeout=30)[0] != 0:
                return
            code, lines = other.do("history", other.folder / path)
            self.note("versions", dev=other.name, path=path, exit=code, saved=saved, listed=[it["size"] for it in lines])
            for line in [self.dice.choice(lines[1:]), lines[0]] if len(lines) > 1 else []:
                _began, _old = self.now(), (other.folder / path).read_bytes()
                want = next(token for token, size in saved if size == line["size"])
                self.note("restoring", dev=other.name, tokens=[token for token, _ in saved])
                code = other.do("restore", other.folder / path, "--version", line["version"], timeout=40)[0]
                self.note(
                    "restored-version",
                    dev=other.name,
                    path=path,
                    exit=code,
                    want=want,
                    got=self.tokens_in((other.folder / path).read_bytes()),
                )
                if code:
                    break
        except FileNotFoundError:
            self.note("own-missing", dev=other.name, path=path)
        finally:
            other is device or other.busy.release()

    def age(self):
        """Makes enough small saves for an admin's `sync` to archive and bundle them. Each store is backed up before that."""

        def save(device, count):
            (device.folder / "aged").mkdir(exist_ok=True)
            for _ in range(count):
                self.aged[name := f"a{self.serial()}.bin"] = digest(data := device.dice.randbytes(device.dice.randrange(300, 3000)))
                device.spare.write_bytes(data), os.rename(device.spare, device.folder / "aged" / name)
                device.finish(device.cranny("sync"))

        members = self.members()
        [it.join() for it in [self.thread(save, it, self.options.aged // len(members) + 1) for it in members]]
        self.old_disks = {it.index: it.backup() for it in self.stores}
        self.note("aged", objects=len(self.stores[0].names()))

    def employ(self, device, share=None):
        share = share or [2.5, 0.4, 1, 0.1][list(self.devices).index(device.name) % 4]
        self.thread(device.work, self.options.rate * share / (self.options.devices - self.options.asleep) / 1.6)

    def claim(self, by, victim, state):
        device = self.devices[victim]
        if not device.doomed and device.sponsor and device.sponsor.doomed:  # `--since` may revoke too many
            device.doomed = device.gone = True
            self.note(
                "leaving",
                dev=victim,
                t=next(
                    it["t"]
                    for it in self.events
                    if it.get("victim", it.get("dev")) == device.sponsor.name and it["kind"] in ("revoke", "leaving")
                ),
            )
        stages = ["cut-off", "done", "moved"][: 3 if self.options.keepers else 2]
        for reached in stages[: {"cut-off": 1, "done": 2, "moved": 3}.get(state, 0)]:
            with self.lock:
                if (victim, reached) in self.claims:
                    continue
                self.claims.add((victim, reached))
            self.note("claim", dev=by.name, victim=victim, state=reached)
            if reached == self.last_stage():
                there = {(it.index, name) for it in self.in_use for name in it.names()}
                touched = {it[5] for it in self.requests[:] if it[2] in (victim, f"thief-{victim}") and it[7] > 60_000}
                self.note("left-at-done", victim=victim, touched=len(touched), left=sorted(it for it in there if it[1] in touched))
            if victim in self.thieves:
                self.thread(self.crack, victim, reached)
            elif victim in self.stolen and reached == "cut-off":
                self.thread(device.try_copy, self.root / f"{victim}.stolen")

    def crack(self, victim, when):
        thief, disk = self.thieves[victim]
        keys = thief.root / "keys"
        borrow = ["--borrow", "1s"] * bool(self.options.keepers)
        options = {"before": ["--keys-only", *borrow, "--save-keys", keys], "cut-off": []}.get(when, ["--keys", keys])
        if when in ("done", "moved", "end") and not keys.exists():
            return
        began, process = self.now(), thief.spawn(self.bin / "cranny-lab", "crack", disk / "home", *options)
        (alarm := threading.Timer(90, process.kill)).start()
        lines = thief.finish(process)[1]
        alarm.cancel()
        if lines and "gains" in lines[-1]:
            self.note("crack", victim=victim, when=when, began=began, **lines[-1] | {"documents": len(lines[-1]["documents"])})
        else:
            self.note("crack-unfinished", victim=victim, when=when)

    def revoke(self, victim, again=False):
        victim.doomed = True
        again or self.note("revoke", victim=victim.name)
        tabs = [it for it in self.present(self.browsers) if it.admin and it.chromium.holder]
        if tabs and self.dice.random() < 0.5:
            self.dice.choice(tabs).revoke(victim)
        while not self.closed and (victim.name, self.last_stage()) not in self.claims:
            admin, words = self.admin(), ["revoke", victim.name, "--since", "now", "--until", self.last_stage()]
            admin.do(*words, timeout=60, on_line=lambda it: self.claim(admin, victim.name, it.get("state")))
            time.sleep(2)

    def spendable(self, device):
        """Whether the space can do without a device. The founder sponsors others, and may go too."""
        members = self.members()
        return (
            not hasattr(device, "lends")
            and len(members) > max(3, self.options.devices - 3)
            and (not device.admin or sum(it.admin for it in members) > 1)
        )

    def pause(self, low=1, high=20):
        self.ending.wait(min(high, low + self.dice.expovariate(3 / (high - low))))

    def insist(self, verb, *args, timeout=60):
        """Has the admins try a command until it finishes."""
        while (code := (admin := self.admin()).do(*verb.split(), admin.folder, *args, timeout=timeout)[0]) not in (0, 1):
            time.sleep(2)
        return code == 0

    def close(self):
        self.closed = True
        self.ending.set()
        for device in [*self.devices.values(), *filter(None, [self.outsider]), *(thief for thief, _ in self.thieves.values())]:
            device.signal(signal.SIGKILL)
        for browser in self.stolen.values():
            browser.signal(signal.SIGKILL)
        for store in self.stores:
            store.process.kill()
        time.sleep(0.5)
        self.options.keep or shutil.rmtree(self.root, ignore_errors=True)
        victims = {it["victim"] for it in self.events if it["kind"] == "revoke"}
        return {
            "events": sorted(self.events, key=lambda it: it["t"]),
            "load": round(statistics.median(self.loads or [0])),
            "browser_delay_ms": round(1000 * statistics.mean([it for it in self.browser_delays if it < 2] or [0])),
            "request_count": len(self.requests),
            "requests": [it for it in self.requests if self.options.keep or it[4] != "GET" or it[2].removeprefix("thief-") in victims],
        }
