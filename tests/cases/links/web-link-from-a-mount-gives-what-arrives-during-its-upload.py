"""Ben copies a scan into a folder of his mount, looks at the folder, and shares it with --web. While that command waits for the upload, Ana saves
a list of sources there.

Right: `share` refuses, since that file "has only just arrived", or leaves it out. CONTROL=1 works in an ordinary folder.
"""

import contextlib
import io
import os
import subprocess
import time
import zipfile

import rig
from disks import machine
from folders import opened, put
from hosted import serve
from mounts import need_fuse
from rig import CONTROL, expect
from world import World


@rig.bar
def check() -> str:
    need_fuse()
    with World(0) as world, serve(world.root / "store") as url, contextlib.ExitStack() as stack:
        ana, ben, _ = (machine(world, name) for name in ("ana", "ben", "outsider"))
        for one in ana, ben:
            one.do("init", one.name, "--member", one.name)
        ana.do("create", ana.folder, "--store", url, "--staleness", "0s")
        ana.do("page", "http://127.0.0.1:9/cranny.html")
        ana.start()
        put(ana, "for-lawyer/story.txt", b"the story")
        ben.do("join", ana.do("invite", ana.folder)[0]["invite"], ben.folder, *([] if CONTROL else ["--names-only"]))
        ben.start()
        place = ben.folder if CONTROL else world.root / "Mount"
        if not CONTROL:
            stack.callback(lambda: subprocess.run(["fusermount3", "-uz", place], capture_output=True))
            stack.callback(ben.kill)
            rig.wait_until(lambda: ben.attempt("mount", ben.folder, place)[0] == 0, 60, "setting up: the mount")
        for one in ana, ben:
            one.do("sync")
        ben.do("limit", ben.folder, "--up", "100kB")
        (place / "for-lawyer/scan.pdf").write_bytes(os.urandom(30_000_000))
        listed = sorted(f"for-lawyer/{name}" for name in os.listdir(place / "for-lawyer"))
        sharing = ben.command("--timeout", "200s", "share", place / "for-lawyer", "--web")
        # Nothing shows that the command has begun, so this leaves it time.
        time.sleep(15)
        put(ana, "for-lawyer/sources.csv", b"the mayor's driver")
        ana.do("sync")
        rig.wait_until((place / "for-lawyer/sources.csv").exists, 60, "setting up: her file")
        ben.do("limit", ben.folder, "--up", "off")
        status, lines, text = ben.finish(sharing)
        if status:
            expect("only just arrived" in text, f"`share` fails: {text}")
            ben.do("share", place / "for-lawyer", "--web")
            return "`share` refuses, and works when it is run again"
        link = next(line["link"] for line in lines if "link" in line)
        names = sorted(zipfile.ZipFile(io.BytesIO(rig.present(opened(world, link)))).namelist())
        expect(names == listed, f"Ben shared {listed}, and the link gives {names}")
        return f"the link gives {names}"
