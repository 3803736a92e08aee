"""A removed store keeps Ana's old keys, and its disk is not mounted. Her laptop's thief declares it destroyed. She revokes the laptop from her phone.

Right: Ben, who finishes that, holds `done` back until he has declared it himself. With CONTROL=1 he is the one who has declared it.
"""

from folders import found, join, put, settle, stop
from rig import CONTROL, bar, expect
from world import World


@bar
def check() -> str:
    with World(4) as world:
        old, new, ben = world.stores[1], world.stores[3], found(world, "ben", world.stores[:3])
        put(ben, "story", b"words")
        laptop = join(world, ben, "laptop", ["--admin"])
        phone, code = world.device("phone", "owner-of-laptop"), ben.do("invite", ben.folder, "--member", "owner-of-laptop")[0]["invite"]
        ben.start()
        phone.do("join", code, phone.folder)
        stop(ben)
        settle(ben, laptop, phone)
        ben.do("store", "add", ben.folder, new.url, "--staleness", "0s")
        ben.do("store", "remove", ben.folder, old.url)
        old.heal({})
        speaker = ben if CONTROL else laptop
        speaker.do("store", "destroyed", speaker.folder, old.url)
        settle(ben, phone)
        revoke = ("revoke", "owner-of-laptop/laptop")
        phone.attempt(*revoke, timeout=10)
        if not CONTROL:
            status, _, said = ben.attempt("sync", timeout=45)
            expect(phone.attempt(*revoke, timeout=10)[0] == 75, "the phone says `done`, and the store's disk has the laptop's keys")
            expect(status == 75 and "has called it destroyed" in " ".join(said.split()), f"`sync` exits {status}: {said[-420:]}")
            ben.do("store", "destroyed", ben.folder, old.url, timeout=120)
        ben.do("sync", timeout=120)
        phone.do(*revoke, timeout=120)
        return "`done` waits for Ben's own word"
