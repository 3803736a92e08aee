"""`done` waits for a lost admin's unused invite, after the move and its look. Meanwhile a store goes back to before an earlier
revocation. It then has nothing of the epoch that was just emptied, but the lost laptop has the earlier keys too.

Right: once the invite is cancelled and `status` says `done`, the live keys gain nothing. CONTROL=1: no store goes back.
"""

from copies import blobs, save_photos
from folders import join, settle, stop
from rig import CONTROL, after, bar, expect, wait_until
from stops import Stolen
from world import World


@bar
def check() -> str:
    with World(4) as world:
        laptop = world.found("laptop", 0)
        stop(laptop)
        [store] = (it for it in world.stores if it not in world.homes)
        ana, phone = join(world, laptop, "ana", ["--admin"]), join(world, laptop, "phone")
        while not blobs(store):
            save_photos(laptop, 1)
        backup = store.disk()
        expect(laptop.revoke(phone)[0] == 0, "setting up: the first revocation fails")
        invite = laptop.do("invite", laptop.folder)[0]["id"]
        settle(laptop, ana)
        stolen = Stolen(laptop)
        ana.start()

        def says(key: str, words: str) -> bool:
            revocations = (ana.status() or {}).get("revocations", [])
            return any(words in str(it[key]) for it in revocations if it["device"].endswith("laptop"))

        wait_until(lambda: invite in ana.revoke(laptop, timeout=5)[2] and says("waiting_for", invite), 240, "setting up: there is no wait")
        store.heal(None if CONTROL else backup)
        ana.do("invite", ana.folder, "--cancel", invite)
        wait_until(lambda: after(0.5) and says("state", "done"), 240, "`done` does not come")
        haul = stolen.thief.crack(laptop.home, "--keys", stolen.keys)
        expect(not haul["gains"] and not haul["unanswered"], f"after `done` the laptop's keys gain {haul['gains_by_kind']}")
        return "the revocation leaves nothing"
