"""A home goes back to a backup just after the admin has read its count there, and before the higher one is put. The backup lacks only
the record of a deletion, which an earlier look had seen.

Right: the store gets that record again. CONTROL=1 has it go back before the read.
"""

import math
from collections import Counter

from folders import found, put
from rig import CONTROL, bar, expect
from world import World


@bar
def check() -> str:
    with World(4) as world:
        ana = found(world, "ana", world.stores)
        roles = {line["url"]: line["role"] for line in ana.do("store", "list")}
        home, other, _, plain = sorted(world.stores, key=lambda it: roles[it.url] != "home")

        def save_and_look() -> None:
            ana.do("sync")
            ana.do("sync")

        for name in "abcde":
            put(ana, name, b"words")
            save_and_look()
        puts = Counter(it.name for it in world.requests if (it.store, it.method) == (plain.index, "PUT"))
        counts, backup = {name for name, times in puts.items() if times > 1}, home.disk()
        (ana.folder / "a").unlink()
        save_and_look()
        later, due = set(home.disk()) - set(backup), [backup]
        expect(later, "setting up: the backup lacks nothing")

        def go_back(who: str, method: str, name: str, body: bytes) -> int:
            if due and name in counts and (CONTROL or method == "PUT"):
                home.states = {name: [state._replace(since=-math.inf)] for name, state in due.pop().items()}
            return 0

        home.retry_after = go_back
        (ana.folder / "b").unlink()
        save_and_look()
        expect(not due, "setting up: no count is raised")
        save_and_look()
        missing = (later & set(other.disk())) - set(home.disk())
        expect(not missing, f"the store still lacks {len(missing)} of {len(later)} records")
        return "the store is refilled"
