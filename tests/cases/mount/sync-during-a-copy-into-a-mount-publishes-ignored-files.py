"""A project is being copied into Ben's mount, and he runs `sync` before the copy has come to its `.crannyignore`.

Right: the file that it ignores stays here. CONTROL=1 runs `status` in place of that `sync`.
"""

import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import rig
from folders import settle, tree
from mounts import error_of, mounted, need_fuse
from rig import CONTROL, expect
from world import World


@rig.bar
def check() -> str:
    need_fuse()
    with World(1) as world:
        ana = world.found("ana", 0)
        with mounted(world, ana) as (ben, place):
            # The copy goes on for less than the 15 s that new files wait. It is tried again, in case `sync` was slow to start.
            for turn in range(3):
                (project := place / f"project{turn}").mkdir()
                (project / "sources.txt").write_text("SECRET")
                with ThreadPoolExecutor() as pool:
                    sync = pool.submit(ben.do, "status" if CONTROL else "sync")
                    end, count = time.monotonic() + 12, 0
                    while not sync.done() and time.monotonic() < end:
                        (project / f"page{(count := count + 1)}.txt").write_text("a page")
                        time.sleep(0.2)
                    error_of(partial((project / ".crannyignore").write_text, "sources.txt\n"))
                    sync.result()
                settle(ben, ana)
                expect(b"SECRET" not in tree(ana).values(), "Ana has the ignored file")
            return "the ignored file stays"
