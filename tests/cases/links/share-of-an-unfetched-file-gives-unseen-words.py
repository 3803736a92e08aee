"""Ana shares a report, and evicts it to make room. A colleague then saves a source's name in it. Ana runs `share` again, to send the
link to someone else. She has not seen that save, and her device had not even heard of it. The link now gives it to all who hold it.

Right: `share` refuses, as it does for a file on her disk, or the link keeps what she shared. CONTROL=1 does not evict the file.
"""

import rig
from folders import found, join, opened, put, settle
from world import World

SECRET = b"the source is the deputy mayor\n"


@rig.bar
def check() -> str:
    with World(1) as world:
        ana = found(world, "ana", world.stores)
        ben, report = join(world, ana, "ben"), ana.folder / "report.txt"
        put(ana, report.name, b"for the press\n")
        link = ana.do("share", report)[0]["link"]
        settle(ana, ben)
        if not rig.CONTROL:
            ana.do("evict", report)
        put(ben, report.name, b"for the press\n" + SECRET)
        ben.do("sync")
        status, _, text = ana.attempt("share", report)
        rig.expect(
            SECRET not in (opened(world, link) or b""), f"`share` exits {status}, and the old link gives the colleague's unseen save"
        )
    return f"`share` exits {status} ({text[:80]}), and the link does not give the colleague's save"
