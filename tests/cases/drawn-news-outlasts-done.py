"""With lenders and a thief, the old keys open a piece of news after `done`. The seed is of 5b82ced8."""

import drawn
import rig


@rig.bar
def check() -> str:
    return drawn.holds("thief", 2701110100, "--lenders", breach="done, but its keys open a News")
