"""A laptop makes an invite in format 2, and syncs after the upgrade. `revoke` says `done`, though its thief can answer that invite.

Right: the laptop tells of the invite once the space can carry that, and `done` waits for it. One that is used holds nothing up.
"""

from folders import settle
from releases import install, last_release, old_space
from rig import bar, expect, wait_until
from world import World


def upgrade(is_running: bool) -> None:
    with World(3) as world:
        desk, laptop = old_space(world, last_release(), "desk", "laptop")
        desk.do("role", desk.folder, "laptop", "admin")
        settle(desk, laptop)
        used, old = (laptop.do("invite", laptop.folder)[0] for _ in range(2))
        install(desk, laptop)
        new = laptop.do("invite", laptop.folder)[0]
        if is_running:
            laptop.start()
        desk.do("upgrade", desk.folder)
        if not is_running:
            laptop.do("sync")
        wait_until(lambda: len(desk.do("invite", desk.folder, "--list")) == len([used, old, new]), 30, "the desk lists the invites")
        if not is_running:
            laptop.start()
        colleague = world.device("colleague")
        colleague.do("join", used["invite"], colleague.folder)
        laptop.kill()
        status, lines, text = desk.revoke(laptop, timeout=20)
        absent = [it["id"] for it in lines[-1]["spaces"][0]["absent"]]
        expect(status == 75 and len(absent) == 2 and new["id"] in absent, f"`revoke` exits {status}: {text}")


@bar
def check() -> str:
    for is_running in False, True:
        upgrade(is_running)
    return "`done` waits for the unused invites"
