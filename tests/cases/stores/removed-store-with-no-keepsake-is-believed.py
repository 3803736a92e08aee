"""As in removed-store-with-no-keepsake-gives-done, but `revoke` goes only as far as `cut off`, which takes the laptop's word that its share is gone.

Right: `revoke` waits, or the backup opens nothing (RV2). CONTROL=1 leaves the disk mounted.
"""

from mount_points import revoke_beside_an_unmarked_store
from rig import bar


@bar
def check() -> str:
    return revoke_beside_an_unmarked_store("cut-off")
