"""Times the `cranny` program, as a user runs it, in a space of many small files. `calls` counts system calls for each file.

CRANNY_BIN=target/release PYTHONPATH=tests/harness python3 tests/benchmarks/many_files.py all|quick|calls FILES

Each step prints one JSON line: its seconds, the processor seconds and peak megabytes of the devices that take part, the
store's requests, and the size of the acting device's home. Trees are compared. SEED draws other files, and LIMIT gives a step
more than 300 s. Everything lies under TMPDIR, which needs about 13 kB for each file.
"""

import argparse
import json
import shutil
import subprocess
import sys
import tempfile
import time
from datetime import UTC, datetime
from pathlib import Path

from measuring import ENV, IN_FOLDER, Bench, Device, count_in, edits, folder_of, make_tree, wait_until
from rig import Word, need


def alone(bench: Bench, desk: Device) -> None:
    bench.time("first upload", desk, "sync")
    bench.time("idle sync", desk, "sync")
    (rules := desk.folder / ".crannyignore").write_text("".join(f"*.x{n}\nname-{n}.*\nbuild-{n}/\n/top/{n}/**\n" for n in range(50)))
    desk.do("sync")
    bench.time("idle sync, with 200 rules", desk, "sync")
    rules.write_text("")
    desk.do("sync")
    bench.time("status", desk, "status")
    bench.time("status --look", desk, "status", "--look")
    bench.time("ls", desk, "ls", desk.folder)
    bench.time("ls of a small folder", desk, "ls", desk.folder / folder_of(0, 1))
    bench.time("history", desk, "history", desk.folder / "note.txt")
    with bench.step("run, until quiet", desk):
        desk.start()
        bench.settle()


def joins(bench: Bench, desk: Device, phone: Device, laptop: Device) -> None:
    with bench.step("join, names only", phone):
        phone.join(desk, "--names-only")
    bench.time("idle sync, names only", phone, "sync")
    bench.time("get of a file", phone, "get", phone.folder / "note.txt")
    bench.time("get of a batch", phone, "get", phone.folder / "project")
    bench.compare(desk.folder / "project", phone.folder / "project")
    with bench.step("join, everything", laptop):
        laptop.join(desk)
    bench.compare(desk.folder, laptop.folder)


def during_a_survey(bench: Bench, desk: Device, laptop: Device) -> None:
    laptop.start()
    bench.settle()
    laptop.attend()
    with bench.step("a note, during a survey", laptop) as line:
        with subprocess.Popen(desk.argv("status", "--look"), env=ENV, stdout=subprocess.DEVNULL):
            line["each"] = edits(desk.folder, laptop.folder, 1, pause=0.2)


def together(bench: Bench, desk: Device, laptop: Device, batch: int) -> None:
    with bench.step("two idle runs, 75 s", desk):
        time.sleep(75)
    with bench.step("three edits, to an unattended device", laptop) as line:
        line["each"] = edits(desk.folder, laptop.folder, 3)
    laptop.attend()
    with bench.step("five edits, to arrival", laptop) as line:
        line["each"] = edits(desk.folder, laptop.folder, 5)
    bench.time("status, beside run", desk, "status")
    laptop.attend()
    with bench.step("rename of a batch, to arrival", laptop):
        (desk.folder / "project").rename(desk.folder / "published")
        wait_until(lambda: not (laptop.folder / "project").exists() and count_in(laptop.folder / "published") == batch, 0.1)
    bench.settle()
    moment = datetime.now(UTC).isoformat(timespec="seconds")
    time.sleep(2)
    laptop.attend()
    with bench.step("deletion of a batch, to arrival", laptop):
        shutil.rmtree(desk.folder / "mail")
        wait_until(lambda: desk.field("held_deletions", "status") >= batch - 20, 0.5)
        desk.do("deletions", desk.folder, "--confirm")
        wait_until(lambda: not count_in(laptop.folder / "mail"), 0.1)
    bench.settle()
    bench.time("ls --deleted", desk, "ls", desk.folder, "--deleted")
    laptop.attend()
    with bench.step("restore --at of a batch, to arrival", laptop):
        desk.do("restore", desk.folder / "mail", "--at", moment)
        wait_until(lambda: count_in(laptop.folder / "mail") == batch, 0.1)
    bench.settle()
    laptop.stop()
    desk.stop()
    bench.compare(desk.folder, laptop.folder)


def upkeep(bench: Bench, desk: Device, laptop: Device) -> None:
    (desk.folder / "note.txt").write_text("Edited with no run.")
    bench.time("sync of one edit", desk, "sync")
    bench.time("evict of a file, from a full folder", laptop, "evict", laptop.folder / "note.txt")
    bench.time("get of a file, into a full folder", laptop, "get", laptop.folder / "note.txt")
    first = json.loads(laptop.do("history", laptop.folder / "note.txt").read_text().splitlines()[-1])["version"]
    bench.time("restore of a file, in a full folder", laptop, "restore", laptop.folder / "note.txt", "--version", first)
    desk.do("sync")
    bench.time("restore --at of the space, with nothing to do", desk, "restore", desk.folder, "--at", "now")
    bench.time("share", desk, "share", desk.folder / "note.txt")
    bench.time("check", desk, "check", desk.folder)
    bench.time("compact, with nothing due", desk, "compact", desk.folder)
    bench.time("exposure", desk, "exposure", "laptop", "--since", "1h")
    bench.time("revoke to done", desk, "revoke", "phone", "--since", "now")
    bench.time("colleague's sync after revoke", laptop, "sync")
    bench.compare(desk.folder, laptop.folder)
    bench.time("travel", laptop, "travel")
    shutil.rmtree(laptop.folder, ignore_errors=True)


def lending(bench: Bench, desk: Device, kit: Path) -> None:
    tablet, spare = Device(bench, "tablet"), Device(bench, "spare")
    desk.start()
    bench.settle()
    with bench.step("join after revoke, names only", tablet):
        tablet.join(desk, "--names-only")
    with bench.step("lender on, until vaulted", desk):
        desk.do("lender", "on", desk.folder, "--kit-file", kit, "--after", "1s")
        wait_until(lambda: desk.field("common_bytes", "status") < desk.field("vaulted_bytes", "status") / 8, 2)
    bench.settle()
    with bench.step("get of a file, with a lender", tablet):
        tablet.do("sync")
        tablet.do("get", tablet.folder / next((desk.folder / "mail").iterdir()).relative_to(desk.folder))
    bench.time("revoke to done, with a lender", desk, "revoke", "tablet", "--since", "now")
    bench.time("recover, names only", spare, "recover", spare.folder, "--kit-file", kit, "--names-only")
    bench.time("follow everything, with a lender", spare, "follow", spare.folder)
    bench.compare(desk.folder, spare.folder)


def count_calls(bench: Bench, desk: Device, laptop: Device, files: int) -> None:
    def count(step: str, actor: Device, *args: Word) -> None:
        actor.do(*args, under=[need("strace"), "-f", "-c", "-o", str(summary := bench.root / "calls")])
        rows = (line.split() for line in summary.read_text().splitlines()[2:] if not line.startswith("-"))
        calls = {row[-1]: round(int(row[3]) / files, 1) for row in rows}
        print(json.dumps({"step": step} | {name: each for name, each in calls.items() if each >= 0.5}), flush=True)

    count("upload", desk, "sync")
    desk.start()
    laptop.join(desk, "--names-only")
    desk.stop()
    count("download", laptop, "follow", laptop.folder)
    (desk.folder / "desks").rename(desk.folder / "archive")
    count("rename, where it is made", desk, "sync")
    count("rename, where it arrives", laptop, "sync")
    bench.compare(desk.folder, laptop.folder)
    count("travel", laptop, "travel")


def measure(bench: Bench, what: str, files: int) -> None:
    batch = 0 if what == "calls" else min(10_000, files // (3 * IN_FOLDER) * IN_FOLDER)
    with bench.store() as url:
        desk, phone, laptop = (Device(bench, name) for name in ("desk", "phone", "laptop"))
        make_tree(desk.folder, files, batch)
        (desk.folder / "note.txt").write_text("Call me.")
        desk.do("create", desk.folder, "--store", url, "--staleness", "0s", "--kit-file", kit := bench.root / "kit")
        if what == "calls":
            return count_calls(bench, desk, laptop, files)
        alone(bench, desk)
        joins(bench, desk, phone, laptop)
        during_a_survey(bench, desk, laptop)
        if what == "all":
            together(bench, desk, laptop, batch)
        laptop.stop()
        desk.stop()
        upkeep(bench, desk, laptop)
        if what == "all":
            lending(bench, desk, kit)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("what", choices=["all", "quick", "calls"], help="`quick` leaves out long waits, and the keeper")
    parser.add_argument("files", metavar="FILES", type=int, help="at least 1,000. A batch is 10,000 of them, or a third")
    parser.add_argument("--until", metavar="STEP", help="stop after this step")
    parser.add_argument("--keep", action="store_true", help="leave the folders, homes and store, for a profiler")
    options = parser.parse_args()
    bench = Bench(Path(tempfile.mkdtemp(prefix="many-files-")), options.until)
    try:
        measure(bench, options.what, options.files)
    finally:
        if options.keep:
            print(f"Kept in {bench.root}", file=sys.stderr)
        else:
            shutil.rmtree(bench.root)
    sys.exit(bench.has_failed)


if __name__ == "__main__":
    main()
