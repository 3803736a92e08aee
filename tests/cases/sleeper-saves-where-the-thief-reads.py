"""A device that has never heard of the revoker saves new work under a stolen admin's keys, after `done`.

The only admin that it knows is stolen. The thief puts the old epoch's objects back, and deletes that admin's grants.

Right: the sleeper saves nothing that the thief can read. CONTROL=1: the thief puts nothing back.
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
        sleeper = join(world, founder, "sleeper")
        settle(founder, sleeper)
        theft, disk, began = Theft(world, founder), founder.backup("early"), len(world.requests)
        deputy = join(world, founder, "deputy", ["--admin"])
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
        return "the thief gets nothing"
