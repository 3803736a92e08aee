"""One flipped bit in the database's log goes unreported, and the device revives a colleague's deleted file.

`run` is killed, so the database's write-ahead log stays on the disk, and one bit of it changes. SQLite
then drops that frame and every committed one after it, without an error. The device has forgotten
that it fetched two files. A colleague has meanwhile deleted one and edited the other. The device takes
its untouched copies for new work: it brings the deleted file back for everyone.

A damaged database stops the device, which says why, and a folder never returns to an ancestor version.
Exits 0 if the colleague's folder is as she left it. With CONTROL=1 no bit changes.
"""

import rig
from rig import CONTROL
from world import World


def check() -> str:
    with World(3) as world:
        ana = world.found("ana", 0)
        ben = world.join(ana, "ben")
        ana.write("first.bin")
        rig.wait_until(lambda: ben.tree() == ana.tree(), 30, "the first file")
        ben.do("sync")
        log = next(ben.home.glob("spaces/*.db-wal"))
        size = log.stat().st_size
        ana.write("story.bin")
        ana.write("names-of-sources.bin")
        rig.wait_until(lambda: ben.tree() == ana.tree(), 30, "the other files")
        ben.do("sync")
        ben.kill()
        rig.expect(log.stat().st_size > size + 200, "the log has not grown")
        if not CONTROL:
            damaged = bytearray(log.read_bytes())
            damaged[size + 200] ^= 1
            log.write_bytes(damaged)

        ana.delete("names-of-sources.bin")
        ana.write("story.bin")
        ana.do("sync")
        wanted = ana.tree()
        status, lines, _ = ben.attempt("sync")
        ana.do("sync")
        figure = f"`sync` exits {status} and says {lines[0]['state']}, with warnings {lines[0]['warnings']}; the colleague left {sorted(wanted)} and has {ana.names()}"
        rig.expect(ana.tree() == wanted, figure)
        return figure


rig.bar(check)
