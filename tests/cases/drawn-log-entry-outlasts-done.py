"""With lenders, on a store that is restored three times, the old keys open a log entry after `done`. The seed is of 5b82ced8."""

import drawn
import rig


@rig.bar
def check() -> str:
    return drawn.holds("faults", 2701091370, "--lenders", breach="done, but its keys open a Log")
