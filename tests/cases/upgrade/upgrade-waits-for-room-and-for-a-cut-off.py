"""An admin of a space in format 3 is updated while the stores are full, and a phone is then lost.

Right: the upgrade holds up neither `sync` nor the cut-off. Once there is room, the revocation's own change of keys raises the format.
A running admin that has nothing to revoke raises it too. CONTROL=1 changes nothing.
"""

from faults import fill
from releases import FORMAT, format_on, install, old_space
from rig import NOT_FINISHED, after, bar, expect, release, wait_until
from world import World


@bar
def check() -> str:
    with World(3) as world:
        ana, phone = old_space(world, release(3), "ana", "phone")
        roomy = [store.apply for store in world.stores]
        for store in world.stores:
            fill(store)
        install(ana)
        ana.do("sync", timeout=30)
        status = ana.attempt("upgrade", ana.folder, timeout=10)[0]
        expect(status == NOT_FINISHED and format_on(ana) == 3, f"on full stores `upgrade` exits {status}")
        ana.do("revoke", "phone", "--since", "now", "--until", "cut-off", timeout=60)
        for store, apply in zip(world.stores, roomy, strict=True):
            store.apply = apply
        expect(ana.revoke(phone, timeout=120)[0] == 0 and format_on(ana) == FORMAT, "the revocation has not raised the format")
    with World(3) as world:
        [ana] = old_space(world, release(3), "ana")
        install(ana)
        ana.start()
        wait_until(lambda: after(1) and format_on(ana) == FORMAT, 60, "`run` does not raise the format")
    return "the upgrade waits for room, and nothing waits for it"
