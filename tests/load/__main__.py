"""Runs real `cranny` devices and real store processes under load and faults, records what happens, and judges the record.

    CRANNY_BIN=DIR python3 tests/load run [--seed N] [--devices N] [--seconds N] [--faults A,B] [--out FILE]
    python3 tests/load check FILE...     judges records again, and sums them
    python3 tests/load doctor FILE       falsifies a record in many ways; each must be caught
    python3 tests/load story FILE WORD   prints the events that mention a token, path or device

CRANNY_BIN holds `cranny` and `cranny-lab`. Scratch goes under $SCRATCH or $TMPDIR. `run --help` lists the knobs.
Exits 0 if every promise that was judged held. It needs only Python 3.11 and Linux, and uses loopback.
`--browsers` also needs `chromium`, and CRANNY_SITE, which is what `crates/web/build` has built.

How it works. Each store is a process with a directory: `cranny serve`, or `cranny-lab store` if it is to be stale. It is really
killed, stopped, wiped and restored. Each device reaches the stores through a proxy port of its own, so the log knows who asked.
Every user's write carries a new *token*: a whole binary file, or one line of prose. Users swap files atomically, so the record
says exactly which tokens each of them took away. A token that no user took away must be in the last folder, and one whose
removal was called saved must not. Folders are read from outside twice a second. The checker reads only the record.

A browser's user lists the space each second, downloads each version, and uploads, moves and deletes. It is killed, frozen,
cut off, put to sleep, taken over by a second tab, restored, evicted and stolen. Keepers are too, as far as that applies.

Faults overlap, but only one hits the stores at a time, and a store that has lost its disk is repaired before the next loses
its own. Every 130 s there are 40 s with no new fault. In the end all is healed, the daemons settle by themselves, an admin
compacts and checks, stolen keys and ended links are tried, and a newcomer and the kit read everything.

Useful runs:
    run --devices 20 --stale 3 --faults relay,outage,revoke,join --without hot     relays
    run --history 1s --gap 1.5 --admins 3                                          compaction, dense faults
    run --aged 1200 --faults storedisk,revoke,kill,cut                             restores after bundling
    run --faults card,cards,swapstore,outage,storedisk                             cards
    run --keepers 2 --browsers 2 --store-gap 5 --seconds 300                       keepers and browsers on failing stores
    run --faults link,versions,revoke,storedisk,outage,kill --history 30d          links, history and restore
`--ignore PATTERN` leaves out a rule that is known to break. Check `uptime` before believing a late file.
"""

import argparse
import gzip
import json
import re
import signal
import sys

from checker import report
from common import FAULTS, MORE_FAULTS
from doctor import doctor
from schedule import run
from world import World


def main():
    def words(text):
        return [it for it in text.split(",") if it]

    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("mode", choices=["run", "check", "doctor", "story"])
    parser.add_argument("files", nargs="*")
    for name, default, what in [
        ("seed", 1, "draws the users and faults; timing still varies"),
        ("devices", 6, "above 16, relays carry the news"),
        ("admins", 2, "how many of them are admins"),
        ("stores", 3, "from 8, large blobs are sharded"),
        ("seconds", 120, "of load"),
        ("stale", 1.0, "S, in seconds"),
        ("latency", 20.0, "median, in ms"),
        ("history", "10s", "the history period"),
        ("rate", 3.0, "changes a second, in all"),
        ("gap", 3.0, "mean seconds between faults"),
        ("out", "", "where the record goes"),
        ("big", 5, "MiB in the largest files; uploads resume from 16"),
        ("speed", 100.0, "MB/s for each request"),
        ("aged", 0, "small saves made beforehand; from about 1100 they are bundled"),
        ("ration", 3, "requests a second for each device, on a rationed store"),
        ("lender", 0, "the founder vaults what is this many seconds old"),
        ("keepers", 0, "further admins that hold no files, and keep a vault"),
        ("after", 15, "they vault what is this many seconds old"),
        ("browsers", 0, "further devices in Chromium; every other one is an admin"),
        ("store-gap", 0.0, "if set, a store fault follows the last after this many seconds, on average"),
        ("asleep", 0, "devices that stay off until the end, while their users go on"),
        ("ignore", "^$", "a pattern of rules to leave out"),
    ]:
        parser.add_argument(f"--{name}", type=type(default), default=default, help=f"{what} [{default}]")
    parser.add_argument("--faults", type=words, default=FAULTS, help=f"[{','.join(FAULTS)}], and {','.join(MORE_FAULTS)}")
    parser.add_argument(
        "--without", type=words, default=[], help="users' acts to leave out: new,hot,edit,delete,move,over,folder,settle,touch"
    )
    parser.add_argument("--keep", action="store_true", help="keep the disks, and record every request")
    parser.add_argument("--brief", action="store_true", help="print only the breaches")
    options = parser.parse_intermixed_args()

    def load(name):
        return json.load(gzip.open(name, "rt"))

    if options.mode == "check":
        return report(((name, load(name)) for name in options.files), options)
    if options.mode == "doctor":
        return doctor(load(options.files[0]))
    if options.mode == "story":
        for event in load(options.files[0])["events"]:
            if event["kind"] not in ("final", "browser-final", "inventory", "backup") and re.search(
                "|".join(options.files[1:]), text := json.dumps(event)
            ):
                print(text.replace('"', "")[:400])
        return 0
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))
    world = World(options)
    try:
        run(world)
    finally:
        record = json.loads(json.dumps(world.close()))
        if options.out:
            with gzip.open(options.out, "wt", compresslevel=1) as file:
                file.write(json.dumps(record))
    return report([(f"seed {options.seed}", record)], options)


if __name__ == "__main__":
    sys.exit(1 if main() else 0)
