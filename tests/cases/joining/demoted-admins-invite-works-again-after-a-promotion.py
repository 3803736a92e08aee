"""Ben, an admin, has made an invite for a new admin. While his device is off, Ana makes him a writer, which ends the invites for
the people whom he invited. Later she makes him an admin again. The holder of the old code then joins.

Right: the join is refused. It is let in, as an admin. With CONTROL=1 he stays a writer.
"""

from rig import CONTROL, Rig, bar, expect


@bar
def check() -> str:
    with Rig() as world:
        ana, ben, cat = world.found("ana"), world.device("ben"), world.device("cat")
        ana.start()
        ben.do("join", ana.field("invite", "invite", ana.folder, "--admin"), ben.folder)
        ana.stop()
        invite = ben.do("invite", ben.folder, "--admin")[0]
        ana.do("role", ana.folder, "ben", "writer")
        if not CONTROL:
            ana.do("role", ana.folder, "ben", "admin")
        ben.start()
        status, lines = cat.attempt("join", invite["invite"], cat.folder, "--timeout", "90s")
        expect(status != 0, f"the invite from before the demotion lets a device in: {lines}")
        return f"`join` exits {status}"
