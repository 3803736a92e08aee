"""In a space of format 2, an updated admin tells of a used invite and of its look for a revocation, and is then lost. Colleagues
run 0.2.0 and 0.3.0. One of them, an admin, writes the archive from which a later device learns of that look.

Right: earlier releases go on saving, and show nothing of those words, which reach the later device. CONTROL=1 changes nothing.
"""

from folders import join, put, settle, stop, tree, use_program
from releases import format_on, install, last_release, old_space
from rig import bar, expect, need
from world import World


@bar
def check() -> str:
    with World(1) as world:
        ana, ben, cai = old_space(world, last_release(), "ana", "ben", "cai")
        ana.do("role", ana.folder, "ben", "admin")
        install(ana)
        use_program(cai, need("cranny-0.3.0"))
        settle(ana, ben, cai)
        join(world, ana, "laptop")
        ana.do("revoke", "laptop", "--since", "now", timeout=120)
        for device in (ben, cai):
            put(device, device.name, b"still at work")
            device.do("sync")
            followed = device.do("exposure", "ana")[0]["followed"]
            expect(followed == [""], f"{device.name} says that Ana followed {followed}")
        ben.do("revoke", "ana", "--since", "now", timeout=120)
        ben.start()
        dee = join(world, ben, "dee")
        stop(ben)
        dee.do("sync")
        expect({"ben", "cai"} <= set(tree(dee)) and format_on(dee) == 2, f"the later device has {sorted(tree(dee))}")
        shown = {it["device"]: it["state"] for it in dee.do("devices") if it.get("device") in ("laptop", "ana")}
        expect(shown["laptop"] == "revoked" != shown["ana"], f"only the updated admin has looked, and the later device shows {shown}")
        return "earlier releases pass the words over, and archive them"
