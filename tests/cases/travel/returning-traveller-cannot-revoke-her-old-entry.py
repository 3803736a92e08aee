"""A member with one device travels, and comes back by an admin's invite that names her.

Right: she is the same person, and can revoke her old entry. Someone who only gives her name cannot. CONTROL=1: the admin revokes it.
"""

from rig import CONTROL, REVOKED, Rig, bar, expect


@bar
def check() -> str:
    with Rig() as rig:
        desk = rig.found("desk")
        cleo = rig.join(desk, "cleo")
        rig.settle(cleo, desk)
        (old,) = [line["id"] for line in cleo.do("devices") if line["this_device"]]
        desk.start()
        cleo.do("travel")
        namesake = rig.device("namesake", init=False)
        namesake.do("init", "namesake", "--member", "owner-of-cleo")
        named = desk.field("invite", "invite", desk.folder, "--member", "owner-of-cleo")
        namesake.do("join", desk.field("invite", "invite", desk.folder), namesake.folder)
        expect(namesake.attempt("revoke", old, "--since", "now")[0] == 1, "a name alone lets a joiner revoke her")
        cleo.do("join", named, cleo.folder)
        expect(cleo.attempt("invite", cleo.folder, "--member", "owner-of-desk")[0] == 1, "a writer invites as another member")
        people = {line["person"] for line in desk.do("devices") if line["device"] == "cleo"}
        who = desk if CONTROL else cleo
        status, _ = who.attempt("revoke", old, "--since", "now", "--until", "cut-off")
        expect(status == 0, f"cleo is {len(people)} people, and `revoke` exits {status}: {who.stderr.strip()[:120]}")

        # Her next device is hers too, and she cuts that off with no admin.
        phone = rig.device("phone")
        cleo.start()
        phone.do("join", cleo.field("invite", "invite", cleo.folder, "--mine"), phone.folder)
        desk.stop()
        cleo.do("revoke", "phone", "--since", "now", "--until", "cut-off", "--timeout", "60s")
        expect(phone.attempt("sync")[0] == REVOKED, "her phone is not cut off")
        return "the old entry is revoked"
