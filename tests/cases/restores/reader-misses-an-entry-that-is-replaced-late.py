"""An image of a virtual machine was frozen in the middle of its puts, which replace the original's entries after Cy has read them twice.

Ana reads only the image's, and neither machine runs again.

Right: both come to show both files, with no change of keys. CONTROL=1 has the puts land before Cy's second reading.
"""

import time

from folders import found, join, put, settle, tree
from rig import CONTROL, bar, wait_until
from twins import Image
from world import World


@bar
def check() -> str:
    with World(3) as world:
        ana = found(world, "ana", world.stores)
        ben, cy = join(world, ana, "ben"), join(world, ana, "cy")
        settle(ana, ben, cy)
        image = Image(world, ben)
        put(ben, "plan", b"from the original")
        ben.do("sync")
        cy.do("sync")
        time.sleep(5)
        if not CONTROL:
            cy.do("sync")
        world.in_loop(image.land)

        def agree() -> bool:
            time.sleep(3)
            settle(ana, cy)
            return set(tree(ana)) == set(tree(cy)) == {"plan", "letter"}

        wait_until(agree, 120, "ana and cy differ")
    return "both show both files"
