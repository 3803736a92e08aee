"""A lender has vaulted a photo on the only store for content only, and given its word in a revocation. As an admin that is no lender deletes
the photo's first copy, that store alone goes back to a backup from before the vaulting, and the lender's link fails.

Right: the photo, which the backup has, can be fetched. CONTROL=1 restores nothing.
"""

import rig
from first_copies import go_back, set_up, survives
from world import World


@rig.bar
def check() -> str:
    with World(2) as world:
        scene, due = set_up(world), [True]

        def watch(who: str, method: str, name: str, body: bytes) -> int:
            if due and method == "DELETE" and name in scene.first_copy:
                if who == "ana":  # the piece is left to the other admin
                    return 1
                world.cut["ana"] = "reset"
                if due.pop() and not rig.CONTROL:
                    go_back(world, scene)
            return 0

        scene.store.retry_after = watch
        scene.admin.attempt("revoke", "laptop", "--since", "now", timeout=40)
        rig.wait_until(lambda: not due, 60, "setting up: the admin never comes to the photo")
        rig.expect(survives(scene), "the photo is lost")
        return "the photo can be fetched"
