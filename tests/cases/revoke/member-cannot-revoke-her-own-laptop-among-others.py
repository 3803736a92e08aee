"""Eight people each call a device `laptop`. Ben's is taken, and he types `revoke laptop` on his desk. Ana, the admin, types the same.

Right: his means the only one that he may revoke. Hers is refused, with a few of them listed and her own first.
"""

from rig import Device, Rig, bar, expect


@bar
def check() -> str:
    with Rig() as rig:
        ana = rig.found("ana")
        ana.start()
        ben = rig.join(ana, "ben")
        ben.start()

        def add_laptop(sponsor: Device, owner: str, *options: str) -> None:
            laptop = rig.device(f"laptop-of-{owner}", init=False)
            laptop.do("init", "laptop", "--member", f"owner-of-{owner}")
            laptop.do("join", sponsor.field("invite", "invite", sponsor.folder, *options), laptop.folder)

        for owner in "cdefgh":
            add_laptop(ana, owner)
        add_laptop(ana, "ana", "--mine")
        add_laptop(ben, "ben", "--mine")
        for device in (ana, ben):
            device.do("sync")

        status, _ = ana.attempt("revoke", "laptop", "--since", "now")
        expect(status != 0 and 'could be "owner-of-ana/laptop"' in ana.stderr and "2 more" in ana.stderr, f"Ana is told {ana.stderr!r}")
        ben.do("revoke", "laptop", "--since", "now", "--until", "cut-off")
        gone = [line["member"] for line in ben.do("devices") if line["state"] != "active"]
        expect(gone == ["owner-of-ben"], f"the devices of {gone} are revoked")
        return "only Ben's laptop is revoked"
