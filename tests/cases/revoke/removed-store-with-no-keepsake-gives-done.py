"""As in removed-store-is-cleared-on-an-empty-mount-point, but in a space of format 2, where the removed store has no sign for the laptop.

Right: `revoke` waits, or the backup opens nothing (B6). It ends once the disk is back. CONTROL=1 leaves the disk mounted.
"""

from mount_points import revoke_beside_an_unmarked_store
from rig import bar


@bar
def check() -> str:
    return revoke_beside_an_unmarked_store("done")
