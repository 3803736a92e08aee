"""Ana takes a name out of a report, shares it, and deletes it. Ben, offline, has edited the text from before.

When he syncs, his edit beats the deletion, and the link gives it, with the name. So it does if his side wins a conflict.
Right: the link does not give Ben's version, which does not come from what was shared.
CONTROL=1 leaves Ben's edit out.
"""

import rig


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana, opened = world.found("ana"), world.root / "opened"
        ben = world.join(ana, "ben")
        ana.write("report.rtf", b"It was rigged, says the deputy mayor.\n")
        world.settle(ana, ben)
        if not rig.CONTROL:
            ben.write("report.rtf", b"It was rigged, said the deputy mayor.\n")
        ana.write("report.rtf", b"It was rigged, says a source.\n")
        link = ana.field("link", "share", ana.folder / "report.rtf")
        (ana.folder / "report.rtf").unlink()
        ana.do("sync")
        world.settle(ben, ana)
        status, _ = world.device("outsider", init=False).attempt("open", link, opened)
        rig.expect(status or b"deputy mayor" not in opened.read_bytes(), "the link gives the name that Ana took out before she shared it")
        return "the link does not give the name"
