"""The `chromium` on the PATH, driven through its debugging pipe, and the host of the site."""

import base64
import contextlib
import functools
import http.server
import itertools
import json
import os
import queue
import signal
import subprocess
import threading
from pathlib import Path
from types import SimpleNamespace

QUIET = (
    "--headless --no-sandbox --no-first-run --no-pings --disable-background-networking --disable-breakpad --disable-component-update "
    "--disable-dev-shm-usage --disable-domain-reliability --disable-gpu --disable-quic --disable-sync --metrics-recording-only "
    "--password-store=basic --remote-debugging-pipe"
).split() + ["--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"]
GONE = {"kind": "Gone", "message": "the browser has ended", "cure": None}

# Lets a tab move its worker's wall clock, as a sleep does.
SLEEPER = b"""
self.clocks = new BroadcastChannel("sleep");
clocks.onmessage = () => { const wall = Date.now; Date.now = () => wall() + 9000; };
"""


class Site(http.server.SimpleHTTPRequestHandler):
    """What `crates/web/build` has built, with `tab.js` in place of the screens."""

    def do_GET(self):
        if self.path == "/":
            kind, body = "text/html", b'<script type="module" src="/tab.js"></script>'
        elif self.path == "/tab.js":
            kind, body = "text/javascript", Path(__file__).with_name("tab.js").read_bytes()
        elif self.path == "/worker.js":
            kind, body = "text/javascript", Path(self.directory, "worker.js").read_bytes() + SLEEPER
        else:
            with contextlib.suppress(ConnectionError):
                super().do_GET()
            return
        self.send_response(200), self.send_header("Content-Type", kind), self.end_headers(), self.wfile.write(body)

    def log_message(self, *_):
        pass


def host_site(world):
    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), functools.partial(Site, directory=os.environ["CRANNY_SITE"]))
    world.thread(server.serve_forever)
    return f"127.0.0.1:{server.server_port}"


class Chromium:
    """One run of the browser. Its requests to stores go through `door`, and `on_link` hears of each worker's start and end."""

    def __init__(self, world, profile, door, on_link):
        self.origin, self.on_link, self.numbers = f"http://{world.site}", on_link, itertools.count(1)
        self.lines, self.writing, self.is_over, self.holder, self.tabs = {}, threading.Lock(), False, None, {}
        options = [f"--user-data-dir={profile}", f"--proxy-server={door}", f"--proxy-bypass-list=<-loopback>;{world.site}"]
        self.process = subprocess.Popen(
            ["sh", "-c", 'exec chromium "$@" 3<&0 4>&1 </dev/null >/dev/null 2>&1', "sh", *QUIET, *options, "about:blank"],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            env={"PATH": os.environ["PATH"], "HOME": str(profile.parent), "TMPDIR": str(world.root)},
            start_new_session=True,
        )
        world.thread(self.listen)

    def listen(self):
        parts = []
        while data := os.read(self.process.stdout.fileno(), 1 << 20):
            *ends, rest = data.split(b"\0")
            for end in ends:
                self.hear(json.loads(b"".join([*parts, end])))
                parts = []
            parts.append(rest)
        self.is_over = True
        self.break_off()

    def hear(self, message):
        if message.get("method") == "Runtime.bindingCalled":
            number, kind, body = json.loads(message["params"]["payload"])
        else:
            number, kind, body = message.get("id"), "end", message.get("result")
        if number == 0:
            if kind == "up" or self.holder == message["sessionId"]:
                self.holder = message["sessionId"] if kind == "up" else None
            self.on_link(kind, body)
        elif line := self.lines.get(number):
            line.put((kind, body))

    def break_off(self):
        self.holder = None
        for line in list(self.lines.values()):
            line.put(("gone", GONE))

    def post(self, method, tab=None, number=None, **params):
        message = {"id": number or next(self.numbers), "method": method, "params": params} | ({"sessionId": tab} if tab else {})
        with self.writing, contextlib.suppress(OSError):
            self.process.stdin.write(json.dumps(message).encode() + b"\0"), self.process.stdin.flush()

    def send(self, method, tab=None, **params):
        line = self.lines[number := next(self.numbers)] = queue.SimpleQueue()
        self.post(method, tab, number, **params)
        result = None if self.is_over else line.get()[1]
        del self.lines[number]
        return result or {}

    def run(self, tab, script):
        self.post("Runtime.evaluate", tab, expression=script)

    def open_tab(self):
        target = self.send("Target.createTarget", url="about:blank", newWindow=True).get("targetId")
        tab = self.send("Target.attachToTarget", targetId=target, flatten=True).get("sessionId")
        self.tabs[tab] = target
        self.send("Runtime.enable", tab), self.send("Runtime.addBinding", tab, name="tell")
        self.send("Page.navigate", tab, url=self.origin)
        return tab

    def close_tab(self, tab):
        was_holder = tab == self.holder
        was_holder and self.break_off()
        self.send("Target.closeTarget", targetId=self.tabs.pop(tab))

    def call(self, request, content=None, on_reply=None, timeout=120):
        """Asks the tab that holds the device. A request that stays silent for `timeout` is cancelled."""
        line = self.lines[number := next(self.numbers)] = queue.SimpleQueue()
        tab, answer = self.holder, SimpleNamespace(replies=[], data=b"", failure=GONE, was_sent=False)
        if tab:
            answer.was_sent = True
            self.run(tab, f"begin(...{json.dumps([number, request, content and base64.b64encode(content).decode()])})")
        while tab:
            try:
                kind, body = line.get(timeout=timeout)
            except queue.Empty:
                self.run(tab, f"hangUp({number})")
                break
            if kind == "bytes":
                answer.data += base64.b64decode(body)
            elif kind == "reply":
                (inner,) = body.values()
                answer.replies.append(inner := inner if isinstance(inner, dict) else {inner: None})
                on_reply and on_reply(inner)
            else:
                answer.failure = body
                break
        del self.lines[number]
        return answer

    def signal(self, which, renderers_only=False):
        if self.process.returncode is not None:
            return
        if not renderers_only:
            return os.killpg(self.process.pid, which)
        for it in self.send("SystemInfo.getProcessInfo").get("processInfo", []):
            with contextlib.suppress(ProcessLookupError):
                if it["type"] == "renderer" and os.getpgid(it["id"]) == self.process.pid:
                    os.kill(it["id"], which)

    def end(self):
        self.signal(signal.SIGKILL), self.process.wait()
