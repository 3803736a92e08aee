"""Release 0.2.0 moves a space to another store, and all devices are updated. The laptop deletes its share from the old store, and is
switched off before it has said so. It is then lost. The old store is up, and as it was.

Right: `revoke` ends with no question. CONTROL=1 runs `store restored` first, as its hint says.
"""

from releases import install, last_release, old_space
from rig import CONTROL, bar, expect, wait_until
from world import Store, World


@bar
def check() -> str:
    with World(1) as world:
        ana, laptop = old_space(world, last_release(), "ana", "laptop")
        world.stores.append(Store(world, 1))
        old, new = world.stores
        ana.do("store", "add", ana.folder, new.url, "--staleness", "0s")
        ana.do("store", "remove", ana.folder, old.url)
        install(ana, laptop)
        ana.do("upgrade", ana.folder)
        shares = {name for name, it in old.disk().items() if it.put_by == "laptop"}

        def has_left() -> bool:
            return any(old.states[name][-1].value is None for name in shares)

        new.retry_after = lambda who, method, *_: int(who == "laptop" and method == "PUT" and has_left())
        laptop.start()
        wait_until(has_left, 90, "setting up: the laptop keeps its share")
        laptop.kill()
        if CONTROL:
            ana.do("store", "restored", ana.folder, old.url)
        status, lines, text = ana.attempt("revoke", "laptop", "--since", "now", timeout=90 if CONTROL else 40)
        figure = f"`revoke` exits {status} with {sorted({it['state'] for it in lines if 'state' in it})}: {text[:300]}"
        expect(status == 0, figure)
        return figure
