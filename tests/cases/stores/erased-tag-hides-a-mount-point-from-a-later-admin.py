"""As in erased-tag-hides-a-mount-point-from-another-admin, but Ben becomes an admin only after the empty folder was tagged.

Right: `done` waits, or live keys read nothing once the disk is back (B6, RV3). CONTROL=1 leaves the tag.
"""

from mount_points import revoke_after_a_tag_is_erased
from rig import bar


@bar
def check() -> str:
    return revoke_after_a_tag_is_erased("ben", is_ben_late=True)
