"""Pia's laptop is taken. The editor of one of her two spaces takes her out of it, with `revoke --member`. Her desktop later joins a third.

The desktop offers that to the laptop, which gets its files with nobody asked.
Right: offers "stop when either is revoked from any space", as docs/guide/devices.md says.
CONTROL=1 leaves the desktop out of the revocation.
"""

import offers
import rig


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana, eva, ida = world.found("ana"), world.found("eva"), world.found("ida")
        ida.write("source.txt", b"Call on Mondays.\n")
        for admin in (ana, eva, ida):
            admin.start()
        desk, laptop = world.device("desk", init=False), world.device("laptop", init=False)
        desk.do("init", "desktop", "--member", "pia")
        laptop.do("init", "laptop", "--member", "pia")
        for admin in (ana, eva):
            desk.do("join", admin.field("invite", "invite", admin.folder), desk.folder / admin.name)
        desk.start()
        offers.pair(desk, laptop)
        laptop.do("sync")

        eva.do("revoke", *(["pia/laptop"] if rig.CONTROL else ["--member", "pia"]), "--since", "now")
        desk.attempt("sync")
        desk.do("join", ida.field("invite", "invite", ida.folder), desk.folder / "ida")
        for device in (desk, ida, laptop) * 4:
            device.attempt("sync", "--timeout", "30s")
            rig.after(0.3)
        rig.expect("ida/source.txt" in desk.tree(), "the desktop lacks the later space")
        got = [path for path in laptop.tree() if path.endswith("source.txt")]
        rig.expect(not got, f"the revoked laptop was let into a later space, and has {got}")
        return "the revoked laptop gets no later space"
