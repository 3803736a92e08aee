"""A lender has vaulted a photo, and given its word in a revocation. An admin that is no lender is to delete the photo's first copy, when the
only store goes back to a backup from before the vaulting. The records are put back at once, and the lender's link fails.

The admin has no token to show that. In one round the store takes none before the restore, and in the other it has no room for any.

Right: the photo, which the backup has, can be fetched. CONTROL=1 restores nothing.
"""

import rig
from first_copies import go_back, set_up, survives
from world import ABSENT, State, World


def is_kept(takes_a_token: bool) -> bool:
    with World(1) as world:
        scene, due = set_up(world), [True]
        apply = scene.store.apply

        def serve(who: str, method: str, name: str, body: bytes) -> tuple[int, State]:
            if due and (who, method) == ("ben", "GET") and name in scene.first_copy:
                world.cut["ana"] = "reset"
                if due.pop() and not rig.CONTROL:
                    go_back(world, scene)
            if (method, len(body)) == ("PUT", 1) and (due or not takes_a_token):
                return 507, ABSENT
            return apply(who, method, name, body)

        scene.store.apply = serve  # type: ignore[method-assign]
        scene.admin.attempt("revoke", "laptop", "--since", "now", timeout=40)
        rig.wait_until(lambda: not due, 60, "setting up: the admin never comes to the photo")
        return survives(scene)


@rig.bar
def check() -> str:
    fatal = [which for which, takes_one in (("a late token", True), ("no token", False)) if not is_kept(takes_one)]
    rig.expect(not fatal, f"the photo is lost with {' and with '.join(fatal)}")
    return "the photo can be fetched"
