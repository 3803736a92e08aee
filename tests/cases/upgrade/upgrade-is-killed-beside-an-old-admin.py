"""An admin is killed at each step of `upgrade`, and an admin with an older program, which cannot read its vote, then changes the keys.

Right: whether the first comes back or is revoked, the space ends in the newest format with every write, and each that was called saved arrives unaided.
"""

from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

from folders import settle, tree
from releases import FORMAT, format_on, install, last_release, old_space, saves
from rig import bar, expect
from world import World, thread

# Each object is put on three stores: a trial of room, two steps of letters, four grants, the commit, and then the closing.
PUTS = 12, 21, 30, 36, 42, 48, 57, 69, 93


def story(world: World, puts: int, returns: bool) -> bool:
    ana, deputy, ben = old_space(world, last_release(), "ana", "deputy", "ben")
    ana.do("role", ana.folder, "deputy", "admin")
    settle(ana, deputy)
    install(ana)
    left = puts

    def cut(who: str, method: str, name: str, body: bytes) -> int:
        nonlocal left
        if who == "ana" and method == "PUT" and (left := left - 1) == -1:
            thread(ana.kill)
        return int(who == "ana" and left < 0)

    for store in world.stores:
        store.retry_after = cut
    ana.attempt("upgrade", ana.folder)
    ana.kill()
    left = 10**9

    saved = {path for path in ["early.txt"] if saves(ben, path)}
    has_rotated = deputy.attempt("role", deputy.folder, "ben", "admin", timeout=25)[0] == 0
    saved |= {path for path in ["late.txt"] if saves(ben, path)}
    if returns:
        admin = ana
    else:
        install(admin := deputy)
        deputy.do("revoke", "ana", "--without", "ben", "--since", "now", timeout=180)
    admin.do("upgrade", admin.folder, timeout=180)
    admin.do("sync", timeout=120)
    when = f"after {puts} puts, with{'' if returns else 'out'} the first admin"
    expect(saved <= tree(admin).keys(), f"{when}, of {saved} it has {sorted(tree(admin))}")
    expect(not saves(ben, "last.txt"), f"{when}, the old program saves")
    install(deputy, ben)
    settle(ben, deputy, admin)
    expect(len(tree(admin)) == 4 and tree(admin) == tree(ben) == tree(deputy), f"{when}, the admin has {sorted(tree(admin))}")
    expect({format_on(device) for device in (ben, deputy, admin)} == {FORMAT}, f"{when}, a device is not in the newest format")
    return has_rotated


@bar
def check() -> str:
    with ExitStack() as worlds, ThreadPoolExecutor(9) as pool:
        stories = [pool.submit(story, worlds.enter_context(World(3)), puts, returns) for puts in PUTS for returns in (True, False)]
        rotations = sum(one.result() for one in stories)
    expect(0 < rotations < len(stories), f"setting up: the old admin changed the keys in {rotations} of {len(stories)} stories")
    return f"{len(stories)} upgrades end well, {rotations} of them after the old admin had changed the keys"
