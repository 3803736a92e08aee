"""Older programs save without a pause, on stale stores of which one is out, while an admin upgrades the space.

Right: all that they call saved reaches a newcomer while they stay off, and the rest once they are upgraded.
"""

import time

from folders import join, settle, tree
from releases import install, last_release, old_space, saves
from rig import bar, expect, wait_until
from world import Device, World, thread


@bar
def check() -> str:
    with World(3) as world:
        ana, *writers = old_space(world, last_release(), "ana", "ben", "cai", "dee", "eve", staleness="1s")
        for store in world.stores:
            store.stale, store.pick = 1.0, lambda states: states[0]
        saved: set[str] = set()
        queued: set[str] = set()

        def work(writer: Device) -> None:
            while saves(writer, path := f"{writer.name}-{time.monotonic_ns()}", 30):
                saved.add(path)
            queued.add(path)

        for writer in writers[1:]:
            writer.start()
        workers = [thread(work, writer) for writer in writers]
        wait_until(lambda: len(saved) >= 30, 120, "setting up: the old programs do not save")
        install(ana)
        expect(not queued, f"setting up: {queued} was not saved before the upgrade")
        world.stores[2].fail("refuse")
        before = len(saved)
        ana.do("upgrade", ana.folder, timeout=120)
        world.stores[2].heal()
        ana.do("sync", timeout=120)
        wait_until(lambda: not any(worker.is_alive() for worker in workers), 180, "an old program goes on saving")
        for writer in writers:
            writer.kill()

        newcomer = join(world, ana, "newcomer")
        newcomer.do("sync")
        expect(saved <= tree(newcomer).keys(), f"called saved, and unseen: {sorted(saved - tree(newcomer).keys())}")
        install(*writers)
        settle(*writers, newcomer)
        expect(len(queued) == len(writers) and queued <= tree(newcomer).keys(), f"of {queued}, not all arrive")
        expect(all(tree(writer) == tree(newcomer) for writer in writers), "the devices differ")
        return f"{len(saved)} saves, {len(saved) - before} of them during the upgrade, and {len(queued)} queued ones all arrive"
