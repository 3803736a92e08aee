"""A version has wrong bytes after a thief has forged one. The seed is of 5b82ced8."""

import drawn
import rig


@rig.bar
def check() -> str:
    return drawn.holds("thief", 2701100368, breach="has wrong bytes")
