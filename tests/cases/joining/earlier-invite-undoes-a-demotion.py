"""A writer is given `invite --member` for his next device. Before he uses it, `role --member` makes him read-only.

Right: he has no device that writes. CONTROL=1 makes the invite after the demotion, and then it lets him in.
"""

from rig import CONTROL, Rig, bar, expect


@bar
def check() -> str:
    with Rig() as rig:
        desk, tablet = rig.found("desk"), rig.device("tablet")
        rig.join(desk, "laptop")
        invite = desk.field("invite", "invite", desk.folder, "--member", "owner-of-laptop")
        desk.do("role", desk.folder, "owner-of-laptop", "read-only", "--member")
        if CONTROL:
            invite = desk.field("invite", "invite", desk.folder, "--member", "owner-of-laptop")
        desk.start()
        status, _ = tablet.attempt("join", invite, tablet.folder, "--timeout", "30s")
        roles = {it["device"]: it["role"] for it in desk.do("devices") if it.get("device") in ("laptop", "tablet")}
        figure = f"`join` exits {status}, and he has {roles}"
        expect(status == (0 if CONTROL else 1) and set(roles.values()) == {"read-only"}, figure)
        return figure
