"""`revoke` without `--last-admin` cuts off a space's only admin.

Ana's laptop and Ben's desk were both admins when her phone last synced. Ben's desk has been made a writer
since. On the phone, `revoke laptop` judges by the list on its disk, and begins the cut-off before it has
caught up. The space is left with no admin, and nobody can save until the recovery kit is used. Exits 0 if
the laptop is still in. CONTROL=1: the phone syncs once before `revoke`.
"""

import rig
from rig import CONTROL
from spaces import create, let_in, machine, pair, roster, states
from world import World


def check() -> str:
    with World(3) as world:
        laptop, phone = machine(world, "laptop", "laptop", "ana"), machine(world, "phone", "phone", "ana")
        desk = machine(world, "desk", "desk", "ben")
        create(laptop, "news")
        let_in(laptop, desk, "news", "--admin")
        pair(laptop, phone)
        phone.do("sync")
        laptop.do("role", laptop.root / "news", "ben/desk", "writer")
        if CONTROL:
            phone.do("sync")

        status, lines, text = phone.attempt("revoke", "laptop", "--since", "now", timeout=10)
        print("revoke exits", status, states(lines), text)
        (desk.root / "news/story.txt").write_text("a story")
        _, lines, text = desk.attempt("sync", timeout=5)
        print("Ben's sync:", text)
        status = laptop.attempt("sync", timeout=15)[0]
        figure = f"the only admin's `sync` exits {status}; devices: {roster(desk, 'news')}"
        rig.expect(status != 77, figure)
        return figure


rig.bar(check)
