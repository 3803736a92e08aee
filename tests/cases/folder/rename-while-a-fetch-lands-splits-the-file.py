"""A file that is renamed just as a colleague's edit is put in its place becomes two documents.

Ben's disk is slow. Ana edits `draft.odt`, and Ben renames it to `final.odt` while his device swaps the
new version in, just before the swap or just after it. The old path still belongs to that job, so the new one passes
for a new file with no history.

Right: both have Ana's edit under Ben's name, with its history, and nothing else.
CONTROL=1: he renames it once the edit has arrived.
"""

import time

import rig
from folders import found, join, put, tree
from rig import CONTROL
from world import World, thread

SWAP_S = 6


def rename(delay: str, content: bytes) -> str:
    """Renames the file once it has `content`, with the swap held up at its start or its end."""
    strace = rig.need("strace")
    with World(1) as world:
        ana = found(world, "ana", world.stores)
        put(ana, "draft.odt", b"\0first")
        ana.do("sync")
        ben = join(world, ana, "ben")
        ben.do("sync")
        calls = world.root / "calls"
        slow = [strace, "-f", "-D", "--seccomp-bpf", "-o", str(calls), "-e", "trace=renameat2"]
        slow += ["-e", f"inject=renameat2:{delay}={SWAP_S}s:when=1"]
        thread(ben.finish, ben.spawn([*slow, rig.program("cranny"), "--home", ben.home, "run"]))
        put(ana, "draft.odt", b"\0second")
        ana.do("sync")
        rig.wait_until(lambda: calls.exists() and "draft.odt" in calls.read_text(), 60, "setting up: the edit is not fetched")
        if CONTROL:
            ben.do("sync")
        rig.wait_until(lambda: CONTROL or tree(ben) == {"draft.odt": content}, 60, "setting up: the swap is not held up")
        (ben.folder / "draft.odt").rename(ben.folder / "final.odt")
        time.sleep(SWAP_S)
        for device in (ben, ana, ben, ana):
            device.do("sync")
        figure = f"ana has {tree(ana)}, and ben {tree(ben)}"
        rig.expect(tree(ana) == tree(ben) == {"final.odt": b"\0second"}, figure)
        names = {line["path"] for line in ana.do("history", ana.folder / "final.odt")}
        rig.expect("draft.odt" in names, "the file has lost its history")
        return figure


@rig.bar
def check() -> str:
    rename("delay_enter", b"\0first")
    return rename("delay_exit", b"\0second")
