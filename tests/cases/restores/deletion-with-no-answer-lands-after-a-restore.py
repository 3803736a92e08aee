"""A move's deletion of a photo's old copy gets no answer from the only store, and is sent again and served. After `done`, and one more
`sync`, the store goes back to a backup that has only the old copy. Then the first deletion lands.

Right: the photo can be fetched (I6). CONTROL=1 never lets that deletion land.
"""

from killed_mover import expect_photo, set_up
from rig import CONTROL, bar, expect
from world import World


@bar
def check() -> str:
    with World(1) as world:
        (ana, dee, old), store = set_up(world), world.stores[0]
        backup, late = store.disk(), set[str]()

        def hold_up(who: str, method: str, name: str, body: bytes) -> int:
            store.fault = None
            if (method, name) == ("DELETE", old) and not late:
                late.add(name)
                store.fault = "reset"
            return 0

        store.retry_after = hold_up
        status, _, text = ana.revoke(dee, timeout=120)
        expect(status == 0 and bool(late), f"`revoke` exits {status}: {text[-200:]}")
        ana.do("sync")
        store.heal({name: state for name, state in backup.items() if CONTROL or name not in late})
        ana.attempt("store", "restored", ana.folder, store.url)
        return expect_photo(ana, dee)
