"""A paired laptop that is revoked, and `done`, is afterwards let into a new space and fetches its files.

The desktop makes a second space and offers it to its paired laptop, as it does unasked. It is
switched off before the laptop, which has taken the offer up, is let in. The laptop is lost, and an
admin revokes it. When the desktop next syncs or runs, it admits the laptop to the second space.
Exits 0 if the laptop gets no file after `done`. CONTROL=1: the laptop has not taken up the offer.
"""

import time

import rig
from offers import pair, second_space
from rig import CONTROL


def fetched_when_desktop_uses(how: str) -> list[str]:
    with rig.Rig() as world:
        desktop, laptop = world.found("desktop"), world.device("laptop")
        pair(desktop, laptop)
        ben = world.device("ben")
        invite = desktop.field("invite", "invite", desktop.folder, "--admin")
        desktop.start()
        ben.do("join", invite, ben.folder)
        desktop.stop()
        sources = second_space(world, desktop, "sources")
        (sources / "names.txt").write_text("who told us")
        desktop.do("sync")
        if not CONTROL:
            laptop.attempt("sync")  # "NEW, from a paired device. It arrives after that one's next sync."
        ben.do("sync")
        states = [line.get("state") for line in ben.do("revoke", "laptop", "--since", "now")]
        rig.expect("done" in states, f"the revocation reached only {states}")
        laptop.start()  # the thief only switches it on
        time.sleep(2)
        desktop.start() if how == "run" else desktop.attempt("sync")
        time.sleep(15)
        return sorted(path for path in laptop.tree() if path.endswith("names.txt"))


def check() -> str:
    got = {how: fetched_when_desktop_uses(how) for how in ("sync", "run")}
    figure = f"files that the laptop fetched after `done`, by the desktop's command: {got}"
    rig.expect(not any(got.values()), figure)
    return figure


rig.bar(check)
