"""The operator's thief makes a second code in Dan's name. The kit recovers the office, which revokes the stolen device
and replaces the key. The thief then gets hold of an invite that is for Dan alone.

Right: it does not admit him. CONTROL=1 has him make the code in another name.
"""

import rig
from organisations import Organisation


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        org = Organisation(world, "ana", "dan")
        ana = org.device("ana", "desk")
        org.space(ana, "news")
        org.codes["thief"] = org.operator.field("code", "org", "add", "zed" if rig.CONTROL else "dan", "--again")
        thief, new = org.device("thief", "laptop"), world.device("successor")
        new.do("recover", new.folder, "--kit-file", org.kit)
        new.do("revoke", "operator", "--since", "1h")
        new.do("org", "rekey", "--kit-file", org.kit)
        ana.start()
        invite = ana.field("invite", "invite", ana.folder / "news", "--person", "dan")
        rig.expect(thief.attempt("join", invite, thief.folder, limit=300)[0] != 0, "the thief's code still passes for Dan's")
        return "he is refused"
