"""Has Cranny and Syncthing take turns to bring many small files, and then edits, to a second running device.

CRANNY_BIN=target/release PYTHONPATH=tests/harness python3 tests/benchmarks/beside_syncthing.py FILES [RUNS]

Syncthing stays on loopback, with no discovery, relays, usage reports, crash reports or upgrades. It is tuned: its watcher
waits 1 s, and it takes the disk to tell case apart. Processor time covers both devices, and Cranny's store.
"""

import json
import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

from measuring import ENV, Bench, Device, count_in, edits, make_tree, peak_kb, processor_seconds, wait_until
from rig import need
from servers import free_port

SETTINGS = """<configuration version="35">
<folder id="many" path="{folder}" type="sendreceive" rescanIntervalS="3600" fsWatcherEnabled="true" fsWatcherDelayS="1">
{members}<caseSensitiveFS>true</caseSensitiveFS></folder>
{devices}
<gui enabled="false"><address>127.0.0.1:0</address></gui>
<options><listenAddress>tcp://127.0.0.1:{port}</listenAddress><reconnectionIntervalS>5</reconnectionIntervalS>
<globalAnnounceEnabled>false</globalAnnounceEnabled><localAnnounceEnabled>false</localAnnounceEnabled>
<relaysEnabled>false</relaysEnabled><natEnabled>false</natEnabled><stunKeepaliveStartS>0</stunKeepaliveStartS>
<urAccepted>-1</urAccepted><crashReportingEnabled>false</crashReportingEnabled><autoUpgradeIntervalH>0</autoUpgradeIntervalH>
<startBrowser>false</startBrowser><setLowPriority>false</setLowPriority></options>
</configuration>"""


def family_of(pid: int) -> list[int]:
    """A process and all that it has started."""
    children = (int(it) for task in Path(f"/proc/{pid}/task").iterdir() for it in (task / "children").read_text().split())
    return [pid, *(member for child in children for member in family_of(child))]


def compete(bench: Bench, tool: str, files: int, start: Callable[[], None]) -> None:
    source, copy = (bench.root / name / "folder" for name in ("desk", "laptop"))
    began = time.monotonic()
    start()
    wait_until(lambda: count_in(copy) - count_in(copy / ".cranny") >= files and not any(copy.rglob(".syncthing.*")), 0.5)
    seconds, programs = time.monotonic() - began, family_of(os.getpid())[1:]
    processor = bench.cost.processor + sum(map(processor_seconds, programs))
    peak = max(bench.cost.peak_kb, *map(peak_kb, programs))
    bench.compare(source, copy)
    line = {"tool": tool, "first_sync_seconds": round(seconds, 1), "processor_seconds": round(processor, 1), "peak_mb": peak // 1000}
    print(json.dumps(line | {"edits": edits(source, copy, 3)}), flush=True)


def with_cranny(bench: Bench, files: int) -> None:
    with bench.store() as url:
        desk, laptop = Device(bench, "desk"), Device(bench, "laptop")
        desk.do("create", desk.folder, "--store", url, "--staleness", "0s", "--kit-file", bench.root / "kit")

        def start() -> None:
            desk.start()
            laptop.do("join", desk.field("invite", "invite", desk.folder), laptop.folder)
            laptop.start()

        compete(bench, "cranny", files, start)


def with_syncthing(bench: Bench, files: int) -> None:
    program, ports = need("syncthing"), {bench.root / name: free_port() for name in ("desk", "laptop")}
    env, ids = ENV | {"STNOUPGRADE": "1", "STMONITORED": "1", "HOME": str(bench.root)}, {}
    for place in ports:
        (place / "folder/.stfolder").mkdir(parents=True)
        generate = [program, "generate", f"--home={place}/home", "--no-default-folder", "--skip-port-probing"]
        subprocess.run(generate, env=env, check=True, capture_output=True)
        ids[place] = subprocess.check_output([program, "serve", f"--home={place}/home", "--device-id"], env=env, text=True).strip()
    members = "".join(f'<device id="{it}"/>' for it in ids.values())
    devices = "".join(f'<device id="{ids[it]}"><address>tcp://127.0.0.1:{port}</address></device>' for it, port in ports.items())
    for place, port in ports.items():
        (place / "home/config.xml").write_text(SETTINGS.format(folder=place / "folder", members=members, devices=devices, port=port))

    def start() -> None:
        for place in ports:
            serve = [program, "serve", f"--home={place}/home", "--no-browser", "--no-restart", "--no-upgrade"]
            bench.running.append(subprocess.Popen(serve, env=env, stdout=subprocess.DEVNULL))

    try:
        compete(bench, "syncthing", files, start)
    finally:
        for daemon in bench.running:
            daemon.kill()
            daemon.wait()


def main(files: int, runs: int = 3) -> None:
    for contender in [with_cranny, with_syncthing] * runs:
        with tempfile.TemporaryDirectory(prefix="many-files-") as root:
            make_tree(Path(root, "desk/folder"), files, 0)
            contender(bench := Bench(Path(root)), files)
            if bench.has_failed:
                sys.exit(1)


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
