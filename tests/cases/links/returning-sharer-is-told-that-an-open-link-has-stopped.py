"""Ben shares one file, and another with `--follow`. He runs `travel`, and comes back as its hint says, by an admin's
`invite --member`. With the admin off, he deletes the first file, edits the second, and syncs.

Right: as the sharer's device, his stops the one link and updates the other, or else `status` says that it cannot.
`status` says "stopped, since the file is deleted" and "shows whatever is saved there", and both links give the old text.
With CONTROL=1 he does not travel.
"""

import subprocess

from rig import CONTROL, Rig, bar, expect


@bar
def check() -> str:
    with Rig() as world:
        ana = world.found("ana")
        ben, outsider = world.join(ana, "ben"), world.device("outsider", False)
        ben.write("names.txt", b"the source's name\n")
        ben.write("draft.txt", b"first draft\n")
        pinned = ben.field("link", "share", ben.folder / "names.txt")
        following = ben.field("link", "share", ben.folder / "draft.txt", "--follow")
        if not CONTROL:
            ben.do("travel")
            ana.start()
            ben.do("join", ana.field("invite", "invite", ana.folder, "--member", "owner-of-ben"), ben.folder)
            ana.stop()
        ben.do("sync")
        (ben.folder / "names.txt").unlink()
        ben.write("draft.txt", b"second draft\n")
        if any(ben.attempt("sync")[0] for _ in range(2)):
            return "`sync` says that something is unfinished"

        def opened(link: str) -> bytes | None:
            file = outsider.folder / "opened"
            file.unlink(missing_ok=True)
            return file.read_bytes() if outsider.attempt("open", link, file)[0] == 0 else None

        said = subprocess.run([word for word in ben.argv("status") if word != "--json"], env=ben.env, capture_output=True, text=True).stdout
        wrong = []
        if "names.txt (stopped, since the file is deleted)" in said and (text := opened(pinned)):
            wrong.append(f'the link that has "stopped" gives {text!r}')
        if "draft.txt (shows whatever is saved there)" in said and (text := opened(following)) != b"second draft\n":
            wrong.append(f"the following link gives {text!r}")
        expect(not wrong, ", and ".join(wrong))
        return "`status` is true of both links"
