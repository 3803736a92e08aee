"""`role ben read-only --member` itself lets Ben's next device in as a writer, and his changes still count.

Ben's phone waits for an admin, whose desk runs no daemon. The desk makes all of Ben's devices read-only.
That very change of keys admits the phone with the role that its sponsor had before. Exits 0 if no change
that Ben makes after `role` has returned reaches the desk. CONTROL=1: the desk syncs once before `role`.
"""

import rig
from rig import CONTROL
from spaces import create, let_in, machine, roster
from world import World


def check() -> str:
    with World(3) as world:
        desk, laptop = machine(world, "desk", "desk", "ana"), machine(world, "laptop", "laptop", "ben")
        phone = machine(world, "phone", "phone", "ben")
        create(desk, "news")
        story = desk.root / "news/story.txt"
        story.write_text("Ana's story")
        let_in(desk, laptop, "news")
        desk.do("sync")
        invite = laptop.do("invite", laptop.root / "news", "--mine")[0]["invite"]
        phone.attempt("join", invite, phone.root / "news", timeout=2)
        laptop.attempt("sync")
        if CONTROL:
            desk.do("sync")

        print("role says", desk.do("role", desk.root / "news", "ben", "read-only", "--member"))
        laptop.attempt("sync")
        phone.do("sync")
        (phone.root / "news/story.txt").write_text("Ben's change")
        phone.attempt("sync")
        desk.do("sync")
        figure = f"devices: {roster(desk, 'news')}; the desk's file holds {story.read_text()!r}"
        rig.expect(story.read_text() == "Ana's story", figure)
        return figure


rig.bar(check)
