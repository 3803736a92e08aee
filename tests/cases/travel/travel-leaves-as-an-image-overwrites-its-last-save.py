"""A virtual machine saves a file and leaves with `travel`, just as an image of it saves another in the same place of the log.

Right: `travel` removes the folder only if the file reaches the others. CONTROL=1 has no image.
"""

from folders import found, join, put, settle, tree
from rig import CONTROL, bar, expect
from twins import Image
from world import World


@bar
def check() -> str:
    with World(3) as world:
        ana = found(world, "ana", world.stores)
        ben = join(world, ana, "ben")
        settle(ana, ben)
        image = Image(world, ben)
        if not CONTROL:
            image.land_just_after_the_original()
        put(ben, "last", b"last words")
        status, _, text = ben.attempt("--yes", "travel")
        expect(CONTROL or image.has_landed.wait(10), "setting up: the image does not write")
        if status:
            expect(not CONTROL and "copy of this device" in text, f"`travel` exits {status}: {text}")
            expect("last" in tree(ben), "`travel` fails, and has removed the file")
            return "`travel` finds the image, and keeps the folder"
        ana.do("sync")
        expect("last" in tree(ana), f"`travel` has removed the folder, and ana has only {sorted(tree(ana))}")
    return "ana has the file"
