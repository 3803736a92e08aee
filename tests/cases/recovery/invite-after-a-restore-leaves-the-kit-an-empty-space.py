"""The sole store goes back to a backup from before a revocation, and Ana's first command is `invite`.

It writes at the end of a log that the store has lost, so her later commands find that end standing, and never see the gap before it.
Right: after her next `sync`, the kit restores the whole space. CONTROL=1 restores nothing.
"""

import rig
from copies import recover_after_a_restore


@rig.bar
def check() -> str:
    return recover_after_a_restore(lambda ana, *_: ana.do("invite", ana.folder))
