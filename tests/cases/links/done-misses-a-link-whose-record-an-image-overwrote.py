"""A virtual machine shares a file just as an image of it saves one, in the same place of the log. It is then revoked.

Right: after `done`, no link of that device opens. CONTROL=1 has no image.
"""

from folders import found, join, opened, put, settle
from rig import CONTROL, bar, expect
from twins import Image
from world import World


@bar
def check() -> str:
    with World(3) as world:
        ana = found(world, "ana", world.stores)
        ben = join(world, ana, "ben")
        put(ben, "plan", b"a source")
        settle(ben, ana)
        image = Image(world, ben)
        if not CONTROL:
            image.land_just_after_the_original()
        status, lines, text = ben.attempt("share", ben.folder / "plan")
        expect(CONTROL or image.has_landed.wait(10), "setting up: the image does not write")
        if status:
            expect(not CONTROL and "copy of this device" in text, f"`share` exits {status}: {text}")
            return "`share` finds the image, and gives no link"
        expect(ana.revoke(ben)[0] == 0, "setting up: no `done`")
        expect(opened(world, lines[0]["link"]) is None, "the revoked device's link opens after `done`")
    return "the link is closed"
