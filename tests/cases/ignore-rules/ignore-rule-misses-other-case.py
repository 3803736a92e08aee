"""A rule that differs from a name only in case keeps those files back, and `status` says so.

On a disk that ignores case, `private/` and `Private/` are one folder to its user and to Git. A rule with `!` lets it sync.
CONTROL=1 spells the rules as the names.
"""

from rig import CONTROL, Rig, bar, expect


@bar
def check() -> str:
    with Rig() as rig:
        ana = rig.found("ana")

        def synced() -> list[str]:
            ana.do("sync")
            return sorted(line["path"] for line in ana.do("ls", ana.folder))

        rules = "Private/\n*.KEY\nTÉMOINS\n" if CONTROL else "private/\n*.key\ntémoins\n"
        ana.write(".crannyignore", rules.encode())
        for path in ("Private/sources.txt", "vault.KEY", "TÉMOINS", "story.txt"):
            ana.write(path, b"text")
        expect(synced() == ["story.txt"], f"the space has {synced()}")
        (status,) = ana.do("status")
        named = sorted(one["path"] for one in status["skipped"] if ".crannyignore" in str(one))
        expect(CONTROL or named == ["Private", "TÉMOINS", "vault.KEY"], f"`status` names {status['skipped']}")

        ana.write(".crannyignore", f"{rules}!/Private/\nvault.KEY\nTÉMOINS\n".encode())
        expect(synced() == ["Private/sources.txt", "story.txt"], f"with mended rules, the space has {synced()}")
        expect(ana.do("status")[0]["state"] == "in-sync", "mended rules still need attention")
        return "they were kept back and named, until the rules were mended"
