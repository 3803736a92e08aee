"""A link to one file shows the text of another, which was never shared.

Nothing fails. Ana and Ben once edited `statement.odt` at the same time, and settled that as docs/guide/folders.md says: they
renamed the conflict copy, to `private-notes.odt`. Later Ana shares `statement.odt` with an outsider, and goes on writing in
`private-notes.odt`.

Right: the link shows `statement.odt`. Wrong: it shows what Ana wrote in `private-notes.odt`.
CONTROL=1 settles the conflict by copying the copy and deleting it. Exits 0 if the link shows only the shared file.
"""

import os
import shutil

import rig
from folders import texts
from world import World


def check() -> str:
    with World(3) as world:
        ana = world.found("ana", 0)
        ben = world.join(ana, "ben")
        ana.kill()
        ben.kill()
        file, aside = ana.folder / "statement.odt", ana.folder / "private-notes.odt"

        def sync() -> None:
            for device in (ana, ben, ana):
                device.do("sync")

        file.write_text("the original")
        sync()
        file.write_text("Ana's rewrite")
        (ben.folder / file.name).write_text("Ben's rewrite of it")
        sync()
        (copy,) = ana.folder.glob("*.conflict-*")
        if os.environ.get("CONTROL"):
            shutil.copyfile(copy, aside)
            copy.unlink()
        else:
            copy.rename(aside)
        sync()
        assert texts(ana) == texts(ben) and len(texts(ana)) == 2 and not ana.do("status")[0]["conflicts"]

        link = ana.do("share", file)[0]["link"]
        aside.write_text("Our source is the deputy treasurer.")
        sync()
        opened = world.root / "opened"
        rig.expect(world.device("outsider").attempt("open", link, opened)[0] == 0, "the link does not open")
        print("Ana has:", texts(ana), "\n`status` lists the links:", [link["path"] for link in ana.do("status")[0]["links"]])
        figure = f"the link to {file.name} shows {opened.read_text()!r}"
        rig.expect(opened.read_text() == file.read_text(), figure)
        return figure


rig.bar(check)
