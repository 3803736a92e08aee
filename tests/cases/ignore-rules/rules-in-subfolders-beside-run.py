"""Rule files in subfolders count at once beside `cranny run`, however they are saved, and never sync.

Ana moves in folders that have their own rules, renames one, and lifts a rule. A `.gitignore` is an ordinary file, and a deeper `!` takes
back nothing that the top ignores.
"""

import rig

SAVED_AS = {
    "plain": (".crannyignore", b"sources/\n"),
    "notepad": (".crannyignore", "sources/\r\n".encode("utf-8-sig")),
    "powershell": (".crannyignore", "sources/\r\n".encode("utf-16")),
    "misnamed": (".crannyignore.txt", "sources/\r\n".encode("utf-16")),
    "no-dot": ("crannyignore", b"/sources"),
    "allowing": (".crannyignore", b"sources/\n!*.wav\n!.crannyignore\n"),
}


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ben = world.join(ana, "ben")
        ana.write(".crannyignore", b"*.wav\n")
        ana.write("code/.gitignore", b"*\n")
        ana.write("code/main.c", b"int main;\n")
        ana.start()
        ben.start()
        shared = {"code/.gitignore", "code/main.c"}

        def expect_shared(what: str) -> None:
            rig.wait_until(lambda: shared <= set(ben.tree()), 60, what)
            world.settle(ana, ben)
            rig.expect(set(ben.tree()) == shared, f"{what}: Ben also has {set(ben.tree()) - shared}")

        expect_shared("setting up")
        for name, (file, rules) in SAVED_AS.items():
            (world.root / name / "sources").mkdir(parents=True)
            for path, data in [(file, rules), ("sources/names.txt", b"private"), ("tape.wav", b"private"), ("story.txt", name.encode())]:
                (world.root / name / path).write_bytes(data)
            (world.root / name).rename(ana.folder / name)
            shared.add(f"{name}/story.txt")
        expect_shared("folders that are moved in")
        listed = {it["path"] for it in ana.field("skipped", "sync")}
        misnamed = {"misnamed/.crannyignore.txt", "misnamed/sources", "no-dot/crannyignore", "no-dot/sources"}
        rig.expect(listed == misnamed, f"Ana's sync lists {listed}")

        (ana.folder / "misnamed/.crannyignore.txt").rename(ana.folder / "misnamed/.crannyignore")
        (ana.folder / "no-dot/crannyignore").rename(ana.folder / "no-dot/.crannyignore")
        (ana.folder / "plain").rename(ana.folder / "moved")
        shared ^= {"plain/story.txt", "moved/story.txt"}
        expect_shared("a renamed folder")
        rig.expect(ana.field("state", "sync") == "in-sync", f"after mending the names, Ana's sync says {ana.do('sync')}")

        (ana.folder / "notepad/.crannyignore").unlink()
        shared.add("notepad/sources/names.txt")
        expect_shared("a lifted rule")

        ana.write("latin/.crannyignore", "témoins/\n".encode("latin-1"))
        ana.write("latin/témoins/names.txt", b"private")
        rig.expect(ana.attempt("sync", "--timeout", "10s")[0] and "latin/.crannyignore" in ana.stderr, f"sync says {ana.stderr!r}")
        ben.do("sync")
        rig.expect(set(ben.tree()) == shared, "rules that cannot be read keep nothing back")
        return "only what no rule names was shared"
