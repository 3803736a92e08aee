"""Ana revokes a laptop. The sole store goes back to a backup from before that, and she runs `store restored`, which exits 0.

Its word goes at the end of a log that the store has lost, whose first entry is archived. The kit then recovers an empty folder, with exit 0.
Right: the kit restores the whole space. CONTROL=1 restores nothing.
"""

import rig
from copies import recover_after_a_restore


@rig.bar
def check() -> str:
    return recover_after_a_restore(lambda ana, _, store: ana.do("store", "restored", ana.folder, store.url, timeout=120))
