"""Two colleagues are called Dan. The organisation knows them as dan and dan-k. Dan K. has set up his laptop with `--member dan`, and the other
with `--member Dan`. The operator holds both cards, and orders dan out while the admin is off.

Right: the target's card is used, and not Dan K.'s. So is Eve's, when her laptop is named by its tag, as the page always does.
Fay's laptop is in no attached space, so only its names say whose its card is. CONTROL=1 uses the organisation's names throughout.
"""

import rig
from organisations import Organisation, admit, is_out


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        org = Organisation(world, "ana", "dan", "dan-k", "eve", "fay")
        ana = org.device("ana", "desk")
        org.space(ana, "news")
        ana.start()
        devices = {}
        for person, member in {"dan": "Dan", "dan-k": "dan", "eve": "eve", "fay": "fay"}.items():
            device = devices[person] = world.device(person, init=False)
            device.do("init", "laptop", "--member", person if rig.CONTROL else member)
            device.do("org", "join", org.codes[person])
            if person == "fay":
                device.do("create", device.folder / "news", *org.store)
            else:
                admit(ana, device, "news", "--person", person)
            org.operator.do("card", "hold", device.field("card", "card", "new"))
        ana.do("sync")
        ana.stop()

        def out() -> list[str]:
            return [person for person, it in devices.items() if is_out(it, it.folder / "news")]

        tag = next(it["tag"] for it in org.operator.do("fleet") if it["person"] == "eve")
        org.leave_order("--person", "dan", until=out)
        rig.expect((gone := out()) == ["dan"], f"after the order for dan, these are cut off: {gone}")
        org.leave_order(f"eve/{'laptop' if rig.CONTROL else tag}", "--since", "now", until=lambda: out() != ["dan"])
        org.revoke("fay/laptop", "--since", "now")
        rig.expect((gone := out()) == ["dan", "eve", "fay"], f"after all three orders, these are cut off: {gone}")
        return "only the targets are cut off"
