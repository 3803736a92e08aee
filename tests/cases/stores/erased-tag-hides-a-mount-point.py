"""A store's disk fails to mount, and Ana's `sync` refills and tags the empty folder. The disk comes back, and she tells every device of that tag.
It fails to mount again, and a thief erases the tag. `revoke` says `done`, while the disk has all that the laptop's keys name.

Right: `done` waits, or live keys read nothing once the disk is back (B6, RV3). CONTROL=1 leaves the tag.
"""

from mount_points import revoke_after_a_tag_is_erased
from rig import bar


@bar
def check() -> str:
    return revoke_after_a_tag_is_erased("ana")
