"""Ana takes out the rule that she added last, once with `sync` and once beside `run`. What it covered waits until she saves the rules again.

Right: one save is enough. But the same text from a backup that has no marker, and is copied with no times, lifts nothing.
CONTROL=1 leaves a comment in the line's place.
"""

import rig
from rig import CONTROL


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ben = world.join(ana, "ben")
        ana.write(".crannyignore", b"build/\n")
        ana.do("sync")

        def ignore_and_lift(name: str, is_plain: bool) -> None:
            before = (ana.folder / ".crannyignore").read_bytes()
            ana.write(".crannyignore", before + f"{name}\n".encode())
            ana.write(name, name.encode())
            ana.do("sync")
            ana.write(".crannyignore", before if is_plain else before + f"# {name}\n".encode())

        ignore_and_lift("first.txt", not CONTROL)
        status = ana.attempt("sync")[0]
        ben.do("sync")
        rig.expect(status == 0 and "first.txt" in ben.tree(), f"`sync` exits {status}, and Ben has {sorted(ben.tree())}")
        ana.start()
        ben.start()
        ignore_and_lift("second.txt", not CONTROL)
        rig.wait_until(lambda: "second.txt" in ben.tree(), 30, "the second file arrives")

        ignore_and_lift("sources.txt", True)
        for name in "first.txt", "second.txt":
            ana.write(name, name.encode())
        rig.after(15)
        world.settle(ana, ben)
        rig.expect("sources.txt" not in ben.tree(), "a backup's rules have published the sources")
        return "one save lifts a rule, and a restore does not"
