"""`revoke laptop` exits 0 with `done`, and says nothing of a space in which it could not act.

Phone and laptop share `news` and `legal`. The thief uses the laptop to revoke the phone from `legal`. The
phone learns that only during its own `revoke laptop`, drops the space without a word, and says `done`. The
laptop goes on reading `legal`. Exits 0 if `revoke` names `legal` or does not exit 0, or if the laptop is out
of it. CONTROL=1: the thief leaves the phone alone.
"""

import rig
from rig import CONTROL, Word
from spaces import create, let_in, machine
from world import World


def check() -> str:
    with World(3) as world:
        office, laptop = machine(world, "office", "office", "ben"), machine(world, "laptop", "laptop", "ana")
        phone = machine(world, "phone", "phone", "ana")
        for space in ("news", "legal"):
            create(office, space)
        office.start()
        for space in ("news", "legal"):
            let_in(office, laptop, space)
            let_in(laptop, phone, space, "--mine")
        phone.do("sync")
        if not CONTROL:
            laptop.do("revoke", "phone", "--space", laptop.root / "legal", "--since", "now")

        argv: list[Word] = [rig.program("cranny"), "--home", phone.home, "--yes", "--timeout", "60s", "revoke", "laptop", "--since", "now"]
        status, _, text = phone.finish(phone.spawn(argv))
        print(text)
        (office.root / "legal/after.txt").write_text("saved after done")
        office.do("sync")
        laptop.attempt("sync", timeout=15)
        got = (laptop.root / "legal/after.txt").exists()
        figure = f"revoke exits {status}; it mentions legal: {'legal' in text}; the laptop fetches new files of legal: {got}"
        rig.expect(status != 0 or "legal" in text or not got, figure)
        return figure


rig.bar(check)
