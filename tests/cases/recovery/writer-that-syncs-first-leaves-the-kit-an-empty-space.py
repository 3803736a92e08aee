"""The sole store goes back to a backup from before a revocation, and Ben, a writer, happens to sync before Ana does.

He puts back the end of her log, but not its first entry, which is archived. She finds the end standing, and never sees the gap.
Right: after her next `sync`, the kit restores the whole space. CONTROL=1 restores nothing.
"""

import rig
from copies import recover_after_a_restore


@rig.bar
def check() -> str:
    return recover_after_a_restore(lambda _, ben, __: ben.do("sync", timeout=120))
