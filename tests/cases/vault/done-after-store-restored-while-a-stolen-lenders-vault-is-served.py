"""One of two keepers is stolen and revoked, and the other empties the vault.

A backup's missing objects are then copied back onto one store, and an admin that is no keeper runs `store restored`.
The remaining keeper's count is still there, so nothing but that command tells it to sweep.

Right: whenever `revoke` exits 0 after that, no store has the vault. With CONTROL=1 the command is typed on the keeper.
"""

from rig import CONTROL, bar, expect
from vaults import join, two_lenders
from world import World


@bar
def check() -> str:
    with World(3) as world:
        ana, ben, _ = two_lenders(world)
        cai, store = join(world, ana, "cai", "--names-only", role=["--admin"]), world.stores[0]
        ben.kill()
        backup = store.disk()
        vault = {name for name, state in backup.items() if state.size > 500_000}
        revoke = "revoke", "ben", "--since", "now", "--until", "moved"
        cai.do(*revoke, timeout=180)
        expect(vault and vault.isdisjoint(store.disk()), "setting up: the vault is not emptied")

        store.heal(backup | store.disk())
        admin = ana if CONTROL else cai
        admin.do("store", "restored", admin.folder, store.url, timeout=180)
        cai.do(*revoke, timeout=180)
        served = vault & store.disk().keys()
        expect(not served, f"`store restored` and `revoke` exit 0, and the store serves {len(served)} of the vault's objects")
        return "the vault is swept off the store"
