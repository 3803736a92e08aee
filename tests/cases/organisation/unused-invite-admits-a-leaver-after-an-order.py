"""Dan is in one of Ana's spaces, and holds unused invites to another of hers and to one of Ben's. He is ordered out,
and uses both after `done`.

Right: Ana, who has heeded the order, refuses him. Ben was never asked, so the summary says what it leaves out.
CONTROL=1 cancels the invites first.
"""

import rig
from organisations import Organisation, admit


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        org = Organisation(world, "ana", "ben", "dan")
        ana, ben, dan = org.device("ana", "desk"), org.device("ben", "desk"), org.device("dan", "laptop")
        admins = {"payroll": ana, "legal": ben}
        for name, admin in {"news": ana, **admins}.items():
            org.space(admin, name)
        ana.start()
        ben.start()
        admit(ana, dan, "news")
        invites = {name: admin.field("invite", "invite", admin.folder / name) for name, admin in admins.items()}
        if rig.CONTROL:
            for name, admin in admins.items():
                admin.do("invite", admin.folder / name, "--cancel", admin.field("id", "invite", admin.folder / name, "--list"))

        status, _, summary = org.revoke("--person", "dan")
        rig.expect(status == 0, f"the order ends with {summary}")
        _, _, said = org.operator.in_terminal("org", "revoke", "--person", "dan", answer="y")
        exits = {name: dan.attempt("join", invite, dan.folder / name, limit=300)[0] for name, invite in invites.items()}
        rig.expect(exits["payroll"] != 0, "the admin who has heeded the order lets Dan into another space")
        is_told = "unused_invites" in summary and "unused invite" in said
        rig.expect(exits["legal"] != 0 or is_told, f"Dan enters a space after the order has said {said[-200:]!r}")
        return f"the joins exit {exits}"
