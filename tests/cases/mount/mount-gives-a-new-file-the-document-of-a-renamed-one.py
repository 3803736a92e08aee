"""In a mount, a file that is renamed while another takes its name leaves its document, and so its link, to that other file.

Ben has shared `report.pdf`. In his mount he files it away as `report-january.pdf` and begins a new `report.pdf`, and likewise with
`minutes.md`, whose next edition starts from the same template. Ana has meanwhile added a decision to January's minutes.
- `cranny unshare report-january.pdf` exits 0, saying that it has no link, and the outsider still opens it.
- Ana's decision is merged into February's minutes, with no conflict. January's lack it.

Right: renames keep the document "also when ... one takes the name that another has left" (FO3), so the edit follows the rename (FO13) and
`unshare` ends the link (LK5). CONTROL=1 has the renames saved before the new files are begun.
"""

import rig
from folders import found, opened, put
from mounts import agree, mounted, need_fuse
from rig import CONTROL, expect
from world import World

TEMPLATE = b"Minutes of %s\n\nPresent: all\n\nDecisions:\n"
DECISION = b"- We drop the story.\n"


@rig.bar
def check() -> str:
    need_fuse()
    with World(1) as world:
        ana = found(world, "ana", world.stores)
        with mounted(world, ana) as (ben, place):
            (place / "report.pdf").write_bytes(b"%PDF January")
            (place / "minutes.md").write_bytes(TEMPLATE % b"January")
            agree(ben, place, ana)
            link = next(line["link"] for line in ben.do("share", place / "report.pdf") if "link" in line)
            put(ana, "minutes.md", TEMPLATE % b"January" + DECISION)
            for stem, ending, new in ("report", "pdf", b"%PDF February"), ("minutes", "md", TEMPLATE % b"February"):
                (place / f"{stem}.{ending}").rename(place / f"{stem}-january.{ending}")
                if CONTROL:
                    ben.do("sync")
                (place / f"{stem}.{ending}").write_bytes(new)
            ben.do("sync")
            files, wrong = agree(ben, place, ana), []
            status, lines, _ = ben.attempt("unshare", place / "report-january.pdf")
            if status == 0 and opened(world, link) is not None:
                wrong.append(f"`unshare` exits 0 with {lines}, and the link still gives {opened(world, link)!r}")
            if DECISION in (files["minutes.md"] or b"") and b"February" in (files["minutes.md"] or b""):
                wrong.append(f"January's decision is in February's minutes: {files['minutes.md']!r}")
            expect(not wrong, "; ".join(wrong))
            return "the link has ended, and the edit has followed the rename"
