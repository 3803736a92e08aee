"""The store that stays goes back to a backup during `store remove`, and the kit then restores an empty folder, with exit 0.

The restore falls between Ana's reading back the first entries of her new log and her reading back its closing. The move is put off
until Bob, a running admin, has put back the commit, so nothing else tells Ana that the store went back.

Right: the kit gets every photo. CONTROL=1 leaves the store its own disk.
"""

import threading
import time

from copies import LARGE, keep_signposts, save_photos, try_kit
from folders import join
from rig import CONTROL, bar, expect
from world import World, thread

READ_BACK_AFTER = 7  # with a staleness of 2 s, no entry is read back sooner


@bar
def check() -> str:
    with World(2) as world:
        ana, (leaves, stays) = world.device("ana"), world.stores
        world.kit = ana.do("create", ana.folder, "--store", leaves.url, "--store", stays.url, "--staleness", "2s")[0]["recovery_kit"]
        bob = join(world, ana, "bob", ["--admin"])
        photos = save_photos(ana, 2)
        ana.do("evict", ana.folder)
        bob.do("sync")
        bob.start()
        backup = {name: list(states) for name, states in stays.states.items()}
        puts: dict[str, tuple[float, int]] = {}
        asked, restored, mended, may_move = (threading.Event() for _ in range(4))

        def is_closing(name: str) -> bool:
            """It is the one entry of its size, and a spare of it follows."""
            return [it for it, (_, size) in puts.items() if 600 < size < 1000][:1] == [name]

        def watch(who: str, method: str, name: str, body: bytes) -> int:
            if method == "PUT" and who == "ana":
                puts.setdefault(name, (time.monotonic(), len(body)))
            if method == "PUT" and who == "bob" and name in puts and restored.is_set() and len(body) > 3000:
                mended.set()
            if method != "GET" or name not in puts:
                return 0
            if who == "ana" and not restored.is_set() and is_closing(name) and time.monotonic() > puts[name][0] + READ_BACK_AFTER:
                if not asked.is_set():
                    asked.set()
                    return 1
                stays.states = stays.states if CONTROL else backup
                restored.set()
            return int(puts[name][1] > LARGE and not may_move.is_set())

        def let_it_move() -> None:
            restored.wait(90)
            mended.wait(0 if CONTROL else 30)
            time.sleep(3)
            may_move.set()

        stays.retry_after = watch
        thread(let_it_move)
        removed, lines, _ = ana.attempt("store", "remove", ana.folder, leaves.url, timeout=180)
        expect(restored.is_set(), "setting up: the closing was never read back")
        keep_signposts(world, lines)
        ana.attempt("sync")
        keep_signposts(world, ana.do("signpost", ana.folder))
        status, files, _ = try_kit(world, "kit", 90)
        figure = f"`store remove` exits {removed}, and `recover` exits {status} with {len(files)} of {len(photos)} photos"
        expect(removed == 0 and files == photos, figure)
        return figure
