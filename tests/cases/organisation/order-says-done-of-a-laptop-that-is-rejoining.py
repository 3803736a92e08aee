"""Dan's laptop was once taken out of its only space. He joins again, in the same folder, while the admin is off. The laptop is
then stolen, the admin's device starts and lets it in, and the operator orders dan/laptop out.

Right: after `done` the laptop syncs nothing. CONTROL=1: the laptop was never in the space before.
"""

import rig
from organisations import Organisation, admit, is_out, leave_request


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        org = Organisation(world, "ana", "dan")
        ana, dan = org.device("ana", "desk"), org.device("dan", "laptop")
        org.space(ana, "news")
        news = dan.folder / "news"
        if not rig.CONTROL:
            ana.start()
            admit(ana, dan, "news", "--person", "dan")
            ana.do("revoke", "dan/laptop", "--since", "now")
            rig.expect(is_out(dan, news), "setting up: Dan is still in")
            ana.stop()
        invite = ana.field("invite", "invite", ana.folder / "news", "--person", "dan")
        leave_request(dan, invite, news)
        ana.do("sync")
        ana.do("sync")
        ana.start()

        status, _, summary = org.revoke("dan/laptop", "--since", "1h")
        rig.expect(status == 0, f"the order ends with {summary}")
        ana.write("news/source.txt", b"written after done")
        ana.do("sync")
        exits = dan.attempt("sync", news)[0]
        rig.expect(not (news / "source.txt").exists(), f"the order says {summary}, and the laptop then reads a later file")
        return f"the laptop's `sync` exits {exits}"
