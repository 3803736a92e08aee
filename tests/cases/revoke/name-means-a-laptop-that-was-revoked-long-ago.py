"""Ben's first laptop was revoked. His second joined by Ana's invite, so only she may revoke it. He types `revoke laptop`.

Right: it does not say `done` while that laptop is in. CONTROL=1 leaves the first laptop out.
"""

from rig import CONTROL, Device, Rig, bar, expect


@bar
def check() -> str:
    with Rig() as rig:
        ana = rig.found("ana")
        ana.start()
        ben = rig.join(ana, "ben")
        ben.start()

        def add_laptop(sponsor: Device, home: str, *options: str) -> None:
            laptop = rig.device(home, init=False)
            laptop.do("init", "laptop", "--member", "owner-of-ben")
            laptop.do("join", sponsor.field("invite", "invite", sponsor.folder, *options), laptop.folder)

        if not CONTROL:
            add_laptop(ben, "first", "--mine")
            ben.do("revoke", "laptop", "--since", "now")
        add_laptop(ana, "second")
        ben.do("sync")
        status, lines = ben.attempt("revoke", "laptop", "--since", "now", "--timeout", "30s")
        said = f"`revoke` exits {status} with {lines[-1:]} {ben.stderr!r}"
        active = [line for line in ben.do("devices") if line["state"] == "active"]
        expect(status != 0 or len(active) == 2, f"{said}, and {len(active)} devices are in")
        return said
