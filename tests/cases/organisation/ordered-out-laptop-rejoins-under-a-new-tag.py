"""Dan's laptop holds an unused invite to Ana's second space. It is stolen and ordered out, and Ana's device heeds that. The stock program
then uses the invite, in the folder of the space that it has lost.

Right: Ana refuses it. CONTROL=1 joins into another folder.
"""

import shutil

import rig
from organisations import Organisation, admit, is_out


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        org = Organisation(world, "ana", "dan")
        ana, dan = org.device("ana", "desk"), org.device("dan", "laptop")
        org.space(ana, "news")
        org.space(ana, "payroll")
        ana.start()
        news = admit(ana, dan, "news", "--person", "dan")
        invite = ana.field("invite", "invite", ana.folder / "payroll", "--person", "dan")
        status, _, summary = org.revoke("dan/laptop", "--since", "1h")
        rig.expect(status == 0 and is_out(dan, news), f"setting up: the order ends with {summary}")

        shutil.rmtree(news)
        folder = dan.folder / "payroll" if rig.CONTROL else news
        status = dan.attempt("join", invite, folder)[0]
        rig.expect(status == 1, f"the laptop's `join` exits {status}, though its sponsor has heeded the order")
        return f"it is refused: {dan.stderr[-100:]!r}"
