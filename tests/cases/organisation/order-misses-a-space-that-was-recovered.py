"""Ana loses her desk, enrols a new laptop and recovers her attached space there. The laptop is stolen before its next `sync`.

Right: the order is not `done` while the laptop is that space's admin. CONTROL=1 has it sync once.
"""

import rig
from organisations import Organisation


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        org = Organisation(world, "ana")
        desk, laptop = org.device("ana", "desk"), org.device("ana", "laptop")
        kit, news = world.root / "kit", laptop.folder / "news"
        kit.write_text(desk.field("recovery_kit", "create", desk.folder / "news", *org.store))
        label = desk.field("space", "org", "attach", desk.folder / "news")
        desk.write("news/source.txt", b"secret")
        desk.do("sync")
        laptop.do("recover", news, "--kit-file", kit)
        laptop.do("revoke", "ana/desk", "--since", "now")
        if rig.CONTROL:
            laptop.do("sync")
        status, each, summary = org.leave_order("ana/laptop", "--since", "now")
        rig.expect(status == rig.NOT_FINISHED and label in each, f"the order says {summary}, and the laptop is still an admin")
        return f"the order says {summary}"
