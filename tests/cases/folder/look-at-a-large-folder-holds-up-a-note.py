"""While `cranny run` surveyed a whole folder, it neither saved nor placed any file, since one round runs at a time.

A survey comes with each `sync`, and its time grows with the folder. `strace` stands in for that: it holds one up in a
directory for as long as the case likes.
Right: a note goes each way meanwhile, and `sync` ends only after the survey. CONTROL=1 holds nothing up.
"""

import subprocess

from hosted import pair, serve
from rig import CONTROL, NOT_FINISHED, TOKEN, Rig, bar, expect, need, present, wait_until
from servers import ENV


@bar
def check() -> str:
    strace = need("strace")
    with Rig() as rig, serve(rig.root / "store") as url:
        desk, laptop = pair(rig, [url + "/space"], ENV | {"CRANNY_STORE_TOKEN": TOKEN})
        desk.write("archive/old.txt", b"Filed.")
        desk.do("sync")
        desk.start()
        laptop.start()
        # The second is saved once the surveys of the start are over.
        for name in ("first.txt", "second.txt"):
            desk.write(name, b"Here.")
            wait_until((laptop.folder / name).exists, 120, "setting up")
        desk.do("sync")

        calls, pid = rig.root / "calls", present(desk.daemon).pid
        delay = "1ms" if CONTROL else "900s"
        holding = ["-P", str(desk.folder / "archive"), "-e", "trace=getdents64", "-e", f"inject=getdents64:delay_enter={delay}"]
        tracer = subprocess.Popen([strace, "-f", "-o", str(calls), *holding, "-p", str(pid)], stderr=subprocess.PIPE)
        try:
            expect(any(b"attached" in line for line in present(tracer.stderr)), "setting up: `strace` does not attach")
            sync = subprocess.Popen(desk.argv("sync"), env=desk.env, stdout=subprocess.DEVNULL)
            wait_until(lambda: "getdents64" in calls.read_text(), 120, "the survey")
            desk.write("out.txt", b"Call me.")
            laptop.write("in.txt", b"Calling.")
            wait_until(lambda: (laptop.folder / "out.txt").exists() and (desk.folder / "in.txt").exists(), 120, "the notes")
            expect(CONTROL or sync.poll() is None, "`sync` has ended before its survey")
        finally:
            tracer.kill()
            tracer.wait()
        # It may have met a note on its way.
        expect(sync.wait(300) in (0, NOT_FINISHED), "`sync` fails after its survey")
        expect(desk.tree() == laptop.tree(), "the folders differ")
        return "both notes passed the survey"
