"""`exposure` and `undo` say nothing of a change that only a stolen admin's archive tells of.

An archive has only its closer's signature, so a thief can put a change in anyone's name there. Here Ben's edit is true, and the
desk, which was off, cannot tell. Right: both commands name it, and `undo` leaves it. CONTROL=1: the desk reads Ben's own log.
"""

import time

import rig
from rig import CONTROL
from spaces import create, let_in, machine
from world import World


@rig.bar
def check() -> str:
    with World(3) as world:
        desk, laptop = machine(world, "desk", "desk", "ana"), machine(world, "laptop", "laptop", "ana")
        phone = machine(world, "phone", "phone", "ben")
        create(desk, "news")
        story = desk.root / "news/story.txt"
        story.write_text("Ana's story")
        let_in(desk, laptop, "news", "--mine")
        let_in(desk, phone, "news")
        for device in (desk, laptop, phone, desk):
            device.do("sync")
        lost_at = int(time.time())

        (phone.root / "news/story.txt").write_text("in Ben's name")
        phone.do("sync")
        if CONTROL:
            desk.do("sync")
        laptop.do("revoke", "ben/phone", "--since", "now")

        desk.do("revoke", "laptop", "--since", lost_at)
        [report] = desk.do("exposure", "laptop", "--since", lost_at)
        named = [(it["after"], it["fate"]) for it in report["changed"]]
        rig.expect(named == ([] if CONTROL else [("story.txt", "unsigned")]), f"exposure names {named}")
        rig.expect(report["was_admin"], "exposure does not say that it may lack such changes")
        status, _, said = desk.finish(desk.command("undo", "laptop", "--since", lost_at))
        rig.expect(status == 0 and ("story.txt" in said) != CONTROL, f"undo exits {status}, and says: {said}")
        rig.expect(story.read_text() == "in Ben's name", "undo takes back what may be Ben's work")
        return f"exposure names {named}"
