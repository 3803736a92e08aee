"""A device in a browser, and its user. It has no folder, so the record has what it listed and what each version held."""

import random
import shutil
import signal
import threading
import time

from chromium import Chromium
from common import digest

SPACE = "/spaces/Load"


def only(answer, kind):
    return [it[kind] for it in answer.replies if kind in it]


class Browser:
    def __init__(self, world, name, admin):
        self.world, self.name, self.admin, self.profile = world, name, admin, world.root / name / "profile"
        self.door, self.dice = world.door(name), random.Random(f"{world.options.seed}{name}")
        self.member, self.frozen, self.gone, self.doomed, self.sponsor, self.chromium = False, False, False, False, None, None
        self.lock, self.disk_lock, self.busy = threading.RLock(), threading.RLock(), threading.Lock()
        self.listed, self.contents, self.tried, self.restored_from = {}, {}, {}, None

    def start(self):
        def on_link(link, why):
            self.world.note("worker", dev=self.name, link=link, why=why)
            self.world.note("device", dev=self.name, how="down", on=not self.chromium.holder)

        with self.lock:
            if self.world.closed:
                raise SystemExit
            self.profile.mkdir(parents=True, exist_ok=True)
            [it.unlink() for it in self.profile.glob("Singleton*")]
            self.chromium = Chromium(self.world, self.profile, self.door, on_link)
        if self.admin:
            self.chromium.send("Browser.grantPermissions", permissions=["durableStorage"], origin=self.chromium.origin)
        self.chromium.open_tab()
        self.until_up()

    def until_up(self, seconds=90):
        end = self.world.now() + seconds
        while not self.chromium.holder and not self.chromium.is_over and self.world.now() < end:
            time.sleep(0.2)

    def call(self, request, *more, **options):
        return self.chromium.call(request, *more, **options)

    def join(self):
        self.start()
        self.call({"Init": {"device": self.name, "member": f"m-{self.name}"}})
        sponsor = self.sponsor = self.world.admin()
        code, lines = sponsor.do("invite", sponsor.folder, *["--admin"] * self.admin)
        for _ in range(6 if code == 0 else 0):
            if not (failure := self.call({"Join": {"invite": lines[0]["invite"], "folder": SPACE}}).failure):
                self.world.note("joined", dev=self.name, admin=self.admin, browser=True)
                [self.world.thread(it) for it in (self.keep_listing, self.keep_reading, self.keep_reading, self.keep_reading, self.ask)]
                return True
            self.world.note("browser-failure", dev=self.name, request="Join", failure=failure)
        self.gone = True
        self.kill()
        self.world.note("not-joined", dev=self.name)

    def signal(self, which):
        with self.lock:
            self.chromium and self.chromium.signal(which)

    def kill(self):
        self.world.note("device", dev=self.name, how="down", on=True)
        with self.lock:
            self.chromium.end()

    def freeze(self, on, tab_only=False):
        """With `tab_only` the browser goes on, and so do the requests that it has under way."""
        self.frozen = on
        self.world.note("device", dev=self.name, how="frozen", on=on)
        self.chromium.signal(signal.SIGSTOP if on else signal.SIGCONT, tab_only)

    def cut(self, how):
        self.world.cut.update({self.name: how}) if how else self.world.cut.pop(self.name, None)
        self.world.note("device", dev=self.name, how="cut", on=bool(how))

    def snapshot(self, label):
        """Copies the origin's storage as it is at one instant."""
        self.freeze(True), time.sleep(0.3)
        shutil.rmtree(target := self.world.root / f"{self.name}.{label}", ignore_errors=True)
        shutil.copytree(self.profile, target, symlinks=True, ignore=shutil.ignore_patterns("Singleton*", "*Cache*"))
        taken = self.world.now()
        self.freeze(False)
        return target, taken

    # What it shows.

    def is_in_use(self):
        return not self.world.closed and not self.gone

    def list(self):
        answer = self.call({"Search": {"folder": SPACE, "words": "", "limit": 100_000}}, timeout=20)
        if answer.failure:
            return
        now = {
            it["path"]: (it["file"]["version"], it["file"]["size"]) for it in only(answer, "Entry") if not it["path"].startswith("aged/")
        }
        if self.restored_from:
            self.world.note("restored", dev=self.name, what="olddisk", taken=self.restored_from)
            self.restored_from = None
        for path in now.keys() | self.listed.keys():
            if now.get(path) != self.listed.get(path):
                version, size = now.get(path, (None, None))
                self.world.note("listed", dev=self.name, path=path, version=version, size=size)
        self.listed = now

    def keep_listing(self):
        while self.is_in_use():
            self.list(), time.sleep(1)

    def keep_reading(self):
        while self.is_in_use():
            with self.disk_lock:
                unread = [(self.tried.get(it[0], 0), path, *it) for path, it in self.listed.items() if it[0] not in self.contents]
                due, path, version, size = min(unread, default=(float("inf"), None, None, None))
                if is_due := due < self.world.now():
                    self.tried[version] = float("inf")
            if not is_due:
                time.sleep(0.3)
                continue
            began, answer = self.world.now(), self.call({"Download": {"path": f"{SPACE}/{path}", "version": version}}, timeout=60)
            self.tried[version] = self.world.now() + 2
            if not answer.failure:
                self.contents[version] = answer.data
                tokens = self.world.tokens_in(answer.data)
                self.world.note(
                    "read", dev=self.name, began=began, path=path, version=version, tokens=tokens, size=size, got=len(answer.data)
                )
            elif answer.was_sent:
                self.world.note("browser-failure", dev=self.name, request="Download", began=began, path=path, failure=answer.failure)

    def look(self):
        return {}

    def tree(self):
        """As a folder's last look. A version that it could not download has no tokens."""
        files = {path: self.contents.get(version, b"") for path, (version, _) in self.listed.items()}
        return {path: (digest(data), self.world.tokens_in(data), len(data)) for path, data in files.items()}

    def ask(self):
        while self.is_in_use():
            time.sleep(self.dice.uniform(1, 4))
            self.status()

    def status(self):
        began = self.world.now()
        for it in only(self.call({"Status": {"look": False}}, timeout=30), "Status"):
            self.world.note("browser-status", dev=self.name, began=began, state=it["state"], queued=it["queued"], trouble=it["trouble"])
            for line in (it["open"] or {}).get("revocations", []):
                self.claim(line["device"].split("/")[-1], line)

    def claim(self, victim, line):
        state = {"CutOff": "cut-off", "Done": "done"}.get(line["stage"])
        self.world.claim(self, victim, "moved" if state == "done" and line["is_moved"] else state)

    def revoke(self, victim):
        def hear(reply):
            for space in reply["Reached"]["spaces"] if "Reached" in reply else []:
                self.claim(victim.name, space)

        if failure := self.call({"Revoke": {"devices": [victim.name], "since": "Now"}}, on_reply=hear, timeout=60).failure:
            self.world.note("browser-failure", dev=self.name, request="Revoke", failure=failure)

    # What its user does. She changes only what she has read.

    def change(self, op, path, request, old=b"", new=b"", **more):
        world, began = self.world, self.world.now()
        old_tokens, new_tokens = (set(world.tokens_in(data)) if data else set() for data in (old, new))
        fields = {"added": sorted(new_tokens - old_tokens), "removed": sorted(old_tokens - new_tokens), "size": len(new)} | more
        event = world.note("user", dev=self.name, op=op, began=began, path=path, acked=None, **fields)

        def hear(reply):
            if reply.keys() & {"Saved", "Moved", "Removed"}:
                event["acked"] = world.now()

        answer = self.call(request, new or None, hear)
        if not answer.was_sent:
            event["kind"] = "unsent"
        elif not event["acked"] and (only(answer, "NotSaved") or answer.failure and answer.failure["cure"] == "LookAgain"):
            event.update(kind="refused", why=str(only(answer, "NotSaved") or answer.failure))
        elif answer.failure:
            world.note("browser-failure", dev=self.name, request=op, began=began, path=path, failure=answer.failure)

    def upload(self, op, path, version, old):
        new = self.world.next_content(path, old, self.dice)
        self.change(op, path, {"Upload": {"files": [{"path": f"{SPACE}/{path}", "size": len(new), "over": version}]}}, old, new)

    def act(self):
        world, dice = self.world, self.dice
        files = [(path, it[0]) for path, it in self.listed.items() if it[0] in self.contents and not path.startswith("own/")]
        op = dice.choices(["new", "hot", "edit", "delete", "move"], [10 if len(files) < 90 else 2, 6, 12, 4, 4])[0]
        if op == "new" or not files:
            kind = dice.choices(["bin", "md", "mid", "big"], [10, 5, 4, sum(".big" in path for path, _ in files) < 4])[0]
            return self.upload("new", f"{dice.choice(['', 'desk/'])}f{world.serial()}.{kind}", None, b"")
        path, version = dice.choice([it for it in files if ("hot" in it[0]) == (op == "hot")] or files)
        seen, old = {"path": f"{SPACE}/{path}", "version": version}, self.contents[version]
        if op == "delete":
            self.change(op, path, {"Remove": {"paths": [seen]}}, old)
        elif op == "move":
            to = f"m{world.serial()}.{path.rpartition('.')[2]}"
            self.change(op, to, {"Move": {"from": seen, "to": f"{SPACE}/{to}"}}, source=path, moved=world.tokens_in(old))
        else:
            self.upload("edit", path, version, old)

    def work(self, rate):
        """Up to three changes are under way at once, so that faults meet them."""

        def act():
            try:
                self.act()
            finally:
                room.release()

        room = threading.Semaphore(3)
        while not self.world.ending.wait(self.dice.expovariate(rate)) and not self.gone:
            if self.chromium.holder and not self.frozen and room.acquire(False):
                self.world.thread(act)

    def try_copy(self, copy):
        """Starts the stock site on a stolen copy of the profile, and counts the names and files that it gives."""
        thief, began = self.world.stolen[self.name], self.world.now()
        thief.profile.parent.mkdir(), copy.rename(thief.profile)
        thief.start()
        answers = [thief.call({"Search": {"folder": SPACE, "words": "", "limit": 99}}, timeout=30)]
        answers += [thief.call({"Download": {"path": f"{SPACE}/{path}"}}, timeout=30) for path in list(self.listed)[:3]]
        self.world.note(
            "profile-tried",
            victim=self.name,
            began=began,
            started=answers[0].was_sent,
            got=sum(len(it.replies) + len(it.data) for it in answers),
            failure=answers[0].failure,
        )
        thief.kill()
