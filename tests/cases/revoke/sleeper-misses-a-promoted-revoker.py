"""A device sleeps while a member that it knows is made an admin, and revokes the only other one.

After `done`, the thief puts the old epoch's objects back, and deletes the stolen admin's grants.

Right: the sleeper's new file reaches the revoker, and not the thief. CONTROL=1: the stolen admin's grants stay.
"""

import rig
from folders import found, join, put, settle, tree
from rig import CONTROL
from theft import Theft
from world import World


@rig.bar
def check() -> str:
    with World(3) as world:
        founder = found(world, "founder", world.stores)
        deputy, sleeper = join(world, founder, "deputy"), join(world, founder, "sleeper")
        settle(founder, deputy, sleeper)
        theft, disk, began = Theft(world, founder), founder.backup("early"), len(world.requests)
        founder.do("role", founder.folder, "deputy", "admin")
        settle(founder, deputy)
        # The grants are among what the founder has put since.
        theft.may_delete({request.name for request in list(world.requests)[began:] if (request.who, request.method) == ("founder", "PUT")})
        deputy.do("revoke", "founder", "--since", "now", timeout=120)
        if not CONTROL:
            theft.put_back()
        put(sleeper, "names.txt", b"who told us")
        sleeper.attempt("sync")
        founder.restore(disk)
        founder.attempt("sync")
        rig.expect("names.txt" not in tree(founder), "the thief has the sleeper's new file")
        deputy.attempt("sync")
        rig.expect("names.txt" in tree(deputy), "the revoker lacks the sleeper's new file")
        return "the file reaches the revoker alone"
