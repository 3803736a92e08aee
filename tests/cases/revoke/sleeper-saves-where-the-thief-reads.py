"""A device that has never heard of the revoker would save new work under a stolen admin's keys. No store can prevent that.

Right: there is no `done` until that device has found the new keys, or an admin does without it by name. A sleeper that has heard of the
revoker holds nothing up, and saves nothing that the thief can read, though the thief puts the old objects back and deletes the stolen admin's grants.
"""

import rig
from folders import found, join, put, settle, tree
from theft import Theft
from world import Device, World


def absent(device: Device) -> list[str]:
    device.do("sync")
    return [one["name"].split("/")[1] for revocation in device.do("status")[0]["revocations"] for one in revocation["absent"]]


@rig.bar
def check() -> str:
    with World(3) as world:
        founder = found(world, "founder", world.stores)
        sleeper, gone, informed = (join(world, founder, name) for name in ("sleeper", "gone", "informed"))
        settle(founder, sleeper, gone, informed)
        theft, disk, began = Theft(world, founder), founder.backup("early"), len(world.requests)
        deputy = join(world, founder, "deputy", ["--admin"])
        settle(founder, deputy, informed)
        # The grants are among what the founder has put since.
        theft.may_delete({request.name for request in list(world.requests)[began:] if (request.who, request.method) == ("founder", "PUT")})

        status, lines, text = deputy.attempt("revoke", "founder", "--since", "now", timeout=30)
        rig.expect(status == 75 and all(line.get("state") != "done" for line in lines), f"`revoke` exits {status}")
        rig.expect("sleeper" in text and "--without" in text and "informed" not in text, f"`revoke` says {text!r}")
        rig.expect(absent(informed) == ["gone", "sleeper"], "another device does not name the sleepers")
        sleeper.do("sync")
        rig.expect(absent(deputy) == ["gone"], "a device that has synced is still waited for")
        deputy.do("revoke", "founder", "--without", "gone")
        rig.expect(absent(sleeper) == [], "another device still waits")

        theft.put_back()
        for device in (sleeper, informed):
            put(device, f"{device.name}.txt", b"who told us")
            device.attempt("sync")
        founder.restore(disk)
        founder.attempt("sync")
        rig.expect(not tree(founder), "the thief has a new file")
        return "`done` waits for the sleepers alone, and then the thief gets nothing"
