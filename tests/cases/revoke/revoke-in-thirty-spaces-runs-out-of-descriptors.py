"""An admin is in 30 spaces on one store 60 ms away, and may open 1,024 files (`ulimit -n 1024`). `revoke` gives up on some of them.

Each space opens about 40 connections at once, and nothing bounds the sum. A space that then cannot open a file of its own fails the command.
Right: `revoke` exits 0, and the device is revoked in every space.
CONTROL=1 allows 4,096 files.
"""

import collections
import os
import random
import subprocess
import time

import rig
from rig import Rig, present
from world import thread

SPACES = [f"s{number}" for number in range(30)]


@rig.bar
def check() -> str:
    with Rig() as world:
        argv = [
            rig.program("cranny-lab"),
            "store",
            "--listen",
            "127.0.0.1:0",
            "--dir",
            str(world.root / "store"),
            "--faults-on-stdin",
            "--exit-with-stdin",
        ]
        with subprocess.Popen(argv, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as store:
            url = "http://" + present(store.stdout).readline().split("http://")[1].split()[0].strip('"/}')
            desk, laptop, other = world.device("desk"), world.device("laptop"), world.device("other")
            del desk.env["http_proxy"], laptop.env["http_proxy"], other.env["http_proxy"]
            for space in SPACES:
                for number in range(20):
                    desk.write(f"{space}/{number}.txt", os.urandom(2000))
                desk.do("create", desk.folder / space, "--store", f"{url}/{space}", "--staleness", "0s")
            desk.start()
            for space in SPACES:
                for device in laptop, other:
                    device.do("join", desk.field("invite", "invite", desk.folder / space), device.folder / space)
            other.start()
            time.sleep(5)
            desk.stop()

            print('["--latency", "60ms"]', file=store.stdin, flush=True)
            limit = ["prlimit", f"--nofile={4096 if rig.CONTROL else 1024}"]
            desk.daemon = subprocess.Popen(limit + desk.argv("run"), env=desk.env, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
            time.sleep(8)
            counts, is_revoking = [0], True

            def count() -> None:
                while is_revoking and rig.after(0.05):
                    random.choice([desk, other]).write(
                        f"{random.choice(SPACES)}/{random.randrange(20)}.txt", os.urandom(300)
                    )  # work goes on
                    counts.append(len(os.listdir(f"/proc/{present(desk.daemon).pid}/fd")))

            thread(count)
            status, _ = desk.attempt("revoke", "laptop", "--since", "now", "--timeout", "100s")
            is_revoking, text = False, desk.stderr.replace(f"{desk.folder}/", "")
            time.sleep(30 if status else 0)
            states = collections.Counter(line["state"] for line in desk.do("devices") if line.get("device") == "laptop")
            said = f"`revoke` exits {status}, with {max(counts)} descriptors at most. Later the laptop is {dict(states)}. {text[:400]!r} {text[-110:]!r}"
            rig.expect(status == 0 and set(states) == {"revoked"}, said)
            return said
