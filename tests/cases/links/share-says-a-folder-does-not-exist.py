"""`cranny share FOLDER` answers "The space has no file ...", and sends its user to look for an ignore rule.

Right: it says that this is a folder, and that a link shows one file. CONTROL=1 shares a file in it.
"""

from rig import CONTROL, Rig, bar, expect


@bar
def check() -> str:
    with Rig() as rig:
        ana = rig.found("ana")
        ana.write("legal/a.txt", b"a\n")
        ana.do("sync")
        status, _ = ana.attempt("share", ana.folder / ("legal/a.txt" if CONTROL else "legal"))
        expect(status == 0 if CONTROL else status == 1 and "is a folder" in ana.stderr, ana.stderr.strip())
        return "a true answer"
